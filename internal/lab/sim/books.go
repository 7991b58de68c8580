package sim

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
)

// A holding is some of one hour of one satellite.
type holding struct {
	time   escrow.Runs
	budget charter.Budget
}

func holdingOf(book *escrow.Book, slot escrow.Slot, nation int) holding {
	return holding{book.Held(slot.Satellite, slot.Hour, nation), book.Balance(slot.Satellite, slot.Hour, nation)}
}

func (h holding) equal(other holding) bool {
	return h.budget == other.budget && slices.Equal(h.time, other.time)
}

// compareBooks wants all nations that were not restored to agree on who holds what, once all is mended,
// and what they hold to add up to the capacity. Lending goes on, so a slot that has a deed in transit is
// looked at again, for as long as news may take.
func (w *world) compareBooks() {
	deadline := w.now + settling
	var look func(escrow.Slot)
	look = func(slot escrow.Slot) {
		switch what := w.faultInBooks(slot); {
		case what == "":
		case w.now < deadline:
			w.after(time.Second/4, func() { look(slot) })
		default:
			w.fail("books_agree", "at %v, of %+v, %s", w.now, slot, what)
		}
	}
	for satellite := range w.satellites {
		for hour := w.hour(); hour <= w.hour()+w.charter.HorizonS/escrow.HourS; hour++ {
			look(escrow.Slot{Satellite: satellite, Hour: hour})
		}
	}
}

// sound returns the nations that have not been restored.
func (w *world) sound() []*nation {
	return slices.DeleteFunc(slices.Clone(w.nations), func(n *nation) bool { return !w.whole(n.index) })
}

func (w *world) faultInBooks(slot escrow.Slot) string {
	sound := w.sound()
	excused := map[int]string{}
	for i, a := range sound {
		for _, b := range sound[:i] {
			for holder := range w.nations {
				ofA, ofB := holdingOf(a.ledger.Book(), slot, holder), holdingOf(b.ledger.Book(), slot, holder)
				if ofA.equal(ofB) {
					continue
				}
				what := fmt.Sprintf("nation %d says that nation %d holds %+v, and nation %d says %+v", a.index, holder, ofA, b.index, ofB)
				bug := w.bugBehind(a, b, slot, holder)
				if bug == 0 {
					return what
				}
				excused[bug] = what
			}
		}
		if lost := w.unheld(a.ledger.Book(), slot); !lost.equal(holding{}) {
			what := fmt.Sprintf("in nation %d's book nobody holds %+v", a.index, lost)
			if !fallenExplains(a.ledger.Book(), slot, lost) {
				return what
			}
			excused[bugFallenDeed] = what
		}
	}
	for bug, what := range excused {
		w.excuse(bug, "books_agree", what)
	}
	return ""
}

// unheld is what the holdings in one book lack of the capacity. A share is rounded down, so that is the shares' sum.
func (w *world) unheld(book *escrow.Book, slot escrow.Slot) holding {
	lost := holding{time: escrow.Runs{escrow.Hour(slot.Hour)}}
	for nation := range w.nations {
		held := holdingOf(book, slot, nation)
		lost.time = lost.time.Minus(held.time)
		lost.budget = escrow.Minus(escrow.Plus(lost.budget, w.charter.Share(slot.Satellite, nation)), held.budget)
	}
	return lost
}
