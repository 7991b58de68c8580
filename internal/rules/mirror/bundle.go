package mirror

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// A list holds what never changes about some claims, by serial. There is one list of all a nation's
// claims, one for each day and one for each satellite. Each has everything about a claim but its
// state, so that a query needs no further lookup, which would get slower as the store grows.
//
// A store's work depends far more on the number of records than on their size. So the claims that
// one chunk adds to a list are saved together as a bundle, under its first serial, and are never
// written again.
//
// An order that was queued is published after orders with higher serials, so bundles may
// interleave. But serials are divided into spans, and no bundle crosses from one into the next. A
// reader therefore needs to sort only one span at a time.
type list struct {
	prefix []byte
	span   uint64
}

// pageSerials is the span of the list of all claims, and of a record of their states.
const pageSerials = 64

// indexSerials is the span of the lists by day and by satellite. In a fleet of a few hundred, each
// satellite has about a dozen claims in such a span.
const indexSerials = 4096

func (n nation) all() list { return list{n.key(partClaims), pageSerials} }

func (n nation) onDay(day int64) list { return list{n.key(partDay, uint64(day)), indexSerials} }

func (n nation) onSatellite(satellite int32) list {
	return list{n.key(partSatellite, uint64(satellite)), indexSerials}
}

// sharedLists bounds the satellites' lists that one chunk adds to. In a large fleet a bundle for each satellite would
// hold a claim or two. So a long chunk puts its claims in the list of their satellite's number modulo this.
const sharedLists = 256

// ofSatellite yields a satellite's claims within a range, by rising serial.
func (n nation) ofSatellite(r store.Reader, satellite int32, within serials) iter.Seq[glance] {
	var lists []iter.Seq[glance]
	for _, number := range slices.Compact([]int32{satellite, satellite % sharedLists}) {
		lists = append(lists, func(yield func(glance) bool) {
			for g := range n.onSatellite(number).read(r, within) {
				if g.satellite == int64(satellite) && !yield(g) {
					return
				}
			}
		})
	}
	return store.Merge(lists, false, func(g glance) uint64 { return g.serial })
}

// A glance is what a list says of a claim.
type glance struct {
	serial                                          uint64
	start, durationS, satellite, energyJ, storageMB int64
}

func (g glance) claim(s standing) *msg.Claim {
	return &msg.Claim{
		Order: g.serial, Satellite: int32(g.satellite), Start: g.start, DurationS: g.durationS,
		EnergyJ: g.energyJ, StorageMb: g.storageMB, State: stateOf(s), Doubt: doubtOf(s),
	}
}

func (l list) key(serial uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(l.prefix), serial)
}

// add saves claims that the list lacks. They must be sorted by serial.
func (l list) add(s store.Store, claims []glance) {
	var bundle []byte
	for len(claims) > 0 {
		first := claims[0].serial
		for bundle = bundle[:0]; len(claims) > 0 && claims[0].serial/l.span == first/l.span; claims = claims[1:] {
			g := claims[0]
			bundle = pack(bundle, int64(g.serial-first), g.start, g.durationS, g.satellite, g.energyJ, g.storageMB)
		}
		s.Set(l.key(first), bundle)
	}
}

// bundles yields the bundles of every span that overlaps a range of serials.
func (l list) bundles(r store.Reader, within serials) iter.Seq2[[]byte, []byte] {
	return r.Scan(l.key(within.first/l.span*l.span), l.key((within.end+l.span-1)/l.span*l.span))
}

// openBundle appends a bundle's claims, by rising serial.
func openBundle(to []glance, key, bundle []byte) []glance {
	for len(bundle) > 0 {
		var g glance
		var offset int64
		bundle = unpack(bundle, &offset, &g.start, &g.durationS, &g.satellite, &g.energyJ, &g.storageMB)
		g.serial = lastNumber(key) + uint64(offset)
		to = append(to, g)
	}
	return to
}

// read yields the list's claims within a range, by rising serial.
func (l list) read(r store.Reader, within serials) iter.Seq[glance] {
	return func(yield func(glance) bool) {
		var span []glance
		flush := func() bool {
			slices.SortFunc(span, func(a, b glance) int { return cmp.Compare(a.serial, b.serial) })
			for _, g := range span {
				if within.first <= g.serial && g.serial < within.end && !yield(g) {
					return false
				}
			}
			span = span[:0]
			return true
		}
		for key, bundle := range l.bundles(r, within) {
			if len(span) > 0 && span[0].serial/l.span != lastNumber(key)/l.span && !flush() {
				return
			}
			span = openBundle(span, key, bundle)
		}
		flush()
	}
}

// drop removes the bundles near a range of serials that have no claim which stays. The others
// wait until the rest of them is dropped too.
func (l list) drop(r store.Reader, s store.Store, gone serials, stays func(glance) bool) {
	var claims []glance
	for key, bundle := range l.bundles(r, gone) {
		if claims = openBundle(claims[:0], key, bundle); !slices.ContainsFunc(claims, stays) {
			s.Delete(key)
		}
	}
}
