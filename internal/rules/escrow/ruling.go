package escrow

import (
	"bytes"
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A Ruling is a motion that a majority has voted for. It merges the votes of all the certificates for that motion,
// and cancels every deed that any majority of those votes would. So a further vote can cancel more deeds, but a late
// voter can never restore or add one.
type Ruling struct {
	// ID is the same for all certificates that say the same.
	ID     msg.Digest
	Motion *msg.Motion
	// Cut is the highest number of a deed under the ended mandates that may be honoured: the highest that at least
	// one voter in every majority has seen. It takes effect at once, while the inventories may arrive later.
	Cut uint64
	// ReadTo is like Cut, but counts only deeds that voters read in the giver's log. All deeds up to it are honoured,
	// unless the giver has used a number twice. Of those between ReadTo and Cut, voters have only some, which came in
	// answers ahead of the log.
	ReadTo uint64
	// LastHour is the last hour for which a deed of the ended mandates counts at all. Take the majority of votes that
	// name the earliest hours: it is their median, rounded up. So no single voter can void honest deeds by naming an
	// early hour.
	LastHour    int64
	Certificate *msg.Certificate

	votes    []*msg.Vote // one for each voter, in their order
	majority int         // of the motion's electorate
}

// newRuling merges checked votes for one motion, and returns nil if they are no majority. A nation that has signed
// two different votes counts as having seen no deeds, and both votes are kept as proof.
func newRuling(signed []*msg.Signed, majority int) *Ruling {
	type ballot struct {
		*msg.Vote
		signed *msg.Signed
	}
	var ballots []ballot
	for _, s := range signed {
		vote := new(msg.Vote)
		_ = vote.UnmarshalVT(s.Body) // it has been opened before
		ballots = append(ballots, ballot{vote, s.Bare()})
	}
	slices.SortFunc(ballots, func(a, b ballot) int {
		return cmp.Or(cmp.Compare(a.Voter, b.Voter), bytes.Compare(a.signed.Body, b.signed.Body))
	})
	ballots = slices.CompactFunc(ballots, func(a, b ballot) bool { return bytes.Equal(a.signed.Body, b.signed.Body) })

	r := &Ruling{Certificate: new(msg.Certificate), majority: majority}
	for i, b := range ballots {
		switch {
		case i == 0 || b.Voter != ballots[i-1].Voter:
			r.Motion, r.votes = b.Motion, append(r.votes, b.Vote)
		case i == 1 || b.Voter != ballots[i-2].Voter:
			r.votes[len(r.votes)-1] = &msg.Vote{Motion: b.Motion, Voter: b.Voter}
		default:
			continue
		}
		r.Certificate.Votes = append(r.Certificate.Votes, b.signed)
	}
	if len(r.votes) < majority {
		return nil
	}
	var cuts, read []uint64
	var hours []int64
	said := new(msg.Certificate)
	for _, vote := range r.votes {
		cuts, read = append(cuts, max(vote.LastDeedSeen, vote.LastEarlyDeed)), append(read, vote.LastDeedSeen)
		hours = append(hours, vote.LastHour)
		said.Votes = append(said.Votes, &msg.Signed{Body: msg.Encode(vote)})
	}
	slices.Sort(cuts)
	slices.Sort(read)
	slices.Sort(hours)
	r.ID, r.Cut, r.ReadTo, r.LastHour = msg.DigestOf(said), cuts[majority-1], read[majority-1], hours[majority/2]
	return r
}

// Votes returns the vote that counts for each voter. The caller must not change them.
func (r *Ruling) Votes() []*msg.Vote { return r.votes }

// Covers reports whether the ruling applies on a satellite.
func (r *Ruling) Covers(satellite int) bool {
	_, named := slices.BinarySearch(r.Motion.Satellites, int32(satellite))
	return named || len(r.Motion.Satellites) == 0
}

// floor is the lowest mandate that the ruling leaves standing.
func (r *Ruling) floor() uint32 {
	switch r.Motion.Kind {
	case msg.Motion_REVOKE:
		return r.Motion.Mandate + 1
	case msg.Motion_APPOINT:
		return FirstMandate
	}
	return r.Motion.Mandate
}

// ends reports whether the ruling ends the mandate under which a deed was signed.
func (r *Ruling) ends(id DeedID, satellite int) bool {
	return id.Giver == int(r.Motion.Nation) && id.Mandate < r.floor() && r.Covers(satellite)
}

// Ends reports whether a motion would end the mandate under which a deed was signed.
func Ends(motion *msg.Motion, d *Deed) bool { return (&Ruling{Motion: motion}).ends(d.ID, d.Satellite) }

// A verdict is what the rulings on a deed's giver make of the deed by itself, ignoring the deeds that it rests on.
type verdict struct {
	standing Standing
	unseen   bool // a majority has voted without it, so it may be a forgery
}

func (m *Mandates) verdict(d *Deed) verdict {
	late, disowned, tooFar := false, false, false
	for _, r := range m.rulings[d.ID.Giver] {
		if !r.ends(d.ID, d.Satellite) || m.settledBefore(r, d) {
			continue
		}
		if m.unseen(r, d) {
			return verdict{Void, true}
		}
		tooFar = tooFar || d.Hour > r.LastHour
		late = late || d.ID.Number > r.Cut
		disowned = disowned || r.Motion.Kind == msg.Motion_GRANT && d.ID.Number > r.Motion.DebitsStandTo
	}
	switch {
	case tooFar, late && disowned:
		return verdict{standing: Void}
	case late:
		return verdict{standing: Fallen}
	}
	return verdict{standing: Honoured}
}

// unseen reports whether a majority of the nations is known to have voted without a deed.
func (m *Mandates) unseen(r *Ruling, d *Deed) bool {
	digest, spare := d.Digest(), len(r.votes)-r.majority
	for i := 0; i < len(r.votes) && spare >= 0; i++ {
		if !m.omits(r.votes[i], d.Slot(), digest) {
			spare--
		}
	}
	return spare >= 0
}
