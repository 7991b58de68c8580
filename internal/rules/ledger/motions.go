package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// maxOpenVotes bounds one nation's votes for motions that have not carried.
	maxOpenVotes = 1024
	// voteLifeHours is how long a vote waits for a majority.
	voteLifeHours = 30 * 24
	// clockSlackHours is how far apart two nations may date a vote.
	clockSlackHours = 24
	// opposeHours is how long a nation avoids borrowing from one that it has voted to revoke. A
	// vote can't be taken back, and a mistaken one should not bar a lender for the month that the
	// vote lasts.
	opposeHours = 24
)

// A Motion is a proposal, and the votes for it that this nation has seen.
type Motion struct {
	ID     msg.Digest
	Motion *msg.Motion
	Votes  []*msg.Signed // by voter; nil for a nation that has not voted
	// Ruling is set once it has carried.
	Ruling *escrow.Ruling
}

// Motions returns those that have carried or are open, by id. The caller must not change them.
func (l *Ledger) Motions() (motions []*Motion) {
	for _, id := range slices.SortedFunc(maps.Keys(l.motions), msg.Digest.Compare) {
		motions = append(motions, l.motions[id])
	}
	return motions
}

// Heard is what a mirror has of one giver's deeds: the last number, and the deeds up to it that are still in force.
type Heard struct {
	LastDeed uint64
	Deeds    []escrow.DeedName
}

// Ballot returns the nation's vote for a motion, ready to be signed. The commands publish its inventory of the deeds
// that it has, here or in the mirror. They must be committed in order, before the vote is.
func (l *Ledger) Ballot(motion *msg.Motion, heard Heard) (vote *msg.Vote, first []*Command, err error) {
	if err := l.mandates.CheckMotion(motion); err != nil {
		return nil, nil, invalid("motion", "%v", err)
	}
	if motion.Electorate != l.charter.ElectorateNumber() {
		return nil, nil, invalid("motion", "the charter's nations or keys have changed since it was proposed; propose it again")
	}
	if l.abstainsFrom(motion) {
		return nil, nil, l.Ready()
	}
	// To vote again changes nothing, and so publishes no second inventory.
	if m := l.motions[escrow.MotionID(motion)]; m != nil && m.Votes[l.self] != nil {
		if cast := decode(m.Votes[l.self].Body, new(msg.Vote)); !l.replaceable(m, cast) {
			return cast, nil, nil
		}
	}
	if int(motion.Nation) == l.self {
		heard.LastDeed = l.LastDeed()
	}
	inventory := l.book.Inventory(motion, heard.Deeds...)
	vote = &msg.Vote{
		Motion: motion, Voter: int32(l.self), LastHour: l.horizon() / escrow.HourS,
		LastDeedSeen: heard.LastDeed, Inventory: inventory.Root[:],
	}
	if inventory.LastDeed > vote.LastDeedSeen {
		vote.LastEarlyDeed = inventory.LastDeed
	}
	return vote, l.inventoryCommands(motion, heard.LastDeed, inventory), nil
}

func (l *Ledger) loadMotions(r store.Reader) {
	l.mandates, l.motions = escrow.NewMandates(l.charter), map[msg.Digest]*Motion{}
	l.mandates.ReadInventories(l.branch)
	for _, value := range scan(r, votePrefix) {
		signed := decode(value, new(msg.Signed))
		vote := decode(signed.Body, new(msg.Vote))
		l.motion(vote.Motion).Votes[vote.Voter] = signed
		l.noteOpposition(vote)
	}
	for _, value := range scan(r, rulingPrefix) {
		if ruling, _ := l.mandates.Restore(decode(value, new(msg.Certificate))); ruling != nil {
			l.carry(ruling)
		}
	}
}

func (l *Ledger) motion(m *msg.Motion) *Motion {
	id := escrow.MotionID(m)
	if l.motions[id] == nil {
		l.motions[id] = &Motion{ID: id, Motion: m, Votes: make([]*msg.Signed, len(l.charter.Nations))}
	}
	return l.motions[id]
}

// carry marks a motion as carried. The certificate may have arrived before the votes themselves, so
// any that are missing are taken from it.
func (l *Ledger) carry(ruling *escrow.Ruling) {
	m := l.motion(ruling.Motion)
	m.Ruling = ruling
	for _, signed := range ruling.Certificate.Votes {
		if voter := decode(signed.Body, new(msg.Vote)).Voter; m.Votes[voter] == nil {
			m.Votes[voter] = signed
		}
	}
}

// vote records and publishes the nation's own vote.
func (l *Ledger) vote(signed *msg.Signed, by string) error {
	m, err := l.saveVote(l.self, signed)
	if m != nil {
		l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: signed}})
		l.note(by, "vote", "to %s", l.describe(m.Motion))
		l.countVotes(m)
	}
	return err
}

// saveVote saves a vote, and returns its motion if the vote is new.
func (l *Ledger) saveVote(voter int, signed *msg.Signed) (*Motion, error) {
	vote, err := l.mandates.OpenVote(signed)
	if err != nil {
		return nil, err
	}
	if int(vote.Voter) != voter {
		return nil, errors.New("a vote in another nation's name")
	}
	m := l.motions[escrow.MotionID(vote.Motion)]
	switch {
	case !l.stands(vote, l.hour()):
		return nil, nil
	case m != nil && m.Votes[voter] != nil:
		if !l.replaceable(m, decode(m.Votes[voter].Body, new(msg.Vote))) {
			return nil, nil
		}
	case l.openVotes(voter) >= maxOpenVotes:
		return nil, invalid("motion", "the nation has voted for %d motions that have not carried", maxOpenVotes)
	}
	m = l.motion(vote.Motion)
	m.Votes[voter] = signed.Bare()
	l.store.Set(m.voteKey(voter), msg.Encode(m.Votes[voter]))
	l.noteOpposition(vote)
	return m, nil
}

// replaceable reports whether a voter may cast a vote again. It may only if the first is about to
// lapse: by the voter's clock it may have lapsed already.
func (l *Ledger) replaceable(m *Motion, vote *msg.Vote) bool {
	return m.Ruling == nil && !l.stands(vote, l.hour()+clockSlackHours)
}

func (l *Ledger) noteOpposition(vote *msg.Vote) {
	if int(vote.Voter) == l.self && vote.Motion.Kind == msg.Motion_REVOKE {
		l.opposing = slices.DeleteFunc(append(l.opposing, vote), func(v *msg.Vote) bool { return !l.recent(v) })
	}
}

func (l *Ledger) recent(vote *msg.Vote) bool {
	return l.horizon()/escrow.HourS <= vote.LastHour+opposeHours
}

// Opposes reports whether the nation has lately voted to revoke a partner's present mandate on a satellite. Deeds
// that the partner makes now may be cancelled when that carries.
func (l *Ledger) Opposes(nation, satellite int) bool {
	return slices.ContainsFunc(l.opposing, func(vote *msg.Vote) bool {
		if motion := (escrow.Ruling{Motion: vote.Motion}); int(vote.Motion.Nation) != nation || !motion.Covers(satellite) {
			return false
		}
		mandate, _ := l.mandates.Current(nation, satellite)
		return vote.Motion.Mandate >= mandate && l.recent(vote)
	})
}

func (l *Ledger) openVotes(voter int) (open int) {
	for _, m := range l.motions {
		if m.Votes[voter] != nil && m.Ruling == nil {
			open++
		}
	}
	return open
}

// stands reports whether a vote has not yet lapsed in some hour. A vote's age is worked out
// from its LastHour. One that is dated in the future doesn't stand, since it would never lapse.
// All lapse when the electorate changes, so that a replaced key has no more say.
func (l *Ledger) stands(vote *msg.Vote, hour int64) bool {
	fresh := hour + l.charter.HorizonS/escrow.HourS
	return fresh-voteLifeHours <= vote.LastHour && vote.LastHour <= fresh+clockSlackHours && vote.Motion.GetElectorate() == l.charter.ElectorateNumber()
}

// lapseVotes drops the votes that have waited too long, and the motions that this
// leaves with none.
func (l *Ledger) lapseVotes() {
	for _, m := range l.Motions() {
		for voter, signed := range m.Votes {
			if signed != nil && m.Ruling == nil && !l.stands(decode(signed.Body, new(msg.Vote)), l.hour()) {
				m.Votes[voter] = nil
				l.store.Delete(m.voteKey(voter))
			}
		}
		if m.voters() == 0 {
			delete(l.motions, m.ID)
		}
	}
	// Keep this the same as after a restart, which finds only the votes that are still saved.
	l.opposing = slices.DeleteFunc(l.opposing, func(vote *msg.Vote) bool {
		m := l.motions[escrow.MotionID(vote.Motion)]
		return m == nil || m.Votes[l.self] == nil
	})
}

func (m *Motion) voteKey(voter int) []byte { return append(key(votePrefix, uint64(voter)), m.ID[:]...) }

func (m *Motion) voters() (n int) {
	for _, signed := range m.Votes {
		if signed != nil {
			n++
		}
	}
	return n
}

// countVotes makes a motion's certificate if it has a majority. Every nation that sees one does so by itself, and
// waits for no other, nor for any deed or inventory.
//
// Later votes are added to the certificate, since they can only cancel more deeds. So whatever a lying voter has
// named counts only until the honest voters are a majority by themselves.
func (l *Ledger) countVotes(m *Motion) {
	certificate, needed := new(msg.Certificate), l.mandates.Majority(m.Motion)
	var counted []*msg.Vote
	if m.Ruling != nil {
		certificate.Votes, counted = slices.Clone(m.Ruling.Certificate.Votes), m.Ruling.Votes()
		needed = len(certificate.Votes) + 1
	}
	if m.voters() < max(l.mandates.Majority(m.Motion), len(counted)+1) {
		return
	}
	reach := l.horizon()/escrow.HourS + 1 // clocks differ
	for voter, signed := range m.Votes {
		isNew := signed != nil && !slices.ContainsFunc(counted, func(v *msg.Vote) bool { return int(v.Voter) == voter })
		if isNew && decode(signed.Body, new(msg.Vote)).LastHour <= reach {
			certificate.Votes = append(certificate.Votes, signed)
		}
	}
	if len(certificate.Votes) >= needed {
		_ = l.takeCertificate(certificate) // each vote was checked when it came
	}
}

// countAgain counts every motion again. There may be new votes, or one that was dated ahead may
// have become credible.
func (l *Ledger) countAgain() {
	for _, m := range l.Motions() {
		l.countVotes(m)
	}
}

// takeCertificate takes in a certificate from any source. If it is new, the nation publishes and enforces it.
func (l *Ledger) takeCertificate(certificate *msg.Certificate) error {
	ruling, err := l.mandates.Add(certificate)
	if ruling == nil {
		return err
	}
	l.totals.Records++
	l.store.Set(key(rulingPrefix, l.totals.Records), msg.Encode(ruling.Certificate))
	l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: ruling.Certificate}})
	if l.motion(ruling.Motion).Ruling == nil {
		l.note("", "ruling", "a majority voted to %s", l.describe(ruling.Motion))
	}
	l.carry(ruling)
	l.enforce(ruling)
	l.countVotes(l.motion(ruling.Motion))
	return nil
}

// enforce judges again the deeds and orders that a ruling bears on.
func (l *Ledger) enforce(ruling *escrow.Ruling) {
	if ruling.Motion.Kind == msg.Motion_APPOINT {
		for i := range l.lanes {
			if ruling.Covers(i) {
				l.touch(&l.lanes[i])
			}
			if ruling.Covers(i) && !l.inherited(ruling.Motion) {
				l.takeOver(&l.lanes[i])
			}
		}
		return
	}
	l.contactsRevision = l.totals.Batches // a revoked partner's are not dependable
	l.rulingsRevision++
	l.reloadDeeds(ruling)
	l.takeUpKey(ruling.Motion)
	l.passOnInventories()
	for i := range l.lanes {
		if ruling.Covers(i) {
			l.expireUnauthorized(&l.lanes[i])
		}
	}
}

// RulingsRevision changes whenever the Mandates may judge a deed differently.
func (l *Ledger) RulingsRevision() uint64 { return l.rulingsRevision }

// expireUnauthorized expires a lane's unsealed orders that a ruling has left without authority. The sealed ones wait
// for the satellite, which may have run them.
func (l *Ledger) expireUnauthorized(ln *lane) {
	l.touch(ln)
	for hour := range ln.uses {
		ln.forgetFree(hour)
	}
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	for _, b := range slices.Backward(slices.Collect(ln.from(ln.unsealedFrom))) {
		switch {
		case !b.unsealed():
		case l.charter.Satellites[ln.satellite].Retired:
			l.expire(l.order(b.serial), msg.Reason_RETIRED)
		case !live || b.mandate != mandate:
			l.expire(l.order(b.serial), msg.Reason_REVOKED)
		case b.Start <= l.Now(): // the next tick expires it, as having had no pass
		case !l.stillCovered(ln, b):
			l.expire(l.order(b.serial), msg.Reason_QUOTA_FELL)
		}
	}
	l.noteShortfalls(ln)
}

// stillCovered reports whether the nation holds the quota that a booking was granted. It reads the
// order only if its seconds had changed hands, since one ruling may bear on a million orders.
func (l *Ledger) stillCovered(ln *lane, b booking) bool {
	var epochs []*msg.Stretch
	if b.moved {
		epochs = l.order(b.serial).Epochs
	}
	hour, claim := b.Start/escrow.HourS, ln.claim(b.Run)
	return escrow.Covers(l.book.OwnBudget(escrow.Slot{Satellite: ln.satellite, Hour: hour}), ln.used(hour)) && l.book.Check(ln.satellite, l.self, claim.Start, claim.Len(), epochs) == nil
}

// republishMotions keeps rulings and open votes within the part of the log that
// is retained, for a partner that has been away longer than that.
func (l *Ledger) republishMotions() {
	for _, m := range l.Motions() {
		switch own := m.Votes[l.self]; {
		case m.Ruling != nil:
			l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: m.Ruling.Certificate}})
		case own != nil:
			l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: own}})
		}
	}
}

func (l *Ledger) describe(m *msg.Motion) string {
	verb, where := "revoke", "all satellites"
	if m.Kind == msg.Motion_GRANT {
		verb = "grant"
	}
	if len(m.Satellites) > 0 {
		where = fmt.Sprintf("%d satellites", len(m.Satellites))
	}
	if m.Kind == msg.Motion_APPOINT {
		return fmt.Sprintf("make %s the pilot of %s, as appointment %d", l.charter.Nations[m.Nation].Name, where, m.Mandate)
	}
	return fmt.Sprintf("%s mandate %d of %s on %s", verb, m.Mandate, l.charter.Nations[m.Nation].Name, where)
}

// LacksKey reports whether the nation could not sign a segment for a satellite,
// going by the keys that its leader last said it had. It then grants nothing there.
func (l *Ledger) LacksKey(satellite int) bool {
	mandate, _ := l.mandates.Current(l.self, satellite)
	if mandate == escrow.FirstMandate {
		return false
	}
	key, _ := l.mandates.Key(l.self, satellite, mandate)
	return !key.Equal(l.charter.Nations[l.self].FirstKey()) && !among(l.totals.Keys, key)
}
