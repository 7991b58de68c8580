package sim

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// countersign answers a plea, once its record is committed.
func (n *nation) countersign(plea *msg.Signed, answer func(signatures [][]byte)) {
	pleaded, bodies, err := witness.OpenPlea(n.ledger.Charter(), n.ledger.Mandates(), plea)
	if err != nil {
		return // it may not have heard of that mandate yet
	}
	panel := n.ledger.Mandates().Panel(int(pleaded.Giver))
	held := slices.IndexFunc(panel.Keys(n.index), func(key ed25519.PublicKey) bool { return n.keys[string(key)] != nil })
	if held < 0 {
		return
	}
	key := n.keys[string(panel.Keys(n.index)[held])]
	sign := func(recorded []bool) {
		signatures := make([][]byte, len(bodies))
		for i, is := range recorded {
			if is {
				signatures[i] = panel.Countersign(key, bodies[i])
			}
		}
		answer(signatures)
		n.deliverCountersignatures(plea, signatures)
	}
	if recorded, more := n.ledger.Witnessed(n.disk, pleaded); more {
		n.propose(&ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}}, func(r ledger.Result) { sign(r.Witnessed) })
	} else {
		sign(recorded)
	}
}

func (n *nation) deliverCountersignatures(plea *msg.Signed, signatures [][]byte) {
	for to, delivery := range control.Deliveries(len(n.nations), plea, signatures) {
		if receiver := n.nations[to]; delivery != nil {
			n.send(n.index, to, receiver.whileUp(func() {
				n.Tally["deliveries by witnesses"]++
				receiver.replicas[0].step(control.OpenDelivery(receiver.ledger.Mandates().Panel(int(delivery.Giver)), n.index, delivery))
			}), nil)
		}
	}
}

// checkOneChain wants no two rivals to get a quorum, even from a giver that has forgotten the first.
func (w *world) checkOneChain(signed *msg.Signed, pleadedUnder uint32) {
	bestInformed := slices.MaxFunc(w.nations, func(a, b *nation) int { return len(a.known()) - len(b.known()) })
	d, err := bestInformed.twin.Book().Parse(signed)
	must(err)
	for _, other := range w.countersigned[d.Slot()] {
		if other.ID.Giver == d.ID.Giver && other.After.Number < d.ID.Number && d.After.Number < other.ID.Number && !bytes.Equal(other.Signed.Body, signed.Body) {
			w.fail("one_chain", "at %v deed %s of %+v has a quorum, and so has its rival %s", w.now, d.ID, d.Slot(), other.ID)
		}
	}
	w.countersigned[d.Slot()] = append(w.countersigned[d.Slot()], d)
	if pleadedUnder != d.ID.Mandate {
		w.Tally["deeds countersigned under a later mandate"]++
	}
}

// hasQuorum reports whether enough of the nation's witnesses are of some kind.
func (n *nation) hasQuorum(is func(witness *nation) bool) bool {
	count := 0
	for _, index := range n.charter.Witnesses(n.index) {
		if is(n.nations[index]) {
			count++
		}
	}
	return count >= n.charter.Quorum()
}

// mayStayPending reports whether a deed of the nation's has a reason to be pending once all is mended.
func (n *nation) mayStayPending(d *escrow.Deed) bool {
	_, live := n.ledger.Mandates().Current(n.index, d.Satellite)
	return d.ID.Giver == n.index && (!live || !n.hasQuorum(func(w *nation) bool {
		stopped := !n.whole(w.index) && (n.marked || w.ledger.Halted() != "")
		// The witness's ledger is on trial too, so its word is not enough.
		opposes := w.ledger.Governance().Opposes(n.index, d.Satellite) && slices.ContainsFunc(n.record.Votes, func(v record.Vote) bool {
			return v.Voter == w.index && v.Motion.Revokes && v.Motion.Nation == n.index &&
				(len(v.Motion.Satellites) == 0 || slices.Contains(v.Motion.Satellites, d.Satellite))
		})
		return !stopped && !opposes
	}))
}

// freedLate reports whether a reinstatement may have brought a deed its quorum too late for the reading of holdings.
func (w *world) freedLate(d *escrow.Deed) bool {
	return w.quorumAt[string(d.Signed.Body)] > w.closing+settling-news &&
		slices.ContainsFunc(w.record.Votes, func(v record.Vote) bool { return !v.Motion.Revokes && v.Motion.Nation == d.ID.Giver })
}

// fetchDeeds asks the giver of each waiting deed for what that rests on, receivers for the deeds that no log has brought,
// and partners for the nation's own that are stuck.
func (n *nation) fetchDeeds() {
	n.checkUnconfirmed()
	lacks := append(n.ledger.Lacking(), n.ledger.Stuck()...)
	for receiver := range n.nations {
		for _, slot := range n.archive().Unseen(receiver, escrow.Slot{}, math.MaxInt) {
			lacks = append(lacks, ledger.Lack{Slot: slot, Giver: receiver})
		}
	}
	slices.SortFunc(lacks, ledger.Lack.Compare)
	lacks = slices.Compact(lacks)
	maps.DeleteFunc(n.lacked, func(lack ledger.Lack, _ bool) bool { return !slices.Contains(lacks, lack) })
	for _, lack := range lacks {
		if !n.lacked[lack] { // its giver's log will most likely bring it
			n.lacked[lack] = true
			continue
		}
		giver, held := n.nations[lack.Giver], n.ledger.HoldsIn(n.ledger.BookWith(n.archive().Reader, lack.Slot), lack.Slot)
		n.send(n.index, giver.index, giver.whileUp(func() {
			fetched := &ledger.Fetched{Deeds: giver.ledger.AnswerFetch(giver.archive().Reader, n.index, lack.Satellite, held)}
			if n == n.treachery.lender { // a liar would not halt on its own rivals
				fetched.Deeds = slices.DeleteFunc(fetched.Deeds, n.twin.HaltsOn)
			}
			if len(fetched.Deeds) == 0 {
				return
			}
			n.send(giver.index, n.index, n.whileUp(func() {
				n.propose(&ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}}, func(r ledger.Result) {
					n.Tally["deeds applied by a fetch"] += r.Applied
				})
			}), nil)
		}), nil)
	}
}
