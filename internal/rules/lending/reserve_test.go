package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestGivingALoanBackLeavesTheReserveWhole(t *testing.T) {
	a := newAccord(t)
	a.Do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 30, RetentionS: ledger.DefaultPolicy().RetentionS}}})
	hour := escrow.Hour(a.Slot.Hour)
	freeS := func() int64 { return a.Nations[0].Ledger.Free(a.Slot.Satellite, a.Slot.Hour).Time.Len() }
	reserveS := freeS() * 30 / 100
	a.deliver(0, a.asksFor(0, a.Request(70, 0)))
	greedy := &msg.Want{Hour: a.Slot.Hour, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}}
	a.deliver(1, map[int]*msg.Ask{0: {Wants: []*msg.Want{greedy}}})
	a.Wait(escrow.HourS)
	if a.Give(0, a.Nations[0].Returns(a.Slot)); freeS() < reserveS {
		t.Errorf("it has %d s left of a reserve of %d", freeS(), reserveS)
	}
}
