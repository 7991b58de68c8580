package witness

// Before a revocation, a thief can have had deeds countersigned that its victim knows nothing of. They count for good.
// So at each ruling a witness publishes what it has recorded in that nation's name, and a reinstated nation uses a slot
// only once a quorum has named nothing there but the nation's own. Any deed that counts is in a quorum's records, and two
// quorums share an honest witness.
//
// The newest deed of a slot stands for all. Once the nation has published that, any other with a lower number
// is in its own chain, or is a rival and has no quorum. A deed that is still pending shows nothing about lower numbers, since
// a witness records it even after a thief's. So a witness also hashes the unbroken run of deeds that ends in its newest.
// If those are all the nation's own, and reach back to what it has published, there is no room for a thief's.
//
// A witness in a new life has lost its record, and testifies only for the hours that its former life could not reach.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// The testimonies' part of the ledger's store.
const (
	testimonyPrefix = 'V' // satellite, witness: its Testimony, less the deeds that the nation has published
	testifiedPrefix = '.' // satellite, giver: the nation's own latest Testimony
)

// MostTestifiedHours bounds one testimony. It is several times what a witness signs for at any one time.
const MostTestifiedHours = 512

// Testimonies are those that a nation has heard from its witnesses, and those that it has given as a witness.
type Testimonies struct {
	self  int
	heard map[int]map[int]*msg.Testimony // by satellite and witness
	given map[subject]*msg.Testimony
}

type subject struct{ satellite, giver int32 }

// LoadTestimonies reads a nation's from its store, which may be empty.
func LoadTestimonies(self int, r store.Reader) *Testimonies {
	all := &Testimonies{self, map[int]map[int]*msg.Testimony{}, map[subject]*msg.Testimony{}}
	for t := range keyspace.Records[msg.Testimony](keyspace.Scan(r, testifiedPrefix)) {
		all.given[subject{t.Satellite, t.Giver}] = t
	}
	for k, value := range keyspace.Scan(r, testimonyPrefix) {
		all.index(int(keyspace.Number(k, 0)), int(keyspace.Number(k, 1)), keyspace.Decode(value, new(msg.Testimony)))
	}
	return all
}

// DropTestimoniesFrom deletes what was heard about the satellites from some number on, in a store that is not loaded.
func DropTestimoniesFrom(s store.Store, satellite uint64) {
	for k := range keyspace.Scan(s, testimonyPrefix, satellite) {
		s.Delete(k)
	}
}

// Give keeps the nation's latest testimony on a giver and a satellite.
func (all *Testimonies) Give(s store.Store, t *msg.Testimony) {
	all.given[subject{t.Satellite, t.Giver}] = t
	s.Set(keyspace.Key(testifiedPrefix, uint64(t.Satellite), uint64(t.Giver)), msg.Encode(t))
}

// Given returns the last that Give was given, or nil. The caller must not change it.
func (all *Testimonies) Given(satellite, giver int32) *msg.Testimony {
	return all.given[subject{satellite, giver}]
}

// Heard returns what a witness has testified about the nation on a satellite, less the nation's own deeds, or nil. The caller must not change it.
func (all *Testimonies) Heard(satellite, witness int) *msg.Testimony {
	return all.heard[satellite][witness]
}

// WellFormed reports whether a partner's testimony has the form that an honest witness gives it.
func WellFormed(t *msg.Testimony, satellites int, lastHour int64) bool {
	return t.Satellite >= 0 && int(t.Satellite) < satellites && len(t.Newest) <= MostTestifiedHours && t.FromHour >= 0 && t.FromHour <= lastHour &&
		!slices.ContainsFunc(t.Newest, func(r *msg.Recorded) bool { return len(r.Digest) != sha256.Size || len(r.Run) > sha256.Size }) &&
		slices.IsSortedFunc(t.Newest, func(a, b *msg.Recorded) int { return cmp.Compare(a.Hour, b.Hour) })
}

// Take replaces a witness's testimony with a well-formed one. It leaves out the hours in which that names only deeds in the nation's book.
func (all *Testimonies) Take(s store.Store, book *escrow.Book, witness int, t *msg.Testimony) {
	kept := &msg.Testimony{Floor: t.Floor, FromHour: t.FromHour}
	for i, r := range t.Newest {
		if (i == 0 || r.Hour > t.Newest[i-1].Hour) && !all.isOwn(book, int(t.Satellite), r) {
			kept.Newest = append(kept.Newest, &msg.Recorded{Hour: r.Hour, Digest: r.Digest, Run: r.Run})
		}
	}
	all.keep(s, int(t.Satellite), witness, kept)
}

// isOwn reports whether a witness's word on an hour leaves no room for a deed that counts and that the nation lacks.
func (all *Testimonies) isOwn(book *escrow.Book, satellite int, r *msg.Recorded) bool {
	own := slices.DeleteFunc(book.Deeds(satellite, r.Hour), func(d *escrow.Deed) bool { return d.ID.Giver != all.self })
	newest := slices.IndexFunc(own, func(d *escrow.Deed) bool { return bytes.Equal(DigestOf(d), r.Digest) })
	if newest < 0 || !own[newest].Pending() {
		return newest >= 0
	}
	said := r.Run
	if len(said) == 0 {
		said = r.Digest
	}
	var run []byte
	for i := newest; i >= 0; i-- {
		if run = extendRun(run, DigestOf(own[i])); bytes.Equal(run, said) {
			return i == 0 || !own[i-1].Pending()
		}
	}
	return false
}

// DigestOf is what a witness records of a deed, and names it by.
func DigestOf(d *escrow.Deed) []byte {
	sum := sha256.Sum256(d.Signed.Body)
	return sum[:]
}

// Acquit strikes a slot from the testimonies that name only the nation's own deeds there, now that it has published more.
// It reports whether that has changed any.
func (all *Testimonies) Acquit(s store.Store, book *escrow.Book, slot escrow.Slot) (changed bool) {
	heard := all.heard[slot.Satellite]
	for _, witness := range slices.Sorted(maps.Keys(heard)) {
		t := heard[witness]
		if i, named := Names(t, slot.Hour); named && all.isOwn(book, slot.Satellite, t.Newest[i]) {
			t.Newest = slices.Delete(t.Newest, i, i+1)
			all.keep(s, slot.Satellite, witness, t)
			changed = true
		}
	}
	return changed
}

// Clearing counts the witnesses that have testified since the nation was granted a mandate, have a record of an hour, and name no deed there.
func (all *Testimonies) Clearing(satellite int, hour int64, mandate uint32) (clearing int) {
	for _, t := range all.heard[satellite] {
		if _, named := Names(t, hour); !named && t.Floor >= mandate && hour >= t.FromHour {
			clearing++
		}
	}
	return clearing
}

// Forget drops all that a witness has testified, since that may be a thief's word.
func (all *Testimonies) Forget(s store.Store, witness int) {
	for _, satellite := range slices.Sorted(maps.Keys(all.heard)) {
		if all.heard[satellite][witness] != nil {
			delete(all.heard[satellite], witness)
			s.Delete(keyspace.Key(testimonyPrefix, uint64(satellite), uint64(witness)))
		}
	}
}

// Names reports whether a testimony names a deed in an hour, and where in Newest that is or would be.
func Names(t *msg.Testimony, hour int64) (i int, named bool) {
	return slices.BinarySearchFunc(t.Newest, hour, func(r *msg.Recorded, hour int64) int { return cmp.Compare(r.Hour, hour) })
}

func (all *Testimonies) keep(s store.Store, satellite, witness int, t *msg.Testimony) {
	all.index(satellite, witness, t)
	s.Set(keyspace.Key(testimonyPrefix, uint64(satellite), uint64(witness)), msg.Encode(t))
}

func (all *Testimonies) index(satellite, witness int, t *msg.Testimony) {
	if all.heard[satellite] == nil {
		all.heard[satellite] = map[int]*msg.Testimony{}
	}
	all.heard[satellite][witness] = t
}
