package amend

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// Several amendments may have a quorum's signatures at once, and only one can be next. The nations choose it by
// Tendermint's consensus algorithm, in numbered ballots. Each nation PREPAREs one text in a ballot. It COMMITs that
// text once a quorum has prepared it, unless it has left the ballot. Any quorum in a later ballot then includes an
// honest nation that saw that quorum of PREPAREs, and such a nation prepares no other text until it sees a quorum for
// one in a higher ballot.

func (c *Council) ballots(step msg.Assent_Step) []assent {
	if step == msg.Assent_COMMIT {
		return c.commits
	}
	return c.prepares
}

// Ballot returns the highest ballot that a nation is known to have reached, or 0.
func (c *Council) Ballot(nation int) uint32 {
	return max(c.prepares[nation].GetBallot(), c.commits[nation].GetBallot())
}

// reachedBy returns the highest ballot that so many nations have reached.
func (c *Council) reachedBy(nations int) uint32 {
	var reached []uint32
	for nation := range c.prepares {
		reached = append(reached, c.Ballot(nation))
	}
	slices.Sort(reached)
	return reached[len(reached)-nations]
}

// QuorumInBallot reports whether a quorum has reached a nation's ballot. If that has no result after a while, the
// vote is split.
func (c *Council) QuorumInBallot(self int) bool {
	return c.Ballot(self) > 0 && c.reachedBy(c.charter.Quorum()) >= c.Ballot(self)
}

// Next returns the assent that a nation should give now, or nil. With moveOn, it leaves a ballot that a quorum has
// reached. It prepares no gift for which doubted is true, unless that may have carried already.
func (c *Council) Next(self int, now int64, moveOn bool, doubted func(*msg.GiveShare) bool) *msg.Assent {
	next := &msg.Assent{Step: msg.Assent_PREPARE, Nation: int32(self), Edition: uint32(c.charter.Edition()) + 1}
	choice := c.choice(now, doubted)
	if choice == nil {
		return nil
	}
	id, own := ID(choice), c.Ballot(self)
	next.Amendment = id[:]
	if c.preparedIn >= own && c.preparedIn > c.commits[self].GetBallot() {
		next.Step, next.Ballot = msg.Assent_COMMIT, c.preparedIn
		return next
	}
	// Move to a higher ballot only when so many nations have reached it that one must be honest. Otherwise a liar
	// could use up the numbers.
	next.Ballot = max(1, c.reachedBy(len(c.charter.Nations)-c.charter.Quorum()+1))
	if moveOn && c.QuorumInBallot(self) {
		next.Ballot = max(next.Ballot, own+1)
	}
	if next.Ballot <= own {
		return nil
	}
	return next
}

// choice is the text to prepare. It is the one that may have carried already, if there is one. Otherwise it is the
// first that a quorum has signed, with pledged gifts before the rest, so that nations that have heard the same choose
// the same.
func (c *Council) choice(now int64, doubted func(*msg.GiveShare) bool) *msg.Amendment {
	if c.prepared != nil {
		return c.prepared.Amendment
	}
	for _, gift := range c.pledged {
		if gift != nil && !Stale(gift.Amendment, now) && !doubted(gift.Amendment.GetGiveShare()) {
			return gift.Amendment
		}
	}
	for _, p := range c.Proposals() {
		if p.Amendment.GetGiveShare() == nil && c.ready(p, now) {
			return p.Amendment
		}
	}
	return nil
}

func (c *Council) ready(p *Proposal, now int64) bool {
	return p.Conflict == nil && now < p.Amendment.Lapses && len(p.Signers()) >= c.charter.Quorum()
}

// Ruling returns the encoded ruling that the COMMITs make, or nil.
func (c *Council) Ruling() []byte {
	if ruling := c.quorumOf(c.commits); ruling != nil {
		return msg.Encode(ruling)
	}
	return nil
}

// quorumOf returns those of some assents that agree, if they are a quorum and their text is known.
func (c *Council) quorumOf(assents []assent) *msg.Ruling {
	for _, first := range assents {
		ruling := new(msg.Ruling)
		for _, a := range assents {
			if a.Assent != nil && a.Ballot == first.GetBallot() && sameText(a.Assent, first.Assent) {
				ruling.Assents = append(ruling.Assents, a.signed)
			}
		}
		if len(ruling.Assents) < c.charter.Quorum() {
			continue
		}
		id := msg.Digest(first.Amendment)
		if p := c.open[id]; p != nil && p.Amendment.GetGiveShare() == nil {
			ruling.Amendment = p.Amendment
			return ruling
		}
		for _, known := range append(slices.Clip(c.pledged), c.prepared) {
			if known != nil && ID(known.Amendment) == id {
				ruling.Amendment, ruling.Pledge = known.Amendment, known.Pledge
				return ruling
			}
		}
		return nil
	}
	return nil
}

// takePrepared keeps a quorum's PREPAREs if they are of a higher ballot than those that it has, and reports whether
// it did.
func (c *Council) takePrepared(prepared *msg.Ruling) bool {
	first := new(msg.Assent)
	if len(prepared.GetAssents()) == 0 || msg.Decode(prepared.Assents[0].GetBody(), first) != nil || first.Ballot <= c.preparedIn {
		return false
	}
	bare, ballot, err := openQuorum(c.charter, prepared, msg.Assent_PREPARE)
	if err != nil || Check(c.charter, bare.Amendment) != nil {
		return false
	}
	c.prepared, c.preparedIn = bare, ballot
	return true
}
