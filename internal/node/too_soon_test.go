package node

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func TestAPlaceThatIsSeenOnlyWithinTheCutoffLacksAPass(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 2})
	must(err)
	c.CutoffS, c.Nations[0].Replicas[0].Address, c.Stations[0].Address = escrow.HourS, "127.0.0.1:1", portstest.Addresses(t, 1)[0]
	must(keys.SignAll(c))
	dir, still := t.TempDir(), clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now()})
	must(replica.Found(dir))
	n, err := Open(Config{Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Listen: "127.0.0.1:0", Clock: still, Log: slog.New(slog.DiscardHandler)})
	must(err)
	s, err := station.Open(station.Config{Charter: c, Key: keys.Stations[0], Clock: still, DataDir: t.TempDir()})
	must(err)
	listener, err := s.Listen("")
	must(err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.Run(t.Context(), listener) })
	running.Go(func() { _ = n.Run(t.Context()) })

	var earliest int64
	now := c.Start.Unix()
	until(t, "a pass is known", func() bool {
		err := n.Peek(func(l *ledger.Ledger) error { earliest = min(l.Earliest(0), l.Earliest(1)); return l.Ready() })
		return err == nil && earliest < now+24*escrow.HourS
	})
	// refusal orders a place whose sightings are as wanted, in a range that holds a pass.
	refusal := func(id string, wanted func([]orbit.Opportunity) bool) (reason msg.Reason) {
		for i := range 36 * 17 {
			r := &ledger.Request{Id: id, Target: &msg.Point{LonDeg: float64(i%36*10 - 180), LatDeg: float64(i/36*10 - 80)}, NotAfter: earliest + 60, DurationS: 4}
			if wanted(n.Sky().Opportunities(r.Target.LonDeg, r.Target.LatDeg, now, r.NotAfter, 1000)) {
				until(t, "it is answered", func() bool {
					o, err := n.Submit(t.Context(), r, "")
					reason = o.GetReason()
					return err == nil
				})
				return reason
			}
		}
		t.Fatalf("no place is seen %s", id)
		return 0
	}
	if got := refusal("soon", func(seen []orbit.Opportunity) bool {
		return len(seen) > 0 && !slices.ContainsFunc(seen, func(o orbit.Opportunity) bool { return o.End > now+c.CutoffS || o.End-o.Start < 4 })
	}); got != msg.Reason_NO_PASS {
		t.Errorf("a place that is seen too soon got %s", got.Word())
	}
	if got := refusal("never", func(seen []orbit.Opportunity) bool { return len(seen) == 0 }); got != msg.Reason_NOT_VISIBLE {
		t.Errorf("a place that is never seen got %s", got.Word())
	}
}
