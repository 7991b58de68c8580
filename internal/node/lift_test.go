package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// Virtual time can't stop a process, so a cut keeps the news away, as a pause does.
func TestNoRefusalIsFinalForABlackoutThatWasLiftedASecondAgo(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		desk, pilot, hour := a.nodes[0][0], a.nodes[1][0], escrow.Hour(a.charter.Start.Unix()/escrow.HourS+12)
		isFinal := func() bool {
			request := &ledger.Request{Id: fmt.Sprint(time.Now().UnixNano()), Satellite: 1, DurationS: 1, NotBefore: hour.Start, NotAfter: hour.End}
			o, err := desk.Submit(a.Context(), request, "")
			a.must(err)
			return o.Reason == msg.Reason_BLACKOUT && !o.Retryable()
		}
		_, err := pilot.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Close{Close: &flight.Close{Subject: 1}}})
		a.must(err)
		if time.Sleep(2 * time.Second); !isFinal() {
			a.Fatal("the blackout bars no order")
		}
		a.fault(a.Cut(links.Around([]int{0}, 2), links.Silent))
		_, err = pilot.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Reopen{Reopen: &flight.Reopen{Subject: 1}}})
		a.must(err)
		if time.Sleep(time.Second); isFinal() {
			a.Error("a second after the lift, the refusal is final")
		}
	})
}

// The link is sound, and the order comes within its round trip of the lift.
func TestNoRefusalIsFinalForABlackoutWhoseLiftIsOnItsWay(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		desk, pilot, hour := a.nodes[0][0], a.nodes[1][0], escrow.Hour(a.charter.Start.Unix()/escrow.HourS+12)
		order := func(id string) *ledger.Order {
			began := time.Now()
			o, err := desk.Submit(a.Context(), &ledger.Request{Id: id, Satellite: 1, DurationS: 1, NotBefore: hour.Start, NotAfter: hour.End}, "")
			a.must(err)
			a.Logf("%s: %v %v after %v", id, o.State, o.Reason, time.Since(began))
			return o
		}
		_, err := pilot.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Close{Close: &flight.Close{Subject: 1}}})
		a.must(err)
		time.Sleep(2 * time.Second)
		if o := order("before"); o.Reason != msg.Reason_BLACKOUT || o.Retryable() {
			a.Fatalf("in the blackout the order is %v", o)
		}
		_, err = pilot.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Reopen{Reopen: &flight.Reopen{Subject: 1}}})
		a.must(err)
		if o := order("after"); o.Start == 0 && !o.Retryable() {
			a.Errorf("after the lift the order is %v", o)
		}
	})
}
