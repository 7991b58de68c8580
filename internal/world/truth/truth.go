// Package truth is what only the lab knows: where its satellites really are.
//
// Nodes and stations go by published elements, and never import this. Simulated
// satellites fly by it, and the auditor judges by it. The same charter and Truth
// give the same flights everywhere.
package truth

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// MaxBurnMS is far beyond any manoeuvre, and keeps every orbit above the ground.
const MaxBurnMS = 100

// A Truth says how a fleet departs from its charter's elements. The zero value follows them exactly.
type Truth struct {
	Drifts bool   `json:"drifts,omitempty"`
	Burns  []Burn `json:"burns,omitempty"`
}

// A Burn is an orbit.Burn of one satellite.
type Burn struct {
	Satellite int     `json:"satellite"`
	At        int64   `json:"at"`
	MS        float64 `json:"m_s"`
}

// Flight returns one satellite's true path.
func (t Truth) Flight(c *charter.Charter, satellite int) *orbit.Flight {
	var burns []orbit.Burn
	for _, burn := range t.Burns {
		if burn.Satellite == satellite {
			burns = append(burns, orbit.Burn{At: burn.At, MS: burn.MS})
		}
	}
	var driftKmDay float64
	if t.Drifts {
		// From 1 to 3 km a day, ahead or behind, which is how public elements age at this height.
		spread := 4*math.Mod(float64(satellite)*math.Phi, 1) - 2
		driftKmDay = spread + math.Copysign(1, spread)
	}
	return orbit.NewFlight(c.Satellites[satellite].Orbit, driftKmDay, burns)
}

// Fit returns the elements that tracking a satellite gives at a time, as a file has them.
func (t Truth) Fit(c *charter.Charter, satellite int, at int64) orbit.Entry {
	return orbit.Entry{Name: c.Satellites[satellite].Name, Elements: t.Flight(c, satellite).Fit(at)}
}

// Audible returns the part of a contact in which a satellite on some orbit can hear a station,
// which is empty if it never rises there. A beam reaches a few seconds' flight below the mask.
func Audible(flight *orbit.Propagator, station charter.Station, start, end int64) (from, to int64) {
	const beamS, longestPassS = 5, 2 * 3600
	sites := []orbit.Site{{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg}}
	for _, pass := range flight.Passes(sites, start-longestPassS, min(end, start+longestPassS)) {
		if from, to = max(start, pass.Start-beamS), min(end, pass.End+beamS); from < to {
			return from, to
		}
	}
	return start, start
}

// Save replaces a file with the truth.
func (t Truth) Save(path string) error {
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return durable.Replace(path, append(text, '\n'), 0o600)
}

// Load reads what Save wrote.
func Load(path string) (t Truth, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return t, err
	}
	if err := json.Unmarshal(text, &t); err != nil {
		return t, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Follow returns where a satellite is by a file, which may gain burns at any time. Each
// call looks whether it has, so nothing need wake in between. With no path, the satellite
// flies its charter's elements.
func Follow(path string, c *charter.Charter, satellite int) (func(t int64) *orbit.Propagator, error) {
	flight := Truth{}.Flight(c, satellite)
	if path == "" {
		return flight.At, nil
	}
	var size int64 // burns are only ever added
	refresh := func() error {
		info, err := os.Stat(path)
		if err != nil || info.Size() == size {
			return err
		}
		t, err := Load(path)
		if err == nil {
			flight, size = t.Flight(c, satellite), info.Size()
		}
		return err
	}
	var mu sync.Mutex
	return func(t int64) *orbit.Propagator {
		mu.Lock()
		defer mu.Unlock()
		if err := refresh(); err != nil {
			slog.Warn("the satellite flies on as it was", "satellite", satellite, "error", err)
		}
		return flight.At(t)
	}, refresh()
}
