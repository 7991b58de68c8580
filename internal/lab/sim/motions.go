package sim

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// someSatellites returns those that a motion names. None means all.
func (w *world) someSatellites() (satellites []int32) {
	if w.chance(0.5) {
		for i := range w.charter.Founders() {
			if i == 0 || w.chance(0.3) {
				satellites = append(satellites, int32(i))
			}
		}
	}
	if len(satellites) == w.charter.Founders() && len(satellites) < len(w.satellites) {
		return nil // which is what that means, and the auditor knows of no founders
	}
	return satellites
}

// revoke puts a mandate to the vote. Later the victim may get the next one, and
// lose that too.
func (w *world) revoke(victim *nation, mandate uint32, satellites []int32) {
	if friend := pick(w, w.nations...); friend != victim && w.chance(0.8) {
		w.conspire(victim, friend)
	}
	motion := &msg.Motion{Kind: msg.Motion_REVOKE, Nation: int32(victim.index), Mandate: mandate, Satellites: satellites}
	if w.chance(0.1) {
		w.collectVotes(motion, w.charter.Majority()-1)
		return
	}
	w.collectVotes(motion, w.charter.Majority()+w.random.IntN(2))
	w.soonMaybe(0.7, func() {
		key := victim.key
		if w.chance(0.7) {
			key = w.newKey()
			late := w.between(0, pick(w, 0, longestVote))
			if late > 0 {
				w.record.KeysAway = append(w.record.KeysAway, record.LateKey{Nation: victim.index, From: w.now, To: w.now + late})
			}
			w.after(late, func() { victim.installKey(mandate+1, key) })
		}
		if w.chance(0.3) {
			satellites = w.someSatellites()
		}
		w.collectVotes(&msg.Motion{
			Kind: msg.Motion_GRANT, Nation: int32(victim.index), Mandate: mandate + 1, Satellites: satellites,
			Key: public(key), Follows: mandate, Adopts: true,
		}, w.charter.Majority()+w.random.IntN(2))
		w.soonMaybe(0.3, func() { w.revoke(victim, mandate+1, satellites) })
	})
}

// changeKey puts a routine change of a nation's key to the vote, and later perhaps another. Where there is a sequence
// of rulings, it may have a rival, which is put under the next number and so ends the series.
func (w *world) changeKey(n *nation, mandate uint32) {
	rivals := uint32(1)
	if sequence.Used(w.charter) && w.chance(0.5) {
		rivals++
	}
	for i := range rivals {
		key := w.newKey()
		n.installKey(mandate+1+i, key)
		w.collectVotes(&msg.Motion{
			Kind: msg.Motion_GRANT, Nation: int32(n.index), Mandate: mandate + 1 + i, Key: public(key),
			Continues: []uint32{escrow.FirstMandate}, Follows: mandate, Adopts: true,
		}, w.charter.Majority())
	}
	if rivals == 1 {
		w.soonMaybe(0.3, func() { w.changeKey(n, mandate+1) })
	}
}

// conspire has a revocation meet deeds. The victim and its friend go on giving and ordering while
// they are cut off from the voters.
func (w *world) conspire(victim, friend *nation) {
	for _, n := range w.nations {
		if n != victim && n != friend {
			w.part(victim, n)
			w.part(friend, n)
		}
	}
	for range 4 {
		w.after(w.between(0, longestVote), func() { victim.giveByHand(friend.index) })
		w.after(w.between(0, longestVote), func() { friend.giveByHand(pick(w, w.nations...).index) })
	}
	for range 15 {
		w.after(w.between(0, longestVote), friend.order)
	}
}

// part cuts the link between two nations for about an hour.
func (w *world) part(a, b *nation) {
	change := func(by int) {
		w.links[a.index][b.index].cut += by
		w.links[b.index][a.index].cut += by
	}
	change(1)
	f := record.Fault{Do: record.CutLink, Nations: []int{a.index, b.index}}
	w.note("cut links", f, min(w.between(hour/2, hour), w.closing-w.now), func() { change(-1) })
}

// longestVote is how long voters take to make up their minds.
const longestVote = hour / 3

func (w *world) soonMaybe(p float64, do func()) {
	if wait := w.between(longestVote, hour); w.chance(p) && w.now+wait+longestVote < w.closing {
		w.after(wait, do)
	}
}

// collectVotes has some nations vote for a motion, its subject last of all.
func (w *world) collectVotes(motion *msg.Motion, votes int) {
	voters := slices.DeleteFunc(w.random.Perm(len(w.nations)), func(i int) bool { return i == int(motion.Nation) })
	for _, voter := range append(voters, int(motion.Nation))[:min(votes, len(w.nations))] {
		w.after(w.between(0, longestVote), func() {
			w.record.Votes = append(w.record.Votes, record.Vote{Motion: motionOf(motion), Voter: voter, Sent: w.now})
			w.nations[voter].vote(motion)
		})
	}
}

// vote tries until the vote is saved.
func (n *nation) vote(motion *msg.Motion) {
	saved := false
	if !n.down {
		ballot, err := n.ledger.Governance().Ballot(motion)
		must(err)
		n.propose(&ledger.Command{Does: &ledger.Command_Vote{Vote: escrow.SignVote(n.accord, ballot, n.key, n.ownVoices()...)}}, func(r ledger.Result) {
			if saved = !errors.Is(r.Err, governance.ErrNoVoice) && !errors.Is(r.Err, ledger.ErrHalted); saved {
				must(r.Err)
			}
		})
	}
	n.after(time.Second, func() {
		if !saved {
			n.vote(motion)
		}
	})
}

// signRulings takes the nation's part in the sequence of rulings.
func (n *nation) signRulings() {
	if next := n.ledger.NextAssent(&n.ballotTimer, n.now.Milliseconds()); next != nil && sequence.Sign(n.accord, next, n.index, n.key, n.ownVoices()...) {
		n.Tally["assents to rulings"]++
		n.propose(&ledger.Command{Does: &ledger.Command_Assent{Assent: next}}, nil)
	}
}

func motionOf(m *msg.Motion) record.Motion {
	motion := record.Motion{Revokes: m.Kind == msg.Motion_REVOKE, Nation: int(m.Nation), Mandate: m.Mandate, Continues: m.Continues, NewLife: m.Life != 0}
	for _, satellite := range m.Satellites {
		motion.Satellites = append(motion.Satellites, int(satellite))
	}
	return motion
}

// ownVoices returns the keys with which the nation endorses its logs and votes.
func (n *nation) ownVoices() (held []ed25519.PrivateKey) {
	for _, public := range n.twin.Mandates().Voices().Ever(n.index) {
		if key := n.keys[string(public)]; key != nil {
			held = append(held, key)
		}
	}
	return held
}

func (n *nation) installKey(mandate uint32, key ed25519.PrivateKey) {
	n.keys[string(public(key))] = key
	for _, c := range n.record.Certificates {
		m := c.Motion
		if !m.Revokes && m.Nation == n.index && m.Mandate == mandate && len(m.Satellites)%n.charter.Founders() == 0 {
			n.record.LateKeys = append(n.record.LateKeys, record.LateKey{Nation: n.index, From: c.Seen, To: n.now})
			n.tell("nation %d: has its new key only now", n.index)
			return
		}
	}
}
