package node

import (
	"context"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
)

const (
	watchdogEvery = 500 * time.Millisecond
	// stuckAfter is far longer than a commit takes on a slow disk. It is counted in the watchdog's
	// own beats, so a pause of the whole process does not add to it.
	stuckAfter = 10 * time.Second
)

// A duty is one of those without which a nation's orders stand still. Each comes round several
// times a second for as long as the replica leads.
type duty int

const (
	ticking duty = iota
	supplying
	signing
	deciding
	watchedDuties
)

func (d duty) String() string {
	return [...]string{ticking: "sealing and ending orders", supplying: "supplying the stations", signing: "signing deeds", deciding: "deciding orders"}[d]
}

// A watchdog notices a leader whose duties are not running: one hangs, or those of an earlier term
// have yet to end. Raft's heartbeats go on regardless, so no sibling would ever stand for election.
type watchdog struct {
	mu     sync.Mutex
	missed [watchedDuties]time.Duration // how long the replica has led since each last came round
}

// cameRound is called by a duty each time that it does.
func (w *watchdog) cameRound(d duty) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.missed[d] = 0
}

// led notes that the replica has led for some more time.
func (w *watchdog) led(length time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for d := range w.missed {
		w.missed[d] += length
	}
}

// stuck returns a duty that has not come round for too long, if there is one.
func (w *watchdog) stuck() (_ duty, stuck bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for d, missed := range w.missed {
		if missed >= stuckAfter {
			return duty(d), true
		}
	}
	return 0, false
}

// watchLock returns for how long the ledger has been found locked. When that gets too long it logs all stacks, since nothing else shows who holds it.
func (n *Node) watchLock(locked time.Duration) time.Duration {
	if n.replica.Status().Ready { // a busy ledger can be locked at every look, and still apply its log
		return 0
	}
	if n.machine.mu.TryRLock() {
		n.machine.mu.RUnlock()
		return 0
	}
	if locked == stuckAfter {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder takes all
		n.log.Error("the ledger has stayed locked; restart this replica, and report this line", "stacks", stacks.String())
	}
	return locked + watchdogEvery
}

// watchDuties gives up the lead whenever a duty is stuck. It belongs to no term, and never takes
// the ledger's lock, since either may be what is stuck.
func (n *Node) watchDuties(ctx context.Context) {
	warned, offers, members := false, 0, len(n.charter.Nations[n.Nation()].Replicas)
	var locked time.Duration
	clock.Every(ctx, watchdogEvery, func() {
		locked = n.watchLock(locked)
		if status := n.replica.Status(); status.Role != replica.Leader || !status.Ready {
			return
		}
		n.watchdog.led(watchdogEvery)
		d, stuck := n.watchdog.stuck()
		if stuck && !warned {
			n.log.Error("a duty of the leader is stuck, so it gives up the lead; restart this replica", "duty", d.String())
		}
		if warned = stuck; stuck && members > 1 {
			// Each sibling has its turn, or two that are stuck could keep the lead between them.
			n.replica.HandOverTo(ctx, (n.config.Replica+1+offers%(members-1))%members)
			offers++
		}
	})
}
