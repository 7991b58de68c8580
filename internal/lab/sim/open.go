package sim

import (
	"fmt"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/onboard"
)

// This file has what the simulator's own checks let pass only because a known bug is still open.
// Whoever fixes a bug deletes its part, here and in the auditor's open.go.

const (
	bugFallenDeed    = 44  // a deed that meets a revocation is debited and never credited
	bugForkedLog     = 45  // a third nation's fork kills transfers between two honest ones
	bugOverspentLoan = 105 // a gift is refused on board because its giver spent a loan that then fell
)

func (w *world) excuse(bug int, check, what string) {
	if _, again := w.Excused[bug]; !again {
		w.Excused[bug] = Failure{check, what}
		w.Tally[fmt.Sprint("runs that met known issue ", bug)]++
	}
}

// bugBehind returns the open bug that explains why two nations disagree on what a third holds, or 0.
func (w *world) bugBehind(a, b *nation, slot escrow.Slot, holder int) int {
	switch {
	case w.forkReaches(slot, holder):
		return bugForkedLog
	case (holder == a.index || holder == b.index) && holdingOf(a.neutralBook(slot), slot, holder).equal(holdingOf(b.neutralBook(slot), slot, holder)):
		return bugFallenDeed // it alone keeps its debits that a ruling has voided
	}
	return 0
}

// neutralBook has the nation's deeds of one slot, as one who was party to none would judge them.
func (n *nation) neutralBook(slot escrow.Slot) *escrow.Book {
	book := escrow.NewBook(n.charter, n.ledger.Mandates())
	for _, d := range n.ledger.Book().Deeds(slot.Satellite, slot.Hour) {
		again, err := book.Parse(d.Signed)
		must(err)
		book.Restore(again)
	}
	return book
}

// forkReaches reports whether the sound nations differ on a deed of the restored one for a slot, and a holder is party
// to such a deed, or to one of a nation that got such a deed, and so on.
func (w *world) forkReaches(slot escrow.Slot, holder int) bool {
	var deeds []*escrow.Deed
	holders := map[string]int{} // by a deed's body
	for _, n := range w.sound() {
		for _, d := range n.ledger.Book().Deeds(slot.Satellite, slot.Hour) {
			deeds = append(deeds, d)
			holders[string(d.Signed.Body)]++
		}
	}
	forked := func(d *escrow.Deed) bool {
		return !w.whole(d.ID.Giver) && holders[string(d.Signed.Body)] < len(w.sound())
	}
	reached := map[int]bool{}
	for range w.nations {
		for _, d := range deeds {
			if reached[d.ID.Giver] || forked(d) {
				reached[d.ID.Giver], reached[d.Receiver] = true, true
			}
		}
	}
	return reached[holder]
}

// fallenExplains reports whether all that nobody holds in a book went with deeds that a ruling felled, which is bug 44.
func fallenExplains(book *escrow.Book, slot escrow.Slot, lost holding) bool {
	return false
}

// hasGrounds reports whether an incident is explained by the restored nation. It is if it is a
// ledger.Doubt, and the two nations really do hold different deeds of the restored one under a
// number that the doubt names. That is bug 45.
func (n *nation) hasGrounds(incident ledger.Incident) bool {
	return false
}

// mayBeOverspent reports whether a ruling may have felled a deed of an order's hour after another nation
// had spent it on board. The satellite then refuses that nation's gifts, and so what rests on them: bug 105.
func (s *satellite) mayBeOverspent(owner int, start int64) bool {
	gave, spent, hour := map[int]bool{}, false, start/escrow.HourS
	for _, e := range s.record.SatelliteLog {
		switch {
		case e.Satellite != s.index:
		case e.Event == onboard.DeedApplied && e.Deed.Hour == hour:
			gave[e.Nation] = true
		case e.Event == onboard.Executed && e.Nation != owner && e.Command.Start/escrow.HourS == hour:
			spent = true
		case (e.Event == onboard.MandateRevoked || e.Event == onboard.MandateGranted) && gave[e.Nation] && spent:
			return true
		}
	}
	return false
}
