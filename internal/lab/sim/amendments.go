package sim

import (
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// FirstAmendmentSeed is the first seed whose nations replace charter keys, in place of revoking mandates.
const FirstAmendmentSeed = 1 << 50

func (w *world) amends() bool {
	return w.Seed >= FirstAmendmentSeed && !w.Physical && (w.Seed>>50 != FirstGiftSeed>>50 || w.Seed%2 == 0)
}

// planAmendments has keys replaced, often two at once, so that ballots split and one text conflicts.
func (w *world) planAmendments() {
	if !w.amends() && !w.gives() {
		return
	}
	for _, n := range w.nations {
		n.joinCouncil()
	}
	if !w.amends() {
		return
	}
	for range w.number(1, 3) {
		at := w.between(opening, w.closing*2/3)
		for range w.number(1, 2) {
			w.after(at, w.replaceKey)
		}
	}
}

func (n *nation) joinCouncil() {
	n.every(time.Second, n.whileUp(n.pollMinutes))
	n.every(time.Second, n.whileUp(n.castOwedVotes))
}

func (w *world) replaceKey() {
	proposer, robbed, key := pick(w, w.nations...), pick(w, w.nations...), w.newKey()
	if robbed.index >= len(proposer.twin.Charter().Nations) {
		proposer = robbed // the other has yet to hear that it is a member
	}
	robbed.keys[string(public(key))] = key
	w.proposeAmendment(&msg.Amendment{
		Subject: &msg.Amendment_ReplaceKey{ReplaceKey: proposer.twin.KeyChange(robbed.index, public(key), proposer.lastDeedOf(robbed))},
	})
}

// proposeAmendment has every nation sign a text, each in its own time.
func (w *world) proposeAmendment(text *msg.Amendment) {
	text.Lapses = w.mission() + amend.LifeS/2
	for _, n := range w.nations {
		w.after(w.between(0, pick(w, time.Second, time.Second, longestVote)), func() { n.sign(text) })
	}
}

// sign tries until the ledger has answered.
func (n *nation) sign(text *msg.Amendment) {
	answered := false
	if !n.down {
		n.propose(control.SignAmendment(n.accord, n.index, n.key, text), func(r ledger.Result) {
			if answered = true; errors.Is(r.Err, amend.ErrConflict) {
				n.Tally["signatures refused for a conflict"]++
			}
		})
	}
	n.after(time.Second, func() {
		if !answered {
			n.sign(text)
		}
	})
}

func (n *nation) pollMinutes() {
	if n.ledger.Council().Ballot(n.index) > 1 {
		n.Tally["seconds in a later ballot"]++
	}
	for _, partner := range n.partners() {
		if partner.down || !n.connected(n.index, partner.index) {
			continue
		}
		if minutes := partner.ledger.Minutes(n.ledger.Charter().Edition()); minutes != nil {
			n.send(partner.index, n.index, n.alive(func() {
				command, err := control.FilterMinutes(func(read func(*ledger.Ledger)) { read(n.ledger) }, minutes)
				if must(err); command != nil {
					n.propose(command, nil)
				}
			}), nil)
		}
	}
}

func (n *nation) castOwedVotes() {
	for _, motion := range n.ledger.OwedMotions() {
		if id := escrow.MotionID(motion); !n.owedSeen[id] {
			if n.owedSeen[id] = true; motion.Kind == msg.Motion_GRANT {
				for _, m := range append(n.impliedBy(motion), motionOf(motion)) {
					n.record.Votes = append(n.record.Votes, record.Vote{Motion: m, Voter: n.index, Sent: n.now})
				}
			}
		}
		heard, _ := control.Heard(n.ledger.Charter(), n.mirror, int(motion.Nation), n.ledger.Now())
		ballot, inventory, err := n.ledger.Ballot(motion, heard)
		must(err)
		for _, command := range append(inventory, &ledger.Command{Does: &ledger.Command_Vote{Vote: n.accord.Sign(n.key, ballot)}}) {
			n.propose(command, nil)
		}
	}
}

// impliedBy returns the revocations that the auditor must be told of for a new key's grant, which ends every earlier
// mandate.
func (w *world) impliedBy(grant *msg.Motion) (revocations []record.Motion) {
	for mandate := uint32(escrow.FirstMandate); mandate < grant.Mandate && w.amends(); mandate++ {
		revocations = append(revocations, record.Motion{Revokes: true, Nation: int(grant.Nation), Mandate: mandate})
	}
	return revocations
}

// followCharter takes up the ledger's edition.
func (n *nation) followCharter() {
	c := n.ledger.Charter()
	n.key = n.keys[string(c.Nations[n.index].Key)]
	n.mirror.Amend(c)
	if c.Edition() > n.record.Charter.Edition() && !n.grows() {
		var err error
		n.record.Charter, err = chartersync.Follow(n.record.Charter, &msg.Changes{Rulings: chartersync.All(c).GetRulings()}, nil)
		must(err)
	}
	if n.pledges != nil {
		n.noteGifts()
	}
}

// checkAmendments checks that all nations have one sequence of rulings, that no ballot is left open, and that no
// replaced key has a mandate.
func (n *nation) checkAmendments() {
	c, first := n.ledger.Charter(), n.nations[0].ledger.Charter()
	if !slices.EqualFunc(c.Rulings, first.Rulings, func(a, b charter.Ruling) bool { return a.Amendment == b.Amendment }) {
		n.fail("one_charter", "nation %d has %d rulings, and nation 0 has %d or others", n.index, c.Edition(), first.Edition())
	}
	if n.restored != nil {
		return // it may have halted, and then publishes no vote
	}
	if n.index == 0 {
		n.Tally["rulings"] += c.Edition()
	}
	if next := n.ledger.NextAssent(true); next != nil {
		n.fail("comes_to_rest", "nation %d is still in ballot %d for edition %d", n.index, next.Ballot, next.Edition)
	}
	for nation := range c.Nations {
		for _, s := range n.satellites {
			mandate, _ := n.ledger.Mandates().Current(nation, s.index)
			if key, _ := n.ledger.Mandates().Key(nation, s.index, mandate); !key.Equal(c.Nations[nation].Key) && n.amends() {
				n.fail("one_charter", "nation %d lets an old key of nation %d command satellite %d", n.index, nation, s.index)
			}
		}
	}
}
