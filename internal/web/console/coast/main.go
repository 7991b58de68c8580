// Coast makes the console's land.json from Natural Earth's coastlines, which are
// in the public domain. It reads them as the npm package world-atlas has them:
//
//	npm pack world-atlas@2.0.2
//	tar -xzOf world-atlas-2.0.2.tgz package/land-50m.json |
//		go run ./internal/web/console/coast > internal/web/console/static/land.json
//
// The result is a list of rings. Each is a flat list of steps east and north, in
// tenths of a degree, starting from 0, 0.
package main

import (
	"encoding/json"
	"log"
	"math"
	"os"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
	"github.com/paulmach/orb/simplify"
)

const (
	toleranceDeg = 0.12 // half a pixel, on a map that is 1,500 wide
	leastAreaDeg = 0.15
)

// A topology is as much of TopoJSON as the one file uses.
type topology struct {
	Transform struct{ Scale, Translate [2]float64 }
	Arcs      [][][2]float64
	Objects   struct {
		Land struct{ Geometries []struct{ Arcs [][][]int } }
	}
}

func main() {
	var t topology
	if err := json.NewDecoder(os.Stdin).Decode(&t); err != nil {
		log.Fatal(err)
	}
	var rings [][]int
	for _, geometry := range t.Objects.Land.Geometries {
		for _, arcs := range slices.Concat(geometry.Arcs...) {
			ring := simplify.DouglasPeucker(toleranceDeg).Ring(unwrap(t.ring(arcs)))
			if math.Abs(planar.Area(ring)) >= leastAreaDeg {
				rings = append(rings, steps(ring))
			}
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(rings); err != nil {
		log.Fatal(err)
	}
}

func (t *topology) ring(arcs []int) (ring orb.Ring) {
	for _, index := range arcs {
		first := len(ring)
		var x, y float64
		for _, step := range t.Arcs[max(index, ^index)] {
			x, y = x+step[0], y+step[1]
			ring = append(ring, orb.Point{x*t.Transform.Scale[0] + t.Transform.Translate[0], y*t.Transform.Scale[1] + t.Transform.Translate[1]})
		}
		if index < 0 {
			slices.Reverse(ring[first:])
		}
	}
	return ring
}

// unwrap lets a ring run on past the date line instead of jumping back, and
// closes one that goes all round the Earth, as Antarctica's does, by the pole.
func unwrap(ring orb.Ring) orb.Ring {
	for i := 1; i < len(ring); i++ {
		ring[i][0] -= 360 * math.Round((ring[i][0]-ring[i-1][0])/360)
	}
	if first, last := ring[0], ring[len(ring)-1]; math.Abs(last[0]-first[0]) > 180 {
		ring = append(ring, orb.Point{last[0], -90}, orb.Point{first[0], -90}, first)
	}
	return ring
}

func steps(ring orb.Ring) (steps []int) {
	var x, y int
	for _, point := range ring {
		nextX, nextY := int(math.Round(point[0]*10)), int(math.Round(point[1]*10))
		steps = append(steps, nextX-x, nextY-y)
		x, y = nextX, nextY
	}
	return steps
}
