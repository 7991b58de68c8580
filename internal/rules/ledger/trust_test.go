package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// asked records that a nation had asked a lender for what it gives in an hour.
func (w *world) asked(n int, lender int32, hour int64) {
	w.do(n, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Asked: []*ledger.Asked{{Lender: lender, Hour: hour}}}}})
}

// giveAll has a nation give another all that it has free of an hour.
func (w *world) giveAll(giver, receiver int, hour int64) *escrow.Deed {
	free := w.nations[giver].Free(0, hour)
	gift := w.give(giver, &ledger.Give{Id: "all", Receiver: int32(receiver), Hour: hour, Seconds: free.Time.Len(), EnergyJ: free.Budget.EnergyJ})
	w.must(gift.Err)
	w.must(w.hear(receiver, giver, false))
	return gift.Deed
}

// betray shows the satellite an empty deed under the number of a true one.
func (w *world) betray(d *escrow.Deed) {
	giver, key := int32(d.ID.Giver), w.keys.Nations[d.ID.Giver]
	empty := &msg.Deed{Id: &msg.DeedID{Giver: giver, Mandate: 1, Number: d.ID.Number}, Receiver: int32(d.Receiver), Hour: d.Hour}
	w.uplink(d.ID.Giver, w.accord.Sign(key, &msg.Segment{Nation: giver, Mandate: 1, Deeds: []*msg.Signed{w.accord.Sign(key, empty)}}))
}

func (w *world) mustAllRun(hours int64) {
	for end := w.now + hours*hourS; w.now < end; w.wait(w.now + hourS) {
		w.pass(0)
	}
	w.pass(0)
	for _, o := range w.orders(0) {
		if o.State != msg.State_EXECUTED {
			w.t.Fatalf("order %d, for %s, is %v %v", o.Serial, w.clock(o.Start), o.State, o.Reason)
		}
	}
	w.compareTwins()
}

// The orders need more energy than the nation has in the gift's hour, but fit its share of the next.
func TestAFalseGiftKillsNoOrderThatFitsTheCharterShare(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.betray(w.giveAll(2, 0, hour))
	for range 40 {
		w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 10, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ / 30})
	}
	w.mustAllRun(4)
}

func TestAnOrderRestsOnTheLoanThatWasAskedForAndNotOnALargerGift(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.betray(w.giveAll(2, 0, hour))
	w.must(w.give(1, &ledger.Give{Hour: hour, EnergyJ: 10}).Err)
	w.bringEarly(0, 1, hour)
	w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 10, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ + 10})
	w.mustAllRun(3)
}

func TestHowFarAPartnersQuotaIsUsed(t *testing.T) {
	const first, lastResort, never = "first", "as a last resort", "never"
	opinions := map[string]func(*world){
		"trusted": func(*world) {},
		"barred": func(w *world) {
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RefusedPartners: []int32{2}, RetentionS: 24 * hourS}}}).Err)
		},
		"opposed": func(w *world) { w.voteFor(0, w.motion(msg.Motion_REVOKE, 0, 2)) },
		"revoked": func(w *world) { w.must(w.hear(1, 2, false)); w.revoke(2) },
	}
	for opinion, form := range opinions {
		for _, how := range []string{"unasked", "asked for", "given back"} {
			w := newWorld(t)
			hour, own := w.start/hourS+2, w.charter.Share(0, 0, 0).EnergyJ
			seconds, energyJ := w.nations[2].Free(0, hour).Time[1], own+1
			if how == "given back" {
				seconds, energyJ = w.nations[0].Free(0, hour).Time[1], own
				w.giveAll(0, 2, hour)
			}
			w.must(w.give(2, &ledger.Give{Id: "gift", Hour: hour, Time: []*msg.Span{{Start: seconds.Start, End: seconds.End}}, EnergyJ: own}).Err)
			w.must(w.hear(0, 2, false))
			if how == "asked for" {
				w.asked(0, 2, hour)
			}
			w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: hourS}) // so that the free seconds are cached
			form(w)

			want := map[[2]bool]string{{true, true}: first, {true, false}: lastResort, {false, true}: lastResort, {false, false}: never}[[2]bool{opinion == "trusted", how != "unasked"}]
			l, got := w.nations[0], never
			exactly := &ledger.Request{NotBefore: seconds.Start, NotAfter: seconds.End, DurationS: 10}
			if l.Place(&ledger.Request{NotBefore: seconds.Start, DurationS: 10}, nil).Start == seconds.Start {
				got = first
			} else if l.Place(exactly, nil).Start == seconds.Start {
				got = lastResort
			}
			if got != want {
				t.Errorf("seconds that are %s, from a partner that is %s, are used %s; want %s", how, opinion, got, want)
			}
			hasEnergy := l.Place(&ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 10, EnergyJ: energyJ}, nil).Start != 0
			if free := l.Free(0, hour); hasEnergy != (want != never) || hasEnergy != (free.Budget.EnergyJ >= energyJ) || hasEnergy != free.Time.Covers(seconds) {
				t.Errorf("%s, from a partner that is %s: its energy is used %v, and Free shows %v", how, opinion, hasEnergy, free.Budget)
			}
			w.order(0, exactly)
			w.compareTwins()
		}
	}
}
