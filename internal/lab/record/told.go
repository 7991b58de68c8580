package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// An externalFault is one that something other than the drill injected. It is dated by the wall clock, which is all
// that its maker knows.
type externalFault struct {
	Do       string    `json:"do"`
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	DiskFrom time.Time `json:"disk_from"`

	Nations    []int `json:"nations"`
	Replicas   []int `json:"replicas"`
	Stations   []int `json:"stations"`
	Satellites []int `json:"satellites"`
}

// ReadFaults replaces the faults that the record was told of with those in a
// JSON Lines file. The drill's own stay. Every fault excuses something, so one
// that is unclear is refused rather than guessed at.
func (r *Record) ReadFaults(path string) error {
	return readFile(path, r.readFaults)
}

func (r *Record) readFaults(from io.Reader) error {
	text, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	faults := slices.DeleteFunc(slices.Clone(r.Faults), func(f Fault) bool { return f.Told })
	for i, line := range bytes.Split(text, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		f, err := r.parseFault(line)
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
		faults = append(faults, f)
	}
	r.Faults = faults
	return nil
}

func (r *Record) parseFault(line []byte) (Fault, error) {
	var t externalFault
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&t); err != nil {
		return Fault{}, err
	}
	began := time.UnixMilli(r.Run.BeganUnixMs)
	f := Fault{
		Do: t.Do, From: t.From.Sub(began), To: t.To.Sub(began), Told: true,
		Nations: t.Nations, Replicas: t.Replicas, Stations: t.Stations, Satellites: t.Satellites,
	}
	if !t.DiskFrom.IsZero() {
		f.DiskFrom = t.DiskFrom.Sub(began)
	}
	const farthest = 365 * 24 * time.Hour
	onNations := f.Do == Cut || f.Do == CutLink
	onProcesses := slices.Contains([]string{Kill, Pause, Wipe, Rollback, Skew, Isolate, BadDisk}, f.Do)
	switch {
	case decoder.More():
		return f, errors.New("there is more than one fault on the line")
	case !onNations && !onProcesses:
		return f, fmt.Errorf("%q is no fault that can be told", f.Do)
	case f.From < -farthest || f.To > farthest || f.To <= f.From || f.To < 0 || f.From > r.Run.Read:
		return f, fmt.Errorf(`"from" and then "to" must touch the run, which began at %s and took %v`, began.UTC().Format(time.RFC3339), r.Run.Read.Round(time.Second))
	case (f.Do == Rollback) == t.DiskFrom.IsZero():
		return f, errors.New(`a rollback, and nothing else, needs "disk_from"`)
	case onNations == (len(f.Replicas)+len(f.Stations)+len(f.Satellites) > 0), onNations && len(f.Nations) == 0:
		return f, errors.New("a cut names only nations, and any other fault names replicas, stations or satellites")
	}
	v := validator{Record: r}
	v.fault(f)
	return f, v.err
}
