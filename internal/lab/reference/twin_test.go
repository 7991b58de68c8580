package reference

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// twin is the reference done the slow, obvious way: it tries every second, marks
// each order held or acknowledged, and adds up budgets afresh each time.
type twin struct {
	c        *charter.Charter
	mode     Mode
	sky      *orbit.Sky
	contacts []antenna.Contact
	now      float64
	faults   []fault
	orders   []*twinOrder
}

type twinOrder struct {
	*workload.Order
	Outcome
	acknowledged bool
}

func (o *twinOrder) queued() bool { return o.IfShort == workload.Queue && o.Outcome == Outcome{} }

func (tw *twin) origin() int64 { return tw.c.Start.Unix() }

func (tw *twin) reaches(a, b int) bool {
	return !slices.ContainsFunc(tw.faults, func(f fault) bool {
		return f.Do == workload.Cut && slices.Contains(f.Nations, a) != slices.Contains(f.Nations, b)
	})
}

func (tw *twin) canLoad(nation, satellite int, start int64) bool {
	return slices.ContainsFunc(tw.contacts, func(c antenna.Contact) bool {
		return c.Satellite == satellite && c.End+tw.c.Satellites[satellite].SlewS <= start && float64(c.Start-tw.c.CutoffS-tw.origin()) > tw.now &&
			tw.reaches(nation, tw.c.Stations[c.Station].Nation)
	})
}

func (tw *twin) fits(o *twinOrder, satellite int, start int64) bool {
	pooled := func(nation int) bool {
		return nation == o.Nation || tw.mode == Pooled && tw.reaches(o.Nation, nation)
	}
	slewS := tw.c.Satellites[satellite].SlewS
	var side, all [2]int64
	count := func(nation int, energyJ, storageMB int64) {
		all = [2]int64{all[0] + energyJ, all[1] + storageMB}
		if pooled(nation) {
			side = [2]int64{side[0] + energyJ, side[1] + storageMB}
		}
	}
	for _, other := range tw.orders {
		if !other.Served || other.Outcome.Satellite != satellite {
			continue
		}
		behind := other.Nation == o.Nation && other.acknowledged && o.Priority != workload.Urgent
		if start-slewS < other.Start+other.DurationS && (behind || other.Start-slewS < start+o.DurationS) {
			return false
		}
		if other.Start/3600 == start/3600 {
			count(other.Nation, -other.EnergyJ, -other.StorageMB)
		}
	}
	for nation := range tw.c.Nations {
		share := tw.c.DealtBudget(satellite, nation, start/3600)
		count(nation, share.EnergyJ, share.StorageMB)
	}
	for block := range tw.c.Deal(satellite, start-slewS, start+o.DurationS) {
		if !pooled(block.Nation) {
			return false
		}
	}
	return o.EnergyJ <= min(side[0], all[0]) && o.StorageMB <= min(side[1], all[1]) && tw.canLoad(o.Nation, satellite, start)
}

func (tw *twin) grant(o *twinOrder) {
	from, to := tw.origin()+max(o.NotBefore, int64(tw.now)), tw.origin()+o.NotAfter
	var chances []orbit.Opportunity
	if o.Order.Satellite != nil {
		chances = []orbit.Opportunity{{Satellite: *o.Order.Satellite, Start: from, End: to}}
	} else {
		chances = tw.sky.Opportunities(o.Target[0], o.Target[1], from, to, 1000)
	}
	for start := from; start < to; start++ {
		for _, chance := range chances {
			if chance.Start <= start && start+o.DurationS <= chance.End && tw.fits(o, chance.Satellite, start) {
				o.Outcome = Outcome{Served: true, Satellite: chance.Satellite, Start: start}
				if o.Acknowledge == workload.Now || tw.passes(o) {
					tw.acknowledge(o)
				}
				return
			}
		}
	}
}

func (tw *twin) passes(o *twinOrder) bool {
	return slices.ContainsFunc(tw.orders, func(other *twinOrder) bool {
		return other.Served && other.acknowledged && other.Nation == o.Nation && other.Outcome.Satellite == o.Outcome.Satellite && other.Start > o.Start
	})
}

// queue returns the orders that wait, the urgent ones first.
func (tw *twin) queue() []*twinOrder {
	var urgent, routine []*twinOrder
	for _, o := range tw.orders {
		if o.queued() && o.Priority == workload.Urgent {
			urgent = append(urgent, o)
		} else if o.queued() {
			routine = append(routine, o)
		}
	}
	return append(urgent, routine...)
}

func (tw *twin) acknowledge(o *twinOrder) {
	for _, other := range tw.orders {
		if other.Served && other.Nation == o.Nation && other.Outcome.Satellite == o.Outcome.Satellite && other.Start <= o.Start {
			other.acknowledged = true
		}
	}
}

func (tw *twin) tick(now float64) {
	tw.now = now
	for _, o := range tw.orders {
		if o.Served && !o.acknowledged && !tw.canLoad(o.Nation, o.Outcome.Satellite, o.Start) {
			tw.acknowledge(o)
		}
	}
}

func (tw *twin) advance(at float64) {
	slices.SortStableFunc(tw.faults, func(a, b fault) int { return cmp.Compare(a.until, b.until) })
	for len(tw.faults) > 0 && tw.faults[0].until <= at {
		tw.tick(tw.faults[0].until)
		tw.faults = tw.faults[1:]
		for _, o := range tw.queue() {
			tw.grant(o)
		}
	}
	tw.tick(at)
}

func (tw *twin) find(key workload.Key) *twinOrder {
	if i := slices.IndexFunc(tw.orders, func(o *twinOrder) bool { return o.Key() == key }); i >= 0 {
		return tw.orders[i]
	}
	return nil
}

func (tw *twin) play(event workload.Event) {
	tw.advance(event.At)
	switch {
	case event.Order != nil && tw.find(event.Order.Key()) == nil:
		o := &twinOrder{Order: event.Order}
		tw.orders = append(tw.orders, o)
		o.Withdrawn = slices.ContainsFunc(tw.faults, func(f fault) bool { return f.Do == workload.Revoke && *f.Nation == o.Nation })
		if !o.Withdrawn {
			tw.grant(o)
		}
	case event.Cancel != nil:
		o := tw.find(event.Cancel.Key())
		was := o.Outcome
		if was.Served && !tw.canLoad(o.Nation, was.Satellite, was.Start) {
			return
		}
		o.Outcome = Outcome{Withdrawn: true}
		for _, other := range tw.queue() {
			if was.Served && other.Target == nil && *other.Order.Satellite == was.Satellite {
				tw.grant(other)
			}
		}
	case event.Fault != nil:
		tw.faults = append(tw.faults, fault{event.Fault, event.At + event.Fault.For})
		for _, o := range tw.orders {
			waiting := o.queued() && float64(o.NotAfter) > tw.now || o.Served && float64(o.Start-tw.origin()) > tw.now
			if event.Fault.Do == workload.Revoke && *event.Fault.Nation == o.Nation && waiting {
				o.Outcome = Outcome{Withdrawn: true}
			}
		}
	}
}

// jumble crowds big orders onto two satellites, so that every rule comes into play.
func jumble(seed uint64) *workload.Workload {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &workload.Workload{Header: workload.Header{Nations: 3, Satellites: 3, Stations: 6, Shares: []int{1, 2, 3}, Ends: 10_000}}
	var sent []*workload.Order
	for at := 0.0; at < 9000; at += 80 * random.Float64() {
		event := workload.Event{At: at}
		switch dice := random.IntN(100); {
		case dice < 76 || sent == nil:
			o := &workload.Order{
				ID: fmt.Sprint(at), Nation: random.IntN(3), Satellite: new(random.IntN(2)),
				NotBefore: int64(at) + random.Int64N(5000), DurationS: 1 + random.Int64N(1<<random.IntN(8)),
				EnergyJ: random.Int64N(25_000), StorageMB: random.Int64N(12_000),
				Acknowledge: [...]string{workload.Now, workload.InTurn, workload.InTurn}[random.IntN(3)],
				IfShort:     [...]string{workload.Queue, workload.Refuse, workload.Refuse}[random.IntN(3)],
			}
			o.NotAfter = o.NotBefore + random.Int64N(4000)
			if dice < 10 {
				o.Satellite, o.Target = nil, &[2]float64{360*random.Float64() - 180, 80}
			}
			event.Order, sent = o, append(sent, o)
		case dice < 80:
			event.Order = sent[random.IntN(len(sent))]
		case dice < 96:
			o := sent[len(sent)-1-random.IntN(min(len(sent), 20))]
			event.Cancel = &workload.Cancel{ID: o.ID, Nation: o.Nation}
		case dice < 99:
			event.Fault = &workload.Fault{Do: workload.Cut, Nations: []int{random.IntN(3)}, For: 1500 * random.Float64()}
		default:
			event.Fault = &workload.Fault{Do: workload.Revoke, Nation: new(random.IntN(3)), For: 300}
		}
		w.Events = append(w.Events, event)
	}
	return w
}

func urgentJumble(seed uint64) *workload.Workload {
	w := jumble(seed)
	for i, event := range w.Events {
		if event.Order != nil && i%4 == 0 {
			event.Order.Priority = workload.Urgent
		}
	}
	return w
}

func TestScheduleAgreesWithItsNaiveTwin(t *testing.T) {
	t.Run("with no slew", func(t *testing.T) { compareWithTwin(t, 0, jumble) })
	t.Run("with slew", func(t *testing.T) { compareWithTwin(t, 3, jumble) })
	t.Run("with urgent orders", func(t *testing.T) { compareWithTwin(t, 3, urgentJumble) })
}

func compareWithTwin(t *testing.T, slewS int64, jumble func(seed uint64) *workload.Workload) {
	c := draft(t, jumble(0).Header)
	for i := range c.Satellites {
		c.Satellites[i].SlewS = slewS
	}
	var contacts []antenna.Contact
	for nation := range c.Nations {
		planner := antenna.NewPlanner(c, nation)
		for hour := range int64(6) {
			contacts = append(contacts, planner.Hour(c.Start.Unix()/3600+hour, contacts)...)
		}
	}
	seeds := uint64(12)
	if long {
		seeds = 300
	}
	served, orders := 0, 0
	for seed := range seeds {
		w, mode := jumble(seed), [...]Mode{Pooled, Pooled, NeverBorrow}[seed%3]
		tw := &twin{c: c, mode: mode, sky: c.NewSky(), contacts: contacts}
		for _, event := range w.Events {
			tw.play(event)
		}
		tw.advance(w.Header.Ends)
		plan, err := Schedule(c, w, mode)
		if err != nil {
			t.Fatal(err)
		}
		for _, o := range tw.orders {
			if got := plan.Outcomes[o.Key()]; got != o.Outcome {
				t.Fatalf("seed %d: %+v came to %+v, and in the twin to %+v", seed, o.Order, got, o.Outcome)
			}
			if orders++; o.Served {
				served++
			}
		}
	}
	if served < orders/10 || served > orders*9/10 {
		t.Errorf("%d of %d orders were served, which tests too little", served, orders)
	}
}
