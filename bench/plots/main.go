// Plots draws the pictures in journal/earlier-figures.md: every measured run against its
// target, and the slow end of the waits in records that "boreal drill --out" kept.
// It also draws the one in journal/scale.md, which says how those runs are made.
//
//	go -C bench run ./plots runs plots/runs.jsonl ../journal/images/runs.svg
//	go -C bench run ./plots tails /tmp/baseline /tmp/today ../journal/images/tails.svg
//	go -C bench run ./plots growth plots/growth.jsonl ../journal/images/growth.png
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"image/color"
	"io"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

var versions = []struct {
	name  string
	color color.Color
}{
	{"baseline", color.RGBA{R: 213, G: 94, A: 255}},
	{"today", color.RGBA{G: 114, B: 178, A: 255}},
}

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "runs":
		err = plotRuns(args[1], args[2])
	case len(args) == 4 && args[0] == "tails":
		err = plotTails(args[1:3], args[3])
	case len(args) == 3 && args[0] == "growth":
		err = plotGrowth(args[1], args[2])
	default:
		err = errors.New("usage: plots runs RUNS.jsonl OUT.svg, plots tails BASELINE_DIR TODAY_DIR OUT.svg, or plots growth RUNS.jsonl OUT.png")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "plots:", err)
		os.Exit(1)
	}
}

func readLines[T any](path string) (lines []T, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var line T
		if err := decoder.Decode(&line); err == io.EOF {
			return lines, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, len(lines)+1, err)
		}
		lines = append(lines, line)
	}
}

// logarithmic makes an axis that has a tick at each of the given values.
func logarithmic(axis *plot.Axis, values ...float64) {
	var ticks plot.ConstantTicks
	for _, value := range values {
		ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprint(value)})
	}
	axis.Scale, axis.Tick.Marker = plot.LogScale{}, ticks
}

func dashed(from, to plotter.XY) *plotter.Line {
	style := draw.LineStyle{Color: color.Black, Width: 1, Dashes: []vg.Length{4, 3}}
	return &plotter.Line{XYs: plotter.XYs{from, to}, LineStyle: style}
}

func grid() *plotter.Grid {
	g := plotter.NewGrid()
	g.Vertical.Color, g.Horizontal.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	return g
}

// save puts panels side by side, on white so that they can be read on a dark page.
func save(path string, panels ...*plot.Plot) error {
	const gap = 4 * vg.Millimeter
	image := vgsvg.New(24*vg.Centimeter, 10*vg.Centimeter)
	page := draw.New(image)
	page.SetColor(color.White)
	page.Fill(page.Path())
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: gap, PadTop: gap, PadBottom: gap, PadLeft: gap, PadRight: gap}
	for i, panel := range panels {
		panel.Draw(tiles.At(page, i, 0))
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = image.WriteTo(file)
	return errors.Join(err, file.Close())
}
