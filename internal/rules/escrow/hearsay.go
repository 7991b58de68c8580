package escrow

// A nation's own book may have others' deeds whose signatures it has not checked. The ledger's hearsay.go has the rules.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// OpenHearsay is Open without its costly parts, which are the signatures and the search for padding. It checks that a deed
// makes sense, and has as many signatures as it needs, by keys that are known.
func (b *Book) OpenHearsay(signed *msg.Signed) (*Deed, error) {
	record := new(msg.Deed)
	if err := msg.Decode(signed.GetBody(), record); err != nil {
		return nil, fmt.Errorf("%w deed: %w", ErrMalformed, err)
	}
	d, err := b.parse(record, signed.BareDeed())
	switch {
	case err != nil:
		return nil, err
	case len(b.mandates.Keys(d.ID.Giver, d.Satellite, d.ID.Mandate)) == 0:
		return nil, ErrUnknownMandate
	case len(signed.Signature) != ed25519.SignatureSize:
		return nil, msg.ErrForged
	}
	d.Hearsay = true
	if _, _, err := b.countersignatures(d); err != nil {
		return nil, err
	}
	return d, nil
}

// Admits reports whether a new deed may come in as hearsay: the book would apply it at once, and its slot has no deed
// that waits and none to the book's keeper. So hearsay can't cause another deed to be applied or refused, or come between the keeper's credits.
func (b *Book) Admits(d *Deed) bool {
	p := b.pages[d.Slot()]
	if p == nil {
		p = newPage(b, d.Slot())
	}
	toKeeper := func(d *Deed) bool { return d.Receiver == b.keeper }
	return !toKeeper(d) && !slices.ContainsFunc(p.applied, toKeeper) && len(p.waiting) == 0 &&
		p.byID[d.ID] == nil && p.firstMissing(d) == nil && p.judge(d) == nil
}

// AdmitsAll reports whether the book Admits each of some deeds of one slot, once it has those before it.
func (b *Book) AdmitsAll(deeds []*Deed) bool {
	if admits := b.Admits(deeds[0]); !admits || len(deeds) == 1 {
		return admits
	}
	trial := NewBook(b.charter, b.mandates)
	trial.KeepFor(b.keeper)
	for _, d := range b.Deeds(deeds[0].Satellite, deeds[0].Hour) {
		trial.Restore(new(*d))
	}
	for _, d := range deeds {
		if !trial.Admits(d) {
			return false
		}
		trial.Restore(new(*d))
	}
	return true
}

// Drop takes some of a slot's deeds out of the book. Those that rest on them then wait.
func (b *Book) Drop(slot Slot, gone func(*Deed) bool) {
	all := b.Deeds(slot.Satellite, slot.Hour)
	delete(b.pages, slot)
	delete(b.incomplete, slot)
	for _, d := range all {
		if b.weigh(d, -1); !gone(d) {
			b.Restore(d)
		}
	}
}

func (p *page) lineage(d *Deed) [sha256.Size]byte {
	var before [sha256.Size]byte
	if last := p.byID[d.After]; last != nil {
		before = last.Lineage
	}
	return sha256.Sum256(append(before[:], d.Signed.Body...))
}
