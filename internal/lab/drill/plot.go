package drill

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The area of a plot inside its axes, in the units of its SVG. The page draws the rest around it.
const plotWidth, plotHeight, rowHeight = 900.0, 170.0, 15.0

// A plot is some series over the length of a run, laid out for page.html.
type plot struct {
	Title  string
	Series []series
	XTicks []tick
	YTicks []tick
	Marks  []mark

	rowEnds []float64 // how far each row of labels above the plot is taken
}

type series struct {
	Name   string
	Path   string
	values []float64 // evenly spread over the run; NaN leaves a gap
}

type tick struct {
	At    float64
	Label string
}

// A mark shades the time of a fault.
type mark struct {
	Name     string
	X, Width float64
	Labelled bool
	LabelX   float64
	Y        float64 // of its label
}

// A scale chooses ticks that span the values, and places a value from 0 to 1.
type scale func(least, most float64) (ticks []float64, place func(float64) float64)

func linear(_, most float64) ([]float64, func(float64) float64) {
	step := roundStep(max(most, 1) / 5)
	ticks := []float64{0}
	for ticks[len(ticks)-1] < max(most, 1) {
		ticks = append(ticks, float64(len(ticks))*step)
	}
	return ticks, func(v float64) float64 { return v / ticks[len(ticks)-1] }
}

func logarithmic(least, most float64) ([]float64, func(float64) float64) {
	low := math.Floor(math.Log10(max(min(least, 1), 0.01)))
	high := math.Ceil(math.Log10(max(most, 100)))
	var ticks []float64
	for power := low; power <= high; power++ {
		ticks = append(ticks, math.Pow(10, power))
	}
	return ticks, func(v float64) float64 { return max(0, math.Log10(v)-low) / (high - low) }
}

// roundStep is the least of 1, 2 and 5 times a power of ten that reaches rough.
func roundStep(rough float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= rough {
			return factor * power
		}
	}
	return 10 * power
}

func newPlot(title string, length time.Duration, scaled scale, all []series) plot {
	known := func(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }
	least, most := math.Inf(1), 0.0
	for _, s := range all {
		for _, v := range s.values {
			if known(v) {
				least, most = min(least, v), max(most, v)
			}
		}
	}
	p := plot{Title: title, Series: all}
	ticks, place := scaled(least, most)
	y := func(v float64) float64 { return plotHeight * (1 - place(v)) }
	for _, v := range ticks {
		p.YTicks = append(p.YTicks, tick{y(v), fmt.Sprintf("%.6g", v)})
	}
	for i, step := 0.0, roundStep(length.Seconds()/12); i*step <= length.Seconds(); i++ {
		p.XTicks = append(p.XTicks, tick{plotWidth * i * step / length.Seconds(), fmt.Sprintf("%.6g s", i*step)})
	}
	for i, s := range all {
		var path strings.Builder
		for j, v := range s.values {
			x := plotWidth * (float64(j) + 0.5) / float64(len(s.values))
			switch {
			case !known(v):
			case j == 0 || !known(s.values[j-1]):
				fmt.Fprintf(&path, "M%.1f %.1fh0", x, y(v)) // a lone value shows as a dot
			default:
				fmt.Fprintf(&path, "L%.1f %.1f", x, y(v))
			}
		}
		p.Series[i].Path = path.String()
	}
	return p
}

// mark shades a part of the run. A label goes in the first row that has room for it.
func (p *plot) mark(name string, from, to float64, labelled bool) {
	const letterWidth = 5.6
	m := mark{Name: name, X: plotWidth * from, Width: max(1, plotWidth*(min(to, 1)-from)), Labelled: labelled}
	if labelled {
		width := letterWidth * float64(len(name))
		m.LabelX = min(m.X, plotWidth-width)
		row := slices.IndexFunc(p.rowEnds, func(end float64) bool { return end+6 < m.LabelX })
		if row < 0 {
			row, p.rowEnds = len(p.rowEnds), append(p.rowEnds, 0)
		}
		p.rowEnds[row], m.Y = max(m.X+m.Width, m.LabelX+width), -rowHeight*float64(row)-8
	}
	p.Marks = append(p.Marks, m)
}

// ViewBox leaves room for the axes and the labels.
func (p plot) ViewBox() string {
	above := 10 + rowHeight*float64(len(p.rowEnds))
	return fmt.Sprintf("-52 %g %g %g", -above, plotWidth+76, above+plotHeight+24)
}
