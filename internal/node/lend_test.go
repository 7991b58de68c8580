package node

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

// Deeds pile up unsigned for as long as the leader can't sign the oldest. Once it can, they must all go out.
func TestALongQueueOfUnsignedDeedsIsPublished(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 24})
	if err != nil {
		t.Fatal(err)
	}
	for nation := range c.Nations {
		c.Nations[nation].Replicas[0].Address = portstest.Addresses(t, 1)[0]
	}
	startWitness(t, c, keys)
	dir := t.TempDir()
	if err := replica.Found(dir); err != nil {
		t.Fatal(err)
	}
	n, err := Open(Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir,
		Clock: clock.Fixed(clock.Setting{Mission: c.Start}), Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- n.Run(t.Context()) }()
	t.Cleanup(func() { <-stopped })
	until(t, "it is ready", func() bool { return n.Status().Ready })

	setKeys := func(to map[string]ed25519.PrivateKey) (were map[string]ed25519.PrivateKey) {
		n.keys.mu.Lock()
		defer n.keys.mu.Unlock()
		were, n.keys.keys = maps.Clone(n.keys.keys), to
		return were
	}
	held := setKeys(map[string]ed25519.PrivateKey{})
	var gifts []*ledger.Give
	for i := range int64(45_000) {
		gifts = append(gifts, &ledger.Give{Id: fmt.Sprint(i), Receiver: 1, Satellite: int32(i % 24), Hour: c.Start.Unix()/escrow.HourS + 1 + i/24%70, EnergyJ: 1})
	}
	for some := range slices.Chunk(gifts, 500) {
		if _, err := debit(t.Context(), n, some...); err != nil {
			t.Fatal(err)
		}
	}
	n.look(func(l *ledger.Ledger) { t.Logf("%d deeds are pending", len(l.Pending())) })
	setKeys(held)

	waiting := -1
	for began := time.Now(); waiting != 0; time.Sleep(time.Second) {
		if n.look(func(l *ledger.Ledger) { waiting = len(l.Pending()) }); waiting > 0 && time.Since(began) > 30*time.Second {
			t.Fatalf("half a minute after the key came back, %d deeds are debited and not published", waiting)
		}
	}
}
