package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func (r *replica) sendWord(a control.Tell) {
	r.after(a.Timeout, func() { r.step(control.Failed{ID: a.ID}) })
	key := r.anyKey(a.Keys)
	if key == nil {
		return
	}
	witness, word := r.nations[a.Word.Witness], r.accord.Sign(key, a.Word)
	r.send(r.index, witness.index, witness.whileUp(func() {
		witness.takeWord(r.index, word, func(yeses *msg.Signed) {
			r.send(witness.index, r.index, func() { r.step(a.Open(r.ledger.Mandates(), yeses)) }, nil)
		})
	}), nil)
}

// takeWord answers a word, once it is committed.
func (n *nation) takeWord(borrower int, signed *msg.Signed, answer func(*msg.Signed)) {
	word, err := ledger.OpenWord(n.charter, n.ledger.Mandates(), borrower, n.index, signed)
	_, voices := n.ledger.Mandates().Voice(n.index)
	key := n.anyKey(voices)
	if err != nil || key == nil {
		return
	}
	reply := func(ledger.Result) { answer(n.accord.Sign(key, n.ledger.Yeses(n.disk, borrower))) }
	switch {
	case n == n.treachery.witness:
		answer(n.accord.Sign(key, n.yesToAll(word)))
	case n.ledger.IsNews(word):
		n.propose(&ledger.Command{Does: &ledger.Command_Word{Word: word}}, reply)
	default:
		reply(ledger.Result{})
	}
}

// anyKey returns the private half of one of some keys, or nil if the nation has none.
func (n *nation) anyKey(keys []ed25519.PublicKey) ed25519.PrivateKey {
	for _, key := range keys {
		if private := n.keys[string(key)]; private != nil {
			return private
		}
	}
	return nil
}

// checkPromises follows every batch. While an order awaits a deed, a quorum of its lender's witnesses must keep
// the earmark, and a lender that has lost the deed must keep off its slot.
func (w *world) checkPromises() {
	for _, borrower := range w.nations {
		for slot, d := range borrower.twin.Awaited() {
			if !w.remembers(borrower) || slot.Hour < borrower.twin.Now()/escrow.HourS {
				continue
			}
			keeping := slices.DeleteFunc(w.charter.Witnesses(int(d.Lender)), func(i int) bool {
				return w.whole(i) && w.nations[i] != w.treachery.witness && !w.nations[i].keepsEarmark(borrower.index, d.Lender, slot)
			})
			// A new life may have an order from before its deed came, and so from before its earmark was released.
			if len(keeping) < w.charter.Quorum() && !(borrower == w.restored && slices.ContainsFunc(w.countersigned[slot], is(d))) {
				w.fail("promises_hold", "at %v nation %d awaits deed %s of %+v, but only %v keep its earmark", w.now, borrower.index, d.ID(), slot, keeping)
			}
			lender := w.nations[d.Lender]
			if w.remembers(lender) && !lender.twin.Uncleared(slot.Satellite, slot.Hour) && slot.Hour >= lender.twin.Now()/escrow.HourS &&
				!slices.ContainsFunc(lender.twin.Book().Deeds(slot.Satellite, slot.Hour), is(d)) {
				w.fail("promises_hold", "at %v nation %d awaits deed %s of %+v, which its lender has lost and may grant", w.now, borrower.index, d.ID(), slot)
			}
			if w.treachery.outdone[string(d.Digest)] {
				w.fail("promises_hold", "at %v nation %d awaits deed %s of %+v, whose quota has gone to another", w.now, borrower.index, d.ID(), slot)
			}
		}
	}
}

// remembers reports whether a nation has lost nothing, or has begun a new life since.
func (w *world) remembers(n *nation) bool {
	return n != w.restored || n.twin.Life().Mandate != 0 && n.twin.Halted() == ""
}

func is(awaited *ledger.Awaited) func(*escrow.Deed) bool {
	return func(d *escrow.Deed) bool { return bytes.Equal(digestOf(d.Signed.Body), awaited.Digest) }
}

func digestOf(body []byte) []byte {
	sum := sha256.Sum256(body)
	return sum[:]
}

func (n *nation) keepsEarmark(borrower int, lender int32, slot escrow.Slot) bool {
	for holder, s := range n.twin.Earmarks() {
		if e := s.Earmark; holder == borrower && e.Lender == lender && int(e.Satellite) == slot.Satellite && e.Hour == slot.Hour {
			return true
		}
	}
	return false
}

// checkNoEarmarks wants a mended Accord to have none left, but those of a nation that has halted.
func (n *nation) checkNoEarmarks() {
	for holder, s := range n.ledger.Earmarks() {
		if n.whole(n.index, holder) {
			n.fail("comes_to_rest", "nation %d still keeps nation %d's earmark %v", n.index, holder, s.Earmark)
		}
	}
}
