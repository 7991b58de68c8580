package sim

import (
	"crypto/ed25519"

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
	word, err := ledger.OpenWord(n.ledger.Charter(), n.ledger.Mandates(), borrower, n.index, signed)
	_, voices := n.ledger.Mandates().Voice(n.index)
	key := n.anyKey(voices)
	if err != nil || key == nil {
		return
	}
	reply := func(ledger.Result) { answer(n.accord.Sign(key, n.ledger.Yeses(borrower))) }
	if n.ledger.IsNews(word) {
		n.propose(&ledger.Command{Does: &ledger.Command_Word{Word: word}}, reply)
	} else {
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

// checkPromises follows every batch. No order may rest on a deed that doesn't count yet, and no earmark may stand.
func (n *nation) checkPromises() {
	if n.twin.OrdersOnPromises() > 0 {
		n.fail("promises_hold", "at %v nation %d has an order that awaits a deed", n.now, n.index)
	}
	for holder, s := range n.twin.Earmarks() {
		n.fail("promises_hold", "at %v nation %d keeps nation %d's earmark %v", n.now, n.index, holder, s.Earmark)
	}
}

// checkCredits wants a nation's book to have no deed of a slot whose rival counts.
func (n *nation) checkCredits(slot escrow.Slot) {
	for _, d := range n.twin.Book().Deeds(slot.Satellite, slot.Hour) {
		if d.Receiver == n.index && n.treachery.outdone[string(d.Signed.Body)] {
			n.fail("promises_hold", "at %v nation %d is credited with deed %s of %+v, whose quota has gone to another", n.now, n.index, d.ID, slot)
		}
	}
}
