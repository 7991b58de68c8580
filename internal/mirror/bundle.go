package mirror

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// A list holds what never changes about some claims, by serial. A store's work goes
// by records far more than by bytes, so the claims that one chunk adds to a list
// are saved in bundles, each under its first serial, and only pruning writes them again.
//
// An order that was queued comes later than higher serials, so bundles may
// interleave. But each stays within one span of serials, which a reader sorts.
type list struct {
	prefix []byte
	span   uint64
	whole  bool // it has all of a claim but its state; otherwise just the window
}

// pageSerials is the span of the whole claims, and of a record of their states.
const pageSerials = 64

// indexSerials gives a satellite of a few hundred a dozen claims in a span.
const indexSerials = 4096

func (n nation) all() list { return list{n.key(partClaims), pageSerials, true} }

func (n nation) onDay(day int64) list { return list{n.key(partDay, uint64(day)), indexSerials, false} }

func (n nation) onSatellite(satellite int32) list {
	return list{n.key(partSatellite, uint64(satellite)), indexSerials, false}
}

// A glance is what a list says of a claim.
type glance struct {
	serial                        uint64
	start, durationS              int64
	satellite, energyJ, storageMB int64     // only from a whole list
	state                         msg.State // unknown unless it has been looked up
}

func (g glance) claim() *msg.Claim {
	return &msg.Claim{
		Order: g.serial, Satellite: int32(g.satellite), Start: g.start, DurationS: g.durationS,
		EnergyJ: g.energyJ, StorageMb: g.storageMB, State: g.state,
	}
}

func (l list) key(serial uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(l.prefix), serial)
}

// add takes claims that the list lacks, by rising serial.
func (l list) add(s store.Store, claims []*msg.Claim) {
	var bundle []byte
	for len(claims) > 0 {
		first := claims[0].Order
		for bundle = bundle[:0]; len(claims) > 0 && claims[0].Order/l.span == first/l.span; claims = claims[1:] {
			bundle = l.pack(bundle, first, claims[0])
		}
		s.Set(l.key(first), bundle)
	}
}

func (l list) pack(bundle []byte, first uint64, c *msg.Claim) []byte {
	if bundle = pack(bundle, int64(c.Order-first), c.Start, c.DurationS); l.whole {
		bundle = pack(bundle, int64(c.Satellite), c.EnergyJ, c.StorageMb)
	}
	return bundle
}

// bundles yields those of every span that has some of the serials.
func (l list) bundles(r store.Reader, within serials) iter.Seq2[[]byte, []byte] {
	return r.Scan(l.key(within.first/l.span*l.span), l.key((within.end+l.span-1)/l.span*l.span))
}

func (l list) open(to []glance, key, bundle []byte) []glance {
	for len(bundle) > 0 {
		var g glance
		var offset int64
		if bundle = unpack(bundle, &offset, &g.start, &g.durationS); l.whole {
			bundle = unpack(bundle, &g.satellite, &g.energyJ, &g.storageMB)
		}
		g.serial = lastNumber(key) + uint64(offset)
		to = append(to, g)
	}
	return to
}

// read yields rising serials. Some may be of claims that have been forgotten.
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
			span = l.open(span, key, bundle)
		}
		flush()
	}
}

// prune removes, from the span of a serial, the claims whose windows start before a time.
// One that was booked days ahead outlives the rest of its bundle. Left there, they
// would be most of what a list of the oldest claims has to read.
func (l list) prune(r store.Reader, s store.Store, serial uint64, before int64) {
	for key, bundle := range l.bundles(r, serials{serial, serial + 1}) {
		var kept []byte
		for _, g := range l.open(nil, key, bundle) {
			if g.start >= before {
				kept = l.pack(kept, lastNumber(key), g.claim())
			}
		}
		if len(kept) == 0 {
			s.Delete(key)
		} else if len(kept) < len(bundle) {
			s.Set(key, kept)
		}
	}
}

// states are those of one page of serials. The unknown state marks a claim that the mirror lacks.
type states [pageSerials]byte

func (n nation) states(r store.Reader, page uint64) *states {
	saved := new(states)
	value, _ := r.Get(n.key(partStates, page))
	copy(saved[:], value)
	return saved
}

func (n nation) setStates(s store.Store, page uint64, to *states) {
	if *to == (states{}) {
		s.Delete(n.key(partStates, page))
	} else {
		s.Set(n.key(partStates, page), to[:])
	}
}

// claims yields the whole claims that the mirror has, with their states. Those are scanned
// alongside, since the oldest claims lie one to a page, and a lookup for each would be slow.
func (n nation) claims(r store.Reader, within serials) iter.Seq[glance] {
	return func(yield func(glance) bool) {
		pages := serials{within.first / pageSerials, (within.end + pageSerials - 1) / pageSerials}
		nextPage, stop := iter.Pull2(r.Scan(n.key(partStates, pages.first), n.key(partStates, pages.end)))
		defer stop()
		var key, saved []byte
		for g := range n.all().read(r, within) {
			for more := true; key == nil || lastNumber(key) < g.serial/pageSerials; {
				if key, saved, more = nextPage(); !more {
					return
				}
			}
			if lastNumber(key) > g.serial/pageSerials || len(saved) != pageSerials {
				continue
			}
			if g.state = msg.State(saved[g.serial%pageSerials]); g.state != msg.State_STATE_UNKNOWN && !yield(g) {
				return
			}
		}
	}
}
