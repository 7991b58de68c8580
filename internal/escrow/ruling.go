package escrow

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/msg"
)

// A Ruling is a motion that a majority has voted for.
type Ruling struct {
	// ID is the same for all certificates that say the same.
	ID     msg.Digest
	Motion *msg.Motion
	// Cut is the last deed of the ended mandates that is honoured.
	Cut uint64
	// LastHour is the last hour for which a deed of the ended mandates counts at all. Their
	// keys can still sign new deeds under old numbers. Without this limit, a thief could go on
	// giving the nation's future quota away.
	LastHour    int64
	Certificate *msg.Certificate
	votes       []*msg.Vote // the certificate's, opened
}

// Limits returns the Cut and LastHour that the votes of a majority or more come to: the lowest that any
// majority of them does, so a further vote can only lower them. One majority's cut is the highest deed that
// any of it saw, since that voter may have granted orders on it. Its hour is the median (the later
// one, if there are two), so that no single voter can void honest deeds by naming an early hour.
//
// A voter that has signed two different votes counts as having seen nothing. So it gains nothing by
// a third, and each voter can change a ruling only twice.
func Limits(votes []*msg.Vote, majority int) (cut uint64, lastHour int64) {
	var cuts []uint64
	var hours []int64
	places := map[int32]int{}
	for _, vote := range votes {
		if i, again := places[vote.Voter]; again {
			cuts[i], hours[i] = 0, math.MinInt64
			continue
		}
		places[vote.Voter], cuts, hours = len(cuts), append(cuts, vote.LastDeedSeen), append(hours, vote.LastHour)
	}
	slices.Sort(cuts)
	slices.Sort(hours)
	return cuts[majority-1], hours[majority/2]
}

// mostVotesEach is how many of one voter's votes a certificate may have.
const mostVotesEach = 2

// include adds a vote, unless the ruling has it, or has enough of that voter's.
func (r *Ruling) include(vote *msg.Vote, signed *msg.Signed) {
	had := 0
	for _, other := range r.votes {
		if other.Voter != vote.Voter {
			continue
		}
		if had++; had == mostVotesEach || other.LastDeedSeen == vote.LastDeedSeen && other.LastHour == vote.LastHour {
			return
		}
	}
	r.Motion, r.votes = vote.Motion, append(r.votes, vote)
	r.Certificate.Votes = append(r.Certificate.Votes, signed.Bare())
}

// merge returns the ruling that has the votes of all the given ones, which are for one motion.
func merge(majority int, rulings ...*Ruling) *Ruling {
	merged := &Ruling{Certificate: new(msg.Certificate)}
	for _, r := range rulings {
		for i, vote := range r.votes {
			merged.include(vote, r.Certificate.Votes[i])
		}
	}
	merged.Cut, merged.LastHour = Limits(merged.votes, majority)
	merged.ID = msg.DigestOf(&msg.Vote{Motion: merged.Motion, LastDeedSeen: merged.Cut, LastHour: merged.LastHour})
	return merged
}

// stoodWith counts the voters that voted from the date of one vote until it lapsed. It goes by the
// votes' own dates, since a true certificate may be heard of any time later.
func (r *Ruling) stoodWith(first *msg.Vote, orVotedTwice bool) int {
	voted, stood := map[int32]bool{}, map[int32]bool{}
	for _, vote := range r.votes {
		if orVotedTwice && voted[vote.Voter] || vote.LastHour >= first.LastHour && uint64(vote.LastHour-first.LastHour) <= VoteLifeHours {
			stood[vote.Voter] = true
		}
		voted[vote.Voter] = true
	}
	return len(stood)
}

// dropLapsed leaves out the votes that had lapsed before there was a majority, or a liar could add
// them to a true certificate and lower its limits. A voter with two votes may have a third that merge
// has left out, so it counts at any date. Then a merged certificate has nothing to drop.
func (r *Ruling) dropLapsed(majority int) {
	for {
		oldest := slices.MinFunc(r.votes, func(a, b *msg.Vote) int { return cmp.Compare(a.LastHour, b.LastHour) })
		if r.stoodWith(oldest, true) >= majority {
			return
		}
		i := slices.Index(r.votes, oldest)
		r.votes, r.Certificate.Votes = slices.Delete(r.votes, i, i+1), slices.Delete(r.Certificate.Votes, i, i+1)
	}
}

// Covers reports whether the ruling applies on a satellite.
func (r *Ruling) Covers(satellite int) bool {
	_, named := slices.BinarySearch(r.Motion.Satellites, int32(satellite))
	return named || len(r.Motion.Satellites) == 0
}

// floor is the lowest mandate that the ruling leaves standing.
func (r *Ruling) floor() uint32 {
	if r.Motion.Kind == msg.Motion_REVOKE {
		return r.Motion.Mandate + 1
	}
	return r.Motion.Mandate
}

// Ends returns the highest mandate that the ruling ends.
func (r *Ruling) Ends() uint32 { return r.floor() - 1 }
