package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"accord.example/boreal/client"
)

const missing = "missing"

// phaseWords has the phases whose names don't speak for themselves.
var phaseWords = map[string]string{
	late: "the drill's own lateness", heldBack: "queued in the drill or its client", turnedAway: "429s, and the pauses after them",
	struck: "earlier attempts, in a fault", retries: "other earlier attempts", network: "to the replica and back",
	string(client.PhaseUnexplained): "unexplained by the replica", untimed: "an attempt with no breakdown", noAnswer: "never answered",
}

func words(phase string) string { return cmp.Or(phaseWords[phase], phase) }

// A page is Markdown that is being written.
type page struct{ strings.Builder }

func (p *page) say(format string, args ...any) { fmt.Fprintf(p, "\n"+format+"\n", args...) }

func (p *page) row(cells ...string) { fmt.Fprintf(p, "| %s |\n", strings.Join(cells, " | ")) }

func (p *page) head(cells ...string) {
	p.WriteString("\n")
	p.row(cells...)
	p.WriteString(strings.Repeat("|---", len(cells)) + "|\n")
}

// figure keeps about three digits.
func figure(x float64) string {
	switch {
	case x >= forever:
		return "never"
	case x >= 100 || x == 0:
		return fmt.Sprintf("%.0f", x)
	case x >= 10:
		return fmt.Sprintf("%.1f", x)
	case x >= 0.1:
		return fmt.Sprintf("%.2f", x)
	}
	return fmt.Sprintf("%.3f", x)
}

func optional(x *float64) string {
	if x == nil {
		return missing
	}
	return figure(*x)
}

// ends shows the typical figure and that of the slowest 1%.
func ends(p *Percentiles) string {
	if p == nil {
		return missing
	}
	return figure(p.P50) + ", " + figure(p.P99)
}

// Markdown returns the table as text.
func (t *Table) Markdown() string {
	var p page
	p.WriteString("## Where the time went\n")
	if t.Orders == 0 {
		p.say("No order was due.")
	} else {
		t.writeWaits(&p)
		t.writePhases(&p)
		t.writeNations(&p)
	}
	t.writeMachines(&p)
	return p.String()
}

func (t *Table) writeWaits(p *page) {
	took := fmt.Sprintf("%d were never answered", t.Unanswered)
	if t.AnsweredS != nil {
		took = fmt.Sprintf("All were answered by %.3f s", *t.AnsweredS)
	}
	limit := missing
	if t.LimitS != nil {
		limit = fmt.Sprintf("%.3f s", *t.LimitS)
	}
	p.say("%d orders, scored or not, were due in %.3f s of wall time. %s, and the limit for that is %s.", t.Orders, t.LastDueS, took, limit)
	p.head("stretch", "class", "orders", "limit, ms: p50, p99", "typical wait, ms", "90%", "slowest 1%", "longest", "wait over limit: p50, p99")
	for _, w := range t.Waits {
		p.row(w.Stretch, w.Class, strconv.Itoa(w.N), ends(w.LimitMs), figure(w.WaitMs.P50), figure(w.WaitMs.P90), figure(w.WaitMs.P99), figure(w.WaitMs.Max), ends(w.Times))
	}
	h, toStations := t.header, "0"
	if len(h.StationRTTMs) > 0 {
		toStations = fmt.Sprintf("from %g to %g", slices.Min(h.StationRTTMs), slices.Max(h.StationRTTMs))
	}
	p.say("**The limit.** Measured before the run, in ms: a flush %s, a local round trip %s. The workload adds %g to a flush, %g between replicas and %s to stations, and has the links between nations.\n%s",
		optional(t.FlushMs), optional(t.RoundTripMs), h.FsyncMs, h.ReplicaRTTMs, toStations, howCounted)
	p.say("A grant is `borrowed` here if its nation lacked any of its quota when the order was sent. %s", howParted)
}

func (t *Table) writePhases(p *page) {
	heads, waits, counts, phases := []string{"mean ms"}, []string{"**the wait**"}, []string{"orders; with a breakdown"}, map[string]bool{}
	for _, b := range t.Bands {
		heads, waits = append(heads, b.Class+": "+b.Band), append(waits, "**"+figure(b.WaitMs)+"**")
		counts = append(counts, fmt.Sprintf("%d; %d", b.N, b.Timed))
		for phase := range b.PhasesMs {
			phases[phase] = true
		}
	}
	p.head(heads...)
	unknown := those(slices.Sorted(maps.Keys(phases)), func(phase string) bool { return !slices.Contains(phaseOrder, phase) })
	for _, phase := range slices.Concat(phaseOrder, unknown) {
		byReplica := phase == network || slices.Contains(client.Phases, client.Phase(phase))
		if !phases[phase] && !byReplica {
			continue
		}
		cells := []string{words(phase)}
		for _, b := range t.Bands {
			if byReplica && b.Timed == 0 {
				cells = append(cells, missing)
			} else {
				cells = append(cells, figure(b.PhasesMs[phase]))
			}
		}
		p.row(cells...)
	}
	p.row(waits...)
	p.row(counts...)
	p.say("`typical` is the middle tenth by wait. An order with no answer counts until the drill gave up.")

	p.head("the slowest 1% of", "waited longest for", "orders", "with a fault on the nation or that lender")
	for _, b := range those(t.Bands, func(b Band) bool { return b.Band == slowest }) {
		for _, c := range b.Causes {
			p.row(b.Class, c.String(), fmt.Sprintf("%d of %d", c.Orders, b.N), strconv.Itoa(c.InFault))
		}
	}
}

func (c Cause) String() string {
	var mostly []string
	if c.Step != "" {
		mostly = append(mostly, c.Step)
	}
	if c.Lender != nil {
		mostly = append(mostly, fmt.Sprint("nation ", *c.Lender))
	}
	if mostly == nil {
		return words(c.Phase)
	}
	return fmt.Sprintf("%s (most: %s)", words(c.Phase), strings.Join(mostly, ", "))
}

func (t *Table) writeNations(p *page) {
	p.head(fmt.Sprintf("by nation, of %d", len(t.Nations)), "half of them", "90%", "the last", "which is nation")
	row := func(name string, of func(Nation) *float64) {
		known := those(t.Nations, func(n Nation) bool { return of(n) != nil })
		if len(known) == 0 {
			p.row(name, missing, missing, missing, missing)
			return
		} else if lacking := len(t.Nations) - len(known); lacking > 0 {
			name += fmt.Sprintf(" (%d %s)", lacking, missing)
		}
		slices.SortStableFunc(known, func(a, b Nation) int { return cmp.Compare(*of(a), *of(b)) })
		last := rank(known, 100)
		p.row(name, optional(of(rank(known, 50))), optional(of(rank(known, 90))), optional(of(last)), strconv.Itoa(last.Nation))
	}
	byOrders := slices.SortedStableFunc(slices.Values(t.Nations), func(a, b Nation) int { return a.Orders - b.Orders })
	busiest := rank(byOrders, 100)
	p.row("its orders", strconv.Itoa(rank(byOrders, 50).Orders), strconv.Itoa(rank(byOrders, 90).Orders), strconv.Itoa(busiest.Orders), strconv.Itoa(busiest.Nation))
	row("its last answer, s", func(n Nation) *float64 { return &n.FinishedS })
	row("its typical wait, ms", func(n Nation) *float64 { return &n.WaitMs.P50 })
	row("its slowest 1%, ms", func(n Nation) *float64 { return &n.WaitMs.P99 })
	row("its typical wait over limit", func(n Nation) *float64 {
		if n.Times == nil {
			return nil
		}
		return &n.Times.P50
	})
	row("its replicas' cores: computing", func(n Nation) *float64 { return n.Computing })
	row("in the kernel, or sending", func(n Nation) *float64 { return n.Kernel })
	row("their threads waiting for a core", func(n Nation) *float64 { return n.CoreWait })
	row("MB/s that they wrote to disk", func(n Nation) *float64 { return n.WrittenMBps })

	p.head("the last nations", "slowest 1%, ms", "which waited longest for", "why")
	for _, l := range t.Last {
		cause := "nothing"
		if l.Cause != nil {
			cause = fmt.Sprintf("%v: %d of %d", l.Cause, l.Cause.Orders, l.Slowest)
		}
		p.row(strconv.Itoa(l.Nation), figure(l.P99Ms), cause, cmp.Or(strings.Join(l.Why, ", "), "none of these"))
	}
	p.say("%s", howBlamed)
}

func (t *Table) writeMachines(p *page) {
	p.head("stretch", "machine, by how busy", "cores", "% of their time: computing", "in the kernel, or sending", "on disk", "stolen", "idle",
		"% of wall time with a thread waiting: for a core", "for a disk", "Mbit/s sent", "busiest nation")
	for _, ms := range t.Machines {
		row := func(place string, m Machine) {
			busiest := "-"
			if m.Busiest != nil {
				busiest = strconv.Itoa(*m.Busiest)
			}
			p.row(ms.Stretch, place, fmt.Sprintf("%.0f", m.Cores), figure(m.Computing), figure(m.Kernel), figure(m.Disk), figure(m.Stolen), figure(m.Idle),
				optional(m.CoreWait), optional(m.DiskWait), optional(m.SentMbitS), busiest)
		}
		switch {
		case len(ms.Ranked) == 0:
			p.row(append([]string{ms.Stretch, "the Accord's"}, slices.Repeat([]string{missing}, 10)...)...)
		case len(ms.Ranked) == 1 && ms.Unmeasured == nil:
			row("the only one", ms.Ranked[0])
		default:
			half, most, last := rank(ms.Ranked, 50), rank(ms.Ranked, 90), rank(ms.Ranked, 100)
			row("half: "+half.Name, half)
			row("90%: "+most.Name, most)
			row("last: "+last.Name, last)
		}
		if ms.Drill != nil {
			row("the drill's own", *ms.Drill)
		}
	}
	p.say("The cores are those that the lab may run on. `on disk` is idle while a thread waits for one. Waiting and sending are the whole machine's, and loopback is not sending.")
	if lacking := t.Machines[0].Unmeasured; lacking != nil {
		p.say("These machines are %s: %s.", missing, strings.Join(lacking, ", "))
	}
}
