package drill

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"accord.example/boreal/internal/lab/audit"
)

// A figure is one figure of the report, as the text and the page both show it.
type figure struct{ Name, Value string }

// A waitRow is one class of answers.
type waitRow struct {
	Name                string
	N                   int
	P50, P99, P999, Max string
}

// Stalled counts the deadlines that were missed while the host stalled the machine.
func (r *Report) Stalled() (count int) {
	for _, f := range r.Checks {
		count += f.Stalled
	}
	return count
}

func (r *Report) verdict() string {
	switch stalled := r.Stalled(); {
	case r.Violations > 0:
		return fmt.Sprintf("FAILED with %d violations", r.Violations)
	case stalled > 0:
		return fmt.Sprintf("no verdict on deadlines: %d were missed while the host stalled this machine, and nothing else was found", stalled)
	}
	return "every promise held"
}

func (r *Report) waitRows() []waitRow {
	row := func(name string, w audit.Waits) waitRow {
		if w.N == 0 {
			return waitRow{name, 0, "-", "-", "-", "-"}
		}
		return waitRow{name, w.N, milliseconds(w.P50), milliseconds(w.P99), milliseconds(w.P999), milliseconds(w.Max)}
	}
	w := r.WaitMs
	return []waitRow{row("own", w.Own), row("borrowed", w.Borrowed), row("refused", w.Refused), row("queued", w.Queued)}
}

func (r *Report) figures() []figure {
	lines := []figure{
		{"orders", fmt.Sprintf("%d scored of %d sent: %d granted, %d unanswered", r.Orders, r.AllOrders, r.Granted, r.Unanswered)},
		{"worst p99", milliseconds(r.WaitMs.WorstP99)},
		{"fill", fmt.Sprintf("%.1f%% overall, %.1f%% on the hot satellites, %.1f%% for the worst nation", 100*r.Fill.Overall, 100*r.Fill.Hot, 100*r.Fill.WorstNation)},
		{"ran", fmt.Sprintf("%.2f%% of the grants that were due; the median starts %.0f s after the reference's", 100*r.Ran, r.LaterS)},
		{"refusals", byReason(r.Refusals)},
		{"needless", fmt.Sprintf("%.2f%% of orders were turned down though quota was free: %s", 100*r.NeedlessPart, byReason(r.NeedlessReasons))},
		{"stranded", fmt.Sprintf("%.2f%% more were turned down though quota was free behind their lane's end", 100*r.StrandedPart)},
		{"waited", fmt.Sprintf("%.2f%% took a round trip or more; the p99 on quota already held was %s", 100*r.Waited, milliseconds(r.LocalP99Ms))},
		{"expiries", byReason(r.Expiries)},
		{"lending", fmt.Sprintf("%d asks for %d hot orders; %d deeds", r.Asks, r.HotOrders, r.Deeds)},
		{"cutoffs", fmt.Sprintf("%d, of which %d missed", r.Cutoffs, r.MissedCutoffs)},
	}
	for _, example := range r.MissedExamples {
		lines = append(lines, figure{"missed", example})
	}
	if r.WaitMs.Borrowed.N > 0 {
		lines = append(lines, figure{"borrowed", fmt.Sprintf("%.1f%% answered within a round trip", 100*r.BorrowedInRoundTrip)})
	}
	if r.Loans.All.WaitMs.N > 0 {
		lines = append(lines, figure{"awaited loans", r.Loans.All.String()})
	}
	if r.Loans.WithoutSlow.WaitMs.N > 0 {
		lines = append(lines, figure{"slow ones aside", r.Loans.WithoutSlow.String()})
	}
	if r.Booked > 0 {
		lines = append(lines, figure{"history", fmt.Sprintf("%d grants were booked beforehand", r.Booked)})
	}
	lines = append(lines, r.faultLines()...)
	if r.CatchUpS > 0 {
		lines = append(lines, figure{"catch-up", fmt.Sprintf("%.1f s; p99 was %s of %d orders before, %s of %d meanwhile, and %s of the %d at the slowest nation",
			r.CatchUpS, milliseconds(r.BeforeP99Ms), r.BeforeN, milliseconds(r.DuringP99Ms), r.DuringN, milliseconds(r.LaggardMs.P99), r.LaggardMs.N)})
	}
	if r.PeakReplicaMiB > 0 {
		lines = append(lines, figure{"memory", fmt.Sprintf("%.0f MiB in the largest replica", r.PeakReplicaMiB)})
	}
	if r.Cores > 0 {
		lines = append(lines, figure{"processors", fmt.Sprintf("%.2f cores in all the Accord's processes", r.Cores)})
	}
	if c, orders := r.Cost, float64(r.AllOrders); c != nil && orders > 0 {
		lines = append(lines, figure{"an order cost", fmt.Sprintf("%.2f ms in replicas (%.2f in one nation's), %.2f in stations and %.2f in satellites; %.0f bytes between nodes and %.0f with partners' stations",
			1000*c.ReplicasS/orders, r.NationMsPerOrder, 1000*c.StationsS/orders, 1000*c.SatellitesS/orders, float64(c.PartnerBytes)/orders, float64(c.StationBytes)/orders)})
	}
	if r.StalledS > 0 {
		lines = append(lines, figure{"stalled", fmt.Sprintf("for %.1f s this machine's host withheld a fifth or more of the processor time that it asked for", r.StalledS)})
	}
	if r.GeneratorBehind {
		lines = append(lines, figure{"warning", fmt.Sprintf("the load generator fell behind: it sent 1%% of orders %s late or more, and the waits include that", milliseconds(r.SentLateMs.P99))})
	}
	if held := r.HeldBackMs; held.N > 0 {
		lines = append(lines, figure{"warning", fmt.Sprintf("%d orders queued in the drill behind unanswered calls, for up to %s; the waits include that, but the Accord was spared some load",
			held.N, milliseconds(held.Max))})
	}
	return lines
}

func (r *Report) faultLines() (lines []figure) {
	for _, a := range r.Alone {
		lines = append(lines, figure{"alone", fmt.Sprintf("nation %d, with a share of %.2f%%, served %.1f%% of its %d orders' seconds; fill %.1f%%", a.Nation, 100*a.Share, 100*a.Served, a.Orders, 100*a.Fill)})
	}
	for _, back := range r.Returns {
		text := fmt.Sprintf("%v at %.0f s: caught up in %.1f s", back.Nations, back.AtS, back.CatchUpS)
		if back.SlowCatchUpS > 0 {
			text += fmt.Sprintf(" (slow links %.1f)", back.SlowCatchUpS)
		}
		if back.FirstLoanS > 0 {
			text += fmt.Sprintf(", first loan %.1f s", back.FirstLoanS)
		}
		lines = append(lines, figure{"return", fmt.Sprintf("%s; others' p99 %s, then %s", text, milliseconds(back.OthersBeforeMs.P99), milliseconds(back.OthersDuringMs.P99))})
	}
	if r.FailoverMs.N > 0 {
		lines = append(lines, figure{"failover", fmt.Sprintf("up to %s, for %d grants on quota already held", milliseconds(r.FailoverMs.Max), r.FailoverMs.N)})
	}
	if r.RestartS > 0 {
		lines = append(lines, figure{"restart", fmt.Sprintf("a replica was ready again within %.1f s", r.RestartS)})
	}
	return lines
}

func milliseconds(ms float64) string {
	if ms >= float64(audit.Forever.Milliseconds()) {
		return "for ever"
	}
	return fmt.Sprintf("%.1f ms", ms)
}

func byReason(counts map[string]int) string {
	var parts []string
	for _, reason := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[reason], reason))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(to io.Writer) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	if r.Time != nil {
		fmt.Fprintf(w, "\n%s", r.Time.Markdown())
	}
	fmt.Fprintf(w, "\nwait\tn\tp50\tp99\tp99.9\tmax\n")
	for _, row := range r.waitRows() {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\n", row.Name, row.N, row.P50, row.P99, row.P999, row.Max)
	}
	fmt.Fprintln(w)
	for _, l := range r.figures() {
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
	for _, f := range r.Checks {
		for _, x := range f.Excused {
			fmt.Fprintf(w, "\n%s: %d put down to known issue %d, such as: %s\n", f.Check, x.Count, x.Bug, x.Example)
		}
	}
	fmt.Fprintf(w, "\n%s: %s\n", r.Name, r.verdict())
	return w.Flush()
}

func outcome(f audit.Finding) string {
	switch {
	case f.Violations > 0:
		return fmt.Sprintf("%d BROKEN", f.Violations)
	case f.Stalled > 0:
		return fmt.Sprintf("%d stalled", f.Stalled)
	case f.Judged == 0:
		return "untried"
	}
	return "held"
}
