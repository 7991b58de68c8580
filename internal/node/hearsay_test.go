package node

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// deedsOf counts a giver's deeds in a nation's book, and how many of those are hearsay.
func (a *virtualAccord) deedsOf(giver, nation int) (all, hearsay int) {
	a.nodes[nation][0].look(func(l *ledger.Ledger) {
		for _, slot := range l.Book().Slots() {
			for _, d := range l.Book().Deeds(slot.Satellite, slot.Hour) {
				if d.ID.Giver != giver {
					continue
				}
				if all++; d.Hearsay {
					hearsay++
				}
			}
		}
	})
	return all, hearsay
}

func (a *virtualAccord) give(giver int, gift *ledger.Give) {
	a.Helper()
	until(a.T, "the gift is made", func() bool {
		_, err := a.nodes[giver][0].Do(a.Context(), &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
		return err == nil
	})
}

func TestANationChecksOthersDeedsOnlyOnceItReceivesBesideThem(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		hour := a.charter.Start.Unix()/escrow.HourS + 10
		time.Sleep(15 * time.Second)
		a.give(1, &ledger.Give{Id: "first", Receiver: 2, Hour: hour, EnergyJ: 1000})
		time.Sleep(20 * time.Second)
		if all, hearsay := a.deedsOf(1, 0); all != 1 || hearsay != 1 {
			a.Fatalf("the bystander has %d deeds, of which %d are hearsay", all, hearsay)
		}
		if all, hearsay := a.deedsOf(1, 2); all != 1 || hearsay != 0 {
			a.Fatalf("the receiver has %d deeds, of which %d are hearsay", all, hearsay)
		}
		a.give(1, &ledger.Give{Id: "second", Receiver: 0, Hour: hour, EnergyJ: 1000})
		time.Sleep(time.Second)
		if all, hearsay := a.deedsOf(1, 0); all != 2 || hearsay != 0 {
			a.Errorf("the new receiver has %d deeds, of which %d are hearsay", all, hearsay)
		}
	})
}

// hearForgery has nation 0 read, in nation 1's log, a gift of all its energy to nation 2 that no witness has countersigned.
func (a *virtualAccord) hearForgery(hour int64) {
	a.Helper()
	time.Sleep(15 * time.Second)
	deed := msg.Accord(a.charter.Fingerprint()).Sign(a.keys.Nations[1], &msg.Deed{
		Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: hour, EnergyJ: a.charter.Share(0, 1).EnergyJ,
	})
	deed.Countersignatures, _ = escrow.Countersignatures(a.charter, 1, map[int][]byte{0: make([]byte, ed25519.SignatureSize), 2: make([]byte, ed25519.SignatureSize)})
	log, fork := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	a.nodes[0][0].machine.view(func(r store.Reader) {
		end, _ := r.Get(log.EndKey())
		fork.Set(log.EndKey(), slices.Clone(end))
	})
	after, _ := log.End(fork)
	log.Append(fork, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: deed}}))
	if err := a.nodes[0][0].hear(a.Context(), 1, log.Publish(fork, a.charter, a.keys.Nations[1], after, 0)); err != nil {
		a.Fatal(err)
	}
	if _, hearsay := a.deedsOf(1, 0); hearsay != 1 {
		a.Fatal("the forgery was not taken as hearsay")
	}
}

func TestAForgedDeedLeavesABystandersBookWithinSevenSeconds(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		a.hearForgery(a.charter.Start.Unix()/escrow.HourS + 10)
		time.Sleep(7 * time.Second)
		if all, _ := a.deedsOf(1, 0); all != 0 {
			a.Error("it is still there")
		}
	})
}

// The order needs both partners. By the forgery nation 2 has all that they hold, by a deed that its quotes never count.
func TestAForgedDeedDelaysNoLoan(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		from := a.charter.Start.Unix() + 2*escrow.HourS
		a.hearForgery(from / escrow.HourS)
		began := time.Now()
		order, err := a.nodes[0][0].Submit(a.Context(), &ledger.Request{
			Id: "large", NotBefore: from, NotAfter: from + escrow.HourS, DurationS: 1, EnergyJ: 2*a.charter.Share(0, 0).EnergyJ + 1, Acknowledge: ledger.Request_IN_TURN,
		}, "")
		if took := time.Since(began); err != nil || order.Start == 0 || took > 500*time.Millisecond {
			a.Errorf("after %v the answer is %v, %v", took, order, err)
		}
	})
}

func TestNoMoreCountersignaturesAreCheckedThanAQuorum(t *testing.T) {
	q, checked := newQuorum(4, &msg.Plea{Deeds: make([][]byte, 2)}), 0
	var admitted []bool
	for _, good := range []bool{true, false, true, true, true, true} {
		admitted = append(admitted, q.admit(0, func() bool { checked++; return good }))
	}
	if want := []bool{true, false, true, true, true, false}; !slices.Equal(admitted, want) || checked != 5 {
		t.Errorf("it checked %d and admitted %v", checked, admitted)
	}
	if !q.admit(1, func() bool { return true }) {
		t.Error("the plea's other deed gets none")
	}
}
