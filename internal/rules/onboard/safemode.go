package onboard

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A satellite may have lost certificates with its disk, and can't tell that from being new. So it always starts
// in safe mode, and runs nothing under a mandate until it knows that none of those ended it.
//
// Each segment that names this boot was written after the disk was lost. It brings the certificates
// that its sender has, and the sender's open votes: those for which it has seen no certificate. A
// certificate needs the votes of a majority. So a mandate stands once, for every motion to end it,
// those who say that they voted for it and those who have not been heard are no majority together.
// That counts the motions to end later mandates too, so one that is granted afterwards stands at once.
//
// A revoked nation is heard like any other, since it too may have voted. To claim a vote falsely
// does no more than to keep silent.
//
// A voter may also hide its vote. Where the Accord is large enough, safe mode allows for one such, until every nation is
// heard. It can't go on after that, or the open votes of a minority would stop a nation.
//
// Once every nation is heard, a certificate can be missing only if a liar keeps it back. Then votes count only if they
// stand and name their motion. A majority of those will carry when they meet, but others could stop a nation for weeks.

// hiddenVotes is how many to allow for. Each takes one more nation to be heard, and two must still be free to stay silent.
func (c *Computer) hiddenVotes(unheard int) int {
	if unheard == 0 || len(c.owners)-c.config.Charter.Majority() < 3 {
		return 0
	}
	return 1
}

// heard reports whether an owner has shown that it knows of this boot.
func (c *Computer) heard(nation int) bool { return c.currentLane(nation).heard }

func (c *Computer) currentLane(nation int) *lane {
	current, _ := c.mandates.Current(nation, c.config.Satellite)
	return c.owners[nation].lane(current)
}

// resume ends safe mode for each mandate that is now known to stand.
func (c *Computer) resume() {
	unheard, votes := 0, make([][]*msg.OpenVote, len(c.owners))
	for voter := range c.owners {
		if !c.currentLane(voter).heard {
			unheard++
		}
	}
	for voter := range c.owners {
		last := int32(-1) // so that no voter counts twice
		for _, vote := range c.currentLane(voter).openVotes {
			if unheard == 0 && (vote.Lapsed || len(vote.Motion) == 0) {
				continue
			}
			if last < vote.Nation && int(vote.Nation) < len(votes) && !c.holdsRulingOf(vote) {
				votes[vote.Nation], last = append(votes[vote.Nation], vote), vote.Nation
			}
		}
	}
	majority := c.config.Charter.Majority()
	for nation := range c.owners {
		mandate, live := c.mandates.Current(nation, c.config.Satellite)
		owner := &c.owners[nation]
		l := owner.lane(mandate)
		if !owner.stands && len(c.owners)-unheard >= majority {
			owner.stands = unheard+c.hiddenVotes(unheard)+mostVotesToEnd(c.mandates.Continues(nation, c.config.Satellite, mandate), votes[nation]) < majority
		}
		if live && owner.stands && l.heard && !l.resumed {
			l.resumed = true
			c.log(Entry{Event: OwnerResumed, Nation: nation, Mandate: mandate})
		}
	}
}

// holdsRulingOf reports whether a vote's motion has its certificate on board, so that the vote hints at nothing lost.
func (c *Computer) holdsRulingOf(vote *msg.OpenVote) bool {
	return slices.ContainsFunc(c.mandates.Concerning(int(vote.Nation)), func(r *escrow.Ruling) bool { return bytes.Equal(r.ID[:], vote.Motion) })
}

// mostVotesToEnd returns the most of these votes that can be for one motion to end a mandate.
func mostVotesToEnd(mandate uint32, votes []*msg.OpenVote) (most int) {
	for _, one := range votes {
		n := 0
		for _, other := range votes {
			if other.Mandate >= mandate && (len(other.Motion) == 0 || bytes.Equal(other.Motion, one.Motion)) {
				n++
			}
		}
		most = max(most, n)
	}
	return most
}

// outOfSafeMode reports whether an order's mandate is known to stand. Its lenders' need not be, since no ruling bears on a deed.
func (c *Computer) outOfSafeMode(o *order) bool { return c.senderLane(o).resumed }

// keptInSafeMode reports whether an owner should be told that it waits for other nations. It is not told during the contact in which
// it is first heard, since the others' answers are then usually on their way.
func (o *owner) keptInSafeMode() bool { return o.hailedSinceHeard && !o.stands }

// undecided reports whether it is too early to tell an owner either that it waits, or that it doesn't.
func (o *owner) undecided() bool { return !o.hailedSinceHeard && !o.stands }
