package control

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

const (
	// slowestEarmarked is the longest round trip over which an earmark is placed. One holds up the slot's other loans for 1.5 of those.
	slowestEarmarked = 400 * time.Millisecond
	// An answer, or a promised deed, is overdue after promiseWithin and four of its lender's round trips.
	promiseWithin = 250 * time.Millisecond
	// maxPromisedBytes bounds an earmark's promised deeds, which go into the proposal of each grant on them.
	maxPromisedBytes = 4 << 10
)

// A holder has lenders' witnesses keep earmarks for the loans that orders wait for, so that those can be granted as soon as
// the deeds are promised. journal/earmarks.md has the rules.
//
// It is the one part of the controller that a promise rests on, since no release is committed. It must keep an earmark for as
// long as a proposal on it may commit, or an order awaits its deeds. When in doubt it commits a new epoch, which fences all its proposals.
type holder struct {
	epoch     *msg.WordID // nil until one is committed
	beginning ID          // the proposal of one
	retryAt   time.Duration

	earmarks map[lending.Source]*earmark
	words    words
}

// An earmark is in every word to its witnesses, from the one with the number since until it is deleted. So their yeses stay good.
type earmark struct {
	since, after uint64
	witnesses    []int
	answers      map[int]*msg.Yes // by witness; nil for a no
	answerBy     time.Duration    // for the last ask

	chain    []promised // the lender's next deeds in the slot, as far as they don't count yet
	usable   bool       // orders may be granted on those
	spoiled  bool       // it will never be usable again
	proposed bool       // the settlement that is under way may rest on it
}

type promised struct {
	*escrow.Deed
	digest []byte
	due    time.Duration
}

func newHolder(nations int) holder {
	return holder{earmarks: map[lending.Source]*earmark{}, words: newWords(nations)}
}

func (s *step) overdueFrom(lender int) time.Duration {
	return s.now + promiseWithin + 4*s.Partners[lender].RoundTrip
}

// yesesNeeded is one more than a quorum, so that a promised deed still gets its own if a witness is then lost.
func (s *step) yesesNeeded() int { return s.Ledger.Charter().Quorum() + 1 }

// open goes with an ask for a loan that a desk waits for.
func (h *holder) open(s *step, from lending.Source) {
	if e := h.earmarks[from]; e != nil {
		e.answerBy = s.overdueFrom(from.Lender)
		return
	}
	lagging := h.words.lagging(s.now)
	unfit := func(nation int) bool {
		partner := s.Partners[nation]
		return lagging.Has(nation) ||
			nation != s.Ledger.Nation() && (partner.State != health.Up || partner.RoundTrip > slowestEarmarked || s.Ledger.Reads(nation) < ledger.EarmarksWire)
	}
	witnesses := slices.DeleteFunc(s.Ledger.Charter().Witnesses(from.Lender), unfit)
	if h.epoch == nil || unfit(from.Lender) || len(witnesses) < s.yesesNeeded() || !h.hasRoomAt(s, from.Lender) {
		return
	}
	h.earmarks[from] = &earmark{
		since: h.words.number + 1, after: newestOf(s.Ledger, from), witnesses: witnesses, answers: map[int]*msg.Yes{}, answerBy: s.overdueFrom(from.Lender),
	}
	h.words.mustTell(witnesses)
}

// hasRoomAt reports whether a lender may have another earmark. It gets none while an order awaits an overdue deed of its, or
// a liar could spoil order after order.
func (h *holder) hasRoomAt(s *step, lender int) bool {
	for slot, d := range s.Ledger.Awaited() {
		if e := h.earmarks[lending.Source{Lender: lender, Slot: slot}]; int(d.Lender) == lender && (e == nil || e.spoiled) {
			return false
		}
	}
	standing := 0
	for from := range h.earmarks {
		if from.Lender == lender {
			standing++
		}
	}
	return standing < ledger.MaxEarmarks
}

// newestOf returns the number of a lender's newest deed in a slot that the book honours, or 0.
func newestOf(l *ledger.Ledger, from lending.Source) uint64 {
	for _, id := range l.Book().Newest(from.Slot) {
		if id.Giver == from.Lender {
			return id.Number
		}
	}
	return 0
}

// extend adds an answer's promised deeds to their earmarks' chains. Each must fit behind all that the nation may have granted on,
// since witnesses will be told to let it pass. arrived has the countersigned deeds that are on their way into the ledger.
func (h *holder) extend(s *step, deeds, arrived []*escrow.Deed) {
	for _, d := range deeds {
		from := lending.Source{Lender: d.ID.Giver, Slot: d.Slot()}
		e := h.earmarks[from]
		if e == nil || e.spoiled || d.ID.Number <= newestOf(s.Ledger, from) || len(e.chain) > 0 && d.ID.Number <= e.chain[len(e.chain)-1].ID.Number {
			continue
		}
		digest := sha256.Sum256(d.Signed.Body)
		longer := append(e.chain, promised{d, digest[:], s.overdueFrom(from.Lender)})
		if e.spoiled = !fits(s.Ledger.Book(), arrived, longer); !e.spoiled {
			e.chain = longer
		}
	}
}

func fits(book *escrow.Book, arrived []*escrow.Deed, chain []promised) bool {
	trial, bytes := book.Trial(), 0
	for _, d := range arrived {
		if d.Slot() == chain[0].Slot() {
			_ = trial.Add(d) // it matters only if the chain rests on it
		}
	}
	for _, d := range chain {
		if bytes += len(d.Signed.Body); trial.Add(d.Deed) != nil {
			return false
		}
	}
	return len(chain) <= ledger.MaxPromised && bytes <= maxPromisedBytes
}

// review begins a tick, and judges the earmarks afresh.
func (h *holder) review(s *step) {
	if h.epoch != nil && !s.Ledger.InEpoch(h.epoch) {
		h.forget()
	}
	c := s.Ledger.Charter()
	if h.epoch == nil && h.beginning == 0 && len(c.Nations) > s.yesesNeeded() && s.Ledger.Ready() == nil && s.due(h.retryAt) {
		h.beginning, h.retryAt = s.propose(&ledger.Command{Does: &ledger.Command_NewEpoch{NewEpoch: true}}), s.now+retryEvery
	}
	for from, e := range h.earmarks {
		for newest := newestOf(s.Ledger, from); len(e.chain) > 0 && e.chain[0].ID.Number <= newest; e.chain = e.chain[1:] {
			counts := s.Ledger.Book().Find(from.Slot, e.chain[0].ID)
			e.spoiled = e.spoiled || counts == nil || !bytes.Equal(counts.Signed.Body, e.chain[0].Signed.Body)
		}
		noes := len(slices.DeleteFunc(slices.Clone(e.witnesses), func(witness int) bool { yes, said := e.answers[witness]; return !said || yes != nil }))
		e.spoiled = e.spoiled || len(e.witnesses)-noes < s.yesesNeeded() || len(e.chain) > 0 && s.due(e.chain[0].due)
		e.usable = !e.spoiled && len(e.chain) > 0 && e.goodYeses(s.Ledger.Mandates().Roll(from.Lender)) >= s.yesesNeeded()
	}
}

// goodYeses counts the witnesses that had countersigned nothing in the slot but the chain, and what counts before it. A
// yes under another mandate shows nothing, since the witness may have cleared the slot for a ledger that never made the promise.
func (e *earmark) goodYeses(roll []byte) (good int) {
	counted := e.chain[0].After.Number
	unknown := func(r *msg.Listed) bool {
		return r.Number > counted && !slices.ContainsFunc(e.chain, func(d promised) bool { return bytes.Equal(d.digest, r.Digest) })
	}
	for _, yes := range e.answers {
		if yes != nil && bytes.Equal(yes.Roll, roll) && yes.After <= counted && !slices.ContainsFunc(yes.Recorded, unknown) &&
			!slices.ContainsFunc(e.chain, func(d promised) bool { return d.ID.Mandate != yes.Mandate }) {
			good++
		}
	}
	return good
}

// forget drops the epoch, and all its yeses. No word is sent until the next is committed, and so nothing is released.
func (h *holder) forget() {
	clear(h.earmarks)
	h.epoch, h.words = nil, newWords(len(h.words.witnesses))
}

// grantsOn reports whether orders may be granted on a promised deed.
func (h *holder) grantsOn(d *escrow.Deed) bool {
	e := h.earmarks[lending.Source{Lender: d.ID.Giver, Slot: d.Slot()}]
	return e != nil && e.usable && slices.ContainsFunc(e.chain, func(p promised) bool { return p.ID == d.ID })
}

// reviewEarmarks returns the deeds to plan with as the nation's own: those that have arrived, and the promised ones that are as good.
func (b *broker) reviewEarmarks(s *step) []*escrow.Deed {
	b.holder.review(s)
	usable := slices.Clip(b.arrived)
	for _, p := range b.asks.promises {
		if p.earmarked != b.holder.grantsOn(p.Deed) {
			p.earmarked, b.changed[p.Satellite] = !p.earmarked, true
			b.asks.requote(s, p.source())
		}
		if p.earmarked {
			usable = append(usable, p.Deed)
		}
	}
	return usable
}

// propose returns the promised deeds on which a booking's grant may rest, or nil. Their earmarks are kept until settled is called.
func (h *holder) propose(booking lending.Booking) *ledger.Promised {
	var bodies [][]byte
	for _, slot := range booking.Slots() {
		for lender := 0; lender < len(h.words.witnesses) && len(h.earmarks) > 0; lender++ {
			if e := h.earmarks[lending.Source{Lender: lender, Slot: slot}]; e != nil && e.usable {
				e.proposed = true
				for _, d := range e.chain {
					bodies = append(bodies, d.Signed.Body)
				}
			}
		}
	}
	if bodies == nil {
		return nil
	}
	return &ledger.Promised{Under: h.epoch, Deeds: bodies}
}

// settled ends a settlement. One that is not known to be committed may be yet.
func (h *holder) settled(committed bool) {
	for _, e := range h.earmarks {
		if e.proposed && !committed {
			h.forget()
			return
		}
		e.proposed = false
	}
}

func (h *holder) note(s *step, event Event) {
	switch e := event.(type) {
	case Told:
		h.told(e.ID, e.Yeses)
	case Committed:
		if e.ID == h.beginning {
			h.beginning, h.epoch = 0, e.Results[0].Epoch
		} else if len(e.Results) > 0 {
			h.told(e.ID, e.Results[0].Yeses)
		}
	case Failed:
		if h.words.failed(s, e.ID); e.ID == h.beginning {
			h.beginning = 0
		}
	}
}

// told keeps a witness's first answer on each earmark.
func (h *holder) told(id ID, said *msg.Yeses) {
	word := h.words.answered(id)
	if word == nil {
		return
	}
	number, yeses := word.Id.Number, map[lending.Source]*msg.Yes{}
	if newest := said.GetWord(); newest.GetVoice() == word.Id.Voice && newest.GetEpoch() == word.Id.Epoch && newest.Number >= number {
		number = newest.Number
		for _, yes := range said.Yeses {
			yeses[lending.Source{Lender: int(yes.Lender), Slot: escrow.Slot{Satellite: int(yes.Satellite), Hour: yes.Hour}}] = yes
		}
	}
	for from, e := range h.earmarks {
		if _, again := e.answers[int(word.Witness)]; !again && e.since <= number && slices.Contains(e.witnesses, int(word.Witness)) {
			e.answers[int(word.Witness)] = yeses[from]
		}
	}
}

// send ends a tick. It releases the earmarks that are of no more use, and tells each witness what has changed.
func (h *holder) send(s *step, a *asks) {
	if h.epoch == nil {
		return
	}
	self, listed := s.Ledger.Nation(), map[lending.Source]listing{}
	for slot, d := range s.Ledger.Awaited() {
		from := lending.Source{Lender: int(d.Lender), Slot: slot}
		if listed[from].Earmark == nil {
			listed[from] = listing{new(msg.Earmark), s.Ledger.Charter().Witnesses(from.Lender)}
		}
		if int(d.Receiver) != self {
			listed[from].pass(d.Digest)
		}
	}
	for from, e := range h.earmarks {
		asking := slices.ContainsFunc(a.loans[from.Satellite], func(ln *loan) bool { return ln.Source == from && ln.kind == awaited }) && !s.due(e.answerBy)
		useful := !e.spoiled && (asking || slices.ContainsFunc(e.chain, func(d promised) bool { return d.Receiver == self }))
		if !useful && !e.proposed && listed[from].Earmark == nil {
			delete(h.earmarks, from)
			continue
		}
		listed[from] = listing{&msg.Earmark{Open: true, After: e.after}, e.witnesses}
		for _, d := range e.chain {
			if d.Receiver != self {
				listed[from].pass(d.digest)
			}
		}
	}
	h.words.send(s, h.epoch, listed)
}
