package ledger

// A witness looks at no book. It only sees to it that it never countersigns two rivals: deeds of one giver,
// satellite and hour whose spans of numbers, (after, number], overlap. Two quorums share a witness, so the
// deeds that count form one chain, which is the same for everyone. journal/countersigning.md has the rest.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// These bound the deeds of one plea.
const (
	MaxPleaDeeds = 1024
	MaxPleaBytes = 384 << 10
)

// witnessSlackHours is how far a deed's hour may lie beyond the horizon.
const witnessSlackHours = 24

// recordBytes is what a witness keeps of a deed. That is less than the deed counts for towards its giver's
// own loanBytesADay, so among seven nations only a liar meets that limit here.
const recordBytes = 2*keyBytes + 8 + sha256.Size

// OpenPlea checks a plea's signature and form. It returns the command that records its deeds, and their
// bodies. It needs no ledger, only a copy of its mandates.
func OpenPlea(c *charter.Charter, mandates *escrow.Mandates, signed *msg.Signed) (*Witness, [][]byte, error) {
	const framingBytes = 8
	if len(signed.GetBody()) > MaxPleaBytes+(MaxPleaDeeds+2)*framingBytes {
		return nil, nil, errors.New("the plea is too large")
	}
	book, plea, w := escrow.NewBook(c, mandates), new(msg.Plea), new(Witness)
	err := msg.Accord(c.Fingerprint()).Open(signed, plea, func() (key ed25519.PublicKey, err error) {
		if len(plea.Deeds) == 0 || len(plea.Deeds) > MaxPleaDeeds {
			return nil, fmt.Errorf("a plea has from 1 to %d deeds", MaxPleaDeeds)
		}
		first, err := parsePleaded(book, plea, plea.Deeds[0])
		if err != nil {
			return nil, err
		}
		w.Key, err = mandates.Signer(first.ID.Giver, first.Satellite, plea.Mandate, signed, plea)
		return w.Key, err
	})
	if err != nil {
		return nil, nil, err
	}
	w.Giver, w.Mandate = plea.Giver, plea.Mandate
	for _, body := range plea.Deeds {
		d, err := parsePleaded(book, plea, body)
		if err != nil {
			return nil, nil, err
		}
		digest := sha256.Sum256(body)
		w.Deeds = append(w.Deeds, &Pleaded{
			Satellite: int32(d.Satellite), Hour: d.Hour, Mandate: d.ID.Mandate, After: d.After.Number, Number: d.ID.Number, Digest: digest[:],
			Receiver: int32(d.Receiver),
		})
	}
	return w, plea.Deeds, nil
}

func parsePleaded(book *escrow.Book, plea *msg.Plea, body []byte) (*escrow.Deed, error) {
	if record := new(msg.Deed); len(body) > escrow.MaxDeedBytes || msg.Decode(body, record) != nil || !msg.Canonical(body, record) {
		return nil, fmt.Errorf("%w deed: it is too large, or padded", escrow.ErrMalformed)
	}
	d, err := book.Parse(&msg.Signed{Body: body})
	if err == nil && d.ID.Giver != int(plea.Giver) {
		return nil, fmt.Errorf("deed %s is in the plea of another nation", d.ID)
	}
	return d, err
}

// Witnessed says which of a plea's deeds are in the record, and so may be countersigned, and whether committing
// the command would record any more. The reader is the ledger's store.
func (l *Ledger) Witnessed(r store.Reader, w *Witness) (recorded []bool, news bool) {
	recorded = make([]bool, len(w.Deeds))
	if !l.witnesses(int(w.Giver)) {
		return recorded, false
	}
	for i, d := range w.Deeds {
		var rival bool
		recorded[i], rival = inRecord(r, w, d)
		news = news || !recorded[i] && !rival && l.mayRecord(r, w, d)
	}
	return recorded, news
}

// witness records what it may of a plea's deeds, and says which are in the record.
func (l *Ledger) witness(w *Witness) (recorded []bool) {
	recorded = make([]bool, len(w.Deeds))
	if !l.witnesses(int(w.Giver)) || !l.timed {
		return recorded
	}
	for i, d := range w.Deeds {
		var rival bool
		if recorded[i], rival = inRecord(l.store, w, d); recorded[i] || rival || !l.mayRecord(l.store, w, d) {
			continue
		}
		l.store.Set(d.key(witnessedPrefix, w, d.Number), d.record())
		l.store.Set(d.key(witnessedCountPrefix, w, uint64(d.Mandate)), binary.AppendUvarint(nil, recordedKin(l.store, w, d)+1))
		l.charge(witnessedFor.of(int(w.Giver)), recordBytes, forToday)
		l.copier.changes()
		recorded[i] = true
	}
	return recorded
}

// witnesses reports whether the nation answers a giver at all. A halted ledger may have lost part of its record.
func (l *Ledger) witnesses(giver int) bool {
	return !l.halted() && slices.Contains(l.charter.Witnesses(giver), l.self)
}

func (d *Pleaded) key(prefix byte, w *Witness, last uint64) []byte {
	return key(prefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver), last)
}

func (d *Pleaded) record() []byte {
	return append(binary.BigEndian.AppendUint64(nil, d.After), d.Digest...)
}

// inRecord looks for a deed and its rivals. Recorded spans never overlap, so only the first that ends
// beyond the start of this one's can be either.
func inRecord(r store.Reader, w *Witness, d *Pleaded) (recorded, rival bool) {
	end := key(witnessedPrefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver)+1)
	for _, value := range r.Scan(d.key(witnessedPrefix, w, d.After+1), end) {
		recorded = bytes.Equal(value, d.record())
		return recorded, !recorded && binary.BigEndian.Uint64(value) < d.Number
	}
	return false, false
}

// recordedKin counts the recorded deeds of the same giver, mandate, satellite and hour.
func recordedKin(r store.Reader, w *Witness, d *Pleaded) uint64 {
	value, _ := r.Get(d.key(witnessedCountPrefix, w, uint64(d.Mandate)))
	count, _ := binary.Uvarint(value)
	return count
}

// mayRecord judges a new deed that has no rival.
func (l *Ledger) mayRecord(r store.Reader, w *Witness, d *Pleaded) bool {
	giver, satellite := int(w.Giver), int(d.Satellite)
	mandate, _ := l.mandates.Current(giver, satellite)
	signedPlea := func(key ed25519.PublicKey) bool { return bytes.Equal(key, w.Key) }
	return w.Mandate == mandate && d.Mandate <= mandate && slices.ContainsFunc(l.mandates.Keys(giver, satellite, mandate), signedPlea) &&
		l.signsIn(giver, escrow.Slot{Satellite: satellite, Hour: d.Hour}) && recordedKin(r, w, d) < escrow.MaxDeeds
}

// signsIn reports whether the nation would record any new deed of a giver's in a slot.
func (l *Ledger) signsIn(giver int, slot escrow.Slot) bool {
	_, live := l.mandates.Current(giver, slot.Satellite)
	return live && !l.Opposes(giver, slot.Satellite) && l.usage.bytes[witnessedFor.of(giver)] < roomsByShare(l.charter, giver)*loanBytesADay &&
		slot.Hour >= max(l.totals.KeptFromHour, l.life.WitnessFromHour(l.charter.HorizonS)) && slot.Hour <= l.horizon()/escrow.HourS+witnessSlackHours
}
