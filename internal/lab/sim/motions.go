package sim

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// someSatellites returns those that a motion names. None means all.
func (w *world) someSatellites() (satellites []int32) {
	if w.chance(0.5) {
		for i := range w.satellites {
			if i == 0 || w.chance(0.3) {
				satellites = append(satellites, int32(i))
			}
		}
	}
	return satellites
}

// revoke puts a mandate to the vote. Later the victim may get the next one, and
// lose that too.
func (w *world) revoke(victim *nation, mandate uint32, satellites []int32) {
	if friend := pick(w, w.nations...); friend != victim && w.chance(0.8) {
		w.hideDeeds(victim, friend)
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
			w.after(w.between(0, pick(w, 0, longestVote)), func() { victim.keys[string(public(key))] = key }) // it may be late
		}
		if w.chance(0.3) {
			satellites = w.someSatellites()
		}
		w.collectVotes(&msg.Motion{
			Kind: msg.Motion_GRANT, Nation: int32(victim.index), Mandate: mandate + 1, Satellites: satellites,
			Key: public(key), DebitsStandTo: pick(w, w.nations...).lastDeedOf(victim),
		}, w.charter.Majority()+w.random.IntN(2))
		w.soonMaybe(0.3, func() { w.revoke(victim, mandate+1, satellites) })
	})
}

// hideDeeds hides a victim's deeds from the voters. Its friend takes them, orders on them and passes them on.
func (w *world) hideDeeds(victim, friend *nation) {
	for _, n := range w.nations {
		if n != victim && n != friend {
			w.cutPair(victim, n)
			w.cutPair(friend, n)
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

// cutPair cuts the link between two nations for about an hour.
func (w *world) cutPair(a, b *nation) {
	w.cutLink(a.index, b.index, false, min(w.between(hour/2, hour), w.closing-w.now))
}

// longestVote is how long voters take to make up their minds.
const longestVote = hour / 3

func (w *world) soonMaybe(p float64, do func()) {
	if wait := w.between(longestVote, hour); w.chance(p) && w.now+wait+longestVote < w.closing {
		w.after(wait, do)
	}
}

// collectVotes has some nations vote for a motion. The nation that it is about is chosen last.
func (w *world) collectVotes(motion *msg.Motion, votes int) {
	voters := slices.DeleteFunc(w.random.Perm(len(w.nations)), func(i int) bool { return i == int(motion.Nation) })
	for _, voter := range append(voters, int(motion.Nation))[:min(votes, len(w.nations))] {
		w.after(w.between(0, longestVote), func() { w.nations[voter].cast(motion) })
	}
}

func (n *nation) cast(motion *msg.Motion) {
	n.record.Votes = append(n.record.Votes, record.Vote{Motion: motionOf(motion), Voter: n.index, Sent: n.now})
	n.vote(motion)
}

// vote tries until the vote is saved.
func (n *nation) vote(motion *msg.Motion) {
	saved := false
	if !n.down {
		heard, _ := control.Heard(n.ledger.Charter(), n.mirror, int(motion.Nation), n.ledger.Now())
		ballot, inventory, err := n.ledger.Ballot(motion, heard)
		must(err)
		for _, part := range inventory {
			n.propose(part, func(r ledger.Result) { must(r.Err) })
		}
		n.propose(&ledger.Command{Does: &ledger.Command_Vote{Vote: n.accord.Sign(n.key, ballot)}}, func(r ledger.Result) {
			must(r.Err)
			saved = true
		})
	}
	n.after(time.Second, func() {
		if !saved {
			n.vote(motion)
		}
	})
}

// pollBulletin fetches the certificates of a restored nation, whose log the others may refuse. A real leader polls
// every partner. Here the rest are left to their logs, which must do by themselves.
func (n *nation) pollBulletin() {
	from := n.restored
	if from == nil || from == n || from.down || !n.connected(n.index, from.index) || n.strangers(n.index, from.index) {
		return
	}
	mandates := n.ledger.Mandates().Clone()
	for _, notice := range from.ledger.Bulletin() {
		if ruling, _ := mandates.Add(notice.GetCertificate()); ruling != nil {
			n.send(from.index, n.index, n.alive(func() {
				n.propose(&ledger.Command{Does: &ledger.Command_Certificate{Certificate: ruling.Certificate}}, nil)
			}), nil)
		}
	}
}

func (n *nation) lastDeedOf(giver *nation) uint64 {
	if giver == n {
		return n.twin.LastDeed()
	}
	return n.mirror.LastDeed(giver.index)
}

func motionOf(m *msg.Motion) record.Motion {
	motion := record.Motion{Revokes: m.Kind == msg.Motion_REVOKE, Nation: int(m.Nation), Mandate: m.Mandate}
	for _, satellite := range m.Satellites {
		motion.Satellites = append(motion.Satellites, int(satellite))
	}
	return motion
}
