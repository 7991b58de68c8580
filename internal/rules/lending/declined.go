package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// mostDeclines is how often a lender may give too little for the same orders. The mirror goes on
// showing what it withholds, so a liar could otherwise keep them asking for ever.
const mostDeclines = 6

// Declined is what lenders have not given to one round's orders, though the mirror showed it. Those orders
// then turn elsewhere. Later orders ask afresh, so none is refused on an answer that is older than itself.
// A nil Declined is empty.
type Declined struct {
	times    map[int]int // by lender
	withheld map[source]withheld
	surveyed map[source]bool        // false if a survey had no room for it
	missed   map[source]escrow.Runs // withheld though a survey had passed them, so the next one tries them
}

type withheld struct {
	all             bool
	energy, storage bool // a floor bounds each of the three by itself
	time            escrow.Runs
	floor           escrow.Runs     // the seconds that its floor keeps, as a survey has shown
	most            *charter.Budget // that its floor allows, as a survey has shown
}

// allows returns how much of a budget the lender may still give.
func (w withheld) allows(b charter.Budget) charter.Budget {
	if w.most != nil {
		b = escrow.Least(b, *w.most)
	}
	if w.energy {
		b.EnergyJ = 0
	}
	if w.storage {
		b.StorageMB = 0
	}
	return b
}

// NewDeclined returns an empty Declined.
func NewDeclined() *Declined {
	return &Declined{times: map[int]int{}, withheld: map[source]withheld{}, surveyed: map[source]bool{}, missed: map[source]escrow.Runs{}}
}

// PassOver notes that a lender has failed altogether.
func (d *Declined) PassOver(lender int) { d.times[lender] = mostDeclines }

// Before is how a lender stood when an ask was planned. Its answer can be no older than that, but may be
// older than anything that the ledger has learnt since.
type Before struct {
	lastDeed uint64
	arrived  []int // by want: how many of that slot's deeds it had said that it has
}

// Before must be called before the ask is sent.
func (v View) Before(lender int, ask *msg.Ask) Before {
	b := Before{lastDeed: v.Ledger.LastDeed(lender)}
	for _, want := range ask.Wants {
		arrived, _ := v.deedsTo(lender, slotOf(want))
		b.arrived = append(b.arrived, arrived)
	}
	return b
}

func (v View) deedsTo(lender int, slot escrow.Slot) (arrived int, inTransit []*escrow.Deed) {
	for _, d := range v.Ledger.Book().Deeds(slot.Satellite, slot.Hour) {
		switch {
		case d.Receiver != lender:
		case v.Ledger.InTransit(d):
			inTransit = append(inTransit, d)
		default:
			arrived++
		}
	}
	return arrived, inTransit
}

// Awaited returns the deeds that should reach a lender before it is asked for the last time. A lender
// that is nearer than the witnesses could otherwise use up its answers while they countersign.
func (v View) Awaited(lender int, ask *msg.Ask) (deeds []*escrow.Deed) {
	if v.Declined.times[lender] != mostDeclines-1 {
		return nil
	}
	for _, want := range ask.Wants {
		_, inTransit := v.deedsTo(lender, slotOf(want))
		deeds = append(deeds, inTransit...)
	}
	return deeds
}

// Unsettled reports whether a lender's deed to us, in a slot of an ask, waits for one that it rests on. That
// loan is on its way, so the lender's answer can't be weighed yet.
func (v View) Unsettled(lender int, ask *msg.Ask) bool {
	for _, want := range ask.Wants {
		for _, d := range v.Ledger.Book().Deeds(int(want.Satellite), want.Hour) {
			if d.Standing == escrow.Waiting && d.ID.Giver == lender && d.Receiver == v.Ledger.Nation() {
				return true
			}
		}
	}
	return false
}

// Weigh compares an ask with what the lender's deeds have brought since it was planned, adds the rest to the view's
// Declined, and reports whether there was any. It goes by the ledger, not by what the lender says that it gave.
func (v View) Weigh(lender int, ask *msg.Ask, before Before) (short bool) {
	self, book := v.Ledger.Nation(), v.Ledger.Book()
	for i, want := range ask.Wants {
		slot, came := slotOf(want), charter.Budget{}
		var lacking escrow.Runs
		passedOn := false // to another nation, from which it may have it back
		for _, span := range want.Time {
			lacking.Add(escrow.Run{Start: span.Start, End: span.End})
		}
		for _, d := range book.Deeds(slot.Satellite, slot.Hour) {
			switch {
			case d.ID.Giver != lender || d.ID.Number <= before.lastDeed || d.Standing != escrow.Honoured:
			case d.Receiver == self:
				came = escrow.Plus(came, d.Budget)
			default:
				passedOn = true
			}
		}
		lacking = lacking.Minus(book.Held(slot.Satellite, slot.Hour, self))
		lacksEnergy, lacksStorage := came.EnergyJ < want.EnergyJ, came.StorageMB < want.StorageMb
		if len(lacking) == 0 && !lacksEnergy && !lacksStorage {
			continue
		}
		from := source{lender, slot}
		if len(lacking) > 0 && v.Declined.surveyed[from] {
			delete(v.Declined.surveyed, from)
			v.Declined.missed[from] = lacking
		}
		arrived, inTransit := v.deedsTo(lender, slot)
		awaits := arrived+len(inTransit) > before.arrived[i] // quota that we count as the lender's, and it may not have had yet
		if short = true; awaits || passedOn {
			continue // it is asked again
		}
		w := v.Declined.withheld[from]
		w.energy, w.storage = w.energy || lacksEnergy, w.storage || lacksStorage
		for _, run := range lacking {
			w.time.Add(run)
		}
		v.Declined.withheld[from] = w
	}
	if short {
		v.Declined.times[lender]++
	}
	return short
}

func (d *Declined) of(lender int, slot escrow.Slot) withheld {
	if d == nil {
		return withheld{}
	}
	if d.times[lender] >= mostDeclines {
		return withheld{all: true}
	}
	return d.withheld[source{lender, slot}]
}
