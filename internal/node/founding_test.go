package node

import (
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/world/charter"
)

func TestAReplicaWithAnotherCharterStaysOutOfAFounding(t *testing.T) {
	t.Parallel()
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	addresses := portstest.Addresses(t, 3)
	for i := range c.Nations[0].Replicas {
		c.Nations[0].Replicas[i].Address = addresses[i]
	}
	other := &charter.Charter{
		Version: c.Version, Name: "another", Start: c.Start, UplinkBitS: c.UplinkBitS, DownlinkBitS: c.DownlinkBitS,
		CutoffS: c.CutoffS, HorizonS: c.HorizonS, Nations: c.Nations, Stations: c.Stations, Satellites: c.Satellites,
	}
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	if err := replica.Found(dirs[0]); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var group []*Node
	for i, edition := range []*charter.Charter{c, c, other} {
		n, err := Open(Config{
			Charter: edition, Replica: i, Key: keys.Replicas[0][i], NationKey: keys.Nations[0], Dir: dirs[i],
			Clock: clock.Fixed(clock.Setting{Mission: c.Start}), Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() { _ = n.Run(t.Context()) })
		group = append(group, n)
	}
	leaderOf(t, group[:2])
	var why string
	until(t, "the odd replica says why it stays out", func() bool {
		why = group[2].replica.Status().Waiting
		return strings.Contains(why, "not founded so")
	})
	if !regexp.MustCompile(`as nation 0, with a ledger of version 40, under the charter with fingerprint \w{64}, and`).MatchString(why) {
		t.Errorf("its rules lack a part, or were reworded, which would keep every existing disk out of its group: %s", why)
	}
}
