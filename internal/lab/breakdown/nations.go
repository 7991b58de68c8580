package breakdown

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
)

// A Nation has the waits of one that was sent orders, and what its replicas did over the whole run.
type Nation struct {
	Nation    int          `json:"nation"`
	Orders    int          `json:"orders"`
	WaitMs    Percentiles  `json:"wait_ms"`
	Times     *Percentiles `json:"times_limit"`
	FinishedS float64      `json:"finished_s"` // when it had answered all its orders

	// These are means over the run, of all its replicas together.
	Computing   *float64 `json:"computing_cores"`
	Kernel      *float64 `json:"kernel_cores"`
	CoreWait    *float64 `json:"threads_waiting_for_a_core"`
	WrittenMBps *float64 `json:"written_mb_s"`
}

// A Laggard is one of the nations whose slowest 1% waited longest.
type Laggard struct {
	Nation int     `json:"nation"`
	P99Ms  float64 `json:"p99_ms"`
	// Cause is the commonest among its slowest 1%. It is nil if those took no time.
	Cause   *Cause   `json:"cause"`
	Slowest int      `json:"slowest"` // how many those are
	Why     []string `json:"why"`     // all that apply
}

// The reasons for being last.
const (
	byFault   = "a fault"
	byOthers  = "waiting for others"
	byWork    = "more work"
	byMachine = "a slower machine"
	byFull    = "a full machine"
	byDrill   = "the drill itself"
)

const howBlamed = "`a fault` was on it or its lender for most of those orders. `waiting for others` is for lenders, witnesses or stations. " +
	"`more work` is twice the median nation's orders. On `a slower machine`, its replicas waited for a core longer than they ran, and twice as much for each second's work as the median nation's. " +
	"`a full machine` had one of its replicas, and was idle for under a fifth of the run."

func rankNations(r *record.Record, orders []*order, limited bool) (nations []Nation, last []Laggard) {
	byNation := make([][]*order, len(r.Charter.Nations))
	for _, o := range orders {
		byNation[o.Nation] = append(byNation[o.Nation], o)
	}
	for nation, own := range byNation {
		if len(own) == 0 {
			continue
		}
		waits := sumUpWaits(wholeRun, all, own, limited)
		n := Nation{Nation: nation, Orders: len(own), WaitMs: waits.WaitMs, Times: waits.Times}
		n.FinishedS = percentiles(own, func(o *order) float64 {
			if o.Wait == audit.Forever {
				return forever
			}
			return (o.Due + o.Wait).Seconds()
		}).Max
		n.Computing = replicasRate(r, nation, func(u record.ReplicaUse) *float64 { return &u.UserS }, 1)
		n.Kernel = replicasRate(r, nation, func(u record.ReplicaUse) *float64 { return &u.KernelS }, 1)
		n.CoreWait = replicasRate(r, nation, func(u record.ReplicaUse) *float64 { return u.CoreWaitS }, 1)
		n.WrittenMBps = replicasRate(r, nation, func(u record.ReplicaUse) *float64 { return u.WrittenBytes }, 1e-6)
		nations = append(nations, n)
	}
	if len(nations) == 0 {
		return nil, nil
	}
	const mostLaggards = 3
	usualOrders, usualCrowding := percentiles(nations, func(n Nation) float64 { return float64(n.Orders) }).P50, percentiles(nations, Nation.crowding).P50
	worst := slices.SortedStableFunc(slices.Values(nations), func(a, b Nation) int { return cmp.Compare(b.WaitMs.P99, a.WaitMs.P99) })
	for _, n := range worst[:min(len(worst), mostLaggards)] {
		last = append(last, explain(n, sumUpBand(r, all, slowest, slowestHundredth(byNation[n.Nation])), usualOrders, usualCrowding, onFullMachine(r, n.Nation)))
	}
	return nations, last
}

// crowding is how long its replicas waited for a core, for each second that they ran. It is 0 if that is not known.
func (n Nation) crowding() float64 {
	if n.CoreWait == nil || *n.Computing+*n.Kernel == 0 {
		return 0
	}
	return *n.CoreWait / (*n.Computing + *n.Kernel)
}

func explain(n Nation, band Band, usualOrders, usualCrowding float64, full bool) Laggard {
	l := Laggard{Nation: n.Nation, P99Ms: n.WaitMs.P99, Slowest: band.N, Why: []string{}}
	var phase client.Phase
	var inFault int
	for _, c := range band.Causes {
		inFault += c.InFault
	}
	if len(band.Causes) > 0 {
		l.Cause, phase = &band.Causes[0], client.Phase(band.Causes[0].Phase)
	}
	because := func(why string, applies bool) {
		if applies {
			l.Why = append(l.Why, why)
		}
	}
	because(byFault, 2*inFault > band.N)
	because(byOthers, phase == client.PhaseLender || phase == client.PhaseWitnesses || phase == client.PhaseStations)
	because(byWork, float64(n.Orders) >= 2*usualOrders)
	because(byMachine, n.crowding() > max(1, 2*usualCrowding))
	because(byFull, full)
	because(byDrill, phase == late)
	return l
}

func onFullMachine(r *record.Record, nation int) bool {
	hosts := func(u record.Use) bool {
		return slices.ContainsFunc(u.Replicas, func(replica record.ReplicaUse) bool { return replica.Nation == nation })
	}
	return slices.ContainsFunc(r.Machines, func(m record.Machine) bool {
		whole := sumUpMachine(m.Name, m.Uses)
		return whole != nil && whole.Idle < 20 && slices.ContainsFunc(m.Uses, hosts)
	})
}

// replicasRate adds up, over the machines, how much of something a nation's replicas did in a second.
// It is nil unless each of them was measured at some time.
func replicasRate(r *record.Record, nation int, figure func(record.ReplicaUse) *float64, scale float64) *float64 {
	var rate float64
	measured := map[int]bool{}
	for _, m := range r.Machines {
		var sum float64
		var over time.Duration
		for _, use := range m.Uses {
			over += use.To - use.From
			for _, replica := range use.Replicas {
				if replica.Nation != nation {
					continue
				}
				if value := figure(replica); value != nil {
					sum, measured[replica.Replica] = sum+*value, true
				}
			}
		}
		if over > 0 {
			rate += sum / over.Seconds()
		}
	}
	if len(measured) < max(1, len(r.Charter.Nations[nation].Replicas)) {
		return nil
	}
	return new(round(rate * scale))
}
