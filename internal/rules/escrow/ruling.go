package escrow

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A Ruling is a motion that has carried.
type Ruling struct {
	ID          msg.Digest // the motion's
	Motion      *msg.Motion
	Certificate *msg.Certificate
	votes       []*msg.Vote // the certificate's, opened
	namesAll    bool        // the founding satellites, and so covers those that are added too
}

// include adds a vote, unless the ruling has one of that voter's.
func (r *Ruling) include(vote *msg.Vote, signed *msg.Signed) {
	if !slices.ContainsFunc(r.votes, func(other *msg.Vote) bool { return other.Voter == vote.Voter }) {
		r.Motion, r.votes = vote.Motion, append(r.votes, vote)
		r.Certificate.Votes = append(r.Certificate.Votes, signed.Bare())
	}
}

// EarliestLastHour is the least LastHour of the ruling's votes. It is 0 for a ruling of the sequence, which has none.
func (r *Ruling) EarliestLastHour() (hour int64) {
	for i, vote := range r.votes {
		if i == 0 || vote.LastHour < hour {
			hour = vote.LastHour
		}
	}
	return hour
}

// stoodWith counts the voters that voted from the date of one vote until it lapsed. It goes by the
// votes' own dates, since a true certificate may be heard of any time later.
func (r *Ruling) stoodWith(first *msg.Vote) (stood int) {
	for _, vote := range r.votes {
		if vote.LastHour >= first.LastHour && uint64(vote.LastHour-first.LastHour) <= VoteLifeHours {
			stood++
		}
	}
	return stood
}

// Covers reports whether the ruling applies on a satellite.
func (r *Ruling) Covers(satellite int) bool {
	_, named := slices.BinarySearch(r.Motion.Satellites, int32(satellite))
	return named || r.namesAll || len(r.Motion.Satellites) == 0
}

// floor is the lowest mandate that the ruling leaves standing.
func (r *Ruling) floor() uint32 {
	switch r.Motion.Kind {
	case msg.Motion_REVOKE:
		return r.Motion.Mandate + 1
	case msg.Motion_RENEW:
		return FirstMandate
	}
	return r.Motion.Mandate
}

// Ends returns the highest mandate that the ruling ends.
func (r *Ruling) Ends() uint32 { return r.floor() - 1 }
