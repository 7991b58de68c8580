package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// loadDeeds builds the book from the store.
func (l *Ledger) loadDeeds(r store.Reader) {
	l.book = escrow.NewBook(l.charter, l.mandates)
	l.book.KeepFor(l.self)
	own := map[uint64]*escrow.Deed{}
	for _, value := range scan(r, deedPrefix, uint64(max(l.hour()-1, 0))) {
		d := l.parseDeed(value)
		if d.ID.Giver == l.self {
			own[d.ID.Number] = d
		}
		l.book.Restore(d)
	}
	for k, deedKey := range scan(r, unsignedPrefix) {
		d := own[keyNumber(k, 0)]
		if value, ok := r.Get(deedKey); d == nil && ok {
			d = l.parseDeed(value)
		}
		if d != nil {
			l.unsigned = append(l.unsigned, d)
		}
	}

	l.heard = map[route]uint64{}
	for k, value := range scan(r, heardPrefix) {
		l.heard[route{int(keyNumber(k, 0)), int(keyNumber(k, 1)), uint32(keyNumber(k, 2))}] = decode(value, new(msg.Heard)).Deed
	}
}

// addDeed puts a deed into the book. The store keeps only the deeds that the book keeps, or a
// replica that restarts would judge again one that the others have refused.
func (l *Ledger) addDeed(d *escrow.Deed) (applied []*escrow.Deed, err error) {
	var refused []*escrow.Deed
	l.recountAfter(d, func() { applied, refused, err = l.book.Take(d) })
	if len(refused) == 0 {
		return applied, err
	}
	var keys [][]byte
	first := key(deedPrefix, uint64(d.Hour), uint64(d.Satellite))
	for k, value := range l.store.Scan(first, store.PrefixEnd(first)) {
		body := decode(value, new(msg.Signed)).Body
		if slices.ContainsFunc(refused, func(d *escrow.Deed) bool { return bytes.Equal(d.Signed.Body, body) }) {
			keys = append(keys, bytes.Clone(k))
		}
	}
	for _, k := range keys {
		l.store.Delete(k)
	}
	return applied, err
}

func (l *Ledger) parseDeed(value []byte) *escrow.Deed {
	d, err := l.book.Parse(decode(value, new(msg.Signed)))
	if err != nil {
		damaged(err)
	}
	return d
}

func (l *Ledger) saveDeed(d *escrow.Deed) (deedKey []byte) {
	l.totals.Records++
	deedKey = key(deedPrefix, uint64(d.Hour), uint64(d.Satellite), l.totals.Records)
	l.store.Set(deedKey, msg.Encode(d.Signed))
	if d.ID.Giver == l.self {
		l.charge(givenTo.of(d.Receiver), escrow.UplinkBytes([]*escrow.Deed{d})+keyBytes, forToday)
	} else {
		l.chargeRecord(d.ID.Giver, d.Signed.SizeVT())
	}
	return deedKey
}

// takeDeed takes in a deed from its giver's log. If checked is set, its signature is known to be
// good. It returns neither a deed nor an error for one that is harmless to skip.
func (l *Ledger) takeDeed(giver int, signed *msg.Signed, checked bool) (*escrow.Deed, error) {
	open := l.book.Open
	if checked {
		open = l.book.Parse
	}
	d, err := open(signed.Bare())
	switch {
	case errors.Is(err, escrow.ErrUnknownMandate) && l.isPast(signed):
		// A nation that resumes from a checkpoint can get up to a day of deeds before the certificate
		// of their mandate is repeated. Their hours are long past, so they are skipped without blame.
		return nil, nil
	case err != nil:
		return nil, err
	case d.ID.Giver != giver:
		return nil, fmt.Errorf("deed %s is in the log of another nation", d.ID)
	case d.Hour > l.horizon()/escrow.HourS+24:
		return nil, fmt.Errorf("deed %s is for an hour that is too far ahead", d.ID)
	}
	if !l.follow(d) {
		return nil, fmt.Errorf("deed %s is out of sequence", d.ID)
	}
	if d.Hour < l.hour()-1 {
		if !l.countPast(d) {
			return nil, fmt.Errorf("deed %s: %w", d.ID, escrow.ErrTooManyDeeds)
		}
		l.saveDeed(d) // only for the record
		return d, nil
	}
	applied, err := l.addDeed(d)
	if errors.Is(err, escrow.ErrUnfunded) && len(d.FundedBy) > 0 {
		const mostNamed = 32
		return nil, &Doubt{d.ID, d.FundedBy[:min(len(d.FundedBy), mostNamed)]}
	}
	if err != nil && !errors.Is(err, escrow.ErrNotYet) {
		return nil, fmt.Errorf("deed %s: %w", d.ID, err)
	}
	l.saveDeed(d)
	if slices.ContainsFunc(applied, func(d *escrow.Deed) bool { return d.Receiver == l.self }) {
		l.lanes[d.Satellite].forgetFree(d.Hour)
		l.stir(d.Satellite)
		l.outcome.Credited = append(l.outcome.Credited, escrow.Slot{Satellite: d.Satellite, Hour: d.Hour})
	}
	return d, nil
}

// countPast reports whether a deed for an hour that the book has forgotten is within the book's limit.
func (l *Ledger) countPast(d *escrow.Deed) bool {
	k := key(pastPrefix, uint64(d.Hour), uint64(d.Satellite), uint64(d.ID.Giver), uint64(d.ID.Mandate))
	value, _ := l.store.Get(k)
	count, _ := binary.Uvarint(value)
	if count == escrow.MaxDeeds {
		return false
	}
	if count == 0 {
		l.chargeRecord(d.ID.Giver, len(k))
	}
	l.store.Set(k, binary.AppendUvarint(nil, count+1))
	return true
}

func (l *Ledger) isPast(signed *msg.Signed) bool {
	d, err := l.book.Parse(signed)
	return err == nil && d.Hour < l.hour()-1
}

// takeLastDeed learns the number of a mandate's last deed. Each nation repeats that deed daily, for
// partners that have skipped to a checkpoint and so never saw it.
func (l *Ledger) takeLastDeed(giver int, signed *msg.Signed) (*escrow.Deed, error) {
	d, err := l.book.Open(signed.Bare())
	if err != nil {
		return nil, err
	}
	if d.ID.Giver != giver {
		return nil, fmt.Errorf("deed %s is in the log of another nation", d.ID)
	}
	l.follow(d)
	return d, nil
}

// follow records a deed as its giver's latest, and reports false if its number is not above the one
// before. Numbers are compared within a mandate, so that the thief of an old key can't use them up
// for the next one.
func (l *Ledger) follow(d *escrow.Deed) bool {
	giver, last := uint64(d.ID.Giver), &l.totals.LastDeed[d.ID.Giver]
	k := key(sequencePrefix, giver, uint64(d.ID.Mandate))
	value, begun := l.store.Get(k)
	if begun && d.ID.Number <= binary.BigEndian.Uint64(value) {
		return false
	}
	opensMandate := !begun
	if opensMandate { // a scan costs more than all the rest of a deed
		for range l.store.Scan(k, key(sequencePrefix, giver+1)) {
			opensMandate = false
			break
		}
	}
	l.store.Set(k, binary.BigEndian.AppendUint64(nil, d.ID.Number))
	switch newest, _ := l.mandates.Current(d.ID.Giver, d.Satellite); {
	case opensMandate:
		*last = max(d.ID.Number, l.lastOfLiveMandates(d.ID.Giver))
	case d.ID.Number == *last+1:
		*last = d.ID.Number
	case d.ID.Mandate == newest:
		*last = max(*last, d.ID.Number)
	}
	return true
}

// lastOfLiveMandates returns the highest number that a giver has used under any mandate that still
// stands on some satellite. A new mandate's first deed may have waited for its key while those went on.
func (l *Ledger) lastOfLiveMandates(giver int) (last uint64) {
	live := map[uint64]bool{}
	for satellite := range l.lanes {
		if mandate, stands := l.mandates.Current(giver, satellite); stands {
			live[uint64(mandate)] = true
		}
	}
	for k, value := range l.store.Scan(key(sequencePrefix, uint64(giver)), key(sequencePrefix, uint64(giver)+1)) {
		if live[keyNumber(k, 1)] {
			last = max(last, binary.BigEndian.Uint64(value))
		}
	}
	return last
}

// LastDeed says how far the nation has seen a giver's deeds. For an honest giver, it is the highest
// number seen.
func (l *Ledger) LastDeed(giver int) uint64 { return l.totals.LastDeed[giver] }

// A route is the deeds of one giver and mandate to one receiver. They arrive in the order of their numbers.
type route struct {
	receiver, giver int
	mandate         uint32
}

// InTransit reports whether a deed's receiver has yet to say that it has it.
func (l *Ledger) InTransit(d *escrow.Deed) bool {
	return d.ID.Number > l.heard[route{d.Receiver, d.ID.Giver, d.ID.Mandate}]
}
