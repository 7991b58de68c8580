package workload

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"
)

// firstSendings is each order's first event.
func firstSendings(w *Workload) (events []Event) {
	seen := map[*Order]bool{}
	for _, event := range w.Events {
		if event.Order != nil && !seen[event.Order] {
			seen[event.Order] = true
			events = append(events, event)
		}
	}
	return events
}

func slackS(o *Order) int64 { return o.NotAfter - o.NotBefore - o.DurationS }

func TestExactAsksForNearlyExactSeconds(t *testing.T) {
	w := generate(t, "exact", 2)
	if len(firstSendings(w)) != 6000 || len(w.Events) != 6000 {
		t.Errorf("there are %d events", len(w.Events))
	}
	for _, event := range w.Events {
		o := event.Order
		leadS := float64(o.NotBefore) - event.At
		if event.At > hour || *o.Satellite >= 200 || leadS < hour || leadS > 2*hour+2 || slackS(o) < 0 || slackS(o) > 180 || float64(o.NotAfter) > w.Header.Ends {
			t.Fatalf("%+v is sent at %v", o, event.At)
		}
	}
}

func TestPlansFitAndFillTheirHours(t *testing.T) {
	bySatellite := map[int][]Event{}
	for _, event := range generate(t, "plans", 2).Events {
		bySatellite[*event.Order.Satellite] = append(bySatellite[*event.Order.Satellite], event)
	}
	byStart := func(a, b Event) int { return cmp.Compare(a.Order.NotBefore, b.Order.NotBefore) }
	shuffled := 0
	for satellite, plan := range bySatellite {
		if !slices.IsSortedFunc(plan, byStart) {
			shuffled++
		}
		slices.SortFunc(plan, byStart)
		first, energyJ := plan[0], int64(0)
		freeFrom := first.Order.NotBefore / hour * hour
		hourEnds := freeFrom + hour
		for _, event := range plan {
			o := event.Order
			if event.At != first.At || o.Nation != first.Order.Nation || slackS(o) != 0 || o.NotBefore < freeFrom || o.NotAfter > hourEnds {
				t.Fatalf("%+v doesn't fit its plan", o)
			}
			freeFrom, energyJ = o.NotAfter, energyJ+o.EnergyJ
		}
		// Seven shares of a relay's 144,000 J come to 143,997, which is a second less.
		if satellite < 200 && energyJ != 252_000 || satellite >= 200 && energyJ != 143_950 {
			t.Errorf("the plan for satellite %d takes %d J", satellite, energyJ)
		}
	}
	if shuffled < len(bySatellite)/4 || shuffled > len(bySatellite)*3/4 {
		t.Errorf("%d of %d plans are in no order of time", shuffled, len(bySatellite))
	}
}

func TestRegionIsACrisisOverOneRegion(t *testing.T) {
	orders := firstSendings(generate(t, "region", 2))
	var latitudes []float64
	nations := map[int]int{}
	for _, event := range orders {
		if o := event.Order; o.Target != nil {
			latitudes = append(latitudes, o.Target[1])
			nations[o.Nation]++
		}
	}
	slices.Sort(latitudes)
	n := len(latitudes)
	_, hungryPart := busiest(nations, 2)
	if part, height := float64(n)/float64(len(orders)), latitudes[n*98/100]-latitudes[n*2/100]; math.Abs(part-0.8) > 0.03 || height > 19 || hungryPart < 0.95 {
		t.Errorf("%.2f of orders are by place, over %.0f degrees of latitude, %.2f of them from two nations", part, height, hungryPart)
	}
}

func TestRandomIsValidAndKeepsToItsBounds(t *testing.T) {
	seeds := uint64(12)
	if os.Getenv("BOREAL_LONG") != "" {
		seeds = 200
	}
	for seed := range seeds {
		w := generate(t, "random", seed)
		if !reflect.DeepEqual(w, generate(t, "random", seed)) {
			t.Errorf("seed %d gave two workloads", seed)
		}
		checkLoad(t, w, drawMix(seed))
		w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return e.Fault == nil && int(e.At)%20 != 0 })
		if read, err := Read(bytes.NewReader(text(t, w))); err != nil || !reflect.DeepEqual(read, w) {
			t.Errorf("seed %d changed on its way through a file (%v)", seed, err)
		}
	}
}

// The hardest case for the bounds: three nations fill the fleet, and one wants it all.
func TestNoNationWantsHalfTheFleet(t *testing.T) {
	for _, planned := range []float64{0, nearlyAll} {
		c := drawMix(1)
		c.shares, c.load, c.hungry, c.hungerPart, c.spells = []int{20, 1, 1}, 1, 1, nearlyAll, 1
		c.long, c.now, c.planned = 0.5, 0.5, planned
		checkLoad(t, c.script().finish(), c)
	}
}

func checkLoad(t *testing.T, w *Workload, c trafficMix) {
	t.Helper()
	var loadS float64
	byNation := map[[2]int]amount{} // by nation and the hour of sending
	for _, event := range firstSendings(w) {
		o := event.Order
		if slackS(o) < 0 || float64(o.NotAfter) > event.At+72*hour || !w.Header.Scored(event.At) {
			t.Fatalf("%v: %+v is sent at %v", c, o, event.At)
		}
		key := [2]int{o.Nation, int(event.At / hour)}
		asked := byNation[key]
		byNation[key] = amount{asked.seconds + o.DurationS, asked.energyJ + o.EnergyJ, asked.storageMB + o.StorageMB}
		loadS += w.Header.fleetSeconds(o)
	}
	for key, asked := range byNation {
		if asked.seconds > 240*hour/2 || asked.energyJ > 56_160_000/2 || asked.storageMB > 26_240_000/2 {
			t.Errorf("%v: nation %d asks for %+v in hour %d", c, key[0], asked, key[1])
		}
	}
	if load := loadS / c.lastOrder; load < leastLoad || load > 1.01 || math.Abs(load/c.load-1) > 0.06 {
		t.Errorf("%v: the load is %.3f", c, load)
	}
}

// traits measures a workload's character from its events alone, each trait from 0 to 1.
func traits(w *Workload) map[string]float64 {
	orders, lastOrder := firstSendings(w), w.Header.Score[1]
	found := map[string]float64{"cut": 0}
	tally := func(trait string, has bool) {
		if found[trait] += 0; has {
			found[trait] += 1 / float64(len(orders))
		}
	}
	nations, satellites := map[int]int{}, map[int]int{-1: 0, -2: 0, -3: 0, -4: 0, -5: 0}
	var last Event
	for _, event := range orders {
		o := event.Order
		relay := o.Satellite != nil && *o.Satellite >= w.Header.Imagers()
		together := event.At == last.At && o.Satellite != nil && reflect.DeepEqual(o.Satellite, last.Order.Satellite)
		tally("by place", o.Target != nil)
		tally("relay", relay)
		tally("long", o.DurationS > 60 || !relay && o.DurationS > 8)
		tally("exact", slackS(o) <= exactSlackS)
		tally("now", o.Acknowledge == Now)
		tally("in a plan", together)
		tally("out of order", together && o.NotBefore < last.Order.NotBefore)
		found["load"] += w.Header.fleetSeconds(o) / lastOrder
		if nations[o.Nation]++; o.Satellite != nil {
			satellites[*o.Satellite]++
		}
		last = event
	}
	found["out of order"] *= 2 // half of a shuffled plan's steps are backwards
	_, found["one nation's"] = busiest(nations, 1)
	_, found["five satellites'"] = busiest(satellites, 5)
	for _, event := range w.Events {
		tally("cancelled", event.Cancel != nil)
		if event.Fault != nil {
			found["cut"] += event.Fault.For / lastOrder
		}
	}
	return found
}

func TestRandomSpansEveryRange(t *testing.T) {
	seen := map[string][]float64{}
	nations := map[int]int{}
	for seed := range uint64(200) {
		c := drawMix(seed)
		c.lastOrder = 10 * minute // enough to show it
		w := c.script().finish()
		for trait, value := range traits(w) {
			seen[trait] = append(seen[trait], value)
		}
		nations[min(w.Header.Nations, 16)]++
		seen["unequal shares"] = append(seen["unequal shares"], 1-float64(slices.Min(c.shares))/float64(slices.Max(c.shares)))
		seen["hungry nations"] = append(seen["hungry nations"], float64(c.hungry)/float64(len(c.shares)-1))
		seen["spells"] = append(seen["spells"], float64(c.spells-1)/29)
		seen["gradual"] = append(seen["gradual"], c.gradual)
	}
	for trait, values := range seen {
		slices.Sort(values)
		if least, most := values[2], values[len(values)-3]; !(least < 0.12 && most > 0.85) {
			t.Errorf("%s goes only from %.2f to %.2f", trait, least, most)
		}
	}
	if len(nations) != 11 || nations[16] != 20 {
		t.Errorf("the numbers of nations, with 16 for more: %v", nations)
	}
}

func TestHungerMovesAtOnceOrFades(t *testing.T) {
	for _, gradual := range []float64{0, nearlyAll} {
		c := drawMix(1)
		c.load, c.planned, c.long, c.hungry, c.hungerPart, c.spells, c.gradual = 0.2, 0, 0, 1, nearlyAll, 2, gradual
		var sent [10]map[int]int // by tenth of the run, then nation
		for i := range sent {
			sent[i] = map[int]int{}
		}
		for _, event := range firstSendings(c.script().finish()) {
			sent[min(9, int(10*event.At/c.lastOrder))][event.Order.Nation]++
		}
		before, _ := busiest(sent[4], 1)
		justAfter, _ := busiest(sent[5], 1)
		after, _ := busiest(sent[9], 1)
		if before[0] == after[0] || (justAfter[0] == after[0]) != (gradual == 0) {
			t.Errorf("%v: the hungriest are %v, %v and %v", c, before, justAfter, after)
		}
	}
}
