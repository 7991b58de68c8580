package drill

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
)

// arrival is how long a deed is given to reach its receiver: what partners are promised.
const arrival = 10 * time.Second

// A deedReading reads every nation's deeds at the end of a drill. Nations go on lending after
// the last order, so the lists grow while they are read. The reading therefore goes on until it
// has every deed that any of its deeds rests on, and has looked at each receiver late enough
// for every deed to have arrived. It drops no deed that it has seen, and adds none that a list
// really lacks.
type deedReading struct {
	*drill
	up []*desk

	given    map[deedKey]record.Deed // as their givers list them
	credited map[deedKey]record.Deed // as their receivers do
	repeated []record.Deed           // those whose place another of the same key took
}

// A deedKey has the hour too, because a restored nation may use a number again.
type deedKey struct {
	record.DeedID
	satellite int
	hour      int64
}

func keyOf(d record.Deed) deedKey {
	return deedKey{record.DeedID{Giver: d.Giver, Mandate: d.Mandate, Number: d.Number}, d.Satellite, d.Hour}
}

// readQuota reads the receivers' lists, then the holdings, then the givers' lists. Givers come
// last so that their lists have every deed that the other two can reflect.
func (d *drill) readQuota(ctx context.Context, up []*desk) {
	r := &deedReading{drill: d, up: up}
	every := func(record.Deed) bool { return true }
	settled := r.lastDeeds(ctx)
	// Nations answer at different moments, so only a second round is sure to
	// reach past all that the first one's deeds rest on.
	had := r.awaitDeeds(ctx, r.lastDeeds(ctx))
	creditsRead := d.now()
	r.credited = r.list(ctx, up, receivedBy, every)
	busiest := r.busiestSatellites()
	d.each(up, "quota", func(k *desk) error { return d.readHoldings(ctx, k, busiest) })
	r.given = r.list(ctx, up, givenBy, every)
	deedsRead := d.now()

	r.fetchFunding(ctx)
	creditsRead = max(creditsRead, r.fetchCredits(ctx, deedsRead+arrival))

	deeds := slices.Grow(r.repeated, len(r.given)+len(r.credited))
	for _, deed := range r.given {
		deed.Late = deed.Number > settled[deed.Giver]
		deeds = append(deeds, deed)
	}
	for _, deed := range r.credited {
		// The reading waits for deeds to arrive. Those that it waited for are marked, so that
		// the auditor can still tell if one was already overdue when the reading began.
		seen := had[deed.ListedBy]
		deed.Awaited = deed.Late || seen != nil && deed.Number > seen[deed.Giver]
		deeds = append(deeds, deed)
	}
	slices.SortFunc(deeds, func(a, b record.Deed) int {
		return cmp.Or(cmp.Compare(a.Giver, b.Giver), cmp.Compare(a.Number, b.Number), cmp.Compare(a.ListedBy, b.ListedBy))
	})
	d.note(func(r *record.Record) { r.Deeds, r.Run.DeedsRead, r.Run.CreditsRead = deeds, deedsRead, creditsRead })
}

func givenBy(nation int) client.DeedFilter    { return client.DeedFilter{Giver: &nation} }
func receivedBy(nation int) client.DeedFilter { return client.DeedFilter{Receiver: &nation} }

// list goes through some nations' lists, and keeps the deeds that are wanted.
func (r *deedReading) list(ctx context.Context, desks []*desk, filter func(nation int) client.DeedFilter, wanted func(record.Deed) bool) map[deedKey]record.Deed {
	var mu sync.Mutex
	found := map[deedKey]record.Deed{}
	r.each(desks, "deeds", func(k *desk) error {
		for listed, err := range client.EvenIfIncomplete(k.client.AllDeeds(ctx, filter(k.nation))) {
			if err != nil {
				return err
			}
			if deed := recordedDeed(k.nation, listed); wanted(deed) {
				deed.Date(&r.run, listed.Taken.Unix())
				mu.Lock()
				other, twice := found[keyOf(deed)]
				found[keyOf(deed)] = deed
				if twice {
					r.repeated = append(r.repeated, other)
				}
				mu.Unlock()
			}
		}
		return nil
	})
	return found
}

// seenBy is how far a nation has seen each giver's deeds, its own included.
// It may have seen more, unless its leader was among those that answered.
func (r *deedReading) seenBy(ctx context.Context, k *desk) (seen []uint64, leaderAnswered bool) {
	seen = make([]uint64, len(r.desks))
	for i, replica := range k.replicas {
		asking, cancel := host.WithTimeout(ctx, glance)
		status, _ := replica.Status(asking) // one that is down has seen nothing
		cancel()
		leaderAnswered = leaderAnswered || status.Ready && status.Raft.Leader == i
		seen[k.nation] = max(seen[k.nation], status.Feeds.Deeds)
		for _, partner := range status.Partners {
			if partner.Nation >= 0 && partner.Nation < len(seen) {
				seen[partner.Nation] = max(seen[partner.Nation], partner.Feeds.Deeds)
			}
		}
	}
	return seen, leaderAnswered
}

// lastDeeds has the number of each nation's last deed.
func (r *deedReading) lastDeeds(ctx context.Context) []uint64 {
	last := make([]uint64, len(r.desks))
	r.each(r.up, "status", func(k *desk) error {
		seen, _ := r.seenBy(ctx, k)
		last[k.nation] = seen[k.nation]
		return nil
	})
	return last
}

// awaitDeeds gives every nation time to see all givers' deeds up to some numbers.
// It returns how far each had seen them at first, if its leader told.
func (r *deedReading) awaitDeeds(ctx context.Context, last []uint64) (had [][]uint64) {
	had = make([][]uint64, len(r.desks))
	r.each(r.up, "status", func(k *desk) error {
		await(ctx, arrival, 50*time.Millisecond, func() bool {
			seen, leaderAnswered := r.seenBy(ctx, k)
			if leaderAnswered && had[k.nation] == nil {
				had[k.nation] = seen
			}
			return slices.EqualFunc(seen, last, func(seen, last uint64) bool { return seen >= last })
		})
		return nil
	})
	return had
}

func (r *deedReading) busiestSatellites() []int {
	const most = 32
	deedsOn := map[int]int{0: 0}
	for key := range r.credited {
		deedsOn[key.satellite]++
	}
	busiest := slices.SortedFunc(maps.Keys(deedsOn), func(a, b int) int { return cmp.Compare(deedsOn[b], deedsOn[a]) })
	return busiest[:min(len(busiest), most)]
}

// fetchFunding adds the deeds that listed ones rest on, and that were made after
// their own givers' lists had been read. All of those are older than a deed
// that has been seen, so one more reading has them, however long the chain.
func (r *deedReading) fetchFunding(ctx context.Context) {
	isNew := func(key deedKey) bool { _, ok := r.given[key]; return !ok }
	var lacking []deedKey
	restsOn := func(deed record.Deed) {
		for _, id := range deed.FundedBy {
			if key := (deedKey{id, deed.Satellite, deed.Hour}); isNew(key) {
				lacking = append(lacking, key)
			}
		}
	}
	for _, deed := range r.given {
		restsOn(deed)
	}
	if len(lacking) == 0 {
		return
	}
	// A deed also rests on all that its giver gave of that hour before.
	account := func(key deedKey) deedKey { key.Mandate, key.Number = 0, 0; return key }
	newer := map[deedKey][]record.Deed{}
	for key, deed := range r.list(ctx, r.up, givenBy, func(deed record.Deed) bool { return isNew(keyOf(deed)) }) {
		newer[account(key)] = append(newer[account(key)], deed)
	}
	before := len(r.given)
	for i := 0; i < len(lacking); i++ {
		for _, deed := range newer[account(lacking[i])] {
			if deed.Number <= lacking[i].Number && isNew(keyOf(deed)) {
				r.given[keyOf(deed)] = deed
				restsOn(deed)
			}
		}
	}
	r.say("fetched %d newer deeds that listed ones rest on", len(r.given)-before)
}

// fetchCredits looks again at the receivers that lack a deed, until none does or
// a look has begun after the deadline. It returns when the last one began.
// After a stall it goes on for its patience, but not for a deed that its witnesses may never sign.
func (r *deedReading) fetchCredits(ctx context.Context, deadline time.Duration) (began time.Duration) {
	awaited := func(deed record.Deed) bool {
		_, given := r.given[keyOf(deed)]
		_, credited := r.credited[keyOf(deed)]
		return given && !credited
	}
	// look pauses until a time, and asks the receivers of the awaited deeds that are wanted. It reports whether there were any.
	look := func(at, lackedAt time.Duration, wanted func(record.Deed) bool) bool {
		lacks := map[int]bool{}
		for _, deed := range r.given {
			if awaited(deed) && wanted(deed) {
				lacks[deed.Receiver] = true
			}
		}
		receivers := slices.DeleteFunc(slices.Clone(r.up), func(k *desk) bool { return !lacks[k.nation] })
		if len(receivers) == 0 || !r.sleepUntil(ctx, at) {
			return false
		}
		for key, deed := range r.list(ctx, receivers, receivedBy, awaited) {
			deed.Late, deed.LackedAt = true, lackedAt
			r.credited[key] = deed
		}
		return true
	}
	for pause := time.Second / 4; began <= deadline; pause *= 2 {
		at := max(r.now(), min(r.now()+pause, deadline+1))
		if !look(at, 0, func(record.Deed) bool { return true }) {
			return began
		}
		began = at
	}
	mustCome := func(deed record.Deed) (must bool) {
		r.note(func(all *record.Record) { must = !deed.Pending || !all.VotedAgainst(deed.Giver) })
		return must && !r.desks[deed.Giver].halted.Load() && !r.desks[deed.Receiver].halted.Load()
	}
	if r.stalled() {
		await(ctx, r.patience, time.Second, func() bool { return !look(r.now(), began, mustCome) })
	}
	return began
}

func recordedDeed(listedBy int, deed client.Deed) record.Deed {
	var fundedBy []record.DeedID
	for _, id := range deed.FundedBy {
		fundedBy = append(fundedBy, record.DeedID(id))
	}
	return record.Deed{
		ListedBy: listedBy, Pending: deed.Pending, FundedBy: fundedBy, Giver: deed.Giver, Mandate: deed.Mandate, Number: deed.Number, Receiver: deed.Receiver,
		Satellite: deed.Satellite, Hour: deed.Hour.Unix() / 3600, Time: recordedSeconds(deed.Runs), EnergyJ: deed.EnergyJ, StorageMB: deed.StorageMB,
	}
}
