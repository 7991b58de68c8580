// Growth plots what an order costs, and a replica's memory, against the number of
// nations, the number of satellites and the load. docs/scale.md says how the runs
// are made.
//
//	go -C bench run ./growth growth/runs.jsonl ../docs/images/growth.png
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// A run is a drill's size, and the parts of its report that are plotted.
type run struct {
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
	of   func(run) float64
}

var sweeps = []measure{
	{"nations", func(r run) float64 { return r.Nations }},
	{"satellites", func(r run) float64 { return r.Satellites }},
	{"thousand orders an hour", func(r run) float64 { return r.PerHour / 1000 }},
}

var rows = []struct {
	unit  string
	lines []measure
}{
	{"processor ms an order", []measure{
		{"all replicas", func(r run) float64 { return 1000 * r.Report.Cost.ReplicasS / r.Report.Orders }},
		{"one nation's", func(r run) float64 { return 1000 * r.Report.Cost.ReplicasS / r.Report.Orders / r.Nations }},
		{"stations", func(r run) float64 { return 1000 * r.Report.Cost.StationsS / r.Report.Orders }},
	}},
	{"kB across borders an order", []measure{
		{"between nodes", func(r run) float64 { return float64(r.Report.Cost.PartnerBytes) / 1000 / r.Report.Orders }},
		{"node and station", func(r run) float64 { return float64(r.Report.Cost.StationBytes) / 1000 / r.Report.Orders }},
	}},
	{"MiB", []measure{{"largest replica", func(r run) float64 { return r.Report.PeakReplicaMiB }}}},
}

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: growth RUNS.jsonl OUT.png")
		os.Exit(2)
	}
	runs, err := read(os.Args[1])
	if err == nil {
		err = write(os.Args[2], runs)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "growth:", err)
		os.Exit(1)
	}
}

func read(path string) (runs []run, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var r run
		if err := decoder.Decode(&r); err == io.EOF {
			return runs, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: run %d: %w", path, len(runs)+1, err)
		}
		runs = append(runs, r)
	}
}

func write(path string, runs []run) error {
	plots := make([][]*plot.Plot, len(rows))
	for i, row := range rows {
		for _, sweep := range sweeps {
			p, err := panel(runs, sweep, row.lines)
			if err != nil {
				return err
			}
			p.Y.Label.Text = row.unit
			plots[i] = append(plots[i], p)
		}
	}
	const gap = 6 * vg.Millimeter
	image := vgimg.New(32*vg.Centimeter, 24*vg.Centimeter)
	tiles := draw.Tiles{Rows: len(rows), Cols: len(sweeps), PadX: gap, PadY: gap, PadTop: gap, PadBottom: gap, PadLeft: gap, PadRight: gap}
	for i, row := range plot.Align(plots, tiles, draw.New(image)) {
		for j, canvas := range row {
			plots[i][j].Draw(canvas)
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = vgimg.PngCanvas{Canvas: image}.WriteTo(file)
	return errors.Join(err, file.Close())
}

// panel starts both axes at zero, so that growth in proportion is a straight
// line through the corner.
func panel(runs []run, sweep measure, lines []measure) (*plot.Plot, error) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !slices.Contains(r.Varies, sweep.name) })
	slices.SortFunc(runs, func(a, b run) int { return int(sweep.of(a) - sweep.of(b)) })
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
	p.X.Tick.Marker, p.Y.Tick.Marker = plot.TickerFunc(ticks), plot.TickerFunc(ticks)
	p.X.Min, p.Y.Min, p.X.Max, p.Y.Max = 0, 0, 1.05*p.X.Max, 1.4*p.Y.Max // with room for the legend
	return p, nil
}

// ticks are the usual ones, without their trailing zeros.
func ticks(least, most float64) []plot.Tick {
	all := plot.DefaultTicks{}.Ticks(least, most)
	for i, tick := range all {
		if !tick.IsMinor() {
			all[i].Label = fmt.Sprintf("%.6g", tick.Value)
		}
	}
	return all
}
