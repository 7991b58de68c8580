package workload

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// eachSeed checks a hard kind's defining traits on several seeds, and that the seeds differ in who is busiest.
func eachSeed(t *testing.T, name string, check func(t *testing.T, w *Workload, orders []Event)) {
	t.Parallel()
	leaders := map[int]bool{}
	for seed := uint64(1); seed <= 4; seed++ {
		w := generate(t, name, seed)
		if !reflect.DeepEqual(w, generate(t, name, seed)) {
			t.Errorf("seed %d gave two workloads", seed)
		}
		if wallS := w.Header.Ends / w.Header.Speed; wallS < 60 || wallS > 180 {
			t.Errorf("seed %d takes %v s", seed, wallS)
		}
		orders, nations := firstSendings(w), map[int]int{}
		for _, event := range orders {
			nations[event.Order.Nation]++
		}
		top, part := busiest(nations, 1)
		if leaders[top[0]] = true; part < 1.3/float64(w.Header.Nations) {
			t.Errorf("seed %d has even demand: the busiest nation sends %.2f of it", seed, part)
		}
		check(t, w, orders)

		w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return e.Fault == nil && int(e.At)%10 != 0 })
		if read, err := Read(bytes.NewReader(text(t, w))); err != nil || !reflect.DeepEqual(read, w) {
			t.Errorf("seed %d changed on its way through a file (%v)", seed, err)
		}
	}
	if len(leaders) < 2 {
		t.Error("the same nation is busiest whatever the seed")
	}
}

func partOf(orders []Event, has func(*Order) bool) float64 {
	n := 0.0
	for _, event := range orders {
		if has(event.Order) {
			n++
		}
	}
	return n / float64(len(orders))
}

// bursts groups each nation's chosen orders wherever they are under a tenth of a wall second apart, and returns the groups of 100 or more.
func bursts(w *Workload, orders []Event, chosen func(*Order) bool) (found [][]Event) {
	var all [][]Event
	open := map[int]int{} // by nation, an index into all
	for _, event := range orders {
		if !chosen(event.Order) {
			continue
		}
		i, ok := open[event.Order.Nation]
		if !ok || event.At-all[i][len(all[i])-1].At > w.Header.Speed/10 {
			i, all = len(all), append(all, nil)
		}
		open[event.Order.Nation], all[i] = i, append(all[i], event)
	}
	return slices.DeleteFunc(all, func(burst []Event) bool { return len(burst) < 100 })
}

func TestLongRangesMixesLongNowOrdersWithPressingOnes(t *testing.T) {
	eachSeed(t, "long-ranges", func(t *testing.T, w *Workload, orders []Event) {
		satellites := map[int]int{}
		for _, event := range orders {
			if o := event.Order; o.Satellite != nil {
				satellites[*o.Satellite]++
			}
		}
		_, hot := busiest(satellites, 36)
		long := partOf(orders, func(o *Order) bool { return o.Acknowledge == Now && o.NotAfter-o.NotBefore > 12*hour })
		pressing := partOf(orders, func(o *Order) bool { return o.Acknowledge == Now && o.NotAfter-o.NotBefore < 6*hour })
		if hot < 0.75 || long < 0.45 || pressing < 0.15 {
			t.Errorf("%.2f of orders are for 36 satellites, %.2f are long and %.2f pressing", hot, long, pressing)
		}
	})
}

func TestPlaceBurstsFillTheFleetAndAreCancelledInPart(t *testing.T) {
	eachSeed(t, "place-bursts", func(t *testing.T, w *Workload, orders []Event) {
		lists := bursts(w, orders, func(o *Order) bool { return o.Target != nil })
		var askedS, cancelled float64
		sent := map[Key]bool{}
		for _, event := range w.Events {
			switch {
			case event.Order != nil && !sent[event.Order.Key()]:
				sent[event.Order.Key()], askedS = true, askedS+w.Header.fleetSeconds(event.Order)
			case event.Cancel != nil && !sent[event.Cancel.Key()]:
				t.Fatalf("%v is cancelled before it is sent", event.Cancel)
			case event.Cancel != nil:
				cancelled++
			}
		}
		all := float64(len(orders))
		inLists, load := float64(len(slices.Concat(lists...)))/all, askedS/w.Header.Ends
		if len(lists) < 50 || inLists < 0.4 || cancelled/all < 0.05 || load < 0.6 {
			t.Errorf("%d bursts have %.2f of the orders, %.2f are cancelled, and the load is %.2f", len(lists), inLists, cancelled/all, load)
		}
	})
}

func TestPlanUploadsAreExactAndNeverCollide(t *testing.T) {
	eachSeed(t, "plan-uploads", func(t *testing.T, w *Workload, orders []Event) {
		uploads := bursts(w, orders, func(o *Order) bool { return slackS(o) == 0 && o.Acknowledge == InTurn })
		if part := float64(len(slices.Concat(uploads...))) / float64(len(orders)); len(uploads) < 3*w.Header.Nations || part < 0.5 {
			t.Fatalf("%d uploads have %.2f of the orders", len(uploads), part)
		}
		claimed := map[[2]int64]bool{} // a satellite's second
		for i, upload := range uploads {
			if earlier := uploads[i%w.Header.Nations]; upload[0].Order.Nation != earlier[0].Order.Nation {
				t.Fatalf("upload %d is out of turn", i)
			}
			for _, event := range upload {
				for second := event.Order.NotBefore; second < event.Order.NotAfter; second++ {
					key := [2]int64{int64(*event.Order.Satellite), second}
					if claimed[key] || float64(second) < event.At+hour-3*minute {
						t.Fatalf("%+v, sent at %v, is too late or meets another plan", event.Order, event.At)
					}
					claimed[key] = true
				}
			}
		}
	})
}

func TestTinySharesAreHungryForPlaces(t *testing.T) {
	eachSeed(t, "tiny-shares", func(t *testing.T, w *Workload, orders []Event) {
		h := w.Header
		hungry := partOf(orders, func(o *Order) bool { return o.Target != nil && h.SharePart(o.Nation) < 0.0051 })
		if perHour := float64(len(orders)) / h.Ends * hour; h.Nations != 12 || h.Replicas != 1 || h.Satellites < 4000 || hungry < 0.65 || perHour < 500_000 {
			t.Errorf("%+v: %.0f orders an hour, %.2f of them places from shares of 0.5%% or less", h, perHour, hungry)
		}
	})
}

func TestRandomDrawsEachHardKindOnlyFromHighSeeds(t *testing.T) {
	drawn := map[string]int{}
	for seed := range uint64(firstHardSeed + 600) {
		hard, ok := randomKind(seed)
		if !ok {
			continue
		}
		if seed < firstHardSeed {
			t.Fatalf("seed %d has changed", seed)
		}
		if drawn[hard.Name]++; drawn[hard.Name] > 1 {
			continue
		}
		about, _ := Describe("random", seed)
		if !strings.HasPrefix(about, hard.Name) || !reflect.DeepEqual(generate(t, "random", seed), generate(t, hard.Name, seed)) {
			t.Errorf("seed %d is not %s, but %s", seed, hard.Name, about)
		}
	}
	for _, hard := range hardKinds {
		if math.Abs(float64(drawn[hard.Name])-50) > 25 {
			t.Errorf("600 seeds drew %v", drawn)
		}
	}
}
