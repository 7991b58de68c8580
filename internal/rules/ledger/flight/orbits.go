package flight

// A nation plans by the charter's elements until an administrator loads fresher ones, or the satellite's pilot publishes
// some. The ledger only keeps them, and compares their epochs. What follows from them takes floating point, on which
// replicas might differ, so the leader works that out (package tracking), and commits it as replans and rechecks.

import (
	"bytes"
	"iter"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Orbits has the elements that are not the charter's, and the sky that flies them.
type Orbits struct {
	inUse   map[int]*OrbitInUse // by satellite; each is replaced and never changed
	sky     *orbit.Sky
	fleet   []charter.Satellite // that the sky was made for
	unflown []int               // satellites whose elements the sky lacks

	// These tell the leader what to recheck. They are not saved, since a new leader rechecks everything.
	refitted       bool   // some nation has planned by other elements than the charter's
	recheckVersion uint64 // the ledger's version when any satellite last needed a recheck
}

// LoadElements reads them from a store, which may be empty. Fly must follow.
func LoadElements(r store.Reader) *Orbits {
	all := &Orbits{inUse: map[int]*OrbitInUse{}}
	for o := range keyspace.Records[OrbitInUse](keyspace.Scan(r, orbitPrefix)) {
		all.inUse[int(o.Satellite)], all.refitted = o, true
	}
	return all
}

// Fly brings the sky up to date. Fresh elements wait until they are allowed, since contacts planned by them would look false to an older partner.
func (all *Orbits) Fly(c *charter.Charter) {
	if len(all.fleet) != len(c.Satellites) || &all.fleet[0] != &c.Satellites[0] {
		all.fleet, all.sky, all.unflown = c.Satellites, c.NewSky(), nil
		for satellite := range all.inUse {
			all.unflown = append(all.unflown, satellite)
		}
	}
	if len(all.unflown) == 0 {
		return
	}
	fresh := map[int]orbit.Elements{}
	for _, satellite := range all.unflown {
		fresh[satellite] = pilot.Unpack(all.inUse[satellite].Elements)
	}
	all.sky, all.unflown = all.sky.With(fresh), nil
}

// Sky says where the satellites are, by the elements in use. It never changes, so the caller may keep it.
func (all *Orbits) Sky() *orbit.Sky { return all.sky }

// Any reports whether some satellite has elements that are not the charter's.
func (all *Orbits) Any() bool { return len(all.inUse) > 0 }

// Fresh returns a satellite's elements, or nil if they are the charter's. The caller may keep them, but not change them.
func (all *Orbits) Fresh(satellite int) *OrbitInUse { return all.inUse[satellite] }

// Version is that of a satellite's elements, or 0 if they are the charter's.
func (all *Orbits) Version(satellite int) uint64 { return all.inUse[satellite].GetVersion() }

// Use replaces a satellite's elements. The sky has them after the next Fly that is allowed, and allowed is as for that.
func (all *Orbits) Use(s store.Store, o *OrbitInUse) {
	satellite := int(o.Satellite)
	all.inUse[satellite] = o
	all.unflown = append(all.unflown, satellite)
	s.Set(keyspace.Key(orbitPrefix, uint64(satellite)), msg.Encode(o))
}

// Has reports whether some elements are those in use.
func (o *OrbitInUse) Has(e *msg.Elements) bool {
	return bytes.Equal(msg.Encode(o.Elements), msg.Encode(e))
}

// NoteRefitted follows contacts that some nation has planned by other elements than the charter's.
func (all *Orbits) NoteRefitted() { all.refitted = true }

// NeedRecheck notes that some satellite needs a recheck, as of a version of the ledger.
func (all *Orbits) NeedRecheck(version uint64) { all.recheckVersion, all.refitted = version, true }

// RecheckVersion changes whenever any satellite needs a recheck. None ever does unless refitted is true.
func (all *Orbits) RecheckVersion() (recheckVersion uint64, refitted bool) {
	return all.recheckVersion, all.refitted
}

// PutUnseen stores the contacts that a recheck has ruled out, in place of its satellite's earlier ones.
func PutUnseen(s store.Store, r *Recheck) {
	s.Set(keyspace.Key(unseenPrefix, uint64(r.Satellite)), msg.Encode(&Recheck{Unseen: r.Unseen}))
}

// Unseen yields what PutUnseen has stored, by satellite.
func Unseen(r store.Reader) iter.Seq2[int, []Contact] {
	return func(yield func(int, []Contact) bool) {
		for k, value := range keyspace.Scan(r, unseenPrefix) {
			if !yield(int(keyspace.Number(k, 0)), ContactsOf(keyspace.Decode(value, new(Recheck)).Unseen)) {
				return
			}
		}
	}
}
