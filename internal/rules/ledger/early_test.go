package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// bringEarly brings a borrower a lender's deeds for an hour as an answer would, ahead of the lender's log.
func (w *world) bringEarly(borrower, lender int, hour int64) {
	var deeds []*msg.Signed
	for _, d := range escrow.WithGrounds(w.nations[lender].Book().Deeds(0, hour), func(d *escrow.Deed) bool { return d.ID.Giver == lender && d.Receiver == borrower }) {
		deeds = append(deeds, d.Signed)
	}
	w.do(borrower, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: deeds, Asked: []*ledger.Asked{{Lender: int32(lender), Hour: hour}}}}})
}

func TestAnEarlyDeedBringsWhatItRestsOnAndCountsOnce(t *testing.T) {
	for name, logsComeAfterS := range map[string]int64{"at once": 0, "when its hour is forgotten": 6 * hourS} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0, 0).EnergyJ
			w.onOutcome = func(n int, outcome *ledger.Outcome) {
				for _, incident := range outcome.Incidents {
					t.Errorf("nation %d blames nation %d: %v", n, incident.Nation, incident.Err)
				}
			}
			w.must(w.give(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: shareJ / 2}).Err)
			w.bringEarly(1, 2, hour)
			w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: shareJ + 10}).Err)
			for range 2 {
				w.bringEarly(0, 1, hour)
				if got := w.nations[0].FreeBudget(0, hour).EnergyJ; got != 2*shareJ+10 {
					t.Fatalf("the borrower has %d J, and should have %d", got, 2*shareJ+10)
				}
			}
			w.compareTwins()

			w.wait(w.now + logsComeAfterS)
			w.must(w.hear(0, 1, false))
			w.must(w.hear(0, 2, false))
			w.bringEarly(0, 1, hour)
			saved := 0
			for range (ledger.Archive{Reader: w.nations[0].store}).Deeds(ledger.DeedPosition{}) {
				saved++
			}
			if saved != 2 {
				t.Errorf("the borrower has saved %d deeds of 2", saved)
			}
			w.compareTwins()
		})
	}
}

func TestALenderThatUsesANumberTwiceDoesNotMakeReplicasDiffer(t *testing.T) {
	w := newWorld(t)
	sign := func(hoursAhead int64) *msg.Signed {
		id := &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 7}
		return w.accord.Sign(w.keys.Nations[1], &msg.Deed{Id: id, Hour: w.start/hourS + hoursAhead, EnergyJ: 10})
	}
	answer := func(deed *msg.Signed) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{deed}}}})
	}
	publish := func(deed *msg.Signed) {
		w.forgeDeed(1, deed)
		w.must(w.hear(0, 1, false))
	}
	answer(sign(1))
	w.wait(w.start + 4*hourS)
	answer(sign(9))
	publish(sign(1))
	// A deed of a new mandate may have any number, so the lender's count goes back below 7.
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		motion := w.motion(kind, 0, 1)
		w.voteFor(2, motion)
		w.voteFor(0, motion)
		w.must(w.hear(0, 2, false))
	}
	publish(w.accord.Sign(laterKey, &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate + 1, Number: 1}, Hour: w.start/hourS + 20, EnergyJ: 1}))
	answer(sign(10))
	w.compareTwins()
}

func (w *world) showEarly(n int, deeds ...*msg.Signed) {
	w.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Inventory{Inventory: &msg.Inventory{EarlyDeeds: deeds}}}))
}

func TestAnEndedMandatesKeyCannotUseUpTheNextOnesBudget(t *testing.T) {
	w, _ := reinstated(t)
	var scraps []*msg.Seconds
	for offsetS := range uint32(hourS) {
		scraps = append(scraps, &msg.Seconds{OffsetS: offsetS, LengthS: 1, Epoch: 1})
	}
	for i := range 100 {
		w.showEarly(2, w.accord.Sign(w.keys.Nations[0], &msg.Deed{
			Id: &msg.DeedID{Mandate: escrow.FirstMandate, Number: uint64(100 + i)}, Receiver: 2, Hour: w.start/hourS + 30 + int64(i%40), Time: scraps,
		}))
	}
	w.must(w.hear(1, 2, false))
	if w.nations[1].Book().Overfull(0) {
		t.Error("the new mandate's log would not be read")
	}
}

func TestANoticeCannotMakeALedgerCheckManySignatures(t *testing.T) {
	w, _, deed := lent(t)
	var blamed error
	w.onOutcome = func(_ int, o *ledger.Outcome) {
		for _, incident := range o.Incidents {
			blamed = incident.Err
		}
	}
	w.showEarly(2, deed, deed)
	w.must(w.hear(1, 2, false))
	if !strings.Contains(fmt.Sprint(blamed), "early deeds") {
		t.Errorf("the incident is %v", blamed)
	}
}

// A vote is cast within one request, so it can't wait for hundreds of commits.
func TestAFloodOfEarlyDeedsDoesNotLengthenTheVoteAgainstTheirGiver(t *testing.T) {
	s, settle := newSiege(t), new(ledger.Settle)
	for i := range uint64(siegeHours * escrow.MaxDeeds) {
		d := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: i + 1}, Hour: s.hour + int64(i/escrow.MaxDeeds)}
		if i%escrow.MaxDeeds > 0 {
			d.After = &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: i}
		}
		settle.Deeds = append(settle.Deeds, &msg.Signed{Body: msg.Encode(d), Signature: make([]byte, 64)})
	}
	s.do(&ledger.Command{Does: &ledger.Command_Settle{Settle: settle}})
	vote, first, err := s.Ballot(&msg.Motion{Nation: 2, Mandate: escrow.FirstMandate}, ledger.Heard{})
	if err != nil || vote.LastEarlyDeed != uint64(len(settle.Deeds)) || len(first) > 3 {
		t.Errorf("the vote %v comes after %d commands: %v", vote, len(first), err)
	}
}
