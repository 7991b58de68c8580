package web

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

type deedQuery struct {
	Giver     optionalIndex `query:"giver"`
	Receiver  optionalIndex `query:"receiver"`
	Satellite optionalIndex `query:"satellite"`
	InTransit bool          `query:"in_transit" doc:"Only those that have not arrived"`
	PageQuery
}

// A listedDeed is one of the ledger's, or else of the mirror's, which has no time.
type listedDeed struct {
	*escrow.Deed
	takenMs int64
}

// A deedPlace is where a deed stands in the list: its hour, satellite, giver and number.
type deedPlace [4]uint64

func (d listedDeed) place() deedPlace {
	const mostNumber = 1<<48 - 1 // that a cursor holds
	return deedPlace{uint64(d.Hour), uint64(d.Satellite), uint64(d.ID.Giver), min(d.ID.Number, mostNumber)}
}

func (p deedPlace) compare(other deedPlace) int { return slices.Compare(p[:], other[:]) }

// lastSlot comes after any that has deeds.
var lastSlot = escrow.Slot{Hour: math.MaxInt32}

// A deedScan gathers the deeds of some slots in a row, from the ledger and the mirror. It takes
// whole slots, since a deed's standing depends on the others there.
type deedScan struct {
	*deedQuery
	from, until escrow.Slot
	slots       map[escrow.Slot][]unparsedDeed

	last          escrow.Slot
	scanned, kept int
}

type unparsedDeed struct {
	signed  *msg.Signed
	takenMs int64
}

// add takes a source's next deed, and reports whether it wants more.
func (r *deedScan) add(slot escrow.Slot, d unparsedDeed) bool {
	// With a filter, most of what is read is not listed.
	const leastRead = 2000
	if slot != r.last && (r.scanned > maxScanned || r.kept > max(r.Limit, leastRead)) && slot.Compare(r.until) < 0 {
		r.until = slot
	}
	if r.last, r.scanned = slot, r.scanned+1; slot.Compare(r.until) >= 0 {
		return false
	}
	if r.Satellite.matches(slot.Satellite) {
		r.slots[slot] = append(r.slots[slot], d)
		if slot != r.from { // which may have been listed already
			r.kept++
		}
	}
	return true
}

func (s *server) listDeeds(ctx context.Context, q *deedQuery) (page client.Page[client.Deed], err error) {
	var from deedPlace
	nations := len(s.charter().Nations)
	if wrong := cmp.Or(q.Giver.check("giver", nations), q.Receiver.check("receiver", nations),
		q.Satellite.check("satellite", len(s.charter().Satellites)), q.readCursor(&from[0], &from[1], &from[2], &from[3])); wrong != nil {
		return page, wrong
	}
	var motions []ledger.Motion
	if err := s.read(ctx, func(l *ledger.Ledger) { motions = copyMotions(l) }); err != nil {
		return page, err
	}
	r := &deedScan{deedQuery: q, from: escrow.Slot{Hour: int64(from[0]), Satellite: int(from[1])}, until: lastSlot, slots: map[escrow.Slot][]unparsedDeed{}}
	// The ledger has all the deeds that this nation gave or received, with what they rest on.
	if ours := func(p optionalIndex) bool { return p.given && p.index == s.nation }; !ours(q.Giver) && !ours(q.Receiver) {
		if err := s.readPublished(r); err != nil {
			return page, err
		}
	}
	var deeds []listedDeed
	err = s.browse(ctx, func(archive ledger.Archive) error {
		r.scanned, r.kept = 0, 0
		for place, signed := range archive.Deeds(ledger.DeedPosition{Hour: r.from.Hour, Satellite: r.from.Satellite}) {
			if !r.add(escrow.Slot{Satellite: place.Satellite, Hour: place.Hour}, unparsedDeed{signed, max(place.TakenMs, 1)}) {
				break
			}
		}
		deeds, page.Next = s.pickDeeds(r, from, s.mandatesBy(archive, motions))
		return nil
	})
	inTransit := make([]bool, len(deeds))
	err = errors.Join(err, s.peek(func(l *ledger.Ledger) {
		for i, d := range deeds {
			// One for this nation is listed only once the ledger has it, which may be before the giver's log shows it.
			inTransit[i] = d.Receiver != s.nation && s.node.Lending(l).InTransit(d.Deed)
		}
	}))
	for i, d := range deeds {
		if view := viewDeed(d.Deed, inTransit[i]); view.InTransit || !q.InTransit {
			if d.takenMs != 0 {
				view.Taken = time.UnixMilli(d.takenMs).UTC()
			}
			page.Items = append(page.Items, view)
		}
	}
	return page, err
}

func (s *server) partners() (partners []int) {
	for nation := range s.charter().Nations {
		if nation != s.nation {
			partners = append(partners, nation)
		}
	}
	return partners
}

func (s *server) readPublished(r *deedScan) error {
	return s.readMirror(func(m *mirror.Mirror) {
		for d := range m.Deeds(r.from, s.partners()...) {
			if !r.add(d.Slot, unparsedDeed{signed: d.Signed}) {
				break
			}
		}
	}, s.partners()...)
}

// mandatesBy makes a copy of the ledger's mandates that reads inventories from its archive. The
// ledger's own would hold up orders while they were used.
func (s *server) mandatesBy(archive ledger.Archive, motions []ledger.Motion) *escrow.Mandates {
	mandates := escrow.NewMandates(s.charter())
	mandates.ReadInventories(archive.Branch)
	for _, m := range motions {
		if m.Ruling != nil {
			_, _ = mandates.Restore(m.Ruling.Certificate) // the ledger has checked it
		}
	}
	return mandates
}

// pickDeeds returns a page of the deeds that were read, and the cursor of the next.
func (s *server) pickDeeds(r *deedScan, from deedPlace, mandates *escrow.Mandates) (picked []listedDeed, next string) {
	for _, slot := range slices.SortedFunc(maps.Keys(r.slots), escrow.Slot.Compare) {
		if slot.Compare(r.until) >= 0 {
			break
		}
		for _, d := range s.judgeDeeds(r.slots[slot], mandates) {
			at := d.place()
			if len(picked) >= r.Limit && at != picked[len(picked)-1].place() {
				return picked, cursorAt(at[:]...)
			}
			if at.compare(from) >= 0 && r.Giver.matches(d.ID.Giver) && r.Receiver.matches(d.Receiver) {
				picked = append(picked, d)
			}
		}
	}
	if r.until != lastSlot {
		next = cursorAt(uint64(r.until.Hour), uint64(r.until.Satellite), 0, 0)
	}
	return picked, next
}

// judgeDeeds replays a slot's deeds into a new book, the ledger's first, and returns them with their
// standing. One that is for this nation is listed only once the ledger has it.
func (s *server) judgeDeeds(unparsed []unparsedDeed, mandates *escrow.Mandates) (deeds []listedDeed) {
	book := escrow.NewBook(s.charter(), mandates)
	book.KeepFor(s.nation)
	for _, committed := range []bool{true, false} {
		for _, u := range unparsed {
			if committed != (u.takenMs != 0) {
				continue
			}
			d, err := book.Parse(u.signed)
			if err != nil || !committed && (d.Receiver == s.nation || book.Holds(d)) {
				continue
			}
			if _, err := book.Add(d); committed || err == nil || errors.Is(err, escrow.ErrNotYet) {
				deeds = append(deeds, listedDeed{d, u.takenMs})
			}
		}
	}
	slices.SortStableFunc(deeds, func(a, b listedDeed) int { return a.place().compare(b.place()) })
	return deeds
}

// signedDeeds is those of the mirror's deeds in one slot whose signatures are good.
type signedDeeds []mirror.Deed

func (signedDeeds) DeedsRevision() uint64                         { return 0 }
func (d signedDeeds) DeedsIn(escrow.Slot, []uint64) []mirror.Deed { return d }

func (s *server) signedDeedsIn(slot escrow.Slot) (deeds signedDeeds, err error) {
	var book *escrow.Book
	err = cmp.Or(
		s.peek(func(l *ledger.Ledger) { book = escrow.NewBook(s.charter(), l.Mandates().Clone()) }),
		s.readMirror(func(m *mirror.Mirror) {
			for _, giver := range s.partners() {
				deeds = append(deeds, m.DeedsOf(giver, slot, 0)...)
			}
		}, s.partners()...))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(deeds, func(d mirror.Deed) bool { _, err := book.Open(d.Signed); return err != nil }), nil
}

// lastDeedSeen returns the number up to which the nation has all of a partner's deeds. Those that are
// for this nation count only once the ledger has them, and the rest once the mirror does.
func (s *server) lastDeedSeen(giver int, collected uint64) (number uint64) {
	_ = s.node.Feed().WithMirror(func(m *mirror.Mirror) {
		number = m.LastDeed(giver)
		for d := range m.DeedsToUs(giver, collected) {
			number = min(number, d.Number-1)
			break
		}
	})
	return max(number, collected)
}
