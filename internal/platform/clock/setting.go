package clock

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"
)

// MaxSpeed is the fastest that a mission clock may run.
const MaxSpeed = 10_000

// maxSkewS keeps a skewed reading far from overflow.
const maxSkewS = 10 * 365 * 24 * 3600

// A Setting ties mission time to the wall clock: the mission clock shows
// Mission until the wall clock reaches Wall, and runs at Speed from then on.
// Processes that share a setting and a wall clock agree without talking.
type Setting struct {
	Mission time.Time `json:"mission"`
	Wall    time.Time `json:"wall"`
	Speed   float64   `json:"speed"`            // 0 stands still
	SkewS   float64   `json:"skew_s,omitempty"` // added to every reading
}

// At returns what the mission clock shows at a moment of wall time.
func (s Setting) At(wall time.Time) time.Time {
	elapsedS := max(0, wall.Sub(s.Wall).Seconds())*s.Speed + s.SkewS
	whole, part := math.Modf(elapsedS)
	return time.Unix(s.Mission.Unix()+int64(whole), int64(s.Mission.Nanosecond())+int64(math.Round(part*1e9))).UTC()
}

// When returns the wall time at which a running clock shows mission.
func (s Setting) When(mission time.Time) time.Time {
	const farS = 100 * 365 * 24 * 3600 // inside the range of a Duration
	wallS := (mission.Sub(s.Mission).Seconds() - s.SkewS) / s.Speed
	return s.Wall.Add(time.Duration(math.Ceil(max(-farS, min(farS, wallS)) * 1e9)))
}

// Load reads a setting that Save wrote.
func Load(path string) (Setting, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Setting{}, fmt.Errorf("reading the clock file: %w", err)
	}
	s, err := parse(text)
	if err != nil {
		return Setting{}, fmt.Errorf("clock file %s: %w", path, err)
	}
	return s, nil
}

func parse(text []byte) (Setting, error) {
	var s Setting
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil {
		return Setting{}, err
	}
	switch {
	case s.Mission.Unix() <= 0:
		return Setting{}, errors.New(`"mission" must be an RFC 3339 time after 1970`)
	case s.Speed < 0 || s.Speed > MaxSpeed:
		return Setting{}, fmt.Errorf(`"speed" must be from 0 to %d`, MaxSpeed)
	case s.Speed > 0 && s.Wall.Unix() <= 0:
		return Setting{}, errors.New(`a running clock needs "wall", the RFC 3339 time at which it showed "mission"`)
	case math.Abs(s.SkewS) > maxSkewS:
		return Setting{}, errors.New(`"skew_s" must be within ten years`)
	}
	return s, nil
}

// Save writes the setting as JSON. A reader sees the old file or the new one,
// never a part.
func (s Setting) Save(path string) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".clock-*")
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, '\n'))
	if err = errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
