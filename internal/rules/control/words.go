package control

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// wordsAtOnce may be under way to one witness. That is fewer than it serves at once.
const wordsAtOnce = 24

// Tell signs a word with any one of some keys, and brings it to its witness.
type Tell struct {
	ID      ID
	Word    *msg.Word
	Keys    []ed25519.PublicKey
	Timeout time.Duration
}

// Told ends a Tell.
type Told struct {
	ID    ID
	Yeses *msg.Yeses
}

func (Tell) action() {}
func (Told) event()  {}

// Open checks a witness's answer.
func (t Tell) Open(mandates *escrow.Mandates, signed *msg.Signed) Event {
	yeses := new(msg.Yeses)
	if len(signed.GetBody()) > ledger.MaxWordBytes {
		return Failed{t.ID}
	}
	if _, err := mandates.OpenVoiced(int(t.Word.Witness), signed, yeses); err != nil || yeses.Borrower != t.Word.Borrower {
		return Failed{t.ID}
	}
	return Told{t.ID, yeses}
}

// words sees to it that each witness has the holder's present list of earmarks, within one epoch. The first word
// goes to every nation, since a former leader may have left earmarks with any.
type words struct {
	number    uint64      // of the last
	witnesses []wordCalls // by nation
	sent      map[ID]*msg.Word
}

type wordCalls struct {
	last     *msg.Word // nil if it has failed, or a new one is due anyway
	underWay int
	failing  bool
	retryAt  time.Duration
}

// A listing is an earmark as words have it, and the witnesses that are to keep it.
type listing struct {
	*msg.Earmark
	witnesses []int
}

func (l listing) pass(digest []byte) {
	if len(l.Passes) < ledger.MaxPromised && !slices.ContainsFunc(l.Passes, func(other []byte) bool { return bytes.Equal(other, digest) }) {
		l.Passes = append(l.Passes, digest)
	}
}

func newWords(nations int) words {
	return words{witnesses: make([]wordCalls, nations), sent: map[ID]*msg.Word{}}
}

func (w *words) send(s *step, epoch *msg.WordID, listed map[lending.Source]listing) {
	lists, self := map[int][]*msg.Earmark{}, s.Ledger.Nation()
	for _, from := range slices.SortedFunc(maps.Keys(listed), lending.Source.Compare) {
		l := listed[from]
		l.Lender, l.Satellite, l.Hour = int32(from.Lender), int32(from.Satellite), from.Hour
		for _, witness := range l.witnesses {
			lists[witness] = append(lists[witness], l.Earmark)
		}
	}
	for witness := range w.witnesses {
		calls := &w.witnesses[witness]
		if witness != self && s.Partners[witness].State == health.Down {
			calls.last = nil // it may come back with an older ledger
			continue
		}
		if calls.last != nil && slices.EqualFunc(calls.last.Earmarks, lists[witness], sameEarmark) ||
			s.Ledger.Reads(witness) < ledger.EarmarksWire ||
			calls.underWay == wordsAtOnce || calls.failing && (calls.underWay > 0 || !s.due(calls.retryAt)) {
			continue
		}
		w.number++
		calls.underWay++
		calls.last = &msg.Word{
			Borrower: int32(self), Witness: int32(witness), Id: &msg.WordID{Voice: epoch.Voice, Epoch: epoch.Epoch, Number: w.number}, Earmarks: lists[witness],
		}
		if witness == self {
			w.sent[s.propose(&ledger.Command{Does: &ledger.Command_Word{Word: calls.last}})] = calls.last
			continue
		}
		_, keys := s.Ledger.Mandates().Voice(self)
		tell := Tell{s.newID(), calls.last, keys, health.CallTimeout(s.Partners[witness].RoundTrip)}
		w.sent[tell.ID] = tell.Word
		s.do(tell)
	}
}

func sameEarmark(a, b *msg.Earmark) bool {
	return a.Lender == b.Lender && a.Satellite == b.Satellite && a.Hour == b.Hour && slices.EqualFunc(a.Passes, b.Passes, bytes.Equal)
}

// answered returns the word that an action brought, or nil if it is no such action.
func (w *words) answered(id ID) *msg.Word {
	word := w.sent[id]
	if word != nil {
		delete(w.sent, id)
		calls := &w.witnesses[word.Witness]
		calls.underWay, calls.failing = calls.underWay-1, false
	}
	return word
}

func (w *words) failed(s *step, id ID) {
	if word := w.answered(id); word != nil {
		calls := &w.witnesses[word.Witness]
		if calls.failing, calls.retryAt = true, s.now+retryEvery/2; calls.last == word {
			calls.last = nil
		}
	}
}
