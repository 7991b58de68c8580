package escrow

import (
	"testing"

	"accord.example/boreal/internal/msg"
)

// A change of key lacks only the thief's vote when its nation is revoked. The nation is reinstated
// under the same number, and the thief then casts that vote.
func TestAReinstatementRevivesNoOtherKeyOfItsMandate(t *testing.T) {
	a := small()
	stolen, reinstating := NewMandates(a.Charter).Bind(a.grant(2, 0)), a.grant(2, 0)
	reinstating.Key = a.Nations[0].Key
	next := a.grant(2, 0)
	next.Mandate, next.Key = reinstating.Mandate+1, reinstating.Key
	motions := []*msg.Motion{stolen, a.revocation(2), reinstating}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		book := a.newBook()
		for _, i := range order {
			must(t, show(book, a.certify(motions[i], 0)))
		}
		d, err := book.Draft(DeedID{2, stolen.Mandate, 1}, 0, a.slot, Bundle{Budget: a.Share(0, 2)}, a.Share(0, 2))
		must(t, err)
		if d, err = book.Open(a.sign(d)); err == nil {
			_, err = book.Add(d)
		}
		if err == nil && d.Standing == Honoured {
			t.Errorf("in the order %v, a key that was last voted for before the revocation gives the nation's share away", order)
		}
		must(t, show(book, a.certify(book.mandates.Bind(next), 0)))
		if mandate, live := book.mandates.Current(2, 0); mandate != next.Mandate || !live {
			t.Errorf("in the order %v, it is not reinstated by the next mandate", order)
		}
	}
}

func TestAChangeOfKeyThatIsProposedAgainReinstates(t *testing.T) {
	a := small()
	m := NewMandates(a.Charter)
	for _, motion := range []*msg.Motion{a.revocation(2), a.grant(2, 0), m.Bind(a.grant(2, 0))} {
		_, err := m.Add(a.certify(motion, 0))
		must(t, err)
	}
	if _, live := m.Current(2, 0); !live {
		t.Error("a majority that knew of the revocation chose its only key, yet the mandate is revoked")
	}
}
