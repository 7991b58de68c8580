package ledger

// Package flight keeps the elements by which the nation plans. This file decides which new elements replace those, publishes a
// pilot's, and takes in what the leader has worked out from them.

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
)

const (
	// orbitsPerEntry keeps an entry of a log small enough for a thin link.
	orbitsPerEntry = 64
	// An order that comes within so many notices of fresh elements may have been sighted by the old ones.
	lateSightingNotices = 10
)

// Orbits returns the elements in use. The caller must not change them.
func (l *Ledger) Orbits() *flight.Orbits { return l.orbits }

// FliesFresh reports whether the Sky has any elements that are not the charter's.
func (l *Ledger) FliesFresh() bool { return l.orbits.Any() }

// Orbit returns a satellite's elements. Their version is 0 if they are the charter's. The caller may keep them, but not change them.
func (l *Ledger) Orbit(satellite int) *flight.OrbitInUse {
	if o := l.orbits.Fresh(satellite); o != nil {
		return o
	}
	return chartersOrbit(l.charter, satellite)
}

func chartersOrbit(c *charter.Charter, satellite int) *flight.OrbitInUse {
	first := pilot.Pack(c.Satellites[satellite].Orbit)
	return &flight.OrbitInUse{Satellite: int32(satellite), Elements: first, NewestEpochUs: first.EpochUs}
}

func (l *Ledger) checkOrbit(satellite int32, e *msg.Elements) error {
	if satellite < 0 || int(satellite) >= len(l.lanes) || e == nil {
		return errors.New("elements of no satellite")
	}
	return pilot.Unpack(e).CheckRanges()
}

func (l *Ledger) useOrbit(o *flight.OrbitInUse) {
	l.orbits.Use(l.store, o)
	l.needRecheck(int(o.Satellite))
}

// useOwnOrbit is useOrbit for elements that were loaded here. It adds them to those to publish, if the nation is their pilot.
func (l *Ledger) useOwnOrbit(o *flight.OrbitInUse, published []*msg.Orbit) []*msg.Orbit {
	l.useOrbit(o)
	l.copyOrbit(o)
	if o.Own {
		return published
	}
	return append(published, l.noticeOf(o))
}

func (l *Ledger) copyOrbit(o *flight.OrbitInUse) {
	changes := l.copier.changes()
	if changes.Orbits = append(changes.Orbits, o); len(changes.Orbits) == orbitsPerEntry {
		l.copier.flush(l.store, l.totals, nil)
	}
}

// loadedHere reports whether some elements are the nation's to keep, since no partner would send them again.
func (l *Ledger) loadedHere(o *flight.OrbitInUse) bool {
	return o.Own || l.Pilot(int(o.Satellite)) == l.self
}

func (l *Ledger) publishOrbits(all []*msg.Orbit) {
	for some := range slices.Chunk(all, orbitsPerEntry) {
		l.publish(&msg.Notice{About: &msg.Notice_Orbits{Orbits: &msg.Orbits{Orbits: some}}})
	}
}

// loadElements takes an administrator's, except any that are in use or have been overtaken since the proposer looked.
func (l *Ledger) loadElements(load *flight.LoadOrbits, by string) error {
	err := l.mayPublishFlight()
	for _, o := range load.Orbits {
		err = cmp.Or(err, l.checkOrbit(o.Satellite, o.Elements))
	}
	if err != nil {
		return err
	}
	var published []*msg.Orbit
	loaded := 0
	for _, o := range load.Orbits {
		had, epoch, own := l.Orbit(int(o.Satellite)), o.Elements.EpochUs, l.Pilot(int(o.Satellite)) != l.self
		if !load.Force && (epoch < had.Elements.EpochUs || had.Has(o.Elements) && (own || !had.Own)) {
			continue
		}
		fresh := &flight.OrbitInUse{Satellite: o.Satellite, Elements: o.Elements, Own: own, NewestEpochUs: epoch, Since: l.Now(), Version: l.Revision(), Life: l.life.Mandate}
		if own { // or the pilot's daily repeat would bring back what has just been overruled
			fresh.NewestEpochUs = max(epoch, had.NewestEpochUs)
		}
		if fresh.Corrects, fresh.CorrectedIn = had.Corrects, had.CorrectedIn; load.Force || epoch <= had.NewestEpochUs {
			fresh.Corrects, fresh.CorrectedIn = true, l.pilotsTerm(int(o.Satellite))
		}
		if had.Publisher != nil {
			l.store.Set(replacedOrbitKey(o.Satellite), msg.Encode(had))
		}
		published = l.useOwnOrbit(fresh, published)
		loaded++
	}
	if l.publishOrbits(published); loaded > 0 {
		l.note(by, "orbits", "loaded the elements of %d satellites, and published %d of them as their pilot", loaded, len(published))
	}
	return nil
}

// takeOrbits takes in a partner's. To speak of another pilot's satellite, or too far ahead, is no fault: the partner may
// not have heard a ruling, or either clock may be wrong. Its daily repeat then brings what should have counted.
func (l *Ledger) takeOrbits(nation int, said *msg.Orbits) error {
	for _, o := range said.Orbits {
		if err := l.checkOrbit(o.Satellite, o.Elements); err != nil {
			return err
		}
		had, fresh := l.Orbit(int(o.Satellite)), pilot.Pack(pilot.Unpack(o.Elements))
		corrects := o.Corrects && !l.unawareOfRevocation(nation, int(o.Satellite)) || l.overrulesItself(nation, had)
		newer := fresh.EpochUs > had.NewestEpochUs || corrects && !had.Own && !had.Has(fresh) || had.Own && had.Has(fresh)
		if newer && l.Pilot(int(o.Satellite)) == nation && fresh.EpochUs/1e6 <= l.Now()+pilot.MaxAheadS {
			l.useOrbit(&flight.OrbitInUse{Satellite: o.Satellite, Elements: fresh, NewestEpochUs: fresh.EpochUs, Since: l.Now(), Version: l.Revision(), Publisher: new(int32(nation))})
		}
	}
	return nil
}

// needRecheck has the leader recheck a satellite's contacts and orders.
func (l *Ledger) needRecheck(satellite int) {
	l.lanes[satellite].recheckVersion = l.Revision()
	l.orbits.NeedRecheck(l.Revision())
}

// recheckIfSightedEarly follows the grant of an order for a place, whose sightings may be older than the orbit.
func (l *Ledger) recheckIfSightedEarly(o *Order) {
	if inUse := l.orbits.Fresh(int(o.Satellite)); inUse != nil && o.History[0].At <= inUse.Since+lateSightingNotices*l.totals.NoticeS {
		l.needRecheck(int(o.Satellite))
	}
}

// RecheckVersion changes whenever one satellite needs a recheck.
func (l *Ledger) RecheckVersion(satellite int) uint64 { return l.lanes[satellite].recheckVersion }

// Unseen returns the contacts with a satellite that its last recheck ruled out, by start. The caller must not change them.
func (l *Ledger) Unseen(satellite int) []Contact { return l.lanes[satellite].unseen }

func (ln *lane) sees(c Contact) bool {
	_, ruledOut := slices.BinarySearchFunc(ln.unseen, c, Contact.Compare)
	return !ruledOut
}

// An Aim is a granted order for a place.
type Aim struct {
	imaging.Aim
	Serial uint64
	Window escrow.Run
}

// Aims returns a lane's orders for places that are still meant to run.
func (l *Ledger) Aims(satellite int) (aims []Aim) {
	for b := range l.lanes[satellite].from(l.Now() + 1) {
		if b.aimed && !b.state.Ended() && !b.cancelling {
			aims = append(aims, Aim{b.aim(), b.serial, b.Run})
		}
	}
	return aims
}

func (l *Ledger) takeRechecks(all *flight.Rechecks) {
	for _, r := range all.Rechecks {
		ln := &l.lanes[r.Satellite]
		if r.Version != l.Orbit(ln.satellite).Version || l.halted() {
			continue
		}
		ln.unseen, ln.rest, l.contactsRevision = flight.ContactsOf(r.Unseen), rest{}, l.totals.Revision
		flight.PutUnseen(l.store, r)
		for _, serial := range r.Spoiled {
			if o := l.archive().Order(serial); o != nil && o.Start > l.Now() {
				l.spoil(o, msg.Reason_NEW_ORBIT)
			}
		}
	}
}
