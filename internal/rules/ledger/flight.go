package ledger

// This file ties closures.go, orbits.go, replans.go and spoilage.go to the ledger's life: its start, the end of each
// batch, the turn of a day, a partner's log that is read anew, and the copy that a new life reads.

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

func (l *Ledger) loadFlight(r store.Reader) {
	l.closures, l.orbits, l.spoilage = flight.LoadClosures(r, l.charter.StationNumbers()), flight.LoadElements(r), loadSpoilage(r)
	for i := range l.lanes {
		l.indexBlackouts(&l.lanes[i])
	}
	for satellite, contacts := range flight.Unseen(r) {
		l.lanes[satellite].unseen = contacts
	}
	l.orbits.Fly(l.charter)
}

func (l *Ledger) mayPublishFlight() error {
	switch {
	case l.halted():
		return l.Ready()
	case !l.timed:
		return errUntimed
	}
	return nil
}

// settleFlight ends a batch. What concerns the whole fleet is done only here, however many notices a partner sends.
func (l *Ledger) settleFlight() {
	l.orbits.Fly(l.charter)
	if !l.closures.TakeNewOutages() {
		return
	}
	for i := range l.lanes {
		if ln := &l.lanes[i]; ln.unconfirmed > 0 {
			l.spoilage.suspect(l.store, ln, maxTime)
		}
	}
}

// republishFlight keeps the nation's closures and orbits within the part of its log that is retained.
func (l *Ledger) republishFlight() {
	if l.halted() {
		return // they may have changed in entries that are lost
	}
	for _, k := range l.closures.InUse() {
		if k.Nation == l.self && (len(l.closures.After(k, l.Settled())) > 0 || l.closures.List(k).Handover != nil) {
			l.announceClosures(l.closures.List(k))
		}
	}
	var orbits []*msg.Orbit
	for satellite := range l.lanes {
		if o := l.orbits.Fresh(satellite); o != nil && !o.Own && l.Pilot(satellite) == l.self {
			orbits = append(orbits, l.noticeOf(o))
		}
	}
	l.publishOrbits(orbits)
}

// forgetFlight drops a partner's closures and replans, before its log is read anew. Its orbits stay, since the charter's would be worse.
func (l *Ledger) forgetFlight(nation int) {
	for _, k := range l.closures.InUse() {
		if k.Nation == nation {
			l.setClosures(nation, &msg.Closures{Kind: k.Kind, Subject: int32(k.Subject)})
		}
	}
	if flight.ForgetReplans(l.store, nation, l.hour()-1) {
		l.reloadContacts()
	}
}

// restoreFlight takes what the ledger lacks of a piece of its copy. Replans need no copy, since the leader works them out again.
func (l *Ledger) restoreFlight(piece *Records) {
	if len(piece.Closures)+len(piece.Orbits) == 0 {
		return
	}
	for _, list := range slices.Backward(piece.Closures) { // the last of a batch comes first
		l.restoreClosures(list)
	}
	var published []*msg.Orbit
	for _, o := range slices.Backward(piece.Orbits) {
		if l.checkOrbit(o.Satellite, o.Elements) != nil || !l.ofFormerLife(o.Life) {
			continue
		}
		had := l.Orbit(int(o.Satellite))
		later := o.Version > had.Version || o.Own && o.NewestEpochUs > had.NewestEpochUs
		if o.Life != had.Life && l.loadedHere(had) {
			later = o.Life > had.Life
		}
		if later {
			published = l.useOwnOrbit(o, published)
		}
	}
	l.publishOrbits(published)
}

// A FlightSummary is what an operator should know of blackouts, outages and orbits just now.
type FlightSummary struct {
	ClosedSatellites, ClosedStations []int
	StaleOrbits, UnseenContacts      int
	OldestOrbitS                     int64
}

// FlightSummary goes through the whole fleet.
func (l *Ledger) FlightSummary() (s FlightSummary) {
	closedNow := func(kind msg.Closures_Kind) (subjects []int) {
		for _, c := range l.Closures(kind) {
			if c.Start <= l.Now() {
				subjects = append(subjects, c.Subject)
			}
		}
		return slices.Compact(subjects)
	}
	s.ClosedSatellites, s.ClosedStations = closedNow(msg.Closures_BLACKOUTS), closedNow(msg.Closures_OUTAGES)
	for i := range l.lanes {
		if l.Now() >= l.charter.Satellites[i].ServesUntil() {
			continue
		}
		ln, ageS := &l.lanes[i], l.Now()-l.orbits.Sky().Elements(i).Epoch.Unix()
		if s.OldestOrbitS = max(s.OldestOrbitS, ageS); ageS > pilot.StaleS {
			s.StaleOrbits++
		}
		for _, c := range ln.unseen {
			if _, planned := slices.BinarySearchFunc(ln.contacts, c, Contact.Compare); planned && c.Start > l.Now() {
				s.UnseenContacts++
			}
		}
	}
	return s
}
