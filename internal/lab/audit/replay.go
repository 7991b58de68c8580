package audit

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

type deedID struct {
	giver   int
	mandate uint32
	number  uint64
	about   satelliteHour // only for a nation that lost its ledger, and may use a number again
}

// A deed is one that some nation listed.
type deed struct {
	*record.Deed
	listedBy     []int
	late         bool          // its giver may have made it after the holdings were read
	creditedLate bool          // its receiver may have got it after that
	awaited      bool          // it arrived only during the final reading
	lackedAt     time.Duration // and after this, if that is not zero
	applied      bool
	pending      bool // its giver had not published it when its list was read
	kept         bool // its giver's own list has it, just as it is here
	madeAfter    time.Duration
	madeBy       time.Duration
	arrivedAfter time.Duration // its receiver can't have had it any sooner
}

// An hour is one hour of one satellite after all its deeds, as they were signed.
// Revocations don't enter, and a pending deed is in it, since its debit stands.
type hour struct {
	holder  [3600]int16
	epoch   [3600]uint32
	balance []charter.Budget // by nation

	deeds []*deed // in an order in which each giver had what it gave
	stuck []*deed // no order lets these in

	tainted []bool // by nation: see markTainted
}

func (e *evidence) replayDeeds() {
	e.deeds, e.hours = map[deedID]*deed{}, map[satelliteHour]*hour{}
	for i := range e.Deeds {
		listed := &e.Deeds[i]
		id := deedID{giver: listed.Giver, mandate: listed.Mandate, number: listed.Number}
		if e.lostLedger[listed.Giver] {
			if listed.Pending {
				continue // it may be the rival of one that counts
			}
			id.about = satelliteHour{listed.Satellite, listed.Hour}
		}
		if e.deeds[id] == nil {
			e.deeds[id] = &deed{Deed: listed}
		}
		d := e.deeds[id]
		d.pending = d.pending || listed.Pending
		d.kept = d.kept || listed.ListedBy == d.Giver && sameDeed(listed, d.Deed)
		d.listedBy = append(d.listedBy, listed.ListedBy)
		d.late = d.late || listed.Late && listed.ListedBy == d.Giver
		d.creditedLate = d.creditedLate || listed.Late
		d.awaited, d.lackedAt = d.awaited || listed.Awaited, max(d.lackedAt, listed.LackedAt)
	}
	e.dateDeeds()
	byHour := map[satelliteHour][]*deed{}
	for _, d := range e.sortedDeeds() {
		key := satelliteHour{d.Satellite, d.Hour}
		byHour[key] = append(byHour[key], d)
	}
	for key, deeds := range byHour {
		e.hours[key] = e.replay(key, deeds)
	}
}

func (e *evidence) named(id record.DeedID) *deed {
	return e.deeds[deedID{giver: id.Giver, mandate: id.Mandate, number: id.Number}]
}

func (e *evidence) sortedDeeds() []*deed {
	return slices.SortedFunc(maps.Values(e.deeds), func(a, b *deed) int {
		return cmp.Or(cmp.Compare(a.Giver, b.Giver), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Mandate, b.Mandate))
	})
}

func (e *evidence) sortedHours() []satelliteHour {
	return slices.SortedFunc(maps.Keys(e.hours), compareHours)
}

func compareHours(a, b satelliteHour) int {
	return cmp.Or(cmp.Compare(a.satellite, b.satellite), cmp.Compare(a.hour, b.hour))
}

// dateDeeds works out between which two of its giver's pulses each deed was made.
func (e *evidence) dateDeeds() {
	// A deposed leader may go on calling itself leader for this long.
	const deposed = time.Second
	type step struct {
		reached   uint64
		after, by time.Duration
	}
	steps := make([][]step, len(e.pulses))
	lastHeard := map[loss]time.Duration{} // of each ledger that was lost
	for nation, pulses := range e.pulses {
		var now step
		for _, p := range pulses {
			if p.LastDeed > now.reached {
				now.reached, now.by = p.LastDeed, p.Answered
				steps[nation] = append(steps[nation], now)
			}
			if p.Leader && p.Ready && !e.replicaOut[[2]int{nation, p.Replica}].touch(p.Sent, p.Answered) {
				now.after = max(now.after, p.Sent-deposed)
			}
			for _, l := range e.losses {
				if l.nation == nation && p.Sent <= l.from {
					lastHeard[l] = now.after
				}
			}
		}
	}
	for _, d := range e.deeds {
		own := steps[d.Giver]
		d.madeBy = never
		if i := sort.Search(len(own), func(i int) bool { return own[i].reached >= d.Number }); i < len(own) {
			d.madeAfter, d.madeBy = own[i].after, own[i].by
		}
		// A restored ledger counts again from its backup, so its pulses don't date a deed that only the lost one made.
		for _, l := range e.losses {
			if l.nation == d.Giver && !d.kept {
				d.madeAfter = min(d.madeAfter, lastHeard[l])
			}
		}
		if e.Run.DeedsRead > 0 {
			d.madeBy = min(d.madeBy, e.Run.DeedsRead)
		}
		d.arrivedAfter = d.madeAfter
		for _, f := range e.Faults {
			// A cut is sure only well inside the times that the record gives for it.
			across := f.Do == record.Cut && slices.Contains(f.Nations, d.Giver) != slices.Contains(f.Nations, d.Receiver)
			if across && f.From+time.Second <= d.madeAfter {
				d.arrivedAfter = max(d.arrivedAfter, f.To-time.Second)
			}
		}
		if d.pending {
			d.arrivedAfter = max(d.arrivedAfter, e.Run.Read)
		}
	}
}

// replay applies an hour's deeds: any giver's next one that fits, again and again until none
// does. A deed takes only from its own giver, so which giver goes first doesn't matter. A deed
// waits for the credits that it names, or else a circle of deeds could fund itself.
func (e *evidence) replay(key satelliteHour, waiting []*deed) *hour {
	h := e.dealtHour(key)
	e.markTainted(h, waiting)
	awaited := func(id record.DeedID) bool {
		credit := e.named(id)
		return credit != nil && !credit.applied
	}
	for before := -1; before != len(waiting); {
		before = len(waiting)
		blocked := -1
		waiting = slices.DeleteFunc(waiting, func(d *deed) bool {
			if d.Giver == blocked || slices.ContainsFunc(d.FundedBy, awaited) || !h.apply(d) {
				blocked = d.Giver
				return false
			}
			return true
		})
	}
	h.stuck = waiting
	return h
}

func (e *evidence) dealtHour(key satelliteHour) *hour {
	h := &hour{tainted: make([]bool, len(e.Charter.Nations))}
	for block := range e.Charter.Deal(key.satellite, key.hour*3600, (key.hour+1)*3600) {
		for t := block.Start; t < block.End; t++ {
			h.holder[t%3600] = int16(block.Nation)
		}
	}
	for nation := range e.Charter.Nations {
		h.balance = append(h.balance, e.Charter.DealtBudget(key.satellite, nation, key.hour))
	}
	return h
}

func (h *hour) apply(d *deed) bool {
	giver, receiver := &h.balance[d.Giver], &h.balance[d.Receiver]
	if d.EnergyJ < 0 || d.StorageMB < 0 || giver.EnergyJ < d.EnergyJ || giver.StorageMB < d.StorageMB {
		return false
	}
	for t, epoch := range eachSecond(d.Time) {
		if int(h.holder[t%3600]) != d.Giver || h.epoch[t%3600]+1 != epoch {
			return false
		}
	}
	for t, epoch := range eachSecond(d.Time) {
		h.holder[t%3600], h.epoch[t%3600] = int16(d.Receiver), epoch
	}
	giver.EnergyJ, giver.StorageMB = giver.EnergyJ-d.EnergyJ, giver.StorageMB-d.StorageMB
	receiver.EnergyJ, receiver.StorageMB = receiver.EnergyJ+d.EnergyJ, receiver.StorageMB+d.StorageMB
	h.deeds, d.applied = append(h.deeds, d), true
	return true
}

// eachSecond yields mission times with their epochs.
func eachSecond(runs []record.Seconds) iter.Seq2[int64, uint32] {
	return func(yield func(int64, uint32) bool) {
		for _, run := range runs {
			for t := run.Start; t < run.Start+run.LengthS; t++ {
				if !yield(t, run.Epoch) {
					return
				}
			}
		}
	}
}

func (d *deed) moves(t int64) bool {
	return slices.ContainsFunc(d.Time, func(run record.Seconds) bool { return run.Start <= t && t < run.Start+run.LengthS })
}

// A second is one of a grant's, and whose it is.
type second struct {
	at      int64
	dealtTo int
	holder  int // after all deeds
	epoch   uint32
	hour    *hour // nil if no deed is about it
}

func (e *evidence) seconds(g record.Grant) iter.Seq[second] {
	return func(yield func(second) bool) {
		h := e.hours[satelliteHour{g.Satellite, e.claimed(g).start / 3600}]
		for block := range e.Charter.Deal(g.Satellite, e.claimed(g).start, g.End()) {
			for t := block.Start; t < block.End; t++ {
				if t%3600 == 0 {
					h = e.hours[satelliteHour{g.Satellite, t / 3600}]
				}
				s := second{at: t, dealtTo: block.Nation, holder: block.Nation, hour: h}
				if h != nil {
					s.holder, s.epoch = int(h.holder[t%3600]), h.epoch[t%3600]
				}
				if !yield(s) {
					return
				}
			}
		}
	}
}

// hoursOf yields the hours that a grant touches, if they have deeds.
func (e *evidence) hoursOf(g record.Grant) iter.Seq[*hour] {
	return func(yield func(*hour) bool) {
		for at := e.claimed(g).start / 3600; at <= (g.End()-1)/3600; at++ {
			if h := e.hours[satelliteHour{g.Satellite, at}]; h != nil && !yield(h) {
				return
			}
		}
	}
}
