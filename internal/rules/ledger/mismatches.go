package ledger

// A deed's receiver checks it, and then says in its log that it has arrived, with its lineage. Hearsay that such a word
// confirms can be false only if both its parties lie, and it then misstates only what those two hold. All other hearsay is
// unconfirmed. That is usual for a moment, since the two logs come apart. The leader has a slot checked if a mismatch lasts.

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
)

// mismatches has, by slot and giver, the numbers of the deeds about which the book's hearsay and the receivers' words differ.
type mismatches map[Lack][]uint64

// beyondNews takes a deed's place in mismatches where no further news could settle the matter.
const beyondNews = 0

// review follows any change to a giver's deeds in a slot, or to the words about them.
func (h *hearsay) review(l *Ledger, slot escrow.Slot, giver int) {
	given := slices.DeleteFunc(l.book.Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool { return d.ID.Giver != giver })
	if delete(h.mismatches, Lack{slot, giver}); len(given) == 0 || !given[len(given)-1].Hearsay {
		return
	}
	var numbers []uint64
	if slices.Contains(l.totals.Forgers, int32(giver)) {
		numbers = append(numbers, beyondNews)
	}
	for _, d := range given {
		if d.Hearsay && l.InTransit(d) {
			numbers = append(numbers, d.ID.Number)
		}
	}
	for receiver := range l.charter.Nations {
		said, any := l.heard[route{slot.Hour, int32(slot.Satellite), int32(receiver), int32(giver)}]
		if !any {
			continue
		}
		switch i := slices.IndexFunc(given, func(d *escrow.Deed) bool { return d.ID.Number == said.deed }); {
		case i < 0:
			numbers = append(numbers, said.deed)
		case given[i].Hearsay && string(given[i].Lineage[:]) != said.lineage:
			numbers = append(numbers, beyondNews)
		}
	}
	if numbers != nil {
		h.mismatches[Lack{slot, giver}] = numbers
	}
}

// reviewAll reviews all the hearsay in the book.
func (h *hearsay) reviewAll(l *Ledger) {
	h.mismatches = mismatches{}
	for _, slot := range l.book.Slots() {
		var givers []int
		for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
			if d.Hearsay && !slices.Contains(givers, d.ID.Giver) {
				givers = append(givers, d.ID.Giver)
				h.review(l, slot, d.ID.Giver)
			}
		}
	}
}

// settle checks the unconfirmed hearsay of hours that the book is about to forget. There is none unless the nation has been down.
// A forger that is found out leaves more of it unconfirmed. None may be left, since a replica that restarts would not have those mismatches.
func (h *hearsay) settle(l *Ledger, beforeHour int64) {
	for again := true; again; {
		forgers := len(l.totals.Forgers)
		for _, about := range slices.SortedFunc(maps.Keys(h.mismatches), Lack.Compare) {
			if about.Hour < beforeHour {
				h.check(l, about.Slot, nil)
			}
		}
		again = len(l.totals.Forgers) > forgers
	}
}

// mismatchLooks is how many looks, a second apart, a mismatch may last. A receiver's word is seconds late when it is overloaded,
// and that is the worst time for all nations to check its deeds. Meanwhile a forgery misplaces only its giver's own quota.
const mismatchLooks = 5

// A Sceptic looks at a ledger once a second, and finds the mismatches that news can't end, or has not ended in time.
type Sceptic struct{ looks map[mismatch]int }

type mismatch struct {
	Lack
	number uint64
}

// Look returns their slots, in order.
func (s *Sceptic) Look(l *Ledger) (slots []escrow.Slot) {
	looks := map[mismatch]int{}
	for about, numbers := range l.hearsay.mismatches {
		for _, number := range numbers {
			d := mismatch{about, number}
			if looks[d] = s.looks[d] + 1; looks[d] > mismatchLooks || number == beyondNews {
				slots = append(slots, about.Slot)
			}
		}
	}
	s.looks = looks
	slices.SortFunc(slots, escrow.Slot.Compare)
	return slices.Compact(slots)
}
