package workload

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"
)

func generate(t *testing.T, name string, seed uint64) *Workload {
	t.Helper()
	w, err := Generate(name, seed)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestBuiltinsAreWellFormedAndVaried(t *testing.T) {
	for _, name := range Names() {
		t.Run(name, func(t *testing.T) {
			if (name == "large" || name == "world" || name == "crisis-10x") && os.Getenv("BOREAL_LONG") == "" {
				t.Skip("millions of orders; set BOREAL_LONG=1")
			}
			w := generate(t, name, 1)
			seen, sent := map[string]bool{}, map[Key]bool{}
			for _, event := range w.Events {
				if o := event.Order; o != nil {
					seen[o.Acknowledge] = true
					seen["retry"] = seen["retry"] || sent[o.Key()]
					seen["narrow"] = seen["narrow"] || o.NotAfter-o.NotBefore < 15*minute
					seen["wide"] = seen["wide"] || o.NotAfter-o.NotBefore > hour
					sent[o.Key()] = true
					if o.NotAfter-o.NotBefore < o.DurationS || float64(o.NotAfter) > event.At+72*hour {
						t.Fatalf("%+v, sent at %v, could never be granted", o, event.At)
					}
				}
				seen["cancel"] = seen["cancel"] || event.Cancel != nil && sent[event.Cancel.Key()]
				if event.Fault != nil && event.At+event.Fault.For > w.Header.Ends-10*w.Header.Speed {
					t.Errorf("%+v leaves no time to settle", event.Fault)
				}
			}
			for _, kind := range []string{Now, InTurn, "retry", "cancel", "narrow", "wide"} {
				// These are one-sided on purpose, and have tests of their own.
				if !seen[kind] && name != "exact" && name != "plans" && name != "random" && Worlds[name] == (World{}) {
					t.Errorf("there is no %s order", kind)
				}
			}

			// Every fault and a sample of the rest must survive a trip through a file.
			w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return e.Fault == nil && int(e.At)%50 != 0 })
			read, err := Read(bytes.NewReader(text(t, w)))
			if err != nil || !reflect.DeepEqual(read, w) {
				t.Errorf("it changed on its way through a file (%v)", err)
			}
		})
	}
}

func TestOnlyTheSeedDecides(t *testing.T) {
	first := text(t, generate(t, "smoke", 5))
	if !bytes.Equal(first, text(t, generate(t, "smoke", 5))) || bytes.Equal(first, text(t, generate(t, "smoke", 6))) {
		t.Error("the file is not a function of the seed")
	}
	if _, err := Generate("picnic", 1); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v for an unknown name", err)
	}
}

// busiest returns the n keys with the highest counts, and the part of the total that they have.
func busiest(counts map[int]int, n int) (keys []int, part float64) {
	total, top := 0, 0
	for key, count := range counts {
		keys, total = append(keys, key), total+count
	}
	slices.SortFunc(keys, func(a, b int) int { return counts[b] - counts[a] })
	for _, key := range keys[:n] {
		top += counts[key]
	}
	return keys[:n], float64(top) / float64(total)
}

func TestTheCrisisIsHotAndMoves(t *testing.T) {
	w := generate(t, "crisis", 3)
	var hungry, hot []int
	for _, from := range []float64{crisisBegins, 2*hour + 10*minute} {
		nations, satellites, orders := map[int]int{}, map[int]int{}, 0.0
		for _, event := range w.Events {
			if o := event.Order; o != nil && o.Satellite != nil && from <= event.At && event.At < from+100*minute {
				nations[o.Nation]++
				satellites[*o.Satellite]++
				orders++
			}
		}
		region, part := busiest(satellites, 12)
		if perHour := orders * 0.6; math.Abs(part-0.8) > 0.03 || math.Abs(perHour/40_000-1) > 0.1 {
			t.Errorf("%.0f orders an hour, %.2f of them on 12 satellites", perHour, part)
		}
		nation, _ := busiest(nations, 1)
		hungry, hot = append(hungry, nation...), append(hot, region...)
	}
	if slices.Sort(hot); hungry[0] == hungry[1] || len(slices.Compact(hot)) != 24 {
		t.Errorf("the hunger (%v) or the satellites (%v) didn't move", hungry, hot)
	}
}

func TestChaosHasEveryFaultAndTheyOverlap(t *testing.T) {
	kinds, overlapping, faults, busyTo := map[string]bool{}, 0, 0, 0.0
	for _, event := range generate(t, "chaos", 2).Events {
		f := event.Fault
		if f == nil {
			continue
		}
		kinds[fmt.Sprint(f.Do, f.OneWay, f.Replica != nil, f.Station != nil, f.Satellite != nil)] = true
		if faults++; event.At < busyTo {
			overlapping++
		}
		busyTo = max(busyTo, event.At+f.For)
	}
	// Five faults on three kinds of process, a cut, a link both ways and one way, and a revocation.
	if len(kinds) != 5*3+4 || overlapping < faults*9/10 {
		t.Errorf("%d kinds of fault; %d of %d overlap", len(kinds), overlapping, faults)
	}
}
