package node

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Each replica is sent a grant of one mandate to a key of its own. The partner is down, so none carries.
func TestOfRivalVotesThatAreSentAtOnceOnlyOneIsCast(t *testing.T) {
	group, _ := startGroup(t)
	for mandate := uint32(2); mandate < 12; mandate++ {
		var keys []ed25519.PublicKey
		for range group {
			key, _ := charter.NewKey()
			keys = append(keys, key)
		}
		until(t, "a vote is cast", func() bool {
			answers := make([]error, len(group))
			var desks sync.WaitGroup
			for i, n := range group {
				desks.Go(func() {
					grant := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: mandate, Key: keys[i]}
					n.look(func(l *ledger.Ledger) { grant = l.Propose(grant, true, false) })
					answers[i] = n.Vote(t.Context(), grant, "")
				})
			}
			desks.Wait()
			return slices.Contains(answers, nil)
		})
		var motions []*ledger.Motion
		until(t, "the ledger can be read", func() bool {
			return group[0].Read(t.Context(), func(l *ledger.Ledger) error { motions = l.Motions(); return nil }) == nil
		})
		if cast := len(motions) - int(mandate-2); cast != 1 {
			t.Fatalf("the nation has voted mandate %d to %d keys", mandate, cast)
		}
	}
}
