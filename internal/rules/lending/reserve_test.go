package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestGivingALoanBackLeavesTheReserveWhole(t *testing.T) {
	a := newAccord(t)
	a.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 30, RetentionS: ledger.DefaultPolicy().RetentionS}}})
	hour := escrow.Hour(a.slot.Hour)
	freeS := func() int64 { return a.nations[0].Ledger.Free(a.slot.Satellite, a.slot.Hour).Time.Len() }
	reserveS := freeS() * 30 / 100
	a.deliver(0, a.asksFor(0, a.request(70, 0)))
	greedy := &msg.Want{Hour: a.slot.Hour, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}}
	a.deliver(1, map[int]*msg.Ask{0: {Wants: []*msg.Want{greedy}}})
	a.wait(escrow.HourS)
	if a.give(0, a.nations[0].Returns(a.slot)); freeS() < reserveS {
		t.Errorf("it has %d s left of a reserve of %d", freeS(), reserveS)
	}
}
