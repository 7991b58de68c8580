package chain_test

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// unlessDamaged runs use, and lets it give up over damage.
func unlessDamaged(use func()) {
	defer func() {
		cause := recover()
		if err, _ := cause.(error); cause != nil && !errors.Is(err, store.ErrDamaged) {
			panic(cause)
		}
	}()
	use()
}

// eachDamage yields the store with one record gone, or changed to another history's.
func eachDamage(sound, other *store.Memory, try func(how string, damaged *store.Memory)) {
	for key := range sound.Scan(nil, nil) {
		lacking, mixed := sound.Clone(), sound.Clone()
		lacking.Delete(key)
		try(fmt.Sprintf("without %q", key), lacking)
		if value, ok := other.Get(key); ok {
			mixed.Set(key, value)
			try(fmt.Sprintf("with a wrong %q", key), mixed)
		}
	}
}

func TestDamageMakesNobodyLookLikeALiar(t *testing.T) {
	const entries = 4
	owner, copy, rubbish := store.NewMemory(), store.NewMemory(), store.NewMemory()
	copies := []*store.Memory{copy.Clone()} // by position
	for i := range uint64(entries) {
		log.Append(owner, fmt.Append(nil, "entry", i))
		log.Append(rubbish, fmt.Append(nil, "rubbish", i))
		if _, err := accept(copy, publish(owner, i)); err != nil {
			t.Fatal(err)
		}
		copies = append(copies, copy.Clone())
	}
	blameless := func(how string, reader *store.Memory, chunk *msg.Chunk) {
		if chunk == nil {
			return
		}
		if _, err := accept(reader.Clone(), chunk); err != nil && !errors.Is(err, chain.ErrGap) {
			t.Errorf("%s: %v", how, err)
		}
	}
	for after, reader := range copies {
		eachDamage(copy, rubbish, func(how string, damaged *store.Memory) {
			unlessDamaged(func() { chunk, _ := relay(damaged, uint64(after)); blameless("a relay "+how, reader, chunk) })
			unlessDamaged(func() { blameless("a reader "+how, damaged, publish(owner, uint64(after))) })
		})
		if after == entries {
			continue // a heartbeat rests on the one record that names the end
		}
		eachDamage(owner, rubbish, func(how string, damaged *store.Memory) {
			unlessDamaged(func() { blameless("an owner "+how, copy, publish(damaged, uint64(after))) })
		})
	}
}
