package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"accord.example/boreal/internal/lab/record"
)

// A sizedRun is a drill's size, and the parts of its report that are plotted.
type sizedRun struct {
	Varies     []string `json:"varies"` // the sweeps that it is a point of
	Nations    float64  `json:"nations"`
	Satellites float64  `json:"satellites"`
	PerHour    float64  `json:"per_hour"`
	Report     struct {
		Orders         float64     `json:"all_orders"`
		PeakReplicaMiB float64     `json:"peak_replica_mib"`
		Cost           record.Cost `json:"cost"`
	} `json:"report"`
}

type measure struct {
	name string
	of   func(sizedRun) float64
}

var sweeps = []measure{
	{"nations", func(r sizedRun) float64 { return r.Nations }},
	{"satellites", func(r sizedRun) float64 { return r.Satellites }},
	{"thousand orders an hour", func(r sizedRun) float64 { return r.PerHour / 1000 }},
}

var costs = []struct {
	unit  string
	lines []measure
}{
	{"processor ms an order", []measure{
		{"all replicas", func(r sizedRun) float64 { return 1000 * r.Report.Cost.ReplicasS / r.Report.Orders }},
		{"one nation's", func(r sizedRun) float64 { return 1000 * r.Report.Cost.ReplicasS / r.Report.Orders / r.Nations }},
		{"stations", func(r sizedRun) float64 { return 1000 * r.Report.Cost.StationsS / r.Report.Orders }},
	}},
	{"kB across borders an order", []measure{
		{"between nodes", func(r sizedRun) float64 { return float64(r.Report.Cost.PartnerBytes) / 1000 / r.Report.Orders }},
		{"node and station", func(r sizedRun) float64 { return float64(r.Report.Cost.StationBytes) / 1000 / r.Report.Orders }},
	}},
	{"MiB", []measure{{"largest replica", func(r sizedRun) float64 { return r.Report.PeakReplicaMiB }}}},
}

// plotGrowth shows what an order costs, and a replica's memory, against the number
// of nations, the number of satellites and the load.
func plotGrowth(from, to string) error {
	runs, err := readLines[sizedRun](from)
	if err != nil {
		return err
	}
	plots := make([][]*plot.Plot, len(costs))
	for i, row := range costs {
		for _, sweep := range sweeps {
			p, err := growthPanel(runs, sweep, row.lines)
			if err != nil {
				return err
			}
			p.Y.Label.Text = row.unit
			plots[i] = append(plots[i], p)
		}
	}
	const gap = 6 * vg.Millimeter
	image := vgimg.New(32*vg.Centimeter, 24*vg.Centimeter)
	tiles := draw.Tiles{Rows: len(costs), Cols: len(sweeps), PadX: gap, PadY: gap, PadTop: gap, PadBottom: gap, PadLeft: gap, PadRight: gap}
	for i, row := range plot.Align(plots, tiles, draw.New(image)) {
		for j, canvas := range row {
			plots[i][j].Draw(canvas)
		}
	}
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = vgimg.PngCanvas{Canvas: image}.WriteTo(file)
	return errors.Join(err, file.Close())
}

// growthPanel starts both axes at zero, so that growth in proportion is a straight
// line through the corner.
func growthPanel(runs []sizedRun, sweep measure, lines []measure) (*plot.Plot, error) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r sizedRun) bool { return !slices.Contains(r.Varies, sweep.name) })
	slices.SortFunc(runs, func(a, b sizedRun) int { return int(sweep.of(a) - sweep.of(b)) })
	var series []any
	for _, line := range lines {
		var points plotter.XYs
		for _, r := range runs {
			points = append(points, plotter.XY{X: sweep.of(r), Y: line.of(r)})
		}
		series = append(series, line.name, points)
	}
	p := plot.New()
	p.Add(plotter.NewGrid())
	if err := plotutil.AddLinePoints(p, series...); err != nil {
		return nil, err
	}
	p.X.Label.Text, p.Legend.Top = sweep.name, true
	p.X.Tick.Marker, p.Y.Tick.Marker = plot.TickerFunc(plainTicks), plot.TickerFunc(plainTicks)
	p.X.Min, p.Y.Min, p.X.Max, p.Y.Max = 0, 0, 1.05*p.X.Max, 1.4*p.Y.Max // with room for the legend
	return p, nil
}

// plainTicks are the usual ones, without their trailing zeros.
func plainTicks(least, most float64) []plot.Tick {
	all := plot.DefaultTicks{}.Ticks(least, most)
	for i, tick := range all {
		if !tick.IsMinor() {
			all[i].Label = fmt.Sprintf("%.6g", tick.Value)
		}
	}
	return all
}
