package node

import (
	"testing"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

func TestTheNoticeFallsWithTheSpeedButNotWhileTheClockStandsStill(t *testing.T) {
	ln, _ := lineToAStation(t)
	n, saved := ln.node, store.NewMemory()
	l, err := ledger.Load(n.charter, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 3000}}}
	l.Apply(saved, &ledger.Batch{Now: n.charter.Start.Unix(), Commands: []*ledger.Command{tick}})
	n.machine = newMachine(n.charter, 0, nil)
	n.machine.replace(nil, l)
	for speed, want := range map[float64]int64{0: 3000, 1: leastNoticeS, 60: 60} {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: speed})
		if got := n.tickNoticeS(); got != want {
			t.Errorf("at speed %v the notice is %d s, not %d", speed, got, want)
		}
	}
}
