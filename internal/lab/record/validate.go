package record

import (
	"errors"
	"fmt"
	"slices"
)

// Validate makes sure that every nation, replica, station and satellite that
// the record names is in its charter, and that no window is absurd, so that a
// reader may index and loop by them.
func (r *Record) Validate() error {
	if !(r.Run.Speed > 0) {
		return errors.New("the run's speed must be above 0")
	}
	v := validator{Record: r}
	v.nations("the run", r.Run.UnreadNations...)
	for i := range r.Exchanges {
		e := &r.Exchanges[i]
		v.nations("an exchange", e.Nation)
		v.require(e.Verb != Submit || e.Request != nil, "an exchange submits no request")
		if e.Order != nil {
			v.grant("an answer", e.Order.Grant)
			m := e.Order.Missing
			v.nations("an answer", slices.Concat(m.Partners, m.Unwitnessed, m.Timetables, m.Witnesses, m.Holders)...)
			v.within("an answer", "station", len(r.Charter.Stations), m.Stations...)
		}
	}
	for i := range r.Orders {
		v.nations("an order", r.Orders[i].Nation)
		v.grant("an order", r.Orders[i].Grant)
	}
	for _, f := range r.Faults {
		v.fault(f)
	}
	v.notices()
	for _, vote := range r.Votes {
		v.nations("a vote", vote.Nation, vote.Voter)
	}
	for _, c := range r.Certificates {
		v.nations("a certificate", c.Nation, c.Holder)
	}
	for _, s := range r.Sightings {
		v.nations("a sighting", s.Observer, s.Owner)
	}
	for _, m := range r.Mirrors {
		v.nations("a mirror", m.Observer, m.Owner)
	}
	for _, p := range r.Pulses {
		v.nations("a pulse", p.Nation)
		v.require(len(p.Claims) == len(r.Charter.Nations), "a pulse must have a position for each nation")
	}
	for _, d := range r.Deeds {
		v.nations("a deed", d.ListedBy, d.Giver, d.Receiver)
		v.satellites("a deed", d.Satellite)
		v.seconds("a deed", d.Hour, d.Time)
	}
	for _, h := range r.Holdings {
		v.nations("a holding", h.Nation)
		v.satellites("a holding", h.Satellite)
		v.seconds("a holding", h.Hour, h.Time)
	}
	for _, c := range r.Contacts {
		v.within("a contact", "station", len(r.Charter.Stations), c.Station)
		v.satellites("a contact", c.Satellite)
	}
	for i := range r.SatelliteLog {
		e := &r.SatelliteLog[i]
		v.satellites("a satellite's log", e.Satellite)
		if c := e.Command; c != nil {
			v.nations("a satellite's log", e.Nation)
			v.grant("a satellite's log", Grant{Satellite: e.Satellite, Start: c.Start, DurationS: c.DurationS})
		}
	}
	for i := range r.StationLog {
		v.within("a station's log", "station", len(r.Charter.Stations), r.StationLog[i].Station)
		v.satellites("a station's log", r.StationLog[i].Satellite)
	}
	return v.err
}

// A validator keeps the first thing that it finds wrong.
type validator struct {
	*Record
	err error
}

const (
	longestWindowS = 7 * 24 * 3600
	lastHour       = 1 << 22 // some time in the 25th century
)

func (v *validator) require(ok bool, otherwise string) {
	if !ok && v.err == nil {
		v.err = errors.New(otherwise)
	}
}

func (v *validator) within(where, noun string, count int, indexes ...int) {
	for _, i := range indexes {
		if i < 0 || i >= count {
			v.require(false, fmt.Sprintf("%s names %s %d, but the charter has %d", where, noun, i, count))
		}
	}
}

func (v *validator) nations(where string, indexes ...int) {
	v.within(where, "nation", len(v.Charter.Nations), indexes...)
}

func (v *validator) satellites(where string, indexes ...int) {
	v.within(where, "satellite", len(v.Charter.Satellites), indexes...)
}

func (v *validator) fault(f Fault) {
	v.nations("a fault", f.Nations...)
	v.within("a fault", "station", len(v.Charter.Stations), f.Stations...)
	v.satellites("a fault", f.Satellites...)
	v.require(f.Do != CutLink || len(f.Nations) == 2, "a link has two ends")
	v.require(f.Do != Revoke && len(f.Replicas) == 0 || len(f.Nations) == 1, "a fault must name one nation")
	if v.err == nil && len(f.Replicas) > 0 {
		v.within("a fault", "replica", len(v.Charter.Nations[f.Nations[0]].Replicas), f.Replicas...)
	}
}

func (v *validator) grant(where string, g Grant) {
	v.satellites(where, g.Satellite)
	if g.Start < 0 || g.Start/3600 > lastHour || g.DurationS < 0 || g.DurationS > longestWindowS {
		v.require(false, fmt.Sprintf("%s has a window of %d s from %d", where, g.DurationS, g.Start))
	}
}

func (v *validator) seconds(where string, hour int64, runs []Seconds) {
	outside := func(s Seconds) bool {
		return s.LengthS < 0 || s.LengthS > 3600 || s.Start/3600 != hour || s.Start < 0 || s.Start%3600+s.LengthS > 3600
	}
	if hour < 0 || hour > lastHour || slices.ContainsFunc(runs, outside) {
		v.require(false, fmt.Sprintf("%s has seconds %v, which are not all in its hour %d", where, runs, hour))
	}
}
