package node

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func giveKey(key ed25519.PrivateKey, replicas ...*Node) {
	for _, n := range replicas {
		n.keys.mu.Lock()
		n.keys.add(key)
		n.keys.mu.Unlock()
	}
}

func TestAVoteForANewKeyWaitsUntilMostReplicasHoldIt(t *testing.T) {
	group, _ := startGroup(t)
	public, private := charter.NewKey()
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Key: public}
	until(t, "the motion is worded", func() bool {
		return group[0].Read(t.Context(), func(l *ledger.Ledger) error { grant = l.Governance().Propose(grant, false, false); return nil }) == nil
	})
	giveKey(private, group[1])
	until(t, "the vote is refused", func() bool {
		err := group[0].Vote(t.Context(), grant, "")
		if err == nil {
			t.Fatal("the vote was cast")
		}
		return strings.Contains(err.Error(), "1 of the 3 replicas")
	})
	giveKey(private, group[2])
	until(t, "the vote is cast", func() bool { return group[0].Vote(t.Context(), grant, "") == nil })
}

// Each replica is sent a grant of one mandate to a key of its own. The partner is down, so none carries.
func TestOfRivalVotesThatAreSentAtOnceOnlyOneIsCast(t *testing.T) {
	group, _ := startGroup(t)
	for mandate := uint32(2); mandate < 12; mandate++ {
		var keys []ed25519.PublicKey
		for range group {
			key, private := charter.NewKey()
			giveKey(private, group...)
			keys = append(keys, key)
		}
		until(t, "a vote is cast", func() bool {
			answers := make([]error, len(group))
			var desks sync.WaitGroup
			for i, n := range group {
				desks.Go(func() {
					grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: mandate, Key: keys[i]}
					n.look(func(l *ledger.Ledger) { grant = l.Governance().Propose(grant, true, false) })
					answers[i] = n.Vote(t.Context(), grant, "")
				})
			}
			desks.Wait()
			return slices.Contains(answers, nil)
		})
		var motions []*governance.Motion
		until(t, "the ledger can be read", func() bool {
			return group[0].Read(t.Context(), func(l *ledger.Ledger) error { motions = l.Governance().Motions(); return nil }) == nil
		})
		if cast := len(motions) - int(mandate-2); cast != 1 {
			t.Fatalf("the nation has voted mandate %d to %d keys", mandate, cast)
		}
	}
}
