package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

const roundTripMs = 80

// plotTails shows what part of the grants waited longer than each wait. It takes
// one record for each of versions.
func plotTails(dirs []string, to string) error {
	p := plot.New()
	p.Add(grid(), dashed(plotter.XY{X: roundTripMs, Y: 0.01}, plotter.XY{X: roundTripMs, Y: 100}))
	for i, version := range versions {
		waits, err := grantWaitsMs(dirs[i])
		if err != nil {
			return err
		}
		line := &plotter.Line{LineStyle: draw.LineStyle{Color: version.color, Width: 2}}
		for percent := 100.0; percent >= 0.01; percent *= 0.95 {
			rank := int(float64(len(waits)) * (1 - percent/100))
			line.XYs = append(line.XYs, plotter.XY{X: waits[rank], Y: percent})
		}
		p.Add(line)
		p.Legend.Add(version.name, line)
	}
	p.X.Label.Text, p.Y.Label.Text, p.Legend.Top = "wait, ms (dashed: one round trip)", "% of grants that waited longer", true
	logarithmic(&p.X, 1, 3, 10, 30, 100, 300, 1000)
	logarithmic(&p.Y, 0.01, 0.1, 1, 10, 100)
	return save(to, p)
}

// grantWaitsMs returns, sorted, the waits of the orders whose first answer was a grant.
func grantWaitsMs(dir string) (waits []float64, _ error) {
	exchanges, err := readLines[record.Exchange](filepath.Join(dir, "exchanges.jsonl"))
	if err != nil {
		return nil, err
	}
	answered := map[workload.Key]bool{}
	for _, x := range exchanges {
		key := workload.Key{Nation: x.Nation, ID: x.ID}
		if x.Verb != record.Submit || x.Order == nil || answered[key] {
			continue
		}
		answered[key] = true
		if x.Order.State != record.Refused && x.Order.State != record.Queued {
			waits = append(waits, float64(x.Answered-x.Due)/float64(time.Millisecond))
		}
	}
	if len(waits) == 0 {
		return nil, fmt.Errorf("%s holds no grant", dir)
	}
	slices.Sort(waits)
	return waits, nil
}
