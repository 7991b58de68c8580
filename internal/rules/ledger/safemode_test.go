package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// logged counts the satellite's log lines about a nation from now on.
func (w *world) logged(n int) map[onboard.Event]int {
	counts := map[onboard.Event]int{}
	w.onEntry = func(e onboard.Entry) {
		if e.Nation == n {
			counts[e.Event]++
		}
	}
	return counts
}

// passes gives each of some nations two contacts.
func (w *world) passes(nations ...int) {
	for range 2 {
		for _, n := range nations {
			w.pass(n)
		}
	}
}

// revokeUnseen has nations 1 and 2 end nation 0's mandate, and nation 2 tell the satellite. Nation 1
// voted first, and was cut off before it saw the second vote.
func (w *world) revokeUnseen(kind msg.Motion_Kind, logged map[onboard.Event]int) {
	motion := w.motion(kind, 0)
	w.voteFor(1, motion)
	w.must(w.hear(2, 1, false))
	w.voteFor(2, motion)
	if w.pass(2); logged[onboard.MandateRevoked]+logged[onboard.MandateGranted] != 1 {
		w.t.Fatalf("the satellite was not told of the ruling")
	}
}

// Nobody lies. The two nations that have not seen the certificate are a majority.
func TestARevocationOutlivesTheSatellitesDisk(t *testing.T) {
	for name, c := range map[string]struct {
		kind       msg.Motion_Kind
		otherVotes bool
	}{
		"a revocation":             {kind: msg.Motion_REVOKE},
		"a new key":                {kind: msg.Motion_GRANT},
		"one of the voter's votes": {kind: msg.Motion_REVOKE, otherVotes: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			logged := w.logged(0)
			if c.otherVotes {
				other := w.motion(msg.Motion_REVOKE, 0)
				other.Reason = "another reason"
				w.voteFor(1, other)
			}
			w.revokeUnseen(c.kind, logged)
			w.reboot(onboard.Disk{})
			w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
			w.passes(0, 1)
			w.wait(w.start + 3*hourS)
			if logged[onboard.Loaded] == 0 || logged[onboard.Executed] > 0 {
				t.Errorf("of a mandate that the satellite had known to be ended, it logged %v", logged)
			}
		})
	}
}

// Nation 0 makes the loan after the votes, so it credits nobody.
func TestALoanAfterTheVotesCreditsNobodyThoughTheSatelliteHasLostItsDisk(t *testing.T) {
	w := newWorld(t)
	w.revokeUnseen(msg.Motion_REVOKE, w.logged(0))
	w.reboot(onboard.Disk{})
	hour := w.start/hourS + 2
	w.must(w.give(0, &ledger.Give{Id: "late", Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	borrowed := w.order(1, &ledger.Request{NotBefore: hour * hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 1).EnergyJ + 1})
	own := w.order(1, &ledger.Request{NotBefore: (hour + 1) * hourS, DurationS: 1, EnergyJ: 1})
	var ran []uint64
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			ran = append(ran, e.Command.Order)
		}
	}
	w.wait(w.start + hourS)
	w.passes(0, 1)
	w.wait(own.Start - hourS/2)
	w.passes(0, 1)
	w.wait(own.Start + hourS)
	if borrowed.State != msg.State_REFUSED || len(ran) != 1 || ran[0] != own.Serial {
		t.Errorf("orders %v ran, of %v on the loan and %v on the nation's own share", ran, borrowed, own)
	}
}

// expectToRun gives a nation a new order, and some nations their contacts.
func (w *world) expectToRun(n int, heard ...int) {
	o := w.order(n, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.passes(heard...)
	w.wait(w.now + 3*hourS)
	w.pass(n)
	if o = w.archive(n).Order(o.Serial); o.State != msg.State_EXECUTED {
		w.t.Fatalf("nation %d's order is %s (%s)", n, o.State.Word(), o.Reason.Word())
	}
}

// Both of its partners have voted against nation 0, but not for the same motion.
func TestVotesThatHaveNotCarriedKeepNobodyInSafeMode(t *testing.T) {
	w := newWorld(t)
	for voter, reason := range map[int]string{1: "one reason", 2: "another"} {
		motion := w.motion(msg.Motion_REVOKE, 0)
		motion.Reason = reason
		w.voteFor(voter, motion)
	}
	w.reboot(onboard.Disk{})
	w.expectToRun(1, 0, 1)
	w.expectToRun(0, 0, 1, 2)
}

// Two nations of three are revoked, and the satellite restarts with its disk intact.
func TestSafeModeEndsOnceAMajorityIsHeardThoughSomeAreRevoked(t *testing.T) {
	for _, heard := range [][]int{{0, 1, 2}, {2, 0}, {1, 2}} {
		w := newWorld(t)
		w.carry(w.motion(msg.Motion_REVOKE, 0))
		w.carry(w.motion(msg.Motion_REVOKE, 1))
		w.passes(0, 1, 2)
		w.reboot(w.disk)
		w.expectToRun(2, heard...)
	}
}

// The voter stays cut off until its vote has lapsed.
func TestARevocationOutlivesTheSatellitesDiskAndTheVote(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.revokeUnseen(msg.Motion_REVOKE, logged)
	for _, day := range []int64{31, 40} {
		w.wait(w.start + day*dayS)
	}
	w.reboot(onboard.Disk{})
	w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.passes(0, 1)
	w.wait(w.now + 3*hourS)
	if w.compareTwins(); len(w.nations[1].Governance().Motions()) > 0 || logged[onboard.Loaded] == 0 || logged[onboard.Executed] > 0 {
		t.Errorf("of a mandate that the satellite had known to be revoked, it logged %v", logged)
	}
}

func TestALapsedVoteIsForgottenOnceAllPartnersAreHeard(t *testing.T) {
	w := newWorld(t)
	w.voteFor(1, w.motion(msg.Motion_REVOKE, 0))
	w.wait(w.start + 40*dayS)
	w.must(w.hear(1, 0, false))
	w.must(w.hear(1, 2, false))
	w.wait(w.now + hourS)
	w.reboot(onboard.Disk{})
	w.expectToRun(0, 0, 1)
	w.compareTwins()
}

// Nation 1's vote lapses before nation 2 casts its own, so the motion never has a majority.
func TestALapsedVoteKeepsNobodyInSafeModeOnceAllAreHeard(t *testing.T) {
	for name, lapse := range map[string]func(*world){
		"with age": func(w *world) { w.wait(w.start + 31*dayS) },
		"with its key": func(w *world) {
			grant := w.motion(msg.Motion_GRANT, 1)
			w.carry(grant)
			w.nations[1].keys = [][]byte{grant.Key}
			w.tick(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			motion := w.motion(msg.Motion_REVOKE, 0)
			w.voteFor(1, motion)
			lapse(w)
			w.voteFor(2, motion)
			w.reboot(w.disk)
			w.expectToRun(0, 0, 1, 2)
			w.compareTwins()
		})
	}
}

// A segment doesn't name the motions of a nation that has voted for several, so they might be any.
func TestVotesForSeveralMotionsKeepNobodyInSafeModeOnceAllAreHeard(t *testing.T) {
	w := newWorld(t)
	for reason, voter := range map[string]int{"one reason": 1, "another": 1, "a third": 2} {
		motion := w.motion(msg.Motion_REVOKE, 0)
		motion.Reason = reason
		w.voteFor(voter, motion)
	}
	w.reboot(w.disk)
	w.expectToRun(0, 0, 1, 2)
}
