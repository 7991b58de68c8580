package drill

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
)

// A figureRow is one figure of the report, as the text and the page both show it.
type figureRow struct{ Name, Value string }

// A waitRow is one class of answers.
type waitRow struct {
	Name          string
	N             int
	P50, P99, Max string
}

func (r *Report) verdict() string {
	if r.Violations == 0 {
		return "every promise held"
	}
	return fmt.Sprintf("FAILED with %d violations", r.Violations)
}

func (r *Report) waitRows() []waitRow {
	row := func(name string, w audit.Waits) waitRow {
		if w.N == 0 {
			return waitRow{name, 0, "-", "-", "-"}
		}
		return waitRow{name, w.N, milliseconds(w.P50), milliseconds(w.P99), milliseconds(w.Max)}
	}
	w := r.WaitMs
	return []waitRow{row("own", w.Own), row("borrowed", w.Borrowed), row("refused", w.Refused), row("queued", w.Queued)}
}

func (r *Report) lines() []figureRow {
	lines := []figureRow{
		{"orders", fmt.Sprintf("%d scored of %d sent: %d granted, %d unanswered", r.Orders, r.AllOrders, r.Granted, r.Unanswered)},
		{"worst p99", fmt.Sprintf("%s; %s with small classes pooled", milliseconds(r.WaitMs.WorstP99), milliseconds(r.WaitMs.PooledP99))},
		{"local p99", fmt.Sprintf("%s of %d grants; by nation: %s", milliseconds(r.LocalP99Ms), r.LocalOrders, p99s(r.LocalByNation))},
		{"waited", fmt.Sprintf("%.2f%% of orders took a round trip or more", 100*r.Waited)},
		{"needless", fmt.Sprintf("%.2f%% of orders: %s", 100*r.NeedlessPart, byReason(r.NeedlessReasons))},
		{"fill", fmt.Sprintf("%.1f%% overall, %.1f%% on the hot satellites, %.1f%% for the worst nation", 100*r.Fill.Overall, 100*r.Fill.Hot, 100*r.Fill.WorstNation)},
		{"ran", fmt.Sprintf("%.2f%% of the grants that were due; the median starts %.0f s after the reference's", 100*r.Ran, r.LaterS)},
		{"refusals", byReason(r.Refusals)},
		{"expiries", byReason(r.Expiries) + "; in the whole run, " + byReason(r.AllExpiries)},
		{"lending", fmt.Sprintf("%d asks for %d hot orders, at most %d in a second between two nations; %d deeds", r.Asks, r.HotOrders, r.MostAsks, r.Deeds)},
		{"cutoffs", fmt.Sprintf("%d, of which %d missed", r.Cutoffs, r.MissedCutoffs)},
	}
	for _, example := range r.MissedExamples {
		lines = append(lines, figureRow{"missed", example})
	}
	for _, example := range r.NeedlessExamples {
		lines = append(lines, figureRow{"needless", example})
	}
	if b := r.Burst; b != nil {
		lines = append(lines, figureRow{"burst", fmt.Sprintf("%d orders at nation %d from %.0fs, sent up to %s late: p99 %s, and %s for the %d of other nations; without it the worst p99 is %s, and the local %s",
			b.WaitMs.N, b.Nation, b.FromS, milliseconds(b.SentLateMs.Max), milliseconds(b.WaitMs.P99), milliseconds(b.OthersMs.P99), b.OthersMs.N,
			milliseconds(b.RestMs.WorstP99), milliseconds(b.RestLocalP99Ms))})
	}
	lines = append(lines, changeLines(r.result.Record.Changes)...)
	if r.TurnedAway > 0 {
		lines = append(lines, figureRow{"overload", fmt.Sprintf("%d requests were turned away with 429, and tried again", r.TurnedAway)})
	}
	if r.LostToCuts > 0 {
		lines = append(lines, figureRow{"lost to cuts", fmt.Sprintf("%d grants, made before the cut could be noticed; of the others %.2f%% ran", r.LostToCuts, 100*r.RanButForCuts)})
	}
	if r.Spoiled > 0 {
		lines = append(lines, figureRow{"spoiled", fmt.Sprintf("%d grants were lost to blackouts, burns and retirements; of those that neither these nor cuts cost, %.2f%% ran", r.Spoiled, 100*r.RanButForSpoiled)})
	}
	if r.Cores > 0 {
		lines = append(lines, figureRow{"processor", fmt.Sprintf("%.2f cores in all the Accord's processes", r.Cores)})
	}
	if r.UndatedDeeds > 0 {
		lines = append(lines, figureRow{"warning", fmt.Sprintf("%d deeds have no date, so needless is too low and the local grants too few", r.UndatedDeeds)})
	}
	if r.WaitMs.Borrowed.N > 0 {
		lines = append(lines, figureRow{"borrowed", fmt.Sprintf("%.1f%% answered within a round trip", 100*r.BorrowedInRoundTrip)})
	}
	if r.CatchUpS > 0 {
		lines = append(lines, figureRow{"catch-up", fmt.Sprintf("%.1f s; p99 was %s of %d orders before, %s of %d meanwhile, and %s of the %d at the slowest nation",
			r.CatchUpS, milliseconds(r.BeforeP99Ms), r.BeforeN, milliseconds(r.DuringP99Ms), r.DuringN, milliseconds(r.LaggardMs.P99), r.LaggardMs.N)})
	}
	if len(r.Returns) > 1 {
		lines = append(lines, figureRow{"returns", listed(r.Returns, func(back audit.Return) string { return fmt.Sprintf("%.1f s at %.0fs", back.CatchUpS, back.AtS) })})
	}
	if len(r.Clocks) > 0 {
		lines = append(lines, figureRow{"clocks", listed(r.Clocks, func(c record.ClockOffset) string {
			return fmt.Sprintf("%s %+.1f ± %.1f ms at %.0fs", c.Host, 1000*c.Ahead.Seconds(), 1000*c.Within.Seconds(), c.At.Seconds())
		})})
	}
	if r.PeakReplicaMiB > 0 {
		lines = append(lines, figureRow{"memory", fmt.Sprintf("%.0f MiB in the largest replica", r.PeakReplicaMiB)})
	}
	if c, orders := r.Cost, float64(r.AllOrders); c != nil && orders > 0 {
		lines = append(lines, figureRow{"an order cost", fmt.Sprintf("%.2f ms in replicas, %.2f in stations and %.2f in satellites; %.0f bytes between nodes and %.0f with partners' stations",
			1000*c.ReplicasS/orders, 1000*c.StationsS/orders, 1000*c.SatellitesS/orders, float64(c.PartnerBytes)/orders, float64(c.StationBytes)/orders)})
	}
	if r.GeneratorBehind {
		lines = append(lines, figureRow{"warning", fmt.Sprintf("the load generator fell behind: it sent 1%% of orders %s late or more, and the waits include that", milliseconds(r.SentLateMs.P99))})
	}
	if held := r.HeldBackMs; held.N > 0 {
		lines = append(lines, figureRow{"warning", fmt.Sprintf("%d orders queued in the drill behind unanswered calls, for up to %s; the waits include that, but the Accord was spared some load",
			held.N, milliseconds(held.Max))})
	}
	return lines
}

// changeLines says how many changes of each kind took effect, and how long the slowest took.
func changeLines(changes []record.Change) (lines []figureRow) {
	done, longest, sameProgram := map[string]int{}, map[string]time.Duration{}, false
	for _, c := range changes {
		if c.Done != 0 {
			done[c.Do], longest[c.Do] = done[c.Do]+1, max(longest[c.Do], c.Done-c.Sent)
		}
		sameProgram = sameProgram || c.Do == record.Upgrade && !c.NextProgram
	}
	if len(done) > 0 {
		lines = append(lines, figureRow{"changes", listed(slices.Sorted(maps.Keys(done)), func(do string) string {
			return fmt.Sprintf("%d %s in up to %.1f s", done[do], do, longest[do].Seconds())
		})})
	}
	if sameProgram {
		lines = append(lines, figureRow{"warning", "the upgrades started the same program again, since --next named no other"})
	}
	return lines
}

func listed[T any](items []T, word func(T) string) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = word(item)
	}
	return strings.Join(words, ", ")
}

func milliseconds(ms float64) string {
	if ms >= float64(audit.Forever.Milliseconds()) {
		return "for ever"
	}
	return fmt.Sprintf("%.1f ms", ms)
}

func p99s(each []audit.Waits) string {
	var parts []string
	for _, w := range each {
		parts = append(parts, milliseconds(w.P99))
	}
	return strings.Join(parts, ", ")
}

func byReason(counts map[string]int) string {
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	return cmp.Or(listed(reasons, func(reason string) string { return fmt.Sprintf("%d %s", counts[reason], reason) }), "none")
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(to io.Writer) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\nwait\tn\tp50\tp99\tmax\n")
	for _, row := range r.waitRows() {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", row.Name, row.N, row.P50, row.P99, row.Max)
	}
	fmt.Fprintln(w)
	for _, l := range r.lines() {
		fmt.Fprintf(w, "%s\t%s\n", l.Name, l.Value)
	}
	fmt.Fprintln(w)
	for _, f := range r.Checks {
		fmt.Fprintf(w, "%s\t%s\t%d judged\n", outcome(f), f.Check, f.Judged)
	}
	for _, f := range r.Checks {
		if f.Violations > 0 {
			fmt.Fprintf(w, "\n%s: %s\n", f.Check, f.Promise)
		}
		for _, example := range f.Examples {
			fmt.Fprintf(w, "  - %s\n", strings.ReplaceAll(example, "\t", " "))
		}
	}
	fmt.Fprintf(w, "\n%s: %s\n", r.Name, r.verdict())
	return w.Flush()
}

func outcome(f audit.Finding) string {
	switch {
	case f.Violations > 0:
		return fmt.Sprintf("%d BROKEN", f.Violations)
	case f.Judged == 0:
		return "untried"
	}
	return "held"
}
