package control

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const tickEvery = 100 * time.Millisecond

// A ticker proposes ticks, on which the ledger seals and acknowledges the orders whose time has come. A tick does a
// bounded amount of work, so that new orders are not held up. If work is left, the next tick follows at once.
type ticker struct {
	*Leader
	sender Chore

	proposed   bool
	proposedAt time.Duration
}

func (t *ticker) Step(now time.Duration, last ledger.Result) ChoreStep {
	if t.proposed {
		t.proposed = false
		if last.More {
			return ChoreStep{Wake: t.sender}
		}
		return ChoreStep{Wake: t.sender, Rest: max(t.proposedAt+tickEvery-now, 0)}
	}
	tick := t.streams.newTick(now, t.config.Stalled(), t.charter().Stations)
	tick.NoticeS, tick.Keys = t.noticeS(), t.heldKeys()
	t.proposed, t.proposedAt = true, now
	return ChoreStep{Propose: &ledger.Command{Does: &ledger.Command_Tick{Tick: tick}}}
}

// heldKeys returns the public halves of those keys of the nation's later mandates that this replica has.
func (t *ticker) heldKeys() (held [][]byte) {
	var needed []ed25519.PublicKey
	t.config.Look(func(l *ledger.Ledger) {
		if nation := l.Charter().Nations[t.config.Nation]; len(nation.FormerKeys) > 0 {
			needed = append(needed, nation.Key) // its mandate may be on its way
		}
		for _, ruling := range l.Mandates().Concerning(t.config.Nation) {
			if ruling.Motion.Kind == msg.Motion_GRANT {
				needed = append(needed, ruling.Motion.Key)
			}
		}
	})
	for _, public := range needed {
		if _, err := t.config.Key(public); err == nil {
			held = append(held, public)
		}
	}
	return held
}

// A deedSigner publishes each deed as soon as its debit is committed.
type deedSigner struct{ *Leader }

func (d *deedSigner) Step(_ time.Duration, last ledger.Result) ChoreStep {
	failed := func(err error) ChoreStep {
		return ChoreStep{Err: fmt.Errorf("deeds wait to be published: %w", err), Rest: time.Second}
	}
	if last.Err != nil {
		return failed(last.Err)
	}
	var unsigned []ledger.Unsigned
	if d.config.Look(func(l *ledger.Ledger) { unsigned = l.Unsigned() }); len(unsigned) == 0 {
		return ChoreStep{Until: func(l *ledger.Ledger) bool { return len(l.Unsigned()) > 0 }}
	}
	publish := new(ledger.Publish)
	for _, deed := range unsigned {
		key, err := d.config.Key(deed.Key)
		if err != nil {
			return failed(err)
		}
		signature := d.accord.SignBody(key, new(msg.Deed), deed.Body).Signature
		publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signature})
	}
	return ChoreStep{Propose: &ledger.Command{Does: &ledger.Command_Publish{Publish: publish}}}
}
