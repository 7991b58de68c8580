package governance

// A near miss is a motion to revoke whose votes lapsed just short of a majority. This file keeps those until they are voided.

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// renewAfterHours is how long after its votes have lapsed a motion is voided. It may have truly carried in its last
// hour, at a nation that was then cut off, so this outlasts any cut that is planned for.
const renewAfterHours = 7 * 24

// nearMisses are the motions to revoke that came so near to a majority that liars could make up the rest, at any later
// time, by dating their votes back. Nobody could tell that certificate from a true one that comes late. So once the
// votes have lapsed, the nations void the motion by a renewal in the sequence of rulings.
//
// Its methods go by the hour with which a vote would be dated now.
type nearMisses struct {
	charter  *charter.Charter
	self     int
	mandates *escrow.Mandates
	byMotion map[msg.Digest]nearMiss
}

type nearMiss struct {
	motion   *msg.Motion
	votes    *msg.Certificate
	lastHour int64 // the date of the latest vote
	ownHour  int64 // that of the nation's own, or 0
	// voidHour is the date from which its renewal is reckoned. It is lastHour, unless the nation has since voted again.
	voidHour int64
}

func nearMissKey(motion msg.Digest) []byte { return append([]byte{nearMissPrefix}, motion[:]...) }

// laterMissKey is for the latest near miss of a motion that has several. It sorts after the first one's key.
func laterMissKey(motion msg.Digest) []byte { return append(nearMissKey(motion), 0) }

func loadNearMisses(c *charter.Charter, self int, mandates *escrow.Mandates, r store.Reader) *nearMisses {
	n := &nearMisses{c, self, mandates, map[msg.Digest]nearMiss{}}
	for _, value := range keyspace.Scan(r, nearMissPrefix) {
		miss, err := n.open(keyspace.Decode(value, new(msg.Certificate)))
		if err != nil {
			keyspace.Damaged(err)
		}
		n.keep(miss)
	}
	return n
}

// enough reports whether so many votes are a near miss. One must be honest, or liars could fill the sequence with renewals.
func (n *nearMisses) enough(motion *msg.Motion, votes int) bool {
	liars := sequence.Tolerated(n.charter)
	return sequence.Used(n.charter) && votes > liars && votes+liars >= n.charter.Majority() && motion.Kind == msg.Motion_REVOKE
}

// open checks that votes, by rising voter, are a near miss.
func (n *nearMisses) open(votes *msg.Certificate) (nearMiss, error) {
	miss, lastVoter := nearMiss{votes: new(msg.Certificate)}, int32(-1)
	for _, signed := range votes.GetVotes() {
		vote, err := n.mandates.OpenVote(signed)
		if err != nil {
			return miss, err
		}
		if miss.motion = cmp.Or(miss.motion, vote.Motion); vote.Voter <= lastVoter || escrow.MotionID(vote.Motion) != escrow.MotionID(miss.motion) {
			return miss, errors.New("lapsed votes that are not different nations' for one motion")
		}
		if lastVoter = vote.Voter; int(vote.Voter) == n.self {
			miss.ownHour = vote.LastHour
		}
		miss.votes.Votes, miss.lastHour = append(miss.votes.Votes, signed.Bare()), max(miss.lastHour, vote.LastHour)
	}
	if !n.enough(miss.motion, len(miss.votes.Votes)) {
		return miss, errors.New("lapsed votes that could revoke nobody")
	}
	return miss, nil
}

// keep notes a near miss. A motion fails by its first, which every nation has. A later one only puts its renewal off.
func (n *nearMisses) keep(miss nearMiss) {
	id := escrow.MotionID(miss.motion)
	first, known := n.byMotion[id]
	if !known {
		first = miss
	}
	first.voidHour = miss.lastHour
	n.byMotion[id] = first
}

// add saves a near miss, and returns its votes if it is news. For a motion that has one, that takes a later vote of the
// nation's own, so that no liar can put its renewal off for ever.
func (n *nearMisses) add(w store.Store, votes *msg.Certificate, hour int64) (*msg.Certificate, error) {
	miss, err := n.open(votes)
	if err != nil {
		return nil, err
	}
	id := escrow.MotionID(miss.motion)
	known, isKnown := n.byMotion[id]
	carried := slices.ContainsFunc(n.mandates.Concerning(int(miss.motion.Nation)), func(r *escrow.Ruling) bool { return r.ID == id })
	if isKnown && miss.ownHour <= known.voidHour || carried || n.mandates.Void(miss.motion) || miss.lastHour > hour+ClockSlackHours {
		return nil, nil
	}
	if n.keep(miss); isKnown {
		w.Set(laterMissKey(id), msg.Encode(miss.votes))
	} else {
		w.Set(nearMissKey(id), msg.Encode(miss.votes))
	}
	return miss.votes, nil
}

// settle forgets the near miss that a ruling has carried or voided, if there is one.
func (n *nearMisses) settle(w store.Store, ruling *escrow.Ruling) {
	id := ruling.ID
	copy(id[:], ruling.Motion.Voids)
	if _, known := n.byMotion[id]; known {
		delete(n.byMotion, id)
		w.Delete(nearMissKey(id))
		w.Delete(laterMissKey(id))
	}
}

// lapsed reports whether a motion is a near miss whose votes have all lapsed.
func (n *nearMisses) lapsed(motion msg.Digest, hour int64) bool {
	miss, known := n.byMotion[motion]
	return known && miss.lastHour < hour-escrow.VoteLifeHours
}

// due returns the motions that it is time to void, by id.
func (n *nearMisses) due(hour int64) (motions []*msg.Motion) {
	for _, miss := range n.all() {
		if miss.voidHour < hour-escrow.VoteLifeHours-renewAfterHours {
			motions = append(motions, miss.motion)
		}
	}
	return motions
}

func (n *nearMisses) all() (misses []nearMiss) {
	for _, id := range slices.SortedFunc(maps.Keys(n.byMotion), msg.Digest.Compare) {
		misses = append(misses, n.byMotion[id])
	}
	return misses
}

// TakeNearMiss notes votes that a liar could yet make a certificate of. It returns them if they are news, since the partners may not have seen them.
func (g Council) TakeNearMiss(s store.Store, votes *msg.Certificate) (*msg.Certificate, error) {
	return g.nearMisses.add(s, votes, g.horizonHour())
}

// NearMisses returns the votes of each, by motion.
func (g *State) NearMisses() (votes []*msg.Certificate) {
	for _, miss := range g.nearMisses.all() {
		votes = append(votes, miss.votes)
	}
	return votes
}
