package ledger

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// Who has signed an amendment, and who has heard of a motion, is kept only for people to read. A nation publishes
// each certificate that it takes in, so its log shows which motions it knows to have carried.

// keepSigners saves whose administrators signed an amendment, before the council forgets it. The ruling itself has
// only the leaders' assents.
func (l *Ledger) keepSigners(edition int) {
	if p := l.council.Proposal(l.amended.Rulings[edition-1].Amendment); p != nil {
		var signers []byte
		for _, nation := range p.Signers() {
			signers = append(signers, byte(nation))
		}
		l.store.Set(key(signersPrefix, uint64(edition)), signers)
	}
}

// Signers returns the nations that were known here to have signed the amendment that made an edition.
func (a Archive) Signers(edition int) (nations []int) {
	signers, _ := a.Reader.Get(key(signersPrefix, uint64(edition)))
	for _, nation := range signers {
		nations = append(nations, int(nation))
	}
	return nations
}

func heardOfKey(nation int, id msg.Digest) []byte {
	return append(key(heardOfPrefix, uint64(nation)), id[:]...)
}

// noteHeard is shown each entry of a partner's authority log.
func (l *Ledger) noteHeard(nation int, entry []byte) {
	notice, vote := new(msg.Notice), new(msg.Vote)
	if len(l.motions) == 0 || msg.Decode(entry, notice) != nil {
		return
	}
	if votes := notice.GetCertificate().GetVotes(); len(votes) > 0 && msg.Decode(votes[0].GetBody(), vote) == nil && vote.Motion != nil {
		if m := l.motions[escrow.MotionID(vote.Motion)]; m != nil && m.Ruling != nil {
			l.store.Set(heardOfKey(nation, m.ID), nil)
		}
	}
}

// HasHeard reports whether a partner is known to have a carried motion's certificate.
func (a Archive) HasHeard(nation int, motion msg.Digest) bool {
	_, heard := a.Reader.Get(heardOfKey(nation, motion))
	return heard
}

// SatellitesHolding counts the satellites whose last report showed a ruling, with all the votes that it has here.
func (l *Ledger) SatellitesHolding(ruling *escrow.Ruling) (count int) {
	for i := range l.lanes {
		if among(l.lanes[i].CertificatesHeld, ruling.ID[:]) {
			count++
		}
	}
	return count
}
