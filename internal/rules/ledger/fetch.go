package ledger

// A countersigned deed is good from anyone. So a giver that withholds its log stops no deed that rests on one of its own:
// whoever has that deed waiting fetches the rest from its giver, and from its receiver once that has it. Each has them if it is honest.
// And a giver that has missed the countersignatures of its own deed fetches them from the receiver, to which they were delivered.
// The receiver may have lost its ledger since, after others had fetched the deed. So if pleading is of no use, the giver asks those too.

import (
	"bytes"
	"cmp"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// These bound what is fetched at one time.
const (
	MaxFetchedDeeds = 256
	MaxFetchedBytes = 512 << 10
)

// A Lack is a slot in which a partner has deeds that the nation needs. Either a deed from or to that partner waits for one
// that has not come, or the partner may have a deed which is still pending here. Archive.Unseen has the rest.
type Lack struct {
	escrow.Slot
	Giver int // that partner
}

// Compare orders lacks by hour, satellite and giver.
func (a Lack) Compare(b Lack) int { return cmp.Or(a.Slot.Compare(b.Slot), a.Giver-b.Giver) }

// Lacking returns each Lack once, in order. It leaves out a giver whose deeds
// have used up their room, which could otherwise bring more of them this way.
func (l *Ledger) Lacking() (lacks []Lack) {
	lacks = l.lackingOwn()
	for _, slot := range l.book.Incomplete() {
		for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
			if d.Standing != escrow.Waiting {
				continue
			}
			if lacks = append(lacks, Lack{slot, d.ID.Giver}); d.Receiver != l.self && !l.InTransit(d) {
				lacks = append(lacks, Lack{slot, d.Receiver})
			}
		}
	}
	for _, d := range l.unsigned {
		if !l.InTransit(d) {
			lacks = append(lacks, Lack{d.Slot(), d.Receiver})
		}
	}
	return l.fetchable(lacks)
}

// Stuck returns, in the manner of Lacking, who may have the nation's deeds that have stalled or can't be pleaded for. Most likely nobody does.
// Once a receiver says that it has a deed, any partner may. That word can be lost, so the receiver and the witnesses are always asked.
func (l *Ledger) Stuck() (lacks []Lack) {
	if l.halted() {
		return nil // it publishes nothing, and each answer would bring all the deeds that it has lost
	}
	witnesses := l.charter.Witnesses(l.self)
	for d, plea := range l.pleas() {
		if !plea.Stalled && plea.Body != nil {
			continue
		}
		for partner := range l.charter.Nations {
			if partner == d.Receiver || slices.Contains(witnesses, partner) || partner != l.self && !l.InTransit(d) {
				lacks = append(lacks, Lack{d.Slot(), partner})
			}
		}
	}
	return l.fetchable(lacks)
}

func (l *Ledger) fetchable(lacks []Lack) []Lack {
	slices.SortFunc(lacks, Lack.Compare)
	return slices.DeleteFunc(slices.Compact(lacks), func(lack Lack) bool { return l.weight(lack.Giver) >= l.deedsRoom(lack.Giver) })
}

// HasDeed reports whether the book has a deed with its countersignatures.
func (l *Ledger) HasDeed(slot escrow.Slot, id escrow.DeedID) bool {
	d := l.book.Find(slot, id)
	return d != nil && !d.Pending()
}

// Holds says which of a slot's deeds a partner's DeedsFor need not send. In its own name the nation wants only those that are pending, or that it may have lost.
func (l *Ledger) Holds(slot escrow.Slot) *msg.DeedsHeld { return l.HoldsIn(l.book, slot) }

// HoldsIn is Holds by a book from BookWith.
func (l *Ledger) HoldsIn(book *escrow.Book, slot escrow.Slot) *msg.DeedsHeld {
	own := escrow.DeedID{Giver: l.self, Number: l.beforeLost(slot)}
	if i := slices.IndexFunc(l.unsigned, func(d *escrow.Deed) bool { return d.Slot() == slot }); i >= 0 {
		own.Number = min(own.Number, l.unsigned[i].After.Number)
	}
	held := slices.DeleteFunc(book.Newest(slot), func(id escrow.DeedID) bool { return id.Giver == l.self })
	held.Learn(escrow.Aboard{own}.Record(slot.Hour))
	return held.Record(slot.Hour)
}

// DeedsFor returns the first that a partner lacks of the nation's deeds in a slot, of those to the nation from that partner, and of all that those rest on.
// It leaves out the pending ones. Each comes after those that it rests on. The satellite and held may be hostile.
func (l *Ledger) DeedsFor(partner, satellite int, held *msg.DeedsHeld) []*msg.Signed {
	return l.grounds(l.book, satellite, held, func(d *escrow.Deed) bool {
		return d.ID.Giver == l.self || d.Receiver == l.self && d.ID.Giver == partner
	})
}

// AnswerFetch is like DeedsFor, but has every deed to the nation, every deed from the partner, and hours that are over.
// The reader is the ledger's store.
func (l *Ledger) AnswerFetch(r store.Reader, partner, satellite int, held *msg.DeedsHeld) []*msg.Signed {
	book := l.BookWith(r, escrow.Slot{Satellite: satellite, Hour: held.GetHour()})
	return l.grounds(book, satellite, held, func(d *escrow.Deed) bool {
		return d.ID.Giver == l.self || d.Receiver == l.self || d.ID.Giver == partner
	})
}

func (l *Ledger) grounds(book *escrow.Book, satellite int, held *msg.DeedsHeld, served func(*escrow.Deed) bool) (deeds []*msg.Signed) {
	if len(held.GetNewest()) > len(l.charter.Nations) {
		return nil
	}
	var has escrow.Aboard
	has.Learn(held)
	bytes := 0
	for _, d := range book.Grounds(escrow.Slot{Satellite: satellite, Hour: held.GetHour()}, has, served) {
		if bytes += d.Signed.WireBytes(); len(deeds) == MaxFetchedDeeds || bytes > MaxFetchedBytes {
			break
		}
		deeds = append(deeds, d.Signed)
	}
	return deeds
}

// takeFetched takes in deeds from whoever had them, and returns how many that let the book apply, or were saved for the record.
// Their givers didn't send them, so a bad one is no incident.
//
// They may overfill their giver's room, or a liar that has filled it could stop an honest partner's deeds. But one liar can
// fill no more than its room at each nation. Only an accomplice brings more than that.
func (l *Ledger) takeFetched(f *Fetched) (applied int, err error) {
	if halts := l.checkOwnDeeds(f.Deeds); halts && !l.timed { // as at a start
		return 0, nil
	} else if !l.timed {
		return 0, errUntimed
	}
	l.hearsay.takeInspected(l, f.Inspected)
	for _, signed := range f.Deeds {
		d, err := l.openDeed(signed, f.Checked)
		switch {
		case err != nil || d.Hour < min(l.totals.KeptFromHour, l.hour()-1):
		case d.ID.Giver == l.self:
			if pending := len(l.unsigned); slices.ContainsFunc(l.unsigned, func(own *escrow.Deed) bool { return bytes.Equal(own.Signed.Body, d.Signed.Body) }) {
				l.publishDeeds(&Publish{Signatures: []*Signature{{Deed: d.ID.Number, Signature: d.Signed.Signature, Countersignatures: d.Signed.Countersignatures}}})
				applied += pending - len(l.unsigned)
			} else if l.keepLost(d) {
				applied++
			}
		case d.Hour < l.hour()-1 || l.restsOnUnpublished(d):
			if saved := l.totals.Records; d.Receiver != l.self && l.keepWhereItBelongs(d) == nil {
				applied += int(l.totals.Records - saved)
			}
		case l.weight(d.ID.Giver) < int64(len(l.charter.Nations))*l.deedsRoom(d.ID.Giver):
			l.hearsay.check(l, d.Slot(), nil)
			woken, _ := l.keepDeed(d)
			applied += len(woken)
		}
	}
	l.creditLate()
	l.tellArrivals()
	return applied, nil
}
