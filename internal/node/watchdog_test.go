package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// leaderOf waits for a replica to lead, and to have told its ledger the time.
func leaderOf(t *testing.T, group []*Node) (leader *Node) {
	t.Helper()
	until(t, "one leads", func() (ticked bool) {
		if i := slices.IndexFunc(group, func(n *Node) bool { return n.Status().Role == replica.Leader }); i >= 0 {
			leader = group[i]
			leader.look(func(l *ledger.Ledger) { ticked = l.ScheduledTo() > 0 })
		}
		return ticked && leader.Status().Ready
	})
	return leader
}

// giveAJoule commits a debit, whose deed the leader must then sign.
func giveAJoule(t *testing.T, n *Node) {
	t.Helper()
	gift := &ledger.Give{Id: fmt.Sprint(time.Now().UnixNano()), Receiver: 1, Hour: n.Now()/escrow.HourS + 10, EnergyJ: 1}
	until(t, "a gift is committed", func() bool {
		results, err := debit(t.Context(), n, gift)
		return err == nil && results[0].Deed != nil
	})
}

func allSigned(n *Node) (signed bool) {
	n.look(func(l *ledger.Ledger) { signed = l.LastDeed(n.Nation()) > 0 && len(l.Unsigned()) == 0 })
	return signed
}

func TestSigningEndsWithItsTermThoughDeedsAreUnsigned(t *testing.T) {
	t.Parallel()
	group, _ := startWitnessedGroup(t)
	leader := leaderOf(t, group)
	leader.keys.mu.Lock() // so that the deed stays unsigned
	defer leader.keys.mu.Unlock()
	giveAJoule(t, leader)

	term, end := context.WithCancel(t.Context())
	end()
	returned := make(chan struct{}, 1)
	go func() { leader.driver.lead(term); returned <- struct{}{} }()
	until(t, "it returns", func() bool { return len(returned) > 0 })
}

func TestALeaderWhoseDutyIsStuckGivesUpTheLead(t *testing.T) {
	t.Parallel()
	group, _ := startWitnessedGroup(t)
	stuck := leaderOf(t, group)
	stuck.keys.mu.Lock() // as when the folder of keys is on a disk that hangs
	release := sync.OnceFunc(stuck.keys.mu.Unlock)
	defer release()
	giveAJoule(t, stuck)
	until(t, "a sibling has signed the deed", func() bool { return allSigned(stuck) })

	// Its old term's duties have still not ended, so a new term's can't begin.
	elect := func() {
		from := stuck.replica.Status().Term
		until(t, "it is elected again", func() bool {
			for _, n := range group {
				if n != stuck {
					n.replica.HandOverTo(t.Context(), stuck.config.Replica)
				}
			}
			status := stuck.replica.Status()
			return status.Term > from || status.Role == replica.Leader
		})
	}
	elect()
	giveAJoule(t, stuck)
	until(t, "a sibling has signed the next deed", func() bool { return allSigned(stuck) })

	release()
	until(t, "it leads again, with every duty running", func() bool {
		if stuck.replica.Status().Role != replica.Leader {
			elect()
		}
		status := stuck.Status()
		return status.Role == replica.Leader && status.Ready
	})
}

// stickInSigning has a replica whose keys are locked lead until it hangs in signing a deed.
func stickInSigning(t *testing.T, group []*Node, stuck *Node) {
	t.Helper()
	until(t, "it has led, and hangs", func() bool {
		for _, n := range group {
			n.replica.HandOverTo(t.Context(), stuck.config.Replica)
		}
		unsigned := false
		stuck.look(func(l *ledger.Ledger) { unsigned = len(l.Unsigned()) > 0 })
		if !unsigned && stuck.replica.Status().Role == replica.Leader {
			giveAJoule(t, stuck)
		}
		stuck.watchdog.mu.Lock()
		defer stuck.watchdog.mu.Unlock()
		return unsigned && stuck.watchdog.missed[signing] > watchdogEvery
	})
}

// Or it would turn down the lead for good, even from a leader that reaches no station.
func TestAReplicaWhoseStuckDutyHasEndedOffersToLeadAgain(t *testing.T) {
	t.Parallel()
	group, _ := startWitnessedGroup(t)
	slow := leaderOf(t, group)
	slow.keys.mu.Lock()
	release := sync.OnceFunc(slow.keys.mu.Unlock)
	defer release()
	stickInSigning(t, group, slow)
	until(t, "it has given up the lead", func() bool { return slow.replica.Status().Role != replica.Leader })
	release()
	until(t, "it no longer counts as stuck", func() bool { _, stuck := slow.watchdog.stuck(); return !stuck })
}

// A replica that is stuck still follows well, so the log does not show which sibling would do better.
func TestTwoStuckReplicasDoNotKeepTheLeadBetweenThem(t *testing.T) {
	t.Parallel()
	group, _ := startWitnessedGroup(t)
	leaderOf(t, group)
	for _, stuck := range group[1:] {
		stuck.keys.mu.Lock()
		defer stuck.keys.mu.Unlock()
	}
	for _, stuck := range group[1:] {
		stickInSigning(t, group, stuck)
	}
	for _, stuck := range group[1:] {
		stuck.watchdog.led(stuckAfter)
	}
	giveAJoule(t, group[0])
	until(t, "the sound replica has signed the deed", func() bool { return allSigned(group[0]) })
}
