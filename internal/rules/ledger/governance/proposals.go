package governance

// How the nation words a motion, and whether it may vote for one.

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/input"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// Ballot is the nation's yes to a motion, ready to be signed. A grant is first bound to the
// revocations that the nation knows of, which may make it another motion. It has a Possession if an earlier vote has.
func (g Council) Ballot(motion *msg.Motion) (*msg.Vote, error) {
	if err := g.mandates.CheckMotion(motion); err != nil {
		return nil, input.Invalid("motion", "%v", err)
	}
	vote := &msg.Vote{
		Motion: g.bind(motion), Voter: int32(g.self), LastHour: g.horizonHour(),
		Voices: g.mandates.NameVoices(g.self),
	}
	if m := g.motions[escrow.MotionID(vote.Motion)]; m != nil && g.mandates.NeedsPossession(motion) {
		for _, signed := range m.Votes {
			if shown := keyspace.Decode(signed.GetBody(), new(msg.Vote)).Possession; escrow.Possessed(g.rosters.Charter(), g.rosters.ReplicaKeys(int(motion.Nation)), motion, shown) {
				vote.Possession = shown
				break
			}
		}
	}
	return vote, nil
}

// bind counts the nation's own votes to revoke as known: a grant that follows one is its later word.
func (g Council) bind(motion *msg.Motion) *msg.Motion {
	var votedFor []*msg.Motion
	for _, m := range g.motions {
		if m.Votes[g.self] != nil {
			votedFor = append(votedFor, m.Motion)
		}
	}
	return g.mandates.Bind(motion, votedFor...)
}

// Propose completes a motion that the nation is about to put. Unless its number is fixed, a revocation reaches any reinstatement, and a grant
// passes over those that are revoked on any of its satellites, or that known motions give to other keys. Unless it is meant to reinstate, it lifts only
// revocations that have been seen to carry, and none if the nation still commands one of those satellites.
func (g Council) Propose(motion *msg.Motion, fixed, reinstates bool) *msg.Motion {
	known := g.Motions()
	if !fixed && motion.Kind == msg.Motion_GRANT {
		motion.Mandate = max(motion.Mandate, g.revokedThrough(motion, reinstates)+1, g.mandates.Newest(int(motion.Nation))+1)
	}
	if !fixed {
		motion.Mandate = max(motion.Mandate, g.outliving(motion))
	}
	if motion.Kind == msg.Motion_GRANT {
		motion.Follows, motion.Adopts = g.mandates.NewestBelow(int(motion.Nation), motion.Mandate), motion.Life == 0
	}
	if !fixed && !reinstates && g.mandates.CheckMotion(motion) == nil && g.mandates.KeepRevocations(motion) != motion && len(g.mandates.Replaces(motion)) > 0 {
		motion.Mandate++ // so that a reinstatement which is put beside it comes before it
	}
	for !fixed && (slices.ContainsFunc(known, func(m *Motion) bool { return rivals(m.Motion, motion) }) || g.voidsNumber(motion)) {
		motion.Mandate++
	}
	if g.mandates.CheckMotion(motion) != nil {
		return motion // Ballot reports it
	}
	motion.Replaces = g.mandates.Replaces(motion)
	switch {
	case !reinstates:
		return g.mandates.Bind(g.mandates.KeepRevocations(motion))
	case !fixed && (len(g.mandates.Lifts(g.bind(motion))) > 0 || g.mandates.LiftsOn(g.bind(motion), g.mandates.Added())):
		return g.bind(motion)
	}
	return motion // every nation words this alike, and CheckVote refuses it at one that doesn't know of the revocation
}

// voidsNumber reports whether a motion revokes a mandate whose earlier revocation has failed. It then takes a higher
// number, which ends the same mandates. That makes it another motion, for which witnesses testify afresh.
func (g Council) voidsNumber(motion *msg.Motion) bool {
	renewed := func(r *escrow.Ruling) bool {
		return r.Motion.Kind == msg.Motion_RENEW && r.Motion.Mandate == motion.Mandate
	}
	return motion.Kind == msg.Motion_REVOKE && (g.Failed(motion) || slices.ContainsFunc(g.mandates.Concerning(int(motion.Nation)), renewed))
}

// CheckVote says why the nation should not vote for a well-formed motion as it stands, if there is a reason.
func (g Council) CheckVote(motion *msg.Motion) error {
	if g.bind(motion) != motion {
		return input.Invalid("motion", "it would lift a revocation that this nation has neither heard of nor voted for")
	}
	same := g.motions[escrow.MotionID(motion)]
	repeats := same != nil && (same.Ruling != nil || same.Votes[g.self] != nil)
	highest := uint32(escrow.FirstMandate)
	for _, r := range g.mandates.Concerning(int(motion.Nation)) {
		highest = max(highest, r.Motion.Mandate)
	}
	if motion.Mandate > highest+maxMandateStep && !repeats {
		return input.Invalid("motion", "mandate %d skips too many, since the highest so far is %d: propose a lower one", motion.Mandate, highest)
	}
	if revoked := g.revokedThrough(motion, false); motion.Kind == msg.Motion_GRANT && motion.Mandate <= revoked && !repeats {
		return input.Invalid("motion", "mandates up to %d are revoked on some of those satellites: propose a later one", revoked)
	}
	if later := g.outliving(motion); later > 0 && !repeats {
		return input.Invalid("motion", "it would not end mandate %d, by which that nation was or may have been reinstated: propose the revocation again here", later)
	}
	switch grant := motion.Kind == msg.Motion_GRANT; {
	case repeats:
	case grant && g.Failed(motion):
		return input.Invalid("motion", "it does not follow mandate %d, the newest that this nation knows of: propose it again here", g.mandates.Newest(int(motion.Nation)))
	case g.Failed(motion):
		return input.Invalid("motion", "its votes have lapsed, and it takes no more: propose it again here, with no mandate's number")
	case grant && g.mandates.BringsKeyBack(motion):
		return input.Invalid("motion", "it would leave a satellite to a replaced key: propose it again here, with the newest key or a new one")
	}
	if !g.mandates.SaysWhatItReplaces(motion) && !repeats {
		return input.Invalid("motion", "the keys that it replaces are not the present ones, as this nation knows them: propose it again here")
	}
	for _, m := range g.Motions() {
		if rivals(m.Motion, motion) && (m.Ruling != nil || m.Votes[g.self] != nil) {
			return input.Invalid("motion", "mandate %d is voted to another key, by motion %s: propose a later mandate", motion.Mandate, m.ID)
		}
	}
	return nil
}

// CheckPossession says if a vote to grant a mandate lacks the word of most of the grantee's replicas that they hold its key.
func (g Council) CheckPossession(vote *msg.Vote) error {
	known, replicas, c := g.motions[escrow.MotionID(vote.Motion)], g.rosters.ReplicaKeys(int(vote.Motion.Nation)), g.rosters.Charter()
	if (known == nil || known.Ruling == nil) && g.mandates.NeedsPossession(vote.Motion) && !escrow.Possessed(c, replicas, vote.Motion, vote.Possession) {
		grantee := c.Nations[vote.Motion.Nation]
		return input.Invalid("key", "%d of the %d replicas of %s have said that they hold that key, and most must: put it in the --mandate-keys folder of each, readable only by its owner, and see that they can be reached",
			escrow.Holders(c, replicas, vote.Motion, vote.Possession), len(grantee.Replicas), grantee.Name)
	}
	return nil
}

// revokedThrough returns the highest mandate that is revoked on any of a grant's satellites, or 0. That can be
// above the newest one granted there. It may also count the open revocations that the nation has voted for.
func (g Council) revokedThrough(grant *msg.Motion, votedFor bool) (mandate uint32) {
	for _, m := range g.motions {
		if m.Motion.Kind != msg.Motion_REVOKE || m.Motion.Nation != grant.Nation || m.Ruling == nil && (!votedFor || m.Votes[g.self] == nil) {
			continue
		}
		revocation := &escrow.Ruling{Motion: m.Motion}
		if len(grant.Satellites) == 0 || slices.ContainsFunc(grant.Satellites, func(s int32) bool { return revocation.Covers(int(s)) }) {
			mandate = max(mandate, m.Motion.Mandate)
		}
	}
	return mandate
}

// outliving returns the highest mandate that a revocation would not end on one of its satellites, or 0. It counts the
// grants that the nation has voted for, which may have carried unseen. So one voter of any majority knows of each.
func (g Council) outliving(revocation *msg.Motion) (mandate uint32) {
	for m := range g.withLapsed() {
		if (m.Ruling != nil || m.Votes[g.self] != nil) && g.mandates.Outlives(m.Motion, revocation) {
			mandate = max(mandate, m.Motion.Mandate)
		}
	}
	return mandate
}

// rivals reports whether two motions would give one mandate to different keys.
func rivals(a, b *msg.Motion) bool {
	return a.Kind == msg.Motion_GRANT && b.Kind == msg.Motion_GRANT && a.Nation == b.Nation && a.Mandate == b.Mandate && !bytes.Equal(a.Key, b.Key)
}
