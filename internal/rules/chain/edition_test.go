package chain_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestEntriesWaitForTheEditionThatTheyNeed(t *testing.T) {
	c, keys := accord()
	for name, change := range map[string]func(*charter.Charter){
		"a ruling": func(next *charter.Charter) { next.Rulings = append(next.Rulings, charter.Ruling{}) },
		"a roster": func(next *charter.Charter) { next.Nations[log.Nation].Roster.Rank = 1 },
	} {
		later, copy := c.Amended(change), store.NewMemory()
		chunk := log.Publish(written("a"), later, keys.Nations[log.Nation], 0, 1)
		if _, err := log.Accept(copy, c, chunk); !errors.Is(err, chain.ErrAhead) || dump(copy) != "" {
			t.Errorf("without %s: %v", name, err)
		}
		if fresh, err := log.Accept(copy, later, chunk); len(fresh) != 1 {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestAReplacedKeyAddsNothingAndProvesNoLoss(t *testing.T) {
	c, _ := accord()
	public, private := charter.NewKey()
	later := c.Amended(func(next *charter.Charter) {
		owner := &next.Nations[log.Nation]
		owner.FormerKeys, owner.Key = append(owner.FormerKeys, owner.Key), public
	})
	copy, thiefs := store.NewMemory(), publish(written("a", "x"), 1)
	if _, err := accept(copy, publish(written("a"), 0)); err != nil {
		t.Fatal(err)
	}
	if _, err := log.Accept(copy, later, thiefs); !errors.Is(err, chain.ErrFormerKey) || log.Lost(written("a"), later, thiefs.Head) {
		t.Errorf("the old key still counts: %v", err)
	}
	if chunk, err := log.Relay(copy, later, 0); chunk == nil {
		t.Errorf("what was taken under it passes for damage: %v", err)
	}

	// One reader has the true log, and one the thief's branch. Both read the true one again.
	fooled, own := store.NewMemory(), written("a", "b")
	if _, err := accept(fooled, publish(written("a", "x", "y"), 0)); err != nil {
		t.Fatal(err)
	}
	for _, reader := range []*store.Memory{copy, fooled} {
		var read []string
		for range 3 {
			after, _ := log.End(reader)
			fresh, err := log.Accept(reader, later, log.Publish(own, later, private, after, 1))
			if err != nil {
				t.Fatal(err)
			}
			for _, entry := range fresh {
				read = append(read, string(entry))
			}
		}
		if head := log.Head(reader); !slices.Equal(read, []string{"a", "b"}) || log.Lost(own, later, head) || !log.Lost(written("a"), later, head) {
			t.Errorf("under the new key it read %q, or its head proves the wrong thing", read)
		}
	}
}

func TestAThiefCannotSignInTheNextKeysRange(t *testing.T) {
	c, keys := accord()
	hash := make([]byte, 32)
	head := &msg.Head{Nation: int32(log.Nation), Log: log.Kind, Position: charter.NumbersPerKey + 5, Hash: hash, TrimmedAt: 1}
	checkpoint := &msg.Chunk{After: head.Position, Previous: hash, Head: msg.Accord(c.Fingerprint()).Sign(keys.Nations[log.Nation], head)}
	if _, err := log.Accept(store.NewMemory(), c, checkpoint); !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("a checkpoint there gave %v", err)
	}
}
