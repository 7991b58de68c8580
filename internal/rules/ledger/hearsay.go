package ledger

// Checking a deed's five signatures costs twenty times as much as applying it, so only the nations that need a deed check it.
// To the others it is hearsay: it goes into the book on its giver's word, as news of who holds what. Three rules
// keep a liar from gaining by that. spec/hearsay.pml models them, and journal/hearsay.md has the figures.
//
//  1. Hearsay comes only from its giver's log, and only where escrow.Book.Admits it.
//  2. Before any checked deed is saved, all the hearsay of its slot is checked, and what is forged is dropped. A deed to this
//     nation is always checked, so none of its quota rests on hearsay. A slot's hearsay is thus the last of its partners' deeds.
//  3. Hearsay that its receiver does not soon confirm, or that another receiver contradicts, is checked too; see mismatches.go.
//
// The proposer does the checking, in inspection.go. Apply checks only what has come since.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// hearsay is what a ledger keeps in memory of its unchecked deeds, beside their marks in the book. It all follows from the store.
type hearsay struct{ mismatches mismatches }

func hearsayKey(slot escrow.Slot) []byte {
	return key(hearsayPrefix, uint64(slot.Hour), uint64(slot.Satellite))
}

// loadHearsay returns the number of the first record that is hearsay, for the slots that have any.
func loadHearsay(r store.Reader, fromHour int64) map[escrow.Slot]uint64 {
	first := map[escrow.Slot]uint64{}
	for k, value := range scan(r, hearsayPrefix, uint64(max(fromHour, 0))) {
		first[escrow.Slot{Hour: int64(keyNumber(k, 0)), Satellite: int(keyNumber(k, 1))}] = binary.BigEndian.Uint64(value)
	}
	return first
}

// savedHearsay yields a slot's hearsay, each deed with its key.
func savedHearsay(l *Ledger, r store.Reader, slot escrow.Slot) iter.Seq2[[]byte, *escrow.Deed] {
	return func(yield func([]byte, *escrow.Deed) bool) {
		first, any := r.Get(hearsayKey(slot))
		if !any {
			return
		}
		hour, satellite := uint64(slot.Hour), uint64(slot.Satellite)
		for k, value := range r.Scan(key(deedPrefix, hour, satellite, binary.BigEndian.Uint64(first)), key(deedPrefix, hour, satellite+1)) {
			if d := l.parseDeed(value); d.ID.Giver != l.self && !yield(bytes.Clone(k), d) {
				return
			}
		}
	}
}

// needNoCheck reports whether each of some deeds of one slot, from a partner's log, is in the book already or may be taken as hearsay.
// The reader is the ledger's store.
func needNoCheck(l *Ledger, r store.Reader, partner int, deeds ...*escrow.Deed) bool {
	var news []*escrow.Deed
	for _, d := range deeds {
		if d.ID.Giver != partner {
			return false
		}
		if known := l.book.Find(d.Slot(), d.ID); known != nil && bytes.Equal(known.Signed.Body, d.Signed.Body) {
			continue
		}
		mandate, live := l.mandates.Current(partner, d.Satellite)
		_, numberTaken := r.Get(keptKey(d))
		if numberTaken || !live || mandate != d.ID.Mandate || slices.Contains(l.totals.Forgers, int32(partner)) ||
			d.Hour < l.hour() || d.Hour > l.horizon()/escrow.HourS || l.restsOnUnpublished(d) {
			return false
		}
		news = append(news, d)
	}
	return news == nil || l.book.AdmitsAll(news)
}

// take takes in a deed from a partner's log without checking it, and reports whether it could.
func (h *hearsay) take(l *Ledger, partner int, signed *msg.Signed) bool {
	d, err := l.book.OpenHearsay(signed)
	if err != nil || !needNoCheck(l, l.store, partner, d) {
		return false
	}
	l.follow(d)
	first := !slices.ContainsFunc(l.book.Deeds(d.Satellite, d.Hour), func(d *escrow.Deed) bool { return d.Hearsay })
	if applied, _ := l.keepDeed(d); len(applied) > 0 {
		if first {
			l.store.Set(hearsayKey(d.Slot()), binary.BigEndian.AppendUint64(nil, l.totals.Records))
		}
		h.review(l, d.Slot(), partner)
	}
	return true
}

func (h *hearsay) takeInspected(l *Ledger, all []*Inspected) {
	for _, found := range all {
		h.check(l, escrow.Slot{Satellite: int(found.Satellite), Hour: found.Hour}, found)
	}
}

// check leaves a slot with only checked deeds. It goes by what the proposer has found, which may be nil, as far as that reaches.
func (h *hearsay) check(l *Ledger, slot escrow.Slot, found *Inspected) {
	var forged []*escrow.Deed
	var keys [][]byte
	any := false
	for k, d := range savedHearsay(l, l.store, slot) {
		record := keyNumber(k, 2)
		if any = true; slices.Contains(found.GetForged(), record) || record > found.GetThrough() && !signedWell(l.book, d.Signed) {
			forged, keys = append(forged, d), append(keys, k, keptKey(d))
		}
	}
	if !any {
		return
	}
	for _, k := range append(keys, hearsayKey(slot)) {
		l.store.Delete(k)
	}
	for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
		if d.Hearsay {
			d.Hearsay = false
			delete(h.mismatches, Lack{slot, d.ID.Giver})
		}
	}
	if len(forged) > 0 {
		h.dropForged(l, slot, forged)
	}
}

func signedWell(book *escrow.Book, deed *msg.Signed) bool {
	_, err := book.Open(deed)
	return err == nil
}

// dropForged takes deeds out of the book, once they are out of the store. A true deed may have the number of one, and is then fetched.
func (h *hearsay) dropForged(l *Ledger, slot escrow.Slot, forged []*escrow.Deed) {
	l.book.Drop(slot, func(d *escrow.Deed) bool {
		return slices.ContainsFunc(forged, func(bad *escrow.Deed) bool { return bad.ID == d.ID })
	})
	for _, d := range forged {
		giver := d.ID.Giver
		for receiver := range l.charter.Nations {
			way := route{slot.Hour, int32(slot.Satellite), int32(receiver), int32(giver)}
			if l.archive().arrived(way) == d.ID.Number {
				way.noteIfUnseen(l.store, d.ID.Number)
			}
		}
		if !slices.Contains(l.totals.Forgers, int32(giver)) {
			l.totals.Forgers = append(l.totals.Forgers, int32(giver))
			h.reviewAll(l)
			l.outcome.Incidents = append(l.outcome.Incidents, Incident{giver, fmt.Errorf("deed %s: %w", d.ID, msg.ErrForged)})
			l.note("", "incident", "%s published deed %s with a false signature or with padding. Each of its deeds is checked from now on", l.charter.Nations[giver].Name, d.ID)
		}
	}
}
