package ledger

// Package witness keeps the record of the deeds that the nation has countersigned for its partners. This file decides which
// new deeds go into that record, by what only the whole ledger knows: the mandates, its own votes, its room and its life.

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
)

// Witnessed says which of a plea's deeds are in the record, and so may be countersigned, and whether committing
// the command would record any more. The reader is the ledger's store.
func (l *Ledger) Witnessed(r store.Reader, w *witness.Witness) (recorded []bool, news bool) {
	recorded = make([]bool, len(w.Deeds))
	if !l.witnesses(int(w.Giver)) {
		return recorded, false
	}
	for i, d := range w.Deeds {
		var rival bool
		recorded[i], rival = witness.Find(r, w, d)
		news = news || !recorded[i] && !rival && l.mayRecord(r, w, d)
	}
	return recorded, news
}

// witness records what it may of a plea's deeds, and says which are in the record.
func (l *Ledger) witness(w *witness.Witness) (recorded []bool) {
	recorded = make([]bool, len(w.Deeds))
	if !l.witnesses(int(w.Giver)) || !l.timed {
		return recorded
	}
	for i, d := range w.Deeds {
		var rival bool
		if recorded[i], rival = witness.Find(l.store, w, d); recorded[i] || rival || !l.mayRecord(l.store, w, d) {
			continue
		}
		witness.Record(l.store, w, d)
		l.charge(witnessedFor.of(int(w.Giver)), witness.RecordBytes, forToday)
		l.copier.changes()
		recorded[i] = true
	}
	return recorded
}

// witnesses reports whether the nation answers a giver at all. A halted ledger may have lost part of its record.
func (l *Ledger) witnesses(giver int) bool {
	return !l.halted() && slices.Contains(l.charter.Witnesses(giver), l.self)
}

// mayRecord judges a new deed that has no rival.
func (l *Ledger) mayRecord(r store.Reader, w *witness.Witness, d *witness.Pleaded) bool {
	giver, satellite := int(w.Giver), int(d.Satellite)
	mandate, _ := l.mandates.Current(giver, satellite)
	signedPlea := func(key ed25519.PublicKey) bool { return bytes.Equal(key, w.Key) }
	return w.Mandate == mandate && d.Mandate <= mandate && slices.ContainsFunc(l.mandates.Keys(giver, satellite, mandate), signedPlea) &&
		l.signsIn(giver, escrow.Slot{Satellite: satellite, Hour: d.Hour}) && witness.HasRoom(r, w, d)
}

// signsIn reports whether the nation would record any new deed of a giver's in a slot.
func (l *Ledger) signsIn(giver int, slot escrow.Slot) bool {
	_, live := l.mandates.Current(giver, slot.Satellite)
	return live && !l.Governance().Opposes(giver, slot.Satellite) && l.usage.bytes[witnessedFor.of(giver)] < roomsByShare(l.charter, giver)*loanBytesADay &&
		slot.Hour >= max(l.totals.KeptFromHour, l.life.WitnessFromHour(l.charter.HorizonS)) && slot.Hour <= l.horizon()/escrow.HourS+witness.SlackHours
}
