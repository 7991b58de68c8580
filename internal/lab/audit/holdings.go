package audit

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// holdings is the record replayed against the wall clock: what each nation held and had
// claimed at each moment. Each part is worked out when it is first asked for.
type holdings struct {
	*evidence
	dated  map[deedID]transfer
	claims [][]claim // by satellite, then by window
	groups []int     // by satellite: see groupsOf

	slot     func(satelliteHour) *slot
	laneEnds func(satellite int) []timeline[int64] // by nation
	floor    func(groupHour) timeline[floorCounts]
	sky      func() *orbit.Sky
}

// A transfer is a deed with its dates. In between, its quota is nobody's.
type transfer struct {
	*deed
	debited, credited time.Duration
}

// A claim is a grant with its dates. Where the record leaves doubt, it lasts longer.
type claim struct {
	record.Grant
	nation int
	span
	acknowledged time.Duration
}

// A run is the seconds from start up to, but without, end.
type run struct{ start, end int64 }

// An account is one nation's part of one hour of one satellite.
type account struct {
	runs          []run // held, claimed or not. They are in order and don't touch
	held, claimed charter.Budget
}

func (a account) unclaimed() charter.Budget { return plus(a.held, a.claimed, -1) }

// charge makes a change to the account's budget, and leaves its seconds alone.
func (a *account) charge(c change) {
	if c.transfer == nil {
		a.claimed = plus(a.claimed, c.budget, -c.sign)
	} else {
		a.held = plus(a.held, c.budget, c.sign)
	}
}

// A slot is the history of one hour of one satellite.
type slot struct {
	accounts []timeline[account] // by nation
	changes  []change            // in order of time
	claims   []claim             // those that use any of its seconds
}

// A change adds a deed's quota or a grant's budget to an account, or takes it away.
type change struct {
	at       time.Duration
	nation   int
	sign     int64
	budget   charter.Budget
	transfer *transfer // nil for a grant
}

func plus(a, b charter.Budget, sign int64) charter.Budget {
	return charter.Budget{EnergyJ: a.EnergyJ + sign*b.EnergyJ, StorageMB: a.StorageMB + sign*b.StorageMB}
}

func budgetOf(g record.Grant) charter.Budget {
	return charter.Budget{EnergyJ: g.EnergyJ, StorageMB: g.StorageMB}
}

func (e *evidence) newHoldings() *holdings {
	h := &holdings{evidence: e, groups: groupsOf(e.Charter), dated: map[deedID]transfer{}, claims: make([][]claim, len(e.grants))}
	h.slot, h.laneEnds, h.floor = memo(h.replaySlot), memo(h.replayLanes), memo(h.replayFloor)
	h.sky = sync.OnceValue(e.Charter.NewSky)
	for i := range e.Deeds {
		listed := &e.Deeds[i]
		id := deedID{giver: listed.Giver, mandate: listed.Mandate, number: listed.Number}
		t, known := h.dated[id]
		if !known {
			if t.deed = e.deeds[id]; t.deed == nil {
				continue // its giver lost its ledger
			}
			t.debited, t.credited = t.madeAfter, never
		}
		switch {
		case listed.Taken == 0:
		case listed.ListedBy == listed.Giver:
			t.debited = listed.Taken
		case listed.ListedBy == listed.Receiver:
			t.credited = listed.Taken
		}
		h.dated[id] = t
	}
	for satellite, grants := range e.grants {
		for _, s := range grants {
			h.claims[satellite] = append(h.claims[satellite], e.claimOf(s))
		}
	}
	return h
}

// claimOf dates a grant by its ledger's history, as far as clients' looks at it allow.
func (e *evidence) claimOf(s *story) claim {
	c := claim{Grant: s.last.Grant, nation: s.nation, span: span{s.grantedAfter, never}, acknowledged: never}
	dates := s.last.Dates
	if dates.Granted != 0 {
		c.from = max(c.from, min(e.Run.Wall(dates.Granted), s.grantedBy))
	}
	if dates.Ended != 0 && s.freed() {
		c.to = max(e.Run.Wall(dates.Ended+1), s.freedAfter)
	}
	switch {
	case dates.Acknowledged != 0:
		c.acknowledged = max(c.from, e.Run.Wall(dates.Acknowledged))
	case s.last.LaneNumber > 0:
		c.acknowledged = c.from
	}
	for l := range e.looks(s) {
		switch {
		case l.State.Ended() && s.freed():
			c.to = min(c.to, l.answered)
		case l.Granted() && l.LaneNumber == 0:
			c.acknowledged = max(c.acknowledged, l.sent)
		}
	}
	c.to = max(c.to, c.from)
	return c
}

// transfers dates an hour's deeds. Batches are dated by different replicas as they are proposed,
// so the dates are corrected to let no second leave a nation before it has come.
func (h *holdings) transfers(key satelliteHour) (all []*transfer) {
	replayed := h.hours[key]
	if replayed == nil {
		return nil
	}
	var brought [3600]*transfer
	for _, d := range replayed.deeds {
		t := new(h.dated[deedID{giver: d.Giver, mandate: d.Mandate, number: d.Number}])
		t.deed = d
		for second := range eachSecond(d.Time) {
			if before := brought[second%3600]; before != nil {
				t.debited = max(t.debited, before.debited)
				before.credited = min(before.credited, t.debited)
			}
			brought[second%3600] = t
		}
		if t.credited = max(t.credited, t.debited); d.pending || h.lostLedger[d.Giver] {
			t.credited = never
		}
		all = append(all, t)
	}
	return all
}

func (h *holdings) replaySlot(key satelliteHour) *slot {
	s := &slot{}
	for _, t := range h.transfers(key) {
		budget := charter.Budget{EnergyJ: t.EnergyJ, StorageMB: t.StorageMB}
		s.changes = append(s.changes, change{t.debited, t.Giver, -1, budget, t}, change{t.credited, t.Receiver, 1, budget, t})
	}
	for _, c := range h.claims[key.satellite] {
		if h.claimed(c.Grant).start < (key.hour+1)*3600 && c.End() > key.hour*3600 {
			s.claims = append(s.claims, c)
		}
		if c.Start/3600 == key.hour {
			s.changes = append(s.changes, change{c.from, c.nation, -1, budgetOf(c.Grant), nil}, change{c.to, c.nation, 1, budgetOf(c.Grant), nil})
		}
	}
	s.changes = slices.DeleteFunc(s.changes, func(c change) bool { return c.at >= never })
	slices.SortStableFunc(s.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })

	for nation := range h.Charter.Nations {
		share := account{held: h.Charter.DealtBudget(key.satellite, nation, key.hour)}
		for block := range h.Charter.Dealt(key.satellite, nation, key.hour*3600, (key.hour+1)*3600) {
			share.runs = append(share.runs, run{block.Start, block.End})
		}
		s.accounts = append(s.accounts, startingAs(share))
	}
	for _, c := range s.changes {
		a := s.accounts[c.nation].last()
		if a.charge(c); c.transfer != nil {
			a.runs = moved(a.runs, c.transfer.Time, c.sign > 0)
		}
		s.accounts[c.nation].set(c.at, a)
	}
	return s
}

// changesAfter leaves out those up to a span's beginning, and those after its end.
func (s *slot) changesAfter(during span) []change {
	after := func(t time.Duration) int {
		return sort.Search(len(s.changes), func(i int) bool { return s.changes[i].at > t })
	}
	return s.changes[after(during.from):after(during.to)]
}

// moved returns runs with some seconds added or taken away, and leaves the original as it is.
func moved(runs []run, seconds []record.Seconds, added bool) []run {
	if len(seconds) > 0 {
		runs = slices.Clone(runs)
	}
	for _, s := range seconds {
		r := run{s.Start, s.Start + s.LengthS}
		first := sort.Search(len(runs), func(i int) bool { return runs[i].end >= r.start })
		past := sort.Search(len(runs), func(i int) bool { return runs[i].start > r.end })
		whole := r // with the runs that it meets
		if first < past {
			whole = run{min(r.start, runs[first].start), max(r.end, runs[past-1].end)}
		}
		parts := []run{whole}
		if !added {
			parts = []run{{whole.start, r.start}, {r.end, whole.end}}
		}
		runs = slices.Replace(runs, first, past, slices.DeleteFunc(parts, func(r run) bool { return r.start == r.end })...)
	}
	return runs
}

// replayLanes follows the end of each nation's last acknowledged window on a satellite.
func (h *holdings) replayLanes(satellite int) []timeline[int64] {
	type event struct {
		at    time.Duration
		claim *claim
	}
	var events []event
	for i := range h.claims[satellite] {
		if c := &h.claims[satellite][i]; c.acknowledged < c.to {
			events = append(events, event{c.acknowledged, c}, event{c.to, c})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	lanes, ends := make([]timeline[int64], len(h.Charter.Nations)), make([][]int64, len(h.Charter.Nations))
	for nation := range lanes {
		lanes[nation], ends[nation] = startingAs(int64(0)), []int64{0}
	}
	for _, e := range events {
		if e.at >= never {
			break
		}
		own := &ends[e.claim.nation]
		if i, _ := slices.BinarySearch(*own, e.claim.End()); e.at == e.claim.acknowledged {
			*own = slices.Insert(*own, i, e.claim.End())
		} else {
			*own = slices.Delete(*own, i, i+1)
		}
		lanes[e.claim.nation].set(e.at, (*own)[len(*own)-1])
	}
	return lanes
}

// lastCall is the last moment at which a grant can make a contact. Its command has yet to
// reach the station, and is allowed a round trip for that.
func (h *holdings) lastCall(c record.Contact) time.Duration { return h.cutoff(c) - h.Run.RoundTrip }

// nextContact is the first to end, among those at usable stations that an order granted at some
// moment could make. If there is none, its end is beyond every range.
func (h *holdings) nextContact(satellite int, granted time.Duration, usable func(station int) bool) record.Contact {
	contacts, now := h.contacts[satellite], h.Run.Mission(granted)
	for _, c := range contacts[sort.Search(len(contacts), func(i int) bool { return contacts[i].End > now }):] {
		if h.lastCall(c) > granted && usable(c.Station) {
			return c
		}
	}
	return record.Contact{End: 1 << 62}
}
