package ledger

// Under ledger 42 a borrower granted on a loan before its deed was countersigned, once the lender's witnesses kept an earmark
// on that slot. No earmark begins any more, but one from then may still stand. The witness then countersigns no deed there
// to any other nation, except those that the borrower lets pass. So the lender can give nobody else what it has promised.
//
// Only the borrower's word ends an earmark. A witness can't tell a borrower that is cut off with an order on the loan from one that
// was refused. This file is the witness's side, and promises.go the borrower's. spec/earmarks.pml is the model.

import (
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
	// MaxEarmarks is the most that one borrower can have on one lender.
	MaxEarmarks = 24
	// MaxPromised bounds the deeds that an earmark lets pass.
	MaxPromised = 16
	// maxWordEarmarks leaves room for those that a borrower's former leaders have left to it.
	maxWordEarmarks = 2 * MaxEarmarks * charter.MostWitnesses
	// MaxWordBytes bounds a word, and its answer.
	MaxWordBytes = maxWordEarmarks * (MaxPromised + 2) * 48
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

// takeWord ends those of a borrower's earmarks that its word leaves out.
func (l *Ledger) takeWord(word *msg.Word) {
	if !l.IsNews(word) {
		return
	}
	borrower, all := int(word.Borrower), &Earmarked{Word: word.Id}
	for _, e := range word.Earmarks {
		if h, stands := l.earmarks.bySource[sourceOf(e)]; stands && h.borrower == borrower {
			all.Earmarks = append(all.Earmarks, &Standing{Earmark: e, Mandate: h.Mandate, Since: h.Since})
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

// Yeses answers the newest word that the nation has committed of a borrower's. It says yes to nothing,
// so a borrower of the last release waits for its deeds too.
func (l *Ledger) Yeses(borrower int) *msg.Yeses {
	return &msg.Yeses{Borrower: int32(borrower), Word: l.earmarks.byBorrower[borrower].GetWord()}
}
