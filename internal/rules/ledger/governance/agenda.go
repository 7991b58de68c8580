package governance

// A grant needs a majority's votes, and then a place in the sequence of rulings. This file says which motions wait for one.

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// awaitsPlace reports whether a motion has a majority's votes, and lacks only its place in the sequence.
func (g Council) awaitsPlace(m *Motion) bool {
	return m.Ruling == nil && g.mandates.Sequenced(m.Motion) && g.majorityFor(m) != nil && !g.Failed(m.Motion)
}

// LostNations returns those whose new lives await a place.
func (g Council) LostNations() (lost []int) {
	for _, m := range g.Motions() {
		if nation := int(m.Motion.Nation); m.Motion.Life != 0 && g.awaitsPlace(m) && !slices.Contains(lost, nation) {
			lost = append(lost, nation)
		}
	}
	return lost
}

// Choice returns the subject that the nation wants next, or nil: the first grant that has a majority's votes
// and follows its nation's newest mandate, or else the first renewal that is due.
func (g Council) Choice() []byte {
	for _, m := range g.Motions() {
		if g.awaitsPlace(m) {
			return escrow.Subject(m.Motion)
		}
	}
	for _, revocation := range g.nearMisses.due(g.horizonHour()) {
		// Every certificate has an honest voter in every quorum, so none is voided while its votes stand.
		if m := g.motions[escrow.MotionID(revocation)]; m == nil || m.Ruling == nil && m.Votes[g.self] == nil {
			return escrow.Subject(escrow.Renewal(revocation))
		}
	}
	return nil
}

// Failed reports whether a well-formed motion that has not carried takes no more votes. A grant fails if another has
// carried since it was put, or its very number has been revoked. A revocation fails once its lapsed votes are to be voided.
func (g Council) Failed(motion *msg.Motion) bool {
	if motion.Kind == msg.Motion_GRANT {
		return motion.Follows != g.mandates.Newest(int(motion.Nation)) || motion.Mandate <= g.revokedThrough(motion, false)
	}
	return g.nearMisses.lapsed(escrow.MotionID(motion), g.horizonHour()) || g.mandates.Void(motion)
}
