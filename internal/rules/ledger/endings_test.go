package ledger_test

import (
	"maps"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// The satellite runs the order, and comes back with each disk that it ever had, or is never heard again.
func TestNoOrderThatRanSaysThatItDidNot(t *testing.T) {
	for disk, want := range map[string]string{"empty": "unknown", "loaded": "unknown", "running": "partly", "newest": "yes", "silent": "unknown"} {
		w := newWorld(t)
		logged, partner := w.logged(1), w.newReader(w.nations[0].store, store.NewMemory())
		order := w.order(1, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15, EnergyJ: 100})
		w.pass(1)
		disks := map[string]onboard.Disk{"empty": {}, "loaded": maps.Clone(w.disk)}
		w.wait(order.Start + 5)
		disks["running"] = maps.Clone(w.disk)
		if w.wait(order.Start + 60); logged[onboard.Executed] != 1 {
			t.Fatal("the order did not run")
		}
		if disks["newest"] = w.disk; disk == "silent" {
			w.wait(w.start + 4*dayS)
			w.catchUp(partner, 1)
			w.wait(w.start + 8*dayS)
		} else {
			w.reboot(disks[disk])
			w.pass(1)
		}
		w.catchUp(partner, 1)
		o := w.orders(1)[0]
		claim, _ := partner.mirror.Claim(1, o.Serial)
		if own, theirs := msg.Ran(o.State, o.Reason.Doubt()), msg.Ran(claim.GetState(), claim.GetDoubt()); own != want || theirs != want {
			t.Errorf("%s: its owner says ran: %s, and a partner %s, want %s", disk, own, theirs, want)
		}
	}
}

// The satellite dies in the first of the order's 15 seconds, and comes back with its disk.
func TestAnOrderThatWasCutShortIsNotReportedExecuted(t *testing.T) {
	w := newWorld(t)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15, EnergyJ: 100})
	w.pass(0)
	w.wait(order.Start)
	w.now += 600
	w.reboot(w.disk)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_CUT_SHORT {
		t.Errorf("the satellite was dead for all of the window, and the order is %s (%s)", o.State.Word(), o.Reason.Word())
	}
	if claimed := w.nations[0].Claimed(0, order.Start/hourS); claimed.Budget.EnergyJ != 100 {
		t.Errorf("it has spent its energy, yet the hour's orders claim %+v", claimed)
	}
}

func TestAnOrderIsExecutedOnlyOnceItsWindowIsOver(t *testing.T) {
	w := newWorld(t)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
	w.pass(0)
	w.wait(order.Start + 14)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_ON_BOARD {
		t.Errorf("with a second to go, it is %s", o.State.Word())
	}
	w.wait(order.Start + 15)
	w.reboot(w.disk)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED || o.Reason != msg.Reason_NO_REASON {
		t.Errorf("at its end, it is %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

// The satellite finishes the order, and comes back with no disk, then with a copy from while it ran, and then with the newest.
func TestEachBetterRecordOfARunCorrectsItsEnding(t *testing.T) {
	w := newWorld(t)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
	w.pass(0)
	w.wait(order.Start + 5)
	running := maps.Clone(w.disk)
	w.wait(order.Start + 600)
	for _, step := range []struct {
		disk onboard.Disk
		want msg.Reason
	}{{onboard.Disk{}, msg.Reason_NO_RECORD}, {running, msg.Reason_CUT_SHORT}, {w.disk, msg.Reason_NO_REASON}, {running, msg.Reason_NO_REASON}} {
		w.reboot(step.disk)
		w.pass(0)
		if o := w.orders(0)[0]; !o.State.Ended() || o.Reason != step.want || (o.State == msg.State_EXECUTED) != (step.want == msg.Reason_NO_REASON) {
			t.Fatalf("it is %s (%s), want the reason %q", o.State.Word(), o.Reason.Word(), step.want.Word())
		}
	}
}

// The satellite restarts with an empty disk an hour before the window, and is next heard after it.
func TestAWindowThatOpenedAfterTheRestartIsKnownNotToHaveRun(t *testing.T) {
	w := newWorld(t)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
	w.pass(0)
	w.wait(w.now + 60)
	w.reboot(onboard.Disk{})
	w.wait(order.Start + hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason == msg.Reason_NO_RECORD {
		t.Errorf("no boot can have run it, yet it is %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

// The new boot's first report is held up for half an hour, so the owner's next segment dates that boot too late.
func TestALateFirstReportLeavesInDoubtOnlyTheWindowsNearTheRestart(t *testing.T) {
	w := newWorld(t)
	near, far := w.order(0, w.inHour(1, 1)), w.order(0, &ledger.Request{NotBefore: w.start + hourS + 900, DurationS: 5})
	w.wait(near.Start - 1200)
	w.pass(0)
	w.wait(near.Start - msg.LeastLeewayS)
	w.reboot(onboard.Disk{})
	first := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.wait(far.Start + 600)
	w.downlink(0, first)
	w.wait(w.now + 600)
	w.passes(0)
	if orders := w.orders(0); orders[0].Reason != msg.Reason_NO_RECORD || orders[1].Reason != msg.Reason_MISSED {
		t.Errorf("they are %v", orders)
	}
	w.compareTwins()
}

// The satellite may have dropped the outcome, or have started later than the owner's clock says.
func TestASatellitesOwnDoubtStandsHoweverEarlyItsBootIsDated(t *testing.T) {
	w := newWorld(t)
	w.reboot(onboard.Disk{})
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 5})
	w.passes(0)
	w.wait(o.Start + hourS)
	report := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	report.Receipts = []*msg.Receipt{{Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.Start - w.start, State: msg.State_EXPIRED, Reason: msg.Reason_NO_RECORD}}
	if w.downlink(0, report); w.orders(0)[0].Reason != msg.Reason_NO_RECORD {
		t.Errorf("it is %v", w.orders(0)[0])
	}
}

// The satellite restarts with an empty disk just before the window. Its last boot's clock may have been ahead.
func TestAWindowWithinTheLeewayOfARestartStaysInDoubt(t *testing.T) {
	w := newWorld(t)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
	w.pass(0)
	w.wait(order.Start - msg.LeastLeewayS)
	w.reboot(onboard.Disk{})
	w.wait(order.Start + hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.Reason != msg.Reason_NO_RECORD {
		t.Errorf("it is %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

// Nation 1's order is given up after a week. Its satellite then says what became of it.
func TestPartnersSeeWhetherAnExpiredOrderMayHaveRun(t *testing.T) {
	for want, awakeForS := range map[string]int64{"expired ": -600, "expired cut_short": 1, "executed ": 600} {
		w := newWorld(t)
		partner := w.newReader(w.nations[0].store, store.NewMemory())
		expect := func(want string) {
			t.Helper()
			w.catchUp(partner, 1)
			if c, _ := partner.mirror.Claim(1, 1); c.GetState().Word()+" "+c.GetDoubt().Word() != want {
				t.Errorf("a partner sees %v, want %q", c, want)
			}
		}
		order := w.order(1, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
		w.pass(1)
		expect("on_board ")
		if w.wait(order.Start + awakeForS); awakeForS < 0 { // it only oversleeps
			w.record(w.satellite.Advance(w.moment(order.Start + 600)))
			w.now = order.Start + 600
		}
		w.reboot(w.disk)
		w.wait(w.start + 4*dayS)
		expect("on_board ")
		w.wait(w.start + 8*dayS)
		expect("expired no_record")
		w.pass(1)
		expect(want)
	}
}

// The two other nations revoke nation 0 after its commands have gone up, and reach the satellite between their windows.
func TestARevokedNationsCommandsRunOnlyUntilTheSatelliteIsTold(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	first := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 15})
	second := w.order(0, &ledger.Request{NotBefore: first.Start + 600, DurationS: 15})
	w.pass(0)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.wait(first.Start + 60)
	w.pass(1)
	w.wait(second.Start + 60)
	w.pass(0)
	if o := w.orders(0); o[0].State != msg.State_EXECUTED || o[1].Reason != msg.Reason_REVOKED || logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v, and the orders are %v", logged, o)
	}
}
