package audit

import (
	"crypto/ed25519"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// uplinkHasRoom reports whether the last contact before a window surely had room for one more order.
// That is the last one that the nation could count on over its own stations, or a later one if it could reach that.
func (e *evidence) uplinkHasRoom(lane *laneUse, start int64, sent, answered time.Duration) bool {
	contacts, ownEnd := e.contacts[lane.satellite], int64(0)
	for _, c := range contacts {
		if c.End <= start && e.countsOn(lane.nation, c, sent, answered) {
			ownEnd = max(ownEnd, c.End)
		}
	}
	return !slices.ContainsFunc(contacts, func(c record.Contact) bool {
		return ownEnd <= c.End && c.End <= start &&
			e.mostUplinkBytes(lane, c.End, answered) > e.Charter.Part(lane.nation, e.Charter.UplinkBytes(c.End-c.Start))
	})
}

// mostUplinkBytes is the most that a segment can need for a new order, for the lane's others that start at or after
// a time, and for the deeds that those may rest on. A deed counts only in an hour in which the nation got one.
func (e *evidence) mostUplinkBytes(lane *laneUse, from int64, at time.Duration) int64 {
	const envelopeBytes, commandBytes, voteBytes, deedBytes, itemBytes = 160, 80, 160, 128, 12
	bytes, counted := envelopeBytes+commandBytes, map[*hour]bool{}
	for _, c := range e.Certificates {
		if c.Holder == lane.nation && c.Seen <= at && covers(c.Motion, lane.satellite) {
			bytes += max(len(c.Voters), len(c.Signers)) * voteBytes // a ruling in the sequence has signatures in place of votes
		}
	}
	for _, s := range lane.grants {
		if s.grantedAfter > at || s.last.Start < from {
			continue
		}
		bytes += commandBytes
		for h := range e.hoursOf(s.last.Grant) {
			if counted[h] {
				continue
			}
			counted[h] = true
			deeds := slices.DeleteFunc(slices.Concat(h.deeds, h.stuck), func(d *deed) bool { return d.madeAfter > at })
			if !slices.ContainsFunc(deeds, func(d *deed) bool { return d.Receiver == lane.nation }) {
				continue
			}
			for _, d := range deeds {
				bytes += deedBytes + (len(d.Time)+len(d.FundedBy))*itemBytes + (1+e.Charter.Quorum())*ed25519.SignatureSize
			}
		}
	}
	return int64(bytes)
}
