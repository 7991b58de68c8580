package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// The record's charter is its last edition, in which a number means what it did in every earlier one.
// So all that the other checks need from here is when each thing was in service, and who knew.

// changes are a record's, by what they are about.
type changes struct {
	launches, retirements map[int]*record.Change   // by satellite
	stationKeys           map[int][]*record.Change // by station: those that gave it a key
	admissions            []*record.Change         // in order
	accidents             []record.Fault           // the faults that no change stands for
	gifts                 []gift                   // in order
}

func indexChanges(r *record.Record) *changes {
	index := &changes{launches: map[int]*record.Change{}, retirements: map[int]*record.Change{}, stationKeys: map[int][]*record.Change{}, accidents: r.Faults}
	index.gifts = indexGifts(r)
	for i := range r.Changes {
		switch c := &r.Changes[i]; {
		case c.Do == record.AddSatellite:
			index.launches[*c.Satellite] = c
		case c.Do == record.RetireSatellite:
			index.retirements[*c.Satellite] = c
		case c.Do == record.AdmitNation && *c.Nation < len(r.Charter.Nations):
			index.admissions = append(index.admissions, c)
		case c.Station != nil && (c.Do == record.AddStation || c.Do == record.ReplaceKey):
			index.stationKeys[*c.Station] = append(index.stationKeys[*c.Station], c)
		}
	}
	slices.SortFunc(index.admissions, func(a, b *record.Change) int { return cmp.Compare(*a.Nation, *b.Nation) })
	return index
}

// withDowntime returns a record that has among its faults the times when a process was out of
// service because of a change.
func withDowntime(r *record.Record) *record.Record {
	with := *r
	with.Faults = slices.Clip(r.Faults)
	for i := range r.Changes {
		if f, ok := downtime(r, &r.Changes[i]); ok {
			with.Faults = append(with.Faults, f)
		}
	}
	return &with
}

func downtime(r *record.Record, c *record.Change) (_ record.Fault, ok bool) {
	f := record.Fault{Do: c.Do, From: c.Sent, To: cmp.Or(c.Done, never)}
	switch {
	case c.Do == record.AddStation || c.Do == record.AdmitNation:
		f.From = -never
	case c.Do == record.RetireStation:
		f.To = never
	case !c.Restarts() && c.Do != record.ReplaceKey:
		return f, false
	}
	switch charter := r.Charter; {
	case c.Station != nil:
		f.Stations = []int{*c.Station}
		return f, has(charter.Stations, *c.Station)
	case c.Satellite != nil:
		f.Satellites = []int{*c.Satellite}
		return f, has(charter.Satellites, *c.Satellite)
	case has(charter.Nations, *c.Nation):
		for replica := range charter.Nations[*c.Nation].Replicas {
			if c.Do == record.AdmitNation || c.Replica != nil && *c.Replica == replica {
				f.Nations, f.Replicas = []int{*c.Nation}, append(f.Replicas, replica)
			}
		}
	}
	return f, f.Replicas != nil
}

func has[T any](list []T, index int) bool { return 0 <= index && index < len(list) }

// toldBy is when a nation must have had a change from those who were seen to have it.
func (e *evidence) toldBy(nation int, c *record.Change) time.Duration {
	by := never
	for _, h := range c.Heard {
		if h.Nation != nation {
			by = min(by, union(e.apart[h.Nation][nation], e.nationUpset[h.Nation], e.nationUpset[nation]).deadline(h.At, promised))
		}
	}
	return by
}

// shownAt is when a nation was seen to have a change.
func shownAt(nation int, c *record.Change) time.Duration {
	if i := slices.IndexFunc(c.Heard, func(h record.Hearing) bool { return h.Nation == nation }); i >= 0 {
		return c.Heard[i].At
	}
	return never
}

// knew is when a nation must have had a change.
func (e *evidence) knew(nation int, c *record.Change) time.Duration {
	return min(shownAt(nation, c), e.toldBy(nation, c))
}

// inService reports whether a nation could count on a satellite from one time to another: it had
// heard of it and had time to plan contacts, and nobody had moved to retire it.
func (e *evidence) inService(nation, satellite int, during span) bool {
	if c := e.launches[satellite]; c != nil && e.nationUpset[nation].deadline(e.knew(nation, c), restart) > during.from {
		return false
	}
	return !e.retiring(satellite, during.to)
}

// retiring reports whether anyone had moved to retire a satellite by some time.
func (e *evidence) retiring(satellite int, by time.Duration) bool {
	c := e.retirements[satellite]
	return c != nil && c.Sent <= by
}

// chartered reports whether a contact's satellite was flying, and known to a nation and to the station's own.
func (e *evidence) chartered(nation int, c record.Contact) bool {
	from := e.around(c).from
	return e.launches[c.Satellite] == nil || e.launched(c.Satellite)+restart <= from &&
		e.inService(nation, c.Satellite, span{from, -never}) && e.inService(e.Charter.Stations[c.Station].Nation, c.Satellite, span{from, -never})
}

func (e *evidence) launched(satellite int) time.Duration {
	if log := e.logs[satellite]; len(log) > 0 {
		return e.logged(log[0]) + e.Run.ClockSlack
	}
	return never
}

// knowsStation reports whether a nation had a station's key for all of a span.
func (e *evidence) knowsStation(nation, station int, during span) bool {
	return !slices.ContainsFunc(e.stationKeys[station], func(c *record.Change) bool { return c.Sent <= during.to && e.knew(nation, c) > during.from })
}

// lostAStation reports whether a station that a nation may have counted on was retired within a span. Its contacts
// are gone from the timetables, so the record can't show which those were. Two kinds matter: the nation's own, since
// it may have waited for a later contact there, and one that the given contact may have been moved from.
func (e *evidence) lostAStation(nation int, contact record.Contact, during span) bool {
	return slices.ContainsFunc(e.Changes, func(c record.Change) bool {
		return c.Do == record.RetireStation && (*c.Nation == nation || *c.Nation == e.Charter.Stations[contact.Station].Nation) &&
			c.Sent <= during.to && e.knew(nation, &c) >= during.from
	})
}

// writtenOff is when an owner gives up waiting for a retired satellite's word on a sealed order.
func (e *evidence) writtenOff(g record.Grant) time.Duration {
	if c := e.retirements[g.Satellite]; c != nil {
		return max(c.Sent, e.Run.Wall(g.End()+3600))
	}
	return never
}

// majority is how many votes a motion needed. A nation that is admitted counts once every voter knows of it.
func (e *evidence) majority(revokes bool, nation int, mandate uint32) int {
	members := len(e.Charter.Nations) - len(e.admissions)
	for _, admission := range e.admissions {
		members += count(!slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
			return v.Revokes == revokes && v.Nation == nation && v.Mandate == mandate && v.Sent < e.knew(v.Voter, admission)
		}))
	}
	return members/2 + 1
}

// fleetAsChartered wants no grant on a satellite before it was put to the vote, or once its owner knew
// that it was retired, and no run once the satellite knew that.
func fleetAsChartered(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		launch, retirement := e.launches[satellite], e.retirements[satellite]
		if launch == nil && retirement == nil {
			continue
		}
		for _, s := range grants {
			f.Judged++
			if launch != nil && s.grantedBy < launch.Sent {
				f.violate("%v was granted before its satellite was proposed at %s", e.tell(s), moment(launch.Sent))
			}
			if retirement != nil && s.grantedAfter > e.knew(s.nation, retirement) {
				f.violate("%v was granted, though its nation knew from %s on that the satellite is retired", e.tell(s), moment(e.knew(s.nation, retirement)))
			}
		}
		edition := 0
		for _, entry := range e.logs[satellite] {
			switch {
			case entry.Event == onboard.Booted || entry.Event == onboard.EditionTaken:
				edition = entry.Edition
			case entry.Event == onboard.Executed && entry.Command != nil && retirement != nil && retirement.Edition > 0 && edition >= retirement.Edition:
				f.violate("order %d of nation %d (%s) ran at %s, though its satellite knew that it is retired",
					entry.Command.Order, entry.Nation, e.window(commandOf(entry)), moment(e.logged(entry)))
			}
		}
	}
}
