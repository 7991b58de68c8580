package drill

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// playSpread plays a small crisis with one cut, and any further faults, on three loopback addresses.
func playSpread(t *testing.T, faults ...workload.Event) (*Result, launch.Spread) {
	w, err := workload.Scale{Nations: 3, Satellites: 20, Stations: 6, PerHour: 1500, Ends: 4000}.Generate(1)
	if err != nil {
		t.Fatal(err)
	}
	w.Header.Speed, w.Header.RTTMs = 400, 20
	w.Events = append(w.Events, faults...)
	slices.SortStableFunc(w.Events, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	return playAcross(t, w)
}

func playAcross(t *testing.T, w *workload.Workload) (*Result, launch.Spread) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs Linux's many loopback addresses, and its count of processor time")
	}
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("it is a second whole drill; set BOREAL_LONG=1")
	}
	spread := launch.Spread{Hosts: []string{"127.0.7.1", "127.0.7.2", "127.0.7.3"}, Port: 2000 + 50*rand.IntN(100), Secret: t.Name()}
	binary, next := launchtest.Binary(t), nextBinary(t, w)
	start := time.Now().Add(8 * time.Second)

	ctx, stop := context.WithCancel(t.Context())
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer stop()
	for _, self := range spread.Hosts {
		part, options := spread, Options{Binary: binary, NextBinary: next, DataDir: t.TempDir()}
		part.Self = self
		hosts.Go(func() {
			if err := Host(ctx, w, part, start, options); err != nil {
				t.Errorf("%s: %v", self, err)
			}
		})
	}
	result, err := Distributed(ctx, w, spread, start, Options{LogDir: t.TempDir(), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	return result, spread
}

func TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited(t *testing.T) {
	result, spread := playSpread(t)
	report := requireHeld(t, result)
	if c := report.Cost; c.ReplicasS <= 0 || c.PartnerBytes <= 0 || c.StationBytes <= 0 || report.PeakReplicaMiB <= 0 {
		t.Errorf("the cost is %+v, with %v MiB", c, report.PeakReplicaMiB)
	}

	if c := report.Clocks; len(c) != 2*len(spread.Hosts) || slices.ContainsFunc(c, func(c record.ClockOffset) bool { return c.Ahead.Abs() > c.Within }) {
		t.Errorf("the machines share one clock, which was to be read twice, but their offsets are %+v", c)
	}

	// The drill only takes the machines' word for the cut, so look for its effect.
	cut := result.Record.Faults[0]
	away, heard := cut.Nations[0], map[uint64]bool{}
	during := func(p record.Pulse) bool { return p.Sent > cut.From+2*time.Second && p.Answered < cut.To-time.Second }
	for _, p := range result.Record.Pulses {
		if p.Nation == (away+1)%3 && p.Replica == 0 && during(p) {
			heard[p.Claims[away]] = true
		}
	}
	if len(heard) != 1 {
		t.Errorf("while nation %d was cut off, a partner had its log at %d different positions", away, len(heard))
	}
}

func TestEachMachineStrikesItsOwnProcessesAndTheLeaderOnlyOnce(t *testing.T) {
	faults := []workload.Event{
		{At: 600, Fault: &workload.Fault{Do: workload.Kill, Nation: new(0), Replica: new(workload.Leader), For: 1200}},
		{At: 800, Fault: &workload.Fault{Do: workload.Wipe, Nation: new(1), Replica: new(workload.Replica(2)), For: 600}},
		{At: 1000, Fault: &workload.Fault{Do: workload.Pause, Nation: new(2), Replica: new(workload.All), For: 600}},
		{At: 1200, Fault: &workload.Fault{Do: workload.Kill, Station: new(4), For: 600}},
	}
	result, _ := playSpread(t, faults...)
	requireHeld(t, result)
	r := result.Record
	if len(r.Faults) != 1+len(faults) {
		t.Fatalf("the record has the faults %+v", r.Faults)
	}
	kill, wipe, pause, station := r.Faults[1], r.Faults[2], r.Faults[3], r.Faults[4]
	if len(kill.Replicas) != 1 || !slices.Equal(wipe.Replicas, []int{2}) || len(pause.Replicas) != 3 || !slices.Equal(station.Stations, []int{4}) {
		t.Fatalf("the record has the faults %+v", r.Faults)
	}
	led := false
	for _, p := range r.Pulses {
		led = led || p.Nation == 0 && p.Replica == kill.Replicas[0] && p.Leader && p.Sent > kill.From-time.Second && p.Sent < kill.From
		for _, f := range r.Faults[1:4] {
			if p.Nation == f.Nations[0] && slices.Contains(f.Replicas, p.Replica) && p.Sent > f.From+4*clockSlack && p.Answered < f.To-4*clockSlack {
				t.Errorf("replica %d of nation %d answered at %v, in spite of %+v", p.Replica, p.Nation, p.Sent, f)
			}
		}
	}
	if !led {
		t.Errorf("replica %d was killed, but did not lead", kill.Replicas[0])
	}
}
