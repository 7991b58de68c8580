package ledger

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
)

// A station's outages are its own nation's business. Partners see only the revised timetables.

const (
	maxOutages      = 8 // of one station
	maxOutageReason = 200
)

// Outages returns those of a station that are not over. The caller may keep them.
func (l *Ledger) Outages(station int) (outages []*Outage) {
	for _, o := range l.outages {
		if int(o.Station) == station && o.until() > l.Now() {
			outages = append(outages, o)
		}
	}
	return outages
}

func (o *Outage) until() int64 { return cmp.Or(o.End, msg.LastTime) }

func (l *Ledger) antennaOutages() (outages []antenna.Outage) {
	for _, o := range l.outages {
		outages = append(outages, antenna.Outage{Station: int(o.Station), Start: o.Start, End: o.until()})
	}
	return outages
}

func (l *Ledger) loadOutages(r store.Reader) {
	if value, ok := r.Get(outagesKey); ok {
		l.outages = decode(value, new(Outages)).Outages
	}
}

func (l *Ledger) setOutages(outages []*Outage) {
	l.outages = slices.DeleteFunc(outages, func(o *Outage) bool { return o.until() <= l.Now() })
	l.store.Set(outagesKey, msg.Encode(&Outages{Outages: l.outages}))
	l.totals.ConditionsRevision++
}

func (l *Ledger) checkOwnStation(station int32) error {
	if station < 0 || int(station) >= len(l.charter.Stations) || !l.charter.Stations[station].InService() {
		return invalid("station", "name a station that is in service")
	}
	if owner := l.charter.Stations[station].Nation; owner != l.self {
		return invalid("station", "only %s, which owns it, can close or open it", l.charter.Nations[owner].Name)
	}
	return nil
}

func (l *Ledger) closeStation(asked *Outage, by string) error {
	if err := l.checkOwnStation(asked.Station); err != nil {
		return err
	}
	o := &Outage{Station: asked.Station, Start: max(asked.Start, l.Now()), End: asked.End, Reason: asked.Reason}
	standing := l.Outages(int(o.Station))
	switch {
	case o.until() <= o.Start || o.until() > msg.LastTime:
		return invalid("end", "give a time that is still to come, and after the start")
	case len(o.Reason) > maxOutageReason:
		return invalid("reason", "give at most %d bytes", maxOutageReason)
	case slices.ContainsFunc(standing, func(s *Outage) bool { return s.End == o.End && max(s.Start, l.Now()) == o.Start }):
		return nil // a repeat
	case len(standing) == maxOutages:
		return invalid("start", "the station has %d outages already; lift one first", maxOutages)
	}
	l.setOutages(append(slices.Clone(l.outages), o))
	l.note(by, "outage", "closed station %d from %s: %s", o.Station, time.Unix(o.Start, 0).UTC().Format(time.RFC3339), o.Reason)
	return nil
}

func (l *Ledger) openStation(open *OpenStation, by string) error {
	if err := l.checkOwnStation(open.Station); err != nil {
		return err
	}
	rest := slices.DeleteFunc(slices.Clone(l.outages), func(o *Outage) bool {
		return o.Station == open.Station && (open.At == 0 || o.Start <= open.At && open.At < o.until())
	})
	if len(rest) < len(l.outages) {
		l.setOutages(rest)
		l.note(by, "outage", "opened station %d", open.Station)
	}
	return nil
}
