package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Nation 1 passes on what nation 0 gave it. The voters then name all of nation 0's deeds but the second.
func TestARulingThatBreaksAGiversChainRefundsNoDebit(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 1, 0).EnergyJ
	heard := ledger.Heard{LastDeed: 3}
	for i, energyJ := range []int64{1, 2, 1000} {
		given := w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: energyJ})
		if w.must(given.Err); i != 1 {
			heard.Deeds = append(heard.Deeds, given.Deed.Name())
		}
	}
	w.must(w.hear(1, 0, false))
	w.must(w.give(1, &ledger.Give{Id: "on", Receiver: 2, Hour: hour, EnergyJ: shareJ + 500}).Err)

	vote, inventory, err := w.nations[2].Ballot(w.motion(msg.Motion_REVOKE, 2, 0), heard)
	w.must(err)
	for _, part := range inventory {
		w.must(w.do(2, part).Err)
	}
	for _, voter := range []int{2, 0} {
		vote.Voter = int32(voter)
		w.must(w.vote(voter, vote))
		w.must(w.hear(1, voter, false))
	}
	book := w.nations[1].Book()
	if deeds := book.Deeds(0, hour); len(deeds) != 4 || deeds[1].Standing != escrow.Void || book.Balance(0, hour, 1).EnergyJ > 0 {
		t.Errorf("it has %d deeds and %d J, having given all away", len(deeds), book.Balance(0, hour, 1).EnergyJ)
	}
	w.compareTwins()
}

func TestASavedDebitStandsWithoutItsGrounds(t *testing.T) {
	w := newWorld(t)
	book := escrow.NewBook(w.charter, escrow.NewMandates(w.charter))
	book.KeepFor(1)
	d, err := book.Parse(&msg.Signed{Body: msg.Encode(&msg.Deed{
		Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, EnergyJ: 700, FundedBy: []*msg.DeedID{{Giver: 2, Mandate: 1, Number: 9}},
	})})
	w.must(err)
	if book.Restore(d); book.Balance(0, 0, 1).EnergyJ != w.charter.Share(0, 1, 0).EnergyJ-700 || d.Standing != escrow.Fallen {
		t.Errorf("the deed is %v, and its giver has %d J", d.Standing, book.Balance(0, 0, 1).EnergyJ)
	}
}

// The credit may come after all: a ruling that voids a deed makes room for another with its number.
func TestSecondsThatWereGivenAwayDoNotComeBackWithALateCredit(t *testing.T) {
	w := newWorld(t)
	book := escrow.NewBook(w.charter, escrow.NewMandates(w.charter))
	book.KeepFor(1)
	second := book.Held(0, 0, 2)[0].Start
	deed := func(giver, receiver int32, epoch uint32, fundedBy ...*msg.DeedID) *escrow.Deed {
		d, err := book.Parse(&msg.Signed{Body: msg.Encode(&msg.Deed{
			Id: &msg.DeedID{Giver: giver, Mandate: 1, Number: 1}, Receiver: receiver, FundedBy: fundedBy,
			Time: []*msg.Seconds{{OffsetS: uint32(second), LengthS: 1, Epoch: epoch}},
		})})
		w.must(err)
		return d
	}
	book.Restore(deed(1, 0, 2, &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}))
	_, err := book.Add(deed(2, 1, 1))
	if w.must(err); book.Held(0, 0, 1).Covers(escrow.Run{Start: second, End: second + 1}) {
		t.Error("the nation holds a second that it has given away")
	}
}
