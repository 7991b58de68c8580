package ledger

// A borrower can grant on a loan after one round trip, before its deed is countersigned. As it asks, it has the lender's
// witnesses keep an earmark on that slot. While that stands they countersign no deed there to any other nation, except those
// that the borrower lets pass. Two quorums share an honest witness, so the lender can give nobody else what it has promised.
//
// Only the borrower's word ends an earmark. A witness can't tell a borrower that is cut off with an order on the loan from one that
// was refused. This file is the witness's side, and promises.go the borrower's. spec/earmarks.pml is the model.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// EarmarksWire is the first wire version that has earmarks.
	EarmarksWire = 12
	// MaxEarmarks bounds those of one borrower on one lender, and so the slots in which a liar can stop its loans.
	MaxEarmarks = 24
	// MaxPromised bounds the deeds that an earmark lets pass, and those that a yes lists.
	MaxPromised = 16
	// maxWordEarmarks leaves room for those that a borrower's former leaders have left to it.
	maxWordEarmarks = 2 * MaxEarmarks * charter.MostWitnesses
	// MaxWordBytes bounds a word, and its answer.
	MaxWordBytes = maxWordEarmarks * (MaxPromised + 2) * 48
	// earmarkBytes is what the beginning of one adds to the log of changes. A borrower may add loanBytesADay of that.
	earmarkBytes = 3 * keyBytes
)

// A source is one slot of one lender.
type source struct {
	lender int
	escrow.Slot
}

func sourceOf(e *msg.Earmark) source {
	return source{int(e.Lender), escrow.Slot{Satellite: int(e.Satellite), Hour: e.Hour}}
}

// earmarks are those that the nation keeps as a witness.
type earmarks struct {
	byBorrower []*Earmarked
	bySource   map[source]held
}

type held struct {
	*Standing
	borrower int
}

func loadEarmarks(r store.Reader, nations int) *earmarks {
	e := &earmarks{make([]*Earmarked, nations), map[source]held{}}
	for k, value := range scan(r, earmarkPrefix) {
		e.index(int(keyNumber(k, 0)), decode(value, new(Earmarked)))
	}
	return e
}

func (e *earmarks) index(borrower int, all *Earmarked) {
	for _, s := range e.byBorrower[borrower].GetEarmarks() {
		delete(e.bySource, sourceOf(s.Earmark))
	}
	e.byBorrower[borrower] = all
	for _, s := range all.Earmarks {
		e.bySource[sourceOf(s.Earmark)] = held{s, borrower}
	}
}

func (e *earmarks) save(s store.Store, borrower int, all *Earmarked) {
	e.index(borrower, all)
	s.Set(key(earmarkPrefix, uint64(borrower)), msg.Encode(all))
}

func (e *earmarks) forget(s store.Store, beforeHour int64) {
	past := func(s *Standing) bool { return s.Earmark.Hour < beforeHour }
	for borrower, all := range e.byBorrower {
		if slices.ContainsFunc(all.GetEarmarks(), past) {
			e.save(s, borrower, &Earmarked{Word: all.Word, Earmarks: slices.DeleteFunc(slices.Clone(all.Earmarks), past)})
		}
	}
}

// holder returns the nation whose earmark bars a deed, or Nobody.
func (e *earmarks) holder(giver int32, d *Pleaded) int {
	h, stands := e.bySource[source{int(giver), escrow.Slot{Satellite: int(d.Satellite), Hour: d.Hour}}]
	if !stands || h.borrower == int(d.Receiver) || hasKey(h.Earmark.Passes, d.Digest) {
		return escrow.Nobody
	}
	return h.borrower
}

// Holders returns, for each deed of a plea, the nation whose earmark keeps it out of the record, or Nobody. It is nil if there is none.
func (l *Ledger) Holders(w *Witness, recorded []bool) (holders []int32) {
	for i, d := range w.Deeds {
		if holder := l.earmarks.holder(w.Giver, d); holder != escrow.Nobody && !recorded[i] {
			if holders == nil {
				holders = slices.Repeat([]int32{escrow.Nobody}, len(w.Deeds))
			}
			holders[i] = int32(holder)
		}
	}
	return holders
}

// Contested reports whether the nation keeps another's earmark on a lender's slot, and so knows that a loan there would be slow.
func (l *Ledger) Contested(lender int, slot escrow.Slot) bool {
	h, stands := l.earmarks.bySource[source{lender, slot}]
	return stands && h.borrower != l.self
}

// Earmarks yields those that the nation keeps as a witness, each with its borrower. The caller must not change them.
func (l *Ledger) Earmarks() iter.Seq2[int, *Standing] {
	return func(yield func(int, *Standing) bool) {
		for borrower, all := range l.earmarks.byBorrower {
			for _, s := range all.GetEarmarks() {
				if !yield(borrower, s) {
					return
				}
			}
		}
	}
}

// OpenWord checks the signature and form of a word to a witness. It needs no ledger, only a copy of its mandates.
func OpenWord(c *charter.Charter, mandates *escrow.Mandates, borrower, witness int, signed *msg.Signed) (*msg.Word, error) {
	word := new(msg.Word)
	if len(signed.GetBody()) > MaxWordBytes {
		return nil, errors.New("the word is too large")
	}
	voice, err := mandates.OpenVoiced(borrower, signed, word)
	switch {
	case err != nil:
		return nil, err
	case int(word.Borrower) != borrower || int(word.Witness) != witness || word.Id == nil || word.Id.Voice != voice:
		return nil, errors.New("the word is from another nation or key, or for another witness")
	case len(word.Earmarks) > maxWordEarmarks || !msg.Canonical(signed.Body, word):
		return nil, errors.New("the word has too many earmarks, or is padded")
	}
	last := source{lender: escrow.Nobody}
	for _, e := range word.Earmarks {
		from := sourceOf(e)
		if from.lender < 0 || from.lender >= len(c.Nations) || from.Satellite < 0 || from.Satellite >= len(c.Satellites) ||
			cmp.Or(cmp.Compare(from.Hour, last.Hour), from.Satellite-last.Satellite, from.lender-last.lender) <= 0 ||
			len(e.Passes) > MaxPromised || slices.ContainsFunc(e.Passes, func(digest []byte) bool { return len(digest) != sha256.Size }) {
			return nil, errors.New("an earmark is malformed, or out of order")
		}
		last = from
	}
	return word, nil
}

// IsNews reports whether a word is newer than the last that the nation has committed of its borrower's.
func (l *Ledger) IsNews(word *msg.Word) bool {
	voice, _ := l.mandates.Voice(int(word.Borrower))
	last := l.earmarks.byBorrower[word.Borrower].GetWord()
	return word.Id.Voice == voice &&
		(last.GetVoice() != voice || cmp.Or(cmp.Compare(word.Id.Epoch, last.GetEpoch()), cmp.Compare(word.Id.Number, last.GetNumber())) > 0)
}

// takeWord replaces a borrower's earmarks by those of its word, as far as they stand already or may begin.
func (l *Ledger) takeWord(word *msg.Word) {
	if !l.IsNews(word) {
		return
	}
	borrower, all, counts := int(word.Borrower), &Earmarked{Word: word.Id}, map[int32]int{}
	var fresh []*msg.Earmark
	for _, e := range word.Earmarks {
		if h, stands := l.earmarks.bySource[sourceOf(e)]; stands && h.borrower == borrower {
			all.Earmarks = append(all.Earmarks, &Standing{Earmark: e, Mandate: h.Mandate, Since: h.Since})
			counts[e.Lender]++
		} else if !stands && e.Open {
			fresh = append(fresh, e)
		}
	}
	for _, e := range fresh {
		if from := sourceOf(e); counts[e.Lender] < MaxEarmarks && l.mayEarmark(borrower, from) {
			mandate, _ := l.mandates.Current(from.lender, from.Satellite)
			all.Earmarks = append(all.Earmarks, &Standing{Earmark: e, Mandate: mandate, Since: l.Now()})
			counts[e.Lender]++
			l.copier.changes()
			l.charge(earmarkedBy.of(borrower), earmarkBytes, forToday)
		}
	}
	before := l.earmarks.byBorrower[borrower].GetEarmarks()
	l.earmarks.save(l.store, borrower, all)

	var freed []int32 // lenders that this may have cleared a slot for
	for _, s := range before {
		if _, stands := l.earmarks.bySource[sourceOf(s.Earmark)]; !stands && l.outlivesMandate(s) {
			freed = including(freed, int(s.Earmark.Lender))
		}
	}
	for _, lender := range freed {
		l.testify(int(lender))
	}
}

// outlivesMandate reports whether a ruling has ended the lender's mandate since an earmark began. Its borrower may then
// have a promise of which the lender's present ledger knows nothing.
func (l *Ledger) outlivesMandate(s *Standing) bool {
	return s.Mandate < l.mandates.Floor(int(s.Earmark.Lender), int(s.Earmark.Satellite))
}

func (l *Ledger) mayEarmark(borrower int, from source) bool {
	_, live := l.mandates.Current(borrower, from.Satellite)
	return l.timed && live && from.lender != borrower && l.witnesses(from.lender) && l.signsIn(from.lender, from.Slot) &&
		l.Reads(from.lender) >= EarmarksWire && !slices.Contains(l.Terms(from.lender).RefusedPartners, int32(borrower)) &&
		l.usage.bytes[earmarkedBy.of(borrower)] < loanBytesADay
}

// Yeses answers the newest word that the nation has committed of a borrower's. The reader is the ledger's store.
func (l *Ledger) Yeses(r store.Reader, borrower int) *msg.Yeses {
	all := l.earmarks.byBorrower[borrower]
	yeses := &msg.Yeses{Borrower: int32(borrower), Word: all.GetWord()}
	for _, s := range all.GetEarmarks() {
		e, from := s.Earmark, sourceOf(s.Earmark)
		if !e.Open || !l.witnesses(from.lender) || !l.signsIn(from.lender, from.Slot) {
			continue
		}
		yes := &msg.Yes{Lender: e.Lender, Satellite: e.Satellite, Hour: e.Hour, Mandate: s.Mandate, Roll: l.mandates.Roll(from.lender), After: e.After}
		record := []uint64{uint64(e.Hour), uint64(e.Satellite), uint64(e.Lender)}
		for k, value := range r.Scan(key(witnessedPrefix, append(record, e.After+1)...), store.PrefixEnd(key(witnessedPrefix, record...))) {
			if len(yes.Recorded) == MaxPromised {
				yes.After, yes.Recorded = yes.Recorded[0].Number, yes.Recorded[1:]
			}
			yes.Recorded = append(yes.Recorded, &msg.Listed{Number: keyNumber(k, 3), Digest: bytes.Clone(value[len(value)-sha256.Size:])})
		}
		yeses.Yeses = append(yeses.Yeses, yes)
	}
	return yeses
}
