package node

import (
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// slotsCheckedAtOnce keeps the ledger from being held for long, after a cut.
const slotsCheckedAtOnce = 32

// An inspector checks the signatures of a ledger's hearsay, away from its lock.
type inspector struct{ node *Node }

func (in inspector) slots(slots []escrow.Slot) []*ledger.Inspected {
	inspection := new(ledger.Inspection)
	in.node.look(func(l *ledger.Ledger) { inspection = ledger.Inspect(l, disk.Reader(in.node.machine.db), slots...) })
	return inspection.Hearsay()
}

// inspections are those of some commands that bring deeds.
type inspections map[*ledger.Fetched]*ledger.Inspection

// drawUp reads what must be checked of the slots to which some commands bring deeds.
func (in inspector) drawUp(l *ledger.Ledger, commands ...*ledger.Command) inspections {
	all := inspections{}
	for _, command := range commands {
		if fetched := command.GetFetched(); fetched != nil {
			all[fetched] = ledger.InspectDeeds(l, disk.Reader(in.node.machine.db), fetched.Deeds)
		}
	}
	return all
}

// complete adds to each command what is found of its slots. It needs no ledger.
func (all inspections) complete() {
	for fetched, inspection := range all {
		fetched.Inspected = inspection.Hearsay()
	}
}

func (in inspector) commit(ctx context.Context, found []*ledger.Inspected) {
	in.node.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Inspected: found}}})
}

// foresee checks the slots of an ask while that crosses. The process remembers good signatures, so the loans then wait
// for no checking. It commits only a forgery, which may have misled the ask.
func (in inspector) foresee(ctx context.Context, ask *msg.Ask) {
	var slots []escrow.Slot
	for _, want := range ask.Wants {
		if !want.Ahead && !want.Survey {
			slots = append(slots, escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour})
		}
	}
	if slots == nil {
		return
	}
	if found := in.slots(slots); slices.ContainsFunc(found, func(slot *ledger.Inspected) bool { return len(slot.Forged) > 0 }) {
		in.commit(ctx, found)
	}
}

// lead checks the hearsay that stays in doubt, until ctx ends.
func (in inspector) lead(ctx context.Context) {
	var sceptic ledger.Sceptic
	clock.Every(ctx, time.Second, func() {
		var doubted []escrow.Slot
		in.node.look(func(l *ledger.Ledger) { doubted = sceptic.Look(l) })
		for some := range slices.Chunk(doubted, slotsCheckedAtOnce) {
			var found []*ledger.Inspected
			if in.node.checkers.take(ctx, func() { found = in.slots(some) }) == nil && found != nil {
				in.commit(ctx, found)
			}
		}
	})
}
