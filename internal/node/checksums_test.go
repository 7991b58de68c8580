package node

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

func TestOnlyAMajorityThatAgreesOutvotesALedger(t *testing.T) {
	// Each letter is a replica's checksum, and ours is the first. A dash has not answered.
	for sums, want := range map[string]struct{ differs, outvoted bool }{
		"a": {}, "aaa": {}, "a--": {}, "aab": {true, false}, "ab-": {true, false}, "abc": {true, false},
		"abb": {true, true}, "abb--": {true, false}, "aabbb": {true, true},
	} {
		all := make([]*wire.LedgerStatus, len(sums))
		for i, sum := range []byte(sums) {
			if sum != '-' {
				all[i] = &wire.LedgerStatus{Checksums: map[uint64][]byte{7: {sum}, uint64(8 + i): {byte(i)}}}
			}
		}
		if at, outvoted := findMismatch(all, 0); (at == 7) != want.differs || outvoted != want.outvoted {
			t.Errorf("%s: a mismatch at %d, outvoted: %t", sums, at, outvoted)
		}
	}
}

func TestAReplicaWhoseLedgerDiffersGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	addresses := portstest.Addresses(t, 4)
	for i := range c.Nations[0].Replicas {
		c.Nations[0].Replicas[i].Address = addresses[i]
	}
	c.Stations[0].Address = addresses[3]
	mission := clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now(), Speed: 120})
	var running sync.WaitGroup
	var group []*Node
	ended := make(chan error, 3)
	for i, key := range keys.Replicas[0] {
		dir := t.TempDir()
		if err := replica.Found(dir); err != nil {
			t.Fatal(err)
		}
		n, err := Open(Config{Charter: c, Replica: i, Key: key, NationKey: keys.Nations[0], Dir: dir, Clock: mission, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() { ended <- n.Run(t.Context()) })
		t.Cleanup(running.Wait)
		group = append(group, n)
	}
	odd := group[2]
	until(t, "the replica is current", odd.current)
	odd.machine.open.RLock()
	err = odd.machine.db.Set([]byte{1}, []byte("a stray write"), pebble.NoSync)
	if odd.machine.open.RUnlock(); err != nil {
		t.Fatal(err)
	}
	until(t, "a replica stops", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, replica.ErrCorrupt) || odd.replica.Status().Role != replica.Stopped {
		t.Errorf("one stopped with %v, and the odd one is %s", err, odd.replica.Status().Role)
	}
	if group[0].machine.checksums.mismatches.Load() == 0 {
		t.Error("a sibling has not counted the mismatch")
	}
	until(t, "the others serve on", func() bool { return group[0].Barrier(t.Context()) == nil && group[1].Barrier(t.Context()) == nil })
}
