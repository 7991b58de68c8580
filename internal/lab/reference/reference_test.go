package reference

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

var long = os.Getenv("BOREAL_LONG") != ""

func draft(t *testing.T, h workload.Header) *charter.Charter {
	t.Helper()
	c, err := charter.Draft(h.Size())
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func schedule(t *testing.T, w *workload.Workload, mode Mode) *Plan {
	t.Helper()
	plan, err := Schedule(draft(t, w.Header), w, mode)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// eachSeed runs a check on a built-in workload: with one seed, or with ten in a long run.
func eachSeed(t *testing.T, name string, check func(t *testing.T, w *workload.Workload, seed uint64)) {
	for seed := uint64(1); seed == 1 || long && seed <= 10; seed++ {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			if !long && name != "smoke" && name != "burst" {
				t.Skip("scheduling hours of the whole fleet takes seconds; set BOREAL_LONG=1")
			}
			t.Parallel()
			check(t, generate(t, name, seed), seed)
		})
	}
}

func generate(t *testing.T, name string, seed uint64) *workload.Workload {
	t.Helper()
	w, err := workload.Generate(name, seed)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestACrisisNeedsBorrowing(t *testing.T) {
	for _, name := range []string{"smoke", "crisis", "crisis-tight"} {
		eachSeed(t, name, func(t *testing.T, w *workload.Workload, _ uint64) {
			limit := 0.6
			if name == "smoke" {
				limit = 0.9
			}
			fill := schedule(t, w, Pooled).Score(schedule(t, w, NeverBorrow).Outcomes).Fill
			if t.Logf("never borrowing fills %+v", fill); fill.Hot >= limit {
				t.Errorf("want hot under %v", limit)
			}
		})
	}
}

// hotSeconds is what the orders that stand asked of the hot satellites, and what they got.
func hotSeconds(p *Plan) (askedS, servedS float64) {
	for _, first := range p.orders {
		order, outcome := first.Order, p.Outcomes[first.Order.Key()]
		if order.Satellite != nil && p.Hot[*order.Satellite] && !outcome.Withdrawn {
			askedS += float64(order.DurationS)
			if outcome.Served {
				servedS += float64(order.DurationS)
			}
		}
	}
	return askedS, servedS
}

// Capacity is what the hot satellites serve in the plain crisis, which swamps the same hours.
func TestATightCrisisAsksForAboutTheCapacity(t *testing.T) {
	eachSeed(t, "crisis-tight", func(t *testing.T, w *workload.Workload, seed uint64) {
		askedS, servedS := hotSeconds(schedule(t, w, Pooled))
		_, capacityS := hotSeconds(schedule(t, generate(t, "crisis", seed), Pooled))
		t.Logf("asked %.0f s, served %.0f s, capacity %.0f s", askedS, servedS, capacityS)
		if ratio := askedS / capacityS; ratio < 0.85 || ratio > 1.15 {
			t.Errorf("demand is %.2f of capacity", ratio)
		}
	})
}

func TestTheNationThatIsAwayGets5000Grants(t *testing.T) {
	eachSeed(t, "return", func(t *testing.T, w *workload.Workload, _ uint64) {
		cut := w.Events[slices.IndexFunc(w.Events, func(e workload.Event) bool { return e.Fault != nil })]
		// Count up to the revocation, which takes back the grants that still wait.
		w.Events = w.Events[:slices.IndexFunc(w.Events, func(e workload.Event) bool { return e.Fault != nil && e.Fault.Do == workload.Revoke })]
		plan, grants := schedule(t, w, NeverBorrow), 0
		for _, first := range plan.orders {
			if first.At >= cut.At && first.Order.Nation == cut.Fault.Nations[0] && plan.Outcomes[first.Order.Key()].Served {
				grants++
			}
		}
		if t.Logf("%d grants", grants); grants < 5000 || cut.Fault.For != 6*3600 {
			t.Errorf("want 5,000 in six hours, and it was away %v s", cut.Fault.For)
		}
	})
}

func TestTheBurstFitsItsNationsShare(t *testing.T) {
	eachSeed(t, "burst", func(t *testing.T, w *workload.Workload, _ uint64) {
		plan := schedule(t, w, NeverBorrow)
		if first, last := plan.orders[0], plan.orders[len(plan.orders)-1]; len(plan.orders) != 200_000 || last.At-first.At > 10*w.Header.Speed {
			t.Errorf("%d orders from %v to %v", len(plan.orders), first.At, last.At)
		}
		for _, first := range plan.orders {
			if plan.Outcomes[first.Order.Key()] == (Outcome{}) {
				t.Fatalf("%+v was refused", first.Order)
			}
		}
	})
}

func TestScore(t *testing.T) {
	plan := &Plan{
		header:   workload.Header{Nations: 3, Satellites: 20, Score: []float64{10, 20}},
		Outcomes: map[workload.Key]Outcome{},
	}
	outcomes := map[workload.Key]Outcome{}
	add := func(n int, at float64, nation, satellite int, durationS int64, want, got Outcome) {
		want.Satellite, got.Satellite = satellite, satellite
		for range n {
			order := &workload.Order{ID: fmt.Sprint(len(plan.orders)), Nation: nation, Satellite: &satellite, DurationS: durationS}
			plan.orders = append(plan.orders, workload.Event{At: at, Order: order})
			plan.Outcomes[order.Key()], outcomes[order.Key()] = want, got
		}
	}
	served, later, withdrawn := Outcome{Served: true}, Outcome{Served: true, Start: 30}, Outcome{Withdrawn: true}
	add(150, 10, 0, 7, 2, served, later)
	add(50, 15, 0, 7, 2, served, Outcome{})
	add(100, 20, 1, 1, 5, served, served)
	add(20, 15, 1, 2, 5, Outcome{}, served)  // better than the reference
	add(50, 15, 2, 3, 2, served, Outcome{})  // too few to be the worst nation
	add(500, 21, 1, 4, 9, served, Outcome{}) // not scored
	add(40, 15, 0, 7, 9, served, withdrawn)
	add(40, 15, 0, 7, 9, withdrawn, served)
	plan.findHot()

	score := plan.Score(outcomes)
	if want := (Fill{Overall: 0.9, Hot: 0.75, WorstNation: 0.75}); score.Fill != want || score.LaterS != 30 || plan.HotOrders != 280 {
		t.Errorf("got %+v and %d hot orders, want %+v", score, plan.HotOrders, want)
	}
}
