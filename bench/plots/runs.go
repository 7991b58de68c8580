package main

import (
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/reference"
)

// A run is one drill, and the parts of its report that are plotted.
type run struct {
	Version  string `json:"version"`
	Workload string `json:"workload"`
	Report   struct {
		WaitMs audit.ClassWaits `json:"wait_ms"`
		Fill   reference.Fill   `json:"fill"`
	} `json:"report"`
}

// plotRuns gives each crisis a row, and each run of it a mark. Ten times the
// orders is left out: its waits are the swamped machine's, and off the scale.
func plotRuns(from, to string) error {
	runs, err := readLines[run](from)
	if err != nil {
		return err
	}
	runs = slices.DeleteFunc(runs, func(r run) bool {
		return !strings.HasPrefix(r.Workload, "crisis") || r.Workload == "crisis-10x"
	})
	waits := marks(runs, 100, func(r run) float64 { return r.Report.WaitMs.WorstP99 })
	waits.X.Label.Text = "worst p99, ms (dashed: the target)"
	logarithmic(&waits.X, 10, 30, 100, 300, 1000)
	fill := marks(runs, 95, func(r run) float64 { return 100 * r.Report.Fill.Hot })
	fill.X.Label.Text = "fill of the hot satellites, %"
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
	p.Legend.Top, p.Y.Max = true, top+0.7 // with room for the legend
	return p
}
