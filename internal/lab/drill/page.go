package drill

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"outcome": outcome}).Parse(pageText))

// SavePage writes the report as one HTML page that needs no other file.
func (r *Report) SavePage(path string) error {
	return writeFile(path, func(w io.Writer) error {
		return page.Execute(w, map[string]any{
			"Report": r, "Verdict": r.verdict(), "Lines": r.figures(), "Waits": r.waitRows(),
			"Header": r.result.Workload.Header, "Plots": r.plots(), "Width": plotWidth, "Height": plotHeight,
		})
	})
}

// plots cuts the run into equal steps, and draws what happened in each.
func (r *Report) plots() []plot {
	const steps = 100
	rec := r.result.Record
	length := max(rec.Run.Ended, time.Second)
	step := func(t time.Duration) int { return min(steps-1, max(0, int(t*steps/length))) }
	perSecond := steps / length.Seconds()

	var waits [audit.Queued + 1][steps][]time.Duration
	var served, reference [2][steps]float64 // on all satellites, and on the hot ones
	for _, fate := range r.fates {
		i := step(fate.Due)
		waits[fate.Class][i] = append(waits[fate.Class][i], fate.Wait)
		want := r.plan.Outcomes[r.keys[workload.Key{Nation: fate.Nation, ID: fate.ID}]]
		add := func(to *[2][steps]float64, got bool, satellite int) {
			if got && !fate.Withdrawn && !want.Withdrawn {
				to[0][i] += float64(fate.Request.DurationS)
				if r.plan.Hot[satellite] {
					to[1][i] += float64(fate.Request.DurationS)
				}
			}
		}
		add(&served, fate.Served, fate.Grant.Satellite)
		add(&reference, want.Served, want.Satellite)
	}

	var p99s, rates, fills []series
	for class, name := range []string{"own", "borrowed", "refused", "queued"} {
		p99, rate := series{Name: name}, series{Name: name}
		for _, waits := range waits[class] {
			ms := math.NaN()
			if len(waits) > 0 {
				ms = min(audit.SumUp(waits).P99, 100_000)
			}
			p99.values, rate.values = append(p99.values, ms), append(rate.values, float64(len(waits))*perSecond)
		}
		p99s, rates = append(p99s, p99), append(rates, rate)
	}
	for which, name := range []string{"all satellites", "hot satellites"} {
		fill := series{Name: name}
		var got, wanted float64
		for i := range steps {
			got, wanted = got+served[which][i], wanted+reference[which][i]
			fill.values = append(fill.values, 100*got/wanted)
		}
		fills = append(fills, fill)
	}
	asks := series{Name: "asks", values: make([]float64, steps)}
	for at, n := range audit.Asks(rec.Pulses) {
		if at <= length {
			asks.values[step(at)] += float64(n) * perSecond
		}
	}

	plots := []plot{
		newPlot("Wait of the slowest 1%, in ms", length, logarithmic, p99s),
		newPlot("Orders a wall second, by their answer", length, linear, rates),
		newPlot("Fill so far, in % of the reference scheduler's", length, linear, fills),
		newPlot("Asks a wall second", length, linear, []series{asks}),
	}
	faults := slices.SortedFunc(slices.Values(rec.Faults), func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	for i := range plots {
		for _, f := range faults {
			plots[i].mark(faultName(f), f.From.Seconds()/length.Seconds(), f.To.Seconds()/length.Seconds(), i == 0)
		}
	}
	return plots
}

func faultName(f record.Fault) string {
	list := func(numbers []int) string {
		return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
	}
	switch {
	case len(f.Stations) > 0:
		return f.Do + " station " + list(f.Stations)
	case len(f.Satellites) > 0:
		return f.Do + " satellite " + list(f.Satellites)
	case len(f.Replicas) > 0:
		return f.Do + " nation " + list(f.Nations) + " replica " + list(f.Replicas)
	}
	return f.Do + " nation " + list(f.Nations)
}
