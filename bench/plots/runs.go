package main

import (
	"fmt"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/reference"
)

// A run is one drill, and the parts of its report that are published.
// Older versions don't report the figures that are pointers.
type run struct {
	Version  string `json:"version"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	Report   *struct {
		Violations int              `json:"violations"`
		WaitMs     audit.ClassWaits `json:"wait_ms"`
		Fill       reference.Fill   `json:"fill"`
		Ran        float64          `json:"ran"`
		Needless   *float64         `json:"needless"`
		LocalP99Ms *float64         `json:"local_p99_ms"`
		Cores      *float64         `json:"cores"`
	} `json:"report"` // nil if the drill could not finish
}

// printTable gives each run a row of Markdown.
func printTable(from string) error {
	runs, err := readLines[run](from)
	if err != nil {
		return err
	}
	slices.SortStableFunc(runs, func(a, b run) int { return strings.Compare(a.Workload, b.Workload) })
	known := func(format string, figure *float64, scale float64) string {
		if figure == nil {
			return ""
		}
		return fmt.Sprintf(format, *figure*scale)
	}
	fmt.Println("\n| workload, seed | version | worst p99 | local p99 | median: own, borrowed | fill, %: overall, hot, worst nation | needless, % | ran, % | cores | violations |")
	fmt.Println(strings.Repeat("|---", 10) + "|")
	for _, r := range runs {
		fmt.Printf("| `%s` %d | %s | ", r.Workload, r.Seed, r.Version)
		if r.Report == nil {
			fmt.Println("did not finish |")
			continue
		}
		waits, fill := r.Report.WaitMs, r.Report.Fill
		fmt.Printf("%.0f | %s | %.0f, %.0f | %.1f, %.1f, %.1f | %s | %.2f | %s | %d |\n",
			waits.WorstP99, known("%.0f", r.Report.LocalP99Ms, 1), waits.Own.P50, waits.Borrowed.P50,
			100*fill.Overall, 100*fill.Hot, 100*fill.WorstNation,
			known("%.2f", r.Report.Needless, 100), 100*r.Report.Ran, known("%.1f", r.Report.Cores, 1), r.Report.Violations)
	}
	return nil
}

// plotRuns gives each workload a row, and each run of it a mark.
func plotRuns(from []string, to string) error {
	var runs []run
	for _, path := range from {
		more, err := readLines[run](path)
		if err != nil {
			return err
		}
		runs = append(runs, more...)
	}
	runs = slices.DeleteFunc(runs, func(r run) bool { return r.Report == nil })
	waits := marks(runs, 100, func(r run) float64 { return r.Report.WaitMs.WorstP99 })
	waits.X.Label.Text = "worst p99, ms (dashed: the target)"
	logarithmic(&waits.X, 10, 30, 100, 300, 1000)
	fill := marks(runs, 97, func(r run) float64 { return 100 * r.Report.Fill.Hot })
	fill.X.Label.Text = "fill of the hot satellites, %"
	waits.Legend = plot.NewLegend() // the other panel's serves both
	return save(to, waits, fill)
}

func marks(runs []run, target float64, figure func(run) float64) *plot.Plot {
	var rows []string
	for _, r := range runs {
		rows = append(rows, r.Workload)
	}
	slices.Sort(rows)
	rows = slices.Compact(rows)
	slices.Reverse(rows)

	p := plot.New()
	top := float64(len(rows))
	p.Add(grid(), dashed(plotter.XY{X: target, Y: -0.5}, plotter.XY{X: target, Y: top - 0.5}))
	for _, version := range versions {
		scatter := &plotter.Scatter{GlyphStyle: draw.GlyphStyle{Color: version.color, Radius: 3, Shape: draw.RingGlyph{}}}
		for _, r := range runs {
			if r.Version == version.name {
				scatter.XYs = append(scatter.XYs, plotter.XY{X: figure(r), Y: float64(slices.Index(rows, r.Workload))})
			}
		}
		p.Add(scatter)
		p.Legend.Add(version.name, scatter)
	}
	p.NominalY(rows...)
	p.Legend.Left, p.Legend.YOffs = true, 4*vg.Centimeter
	return p
}
