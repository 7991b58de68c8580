package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
)

func TestAWorldsSharesFallFromAHalfToAQuarterOfAPercent(t *testing.T) {
	for nations := 7; nations <= 100; nations++ {
		h := World{Scale: Scale{Nations: nations}}.header()
		falling := slices.IsSortedFunc(h.Shares, func(a, b int) int { return b - a })
		if !falling || h.SharePart(0) != 0.5 || h.SharePart(nations-1) != 0.0025 {
			t.Errorf("%d nations have the shares %v", nations, h.Shares)
		}
	}
}

func TestAWorldHasItsHistoryPeakAndFaults(t *testing.T) {
	size := Worlds["world-small"]
	for seed := range uint64(4) {
		w := generate(t, "world-small", seed)
		sent, faults := map[Key]bool{}, map[string]int{}
		var booked, atPeak float64
		for _, e := range w.Events {
			inPeak := peakBegins*size.Ends <= e.At+1 && e.At < peakEnds*size.Ends
			switch f, o := e.Fault, e.Order; {
			case o != nil && e.At < 0 && o.NotBefore >= 0:
				booked++
			case o != nil && !sent[o.Key()]:
				if sent[o.Key()] = true; inPeak {
					atPeak++
				}
			case f == nil:
			case e.At < 0 && (f.For == 6*hour || f.For == 72*hour):
				faults["away"]++
			case !inPeak:
				t.Errorf("seed %d: %+v is not in the peak", seed, f)
			case f.Station != nil:
				faults["station"]++
			case f.Replica != nil:
				faults["leader"]++
			default:
				faults[f.Do]++
			}
		}
		perHour := atPeak / (peakEnds - peakBegins) / size.Ends * hour
		if math.Abs(perHour/size.PerHour-1) > 0.05 || math.Abs(booked/size.PerHour/5-1) > 0.02 {
			t.Errorf("seed %d: %.0f orders an hour at the peak, on top of %.0f", seed, perHour, booked)
		}
		if faults["away"] != 2 || faults[Cut] != 1 || faults["station"] != size.Stations/5 || faults["leader"] != 4 {
			t.Errorf("seed %d has the faults %v", seed, faults)
		}
	}
}

func TestOnlyOrdersAndLastingCutsComeBeforeTheStart(t *testing.T) {
	for event, allowed := range map[string]bool{
		`"order": {"id": "a", "nation": 3, "satellite": 0, "not_before": 99, "not_after": 900, "duration_s": 4, "energy_j": 8, "storage_mb": 0}`: true,
		`"fault": {"do": "cut", "nations": [3], "for": 61}`: true,
		`"fault": {"do": "cut", "nations": [3], "for": 60}`: false,
		`"fault": {"do": "kill", "station": 3, "for": 61}`:  false,
		`"cancel": {"id": "a", "nation": 3}`:                false,
	} {
		w, err := Read(strings.NewReader(header + `{"at": -60, ` + event + "}"))
		if allowed && (err != nil || len(w.History()) != 1) || !allowed && (err == nil || !strings.Contains(err.Error(), "before the start")) {
			t.Errorf("%s: %v", event, err)
		}
	}
}
