package orbit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// verificationTLEs reads Vallado's test orbits from Debian's python3-sgp4.
func verificationTLEs(t *testing.T) (tles [][2]string) {
	var first string
	for line := range strings.Lines(verificationFile(t, "SGP4-VER.TLE")) {
		if strings.HasPrefix(line, "1 ") {
			first = line[:tleColumns]
		} else if strings.HasPrefix(line, "2 ") {
			tles = append(tles, [2]string{first, line[:tleColumns]})
		}
	}
	return tles
}

func verificationFile(t *testing.T, name string) string {
	text, err := os.ReadFile("/usr/lib/python3/dist-packages/sgp4/" + name)
	if err != nil {
		t.Skip("skipped without Debian's python3-sgp4")
	}
	return string(text)
}

func TestValladoVectorsToAMetre(t *testing.T) {
	propagators := map[string]*Propagator{}
	for _, tle := range verificationTLEs(t) {
		// The file's invented orbits have wrong checksums; they are all deep-space.
		if elements, err := parseTLE(tle[0], tle[1]); err == nil {
			if p := NewPropagator(elements); !errors.Is(p.err, ErrDeepSpace) {
				propagators[strings.TrimLeft(tle[0][2:7], "0")] = p
			}
		}
	}
	var number string
	var vectors int
	var worstKm, worstKmS float64
	for line := range strings.Lines(verificationFile(t, "tcppver.out")) {
		if strings.Contains(line, "xx") {
			number = strings.Fields(line)[0]
		} else if p := propagators[number]; p != nil {
			var minutes float64
			var r, v vector
			if _, err := fmt.Sscan(line, &minutes, &r.x, &r.y, &r.z, &v.x, &v.y, &v.z); err != nil {
				t.Fatal(err)
			}
			position, velocity, err := p.inertial(minutes)
			offKm, offKmS := position.minus(r).length(), velocity.minus(v).length()
			if err != nil || !(offKm < 1e-3 && offKmS < 1e-6) {
				t.Errorf("satellite %s at minute %v: off by %g km and %g km/s; error %v", number, minutes, offKm, offKmS, err)
			}
			vectors, worstKm, worstKmS = vectors+1, max(worstKm, offKm), max(worstKmS, offKmS)
		}
	}
	if len(propagators) != 9 || vectors < 150 {
		t.Fatalf("only %d vectors of %d orbits were checked; there are 9 near-Earth orbits", vectors, len(propagators))
	}
	t.Logf("%d vectors: at worst %.2g mm and %.2g mm/s", vectors, worstKm*1e6, worstKmS*1e6)

	// The published run of this one stops where it hits the ground.
	if _, _, err := propagators["28872"].inertial(55); !errors.Is(err, ErrDecayed) {
		t.Errorf("want ErrDecayed, got %v", err)
	}
}

func TestPassesWithinTwoSecondsOfSkyfield(t *testing.T) {
	const python = "/usr/bin/python3"
	if exec.Command(python, "-c", "import skyfield.api").Run() != nil {
		t.Skip("skipped without Debian's python3-skyfield")
	}
	type question struct {
		First, Second string
		From, To      int64
		Sites         []Site
		propagator    *Propagator
	}
	sites := []Site{{15.4, 78.2, 5}, {2.5, -72, 5}, {-147.5, 64.9, 10}, {-80, 28, 0}, {179.9, -1, 20}}
	var questions []question
	for _, tle := range append(verificationTLEs(t), [2]string{tleFirst, tleSecond}) {
		// Eccentric, low with drag, sun-synchronous, and like our own.
		if strings.Contains("00005 06251 28057 90001", tle[0][2:7]) {
			elements, _ := parseTLE(tle[0], tle[1])
			from := elements.Epoch.Unix()
			questions = append(questions, question{tle[0], tle[1], from, from + 72*3600, sites, NewPropagator(elements)})
		}
	}
	input, _ := json.Marshal(questions)
	command := exec.Command(python, "testdata/skyfield_passes.py")
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	var answers []struct {
		Passes []struct {
			Site       int
			Start, End float64
		}
		Last Point
	}
	if err := errors.Join(err, json.Unmarshal(output, &answers)); err != nil {
		t.Fatal(err)
	}

	var count int
	var worstS float64
	for i, q := range questions {
		var ours []Pass
		for _, pass := range q.propagator.Passes(sites, q.From, q.To) {
			if pass.End < q.To {
				ours = append(ours, pass)
			}
		}
		if len(ours) != len(answers[i].Passes) {
			t.Errorf("%s: %d passes, and Skyfield has %d", q.First[2:7], len(ours), len(answers[i].Passes))
		}
		for _, want := range answers[i].Passes {
			offS := math.Inf(1)
			for _, got := range ours {
				if got.Site == want.Site {
					offS = min(offS, max(math.Abs(float64(got.Start)-want.Start), math.Abs(float64(got.End)-want.End)))
				}
			}
			if offS > 2 {
				t.Errorf("%s: Skyfield's pass %+v is %.1f s from ours", q.First[2:7], want, offS)
			}
			count, worstS = count+1, max(worstS, offS)
		}
		got, _ := q.propagator.Position(q.To)
		if want := answers[i].Last; math.Abs(got.LonDeg-want.LonDeg) > 0.005 || math.Abs(got.LatDeg-want.LatDeg) > 0.0001 ||
			math.Abs(got.AltitudeKm-want.AltitudeKm) > 0.01 {
			t.Errorf("%s is at %v, and Skyfield says %v", q.First[2:7], got, want)
		}
	}
	if count < 300 {
		t.Fatalf("only %d passes were checked", count)
	}
	t.Logf("%d passes: at worst %.2f s", count, worstS)
}
