package control

import (
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// A holder winds up the earmarks that the nation placed under ledger 42 (ledger/earmarks.go). It has witnesses keep
// those of the orders that still await a deed, and release all others. It places none.
type holder struct {
	epoch     *msg.WordID // nil until one is committed
	beginning ID          // the proposal of one
	retryAt   time.Duration
	words     words
}

func newHolder(nations int) holder { return holder{words: newWords(nations)} }

func (h *holder) note(s *step, event Event) {
	switch e := event.(type) {
	case Told:
		h.words.answered(e.ID)
	case Committed:
		if h.words.answered(e.ID); e.ID == h.beginning {
			h.beginning, h.epoch = 0, e.Results[0].Epoch
		}
	case Failed:
		if h.words.failed(s, e.ID); e.ID == h.beginning {
			h.beginning = 0
		}
	}
}

// tick tells each witness what has changed. It first commits an epoch, so that its words outrank all former leaders'.
func (h *holder) tick(s *step) {
	c := s.Ledger.Charter()
	if h.epoch != nil && !s.Ledger.InEpoch(h.epoch) {
		*h = newHolder(len(c.Nations))
	}
	if h.epoch == nil {
		// An earmark took one witness more than a quorum, so a smaller Accord has none.
		if h.beginning == 0 && len(c.Nations) > c.Quorum()+1 && s.Ledger.Ready() == nil && s.due(h.retryAt) {
			h.beginning, h.retryAt = s.propose(&ledger.Command{Does: &ledger.Command_NewEpoch{NewEpoch: true}}), s.now+retryEvery
		}
		return
	}
	listed := map[lending.Source]listing{}
	for slot, d := range s.Ledger.Awaited() {
		from := lending.Source{Lender: int(d.Lender), Slot: slot}
		if listed[from].Earmark == nil {
			listed[from] = listing{new(msg.Earmark), c.Witnesses(from.Lender)}
		}
		if int(d.Receiver) != s.Ledger.Nation() {
			listed[from].pass(d.Digest)
		}
	}
	h.words.send(s, h.epoch, listed)
}
