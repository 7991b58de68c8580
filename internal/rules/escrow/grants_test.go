package escrow

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// A change of key lacks only the thief's vote when its nation is revoked. The nation is reinstated
// under the same number, and the thief then casts that vote.
func TestAReinstatementRevivesNoOtherKeyOfItsMandate(t *testing.T) {
	a := small()
	stolen, reinstating := NewMandates(a.Charter).Bind(a.grant(2)), a.grant(2)
	reinstating.Key = a.Nations[0].Key
	next := a.grant(2)
	next.Mandate, next.Key = reinstating.Mandate+1, reinstating.Key
	motions := []*msg.Motion{stolen, a.revocation(2), reinstating}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		book := a.newBook()
		for _, i := range order {
			must(t, show(book, a.certify(motions[i])))
		}
		// Witnesses countersign, and satellites obey, only under a mandate that is live.
		if _, live := book.mandates.Current(2, 0); live {
			t.Errorf("in the order %v, a key that was last voted for before the revocation can give the nation's share away", order)
		}
		must(t, show(book, a.certify(book.mandates.Bind(next))))
		if mandate, live := book.mandates.Current(2, 0); mandate != next.Mandate || !live {
			t.Errorf("in the order %v, it is not reinstated by the next mandate", order)
		}
	}
}

func TestAChangeOfKeyThatIsProposedAgainReinstates(t *testing.T) {
	a := small()
	m := NewMandates(a.Charter)
	for _, motion := range []*msg.Motion{a.revocation(2), a.grant(2), m.Bind(a.grant(2))} {
		_, err := m.Add(a.certify(motion))
		must(t, err)
	}
	if _, live := m.Current(2, 0); !live {
		t.Error("a majority that knew of the revocation chose its only key, yet the mandate is revoked")
	}
}
