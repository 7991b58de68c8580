package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) voteFor(n int, motion *msg.Motion) {
	ballot, err := w.nations[n].Governance().Ballot(motion)
	w.must(err)
	w.must(w.vote(n, ballot))
}

// carry has nations 1 and 2 vote for a motion, and everyone hear of it.
func (w *world) carry(motion *msg.Motion) {
	w.voteFor(1, motion)
	w.voteFor(2, motion)
	w.must(w.hear(1, 2, false))
	w.must(w.hear(2, 1, false))
	w.must(w.hear(0, 1, false))
}

func TestVotesThatNeverCarryLapse(t *testing.T) {
	w := newWorld(t)
	for i, lastHour := range []int64{0, w.now/hourS + 72, w.now/hourS + 1000, math.MaxInt64} {
		motion := &msg.Motion{Nation: 0, Mandate: escrow.FirstMandate, Reason: fmt.Sprint("spite ", i)}
		vote := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: motion, Voter: 2, LastHour: lastHour})
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Vote{Vote: vote}}))
	}
	w.must(w.hear(0, 2, false))
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 1))

	w.wait(w.start + 29*dayS)
	if motions := w.nations[0].Governance().Motions(); len(motions) != 3 {
		t.Errorf("after 29 days there are %d motions, want one carried and the two with true dates", len(motions))
	}
	w.wait(w.start + 31*dayS)
	for _, l := range []*ledger.Ledger{w.nations[0].Ledger, w.load(0, w.nations[0].store)} {
		if motions := l.Governance().Motions(); len(motions) != 1 || motions[0].Ruling == nil {
			t.Errorf("after 31 days there are %d motions, want only the one that carried", len(motions))
		}
	}
	w.compareTwins()
}

// Nation 0's clock is behind, so it still has the first vote when the second comes.
func TestALapsedVoteCanBeCastAgain(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(1, motion)
	w.must(w.hear(0, 1, false))

	w.now = w.start + 30*dayS + hourS
	w.tick(1)
	w.voteFor(1, motion)
	w.now -= 2 * hourS
	w.must(w.hear(0, 1, false))

	w.wait(w.start + 40*dayS)
	w.voteFor(0, motion)
	if _, live := w.nations[0].Mandates().Current(2, 0); live {
		t.Error("the second vote did not count")
	}
	w.compareTwins()
}

// A change of nation 2's key has all but one of its votes when the partners revoke nation 2. Its
// own vote, which a cut has held up, then carries the older motion.
func TestVotesFromBeforeARevocationDoNotUndoIt(t *testing.T) {
	w := newWorld(t)
	grant := w.motion(msg.Motion_GRANT, 2)
	w.voteFor(1, grant)
	w.must(w.hear(0, 1, false))
	w.must(w.hear(2, 1, false))
	w.voteFor(2, grant)

	w.wait(w.start + hourS)
	revoke := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(0, revoke)
	w.voteFor(1, revoke)
	w.must(w.hear(0, 1, false))
	w.must(w.hear(1, 0, false))
	if _, live := w.nations[0].Mandates().Current(2, 0); live {
		t.Fatal("nation 2 was not revoked")
	}

	w.wait(w.start + 6*hourS)
	w.spreadNews()
	for n := range 2 {
		if mandate, live := w.nations[n].Mandates().Current(2, 0); live {
			t.Errorf("nobody has voted since the revocation, yet at nation %d the revoked nation commands again, under mandate %d", n, mandate)
		}
	}
}

// A motion to grant mandate 2 names a key that nobody has, and lacks a vote that a cut holds up. So
// it is proposed again with the right key, and carries. When the late vote comes, both have carried,
// and deeds have been signed with the right key.
func TestALateVoteDoesNotChangeTheKeyOfAMandateInUse(t *testing.T) {
	w := newWorld(t)
	hour, right := w.start/hourS+9, w.motion(msg.Motion_GRANT, 0)
	wrong := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 0, Mandate: right.Mandate, Key: slices.Clone(right.Key)}
	wrong.Key[0] = 0
	w.voteFor(1, wrong)
	w.must(w.hear(2, 1, false))
	w.voteFor(2, wrong)

	w.voteFor(1, right)
	w.voteFor(0, right)
	w.must(w.hear(0, 1, false))
	w.nations[0].keys = [][]byte{right.Key}
	w.tick(0)
	w.must(w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 1000}).Err)

	var incidents []ledger.Incident
	w.onOutcome = func(_ int, outcome *ledger.Outcome) { incidents = append(incidents, outcome.Incidents...) }
	w.spreadNews()
	debited := w.charter.Share(0, 0).EnergyJ - w.nations[0].Book().Balance(0, hour, 0).EnergyJ
	credited := w.nations[2].Book().Balance(0, hour, 2).EnergyJ - w.charter.Share(0, 2).EnergyJ
	if debited != credited || len(incidents) > 0 {
		t.Errorf("%d J were debited and %d J credited; honest nations are blamed for %v; nation 0 lacks its key: %t",
			debited, credited, incidents, w.nations[0].LacksKey(0))
	}
}

func certify(w *world, n int, votes ...*msg.Signed) error {
	return w.do(n, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: &msg.Certificate{Votes: votes}}}).Err
}

func TestALapsedVoteRevokesNobody(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 0)
	w.voteFor(1, motion)
	w.must(w.hear(2, 1, false))
	kept := w.nations[2].Governance().Motions()[0].Votes[1]
	w.wait(w.start + 200*dayS)
	if len(w.nations[1].Governance().Motions()) != 0 {
		t.Fatal("the vote has not lapsed")
	}
	ballot, err := w.nations[2].Governance().Ballot(motion)
	w.must(err)
	_ = certify(w, 0, kept, w.accord.Sign(w.keys.Nations[2], ballot))
	if _, live := w.nations[0].Mandates().Current(0, 0); !live {
		t.Error("one nation revoked another with a vote that had lapsed 170 days before")
	}
}

// Nation 2 is revoked within the hour of the votes for its new key, and later reinstated.
func TestOnlyVotersThatKnowOfARevocationLiftIt(t *testing.T) {
	w := newWorld(t)
	expect := func(mandate uint32, live bool) {
		t.Helper()
		w.spreadNews()
		for n := range nations {
			if m, l := w.nations[n].Mandates().Current(2, 0); m != mandate || l != live {
				t.Fatalf("at nation %d, mandate %d is live: %t; want %d and %t", n, m, l, mandate, live)
			}
		}
	}
	grant, revoke := w.motion(msg.Motion_GRANT, 2), w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(1, grant)
	w.voteFor(2, grant)
	w.voteFor(1, revoke)
	expect(2, true)
	w.voteFor(0, revoke)
	expect(2, false)

	grant.Mandate++
	w.carry(grant)
	expect(3, true)
	revoke.Reason = "the first mandate, once more"
	w.carry(revoke)
	expect(3, true)
	w.compareTwins()
}

func TestANationVotesAMandateToOneKeyAndLiftsNoUnknownRevocation(t *testing.T) {
	w := newWorld(t)
	l, first, second := w.nations[1], w.motion(msg.Motion_GRANT, 0), w.motion(msg.Motion_GRANT, 0)
	if l.Governance().CheckVote(first) == nil {
		t.Error("it would vote to lift a revocation that there is not")
	}
	first = l.Governance().Propose(first, false, false)
	w.must(l.Governance().CheckVote(first))
	w.voteFor(1, first)

	second.Key = w.charter.Nations[0].Key
	if l.Governance().CheckVote(l.Governance().Propose(second, true, false)) == nil {
		t.Error("it would vote mandate 2 to a second key")
	}
	if second = l.Governance().Propose(second, false, false); second.Mandate != first.Mandate+1 || l.Governance().CheckVote(second) != nil {
		t.Errorf("it proposes the second key for mandate %d: %v", second.Mandate, l.Governance().CheckVote(second))
	}
}

// Both votes have passed their proposers' checks, since neither was committed then.
func TestAVoteIsCheckedAgainAsItIsApplied(t *testing.T) {
	w := newWorld(t)
	l, otherKey := w.nations[1], w.motion(msg.Motion_GRANT, 0)
	otherKey.Key = w.charter.Nations[0].Key
	var votes []*ledger.Command
	for _, motion := range []*msg.Motion{l.Governance().Propose(w.motion(msg.Motion_GRANT, 0), true, false), l.Governance().Propose(otherKey, true, false)} {
		w.must(l.Governance().CheckVote(motion))
		ballot, err := l.Governance().Ballot(motion)
		w.must(err)
		ballot.Possession = w.possession(motion, 0, 1)
		votes = append(votes, &ledger.Command{Does: &ledger.Command_CheckedVote{CheckedVote: escrow.SignVote(w.accord, ballot, w.keys.Nations[1], w.voices(1)...)}})
	}
	results := w.apply(1, votes[0], votes[1], votes[0])
	if results[0].Err != nil || results[1].Err == nil || results[2].Err != nil || len(l.Governance().Motions()) != 1 {
		t.Errorf("a vote got %v, its rival %v and its repeat %v, and there are %d motions", results[0].Err, results[1].Err, results[2].Err, len(l.Governance().Motions()))
	}
	w.compareTwins()
}

// A limit: three nations have no sequence in which to void lapsed votes. It still takes an honest nation's
// vote for that very motion, every nation shows the revocation, and a grant undoes it.
func TestAmongThreeNationsALiarCanCompleteALapsedRevocation(t *testing.T) {
	w := newWorld(t)
	lapsed := w.castBallot(1, w.motion(msg.Motion_REVOKE, 0))
	w.wait(w.start + 200*dayS)
	own := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: lapsed.Motion, Voter: 2, LastHour: lapsed.LastHour})
	if certify(w, 0, own, own) == nil {
		t.Error("the liar needed no other vote")
	}
	w.forgeCertificate(2, lapsed, 0)
	w.spreadNews()
	for n := range nations {
		w.expectMandate(n, 0, 1, false)
	}
	w.putGrant(w.charter.Nations[0].Key, nil, 0, 1)
	w.meet(0, 1)
	w.expectMandate(0, 0, 2, true)
}

// A revocation on all satellites names the highest mandate that the nation has on any, which is not the one it has here.
func TestAGrantPassesOverMandatesThatAreRevokedAlready(t *testing.T) {
	w := newWorld(t)
	l, revoke := w.nations[1], w.motion(msg.Motion_REVOKE, 0)
	grant := func() *msg.Motion {
		motion := w.motion(msg.Motion_GRANT, 0)
		motion.Satellites = []int32{0}
		return motion
	}
	revoke.Mandate = grant().Mandate
	w.voteFor(1, revoke)
	if got := l.Governance().Propose(grant(), false, true).Mandate; got != revoke.Mandate+1 {
		t.Errorf("to reinstate after its own vote, it proposes mandate %d", got)
	}
	w.carry(revoke)
	if l.Governance().CheckVote(l.Governance().Propose(grant(), true, false)) == nil {
		t.Error("it would vote for a mandate that is revoked")
	}
	next := l.Governance().Propose(grant(), false, false)
	w.must(l.Governance().CheckVote(next))
	w.carry(next)
	if mandate, live := l.Mandates().Current(0, 0); !live {
		t.Errorf("the grant has carried, and mandate %d is revoked", mandate)
	}
}

// Partners drop a vote that is dated over a day ahead.
func TestAVoteThatIsCastAgainAfterTheTimeIsSetBackCounts(t *testing.T) {
	for _, hours := range []int64{25, 36, 48, 60} {
		w := newWorld(t)
		motion := w.motion(msg.Motion_REVOKE, 2)
		w.leap(0, hours*hourS)
		w.voteFor(0, motion)
		w.must(w.setTime(0))
		w.voteFor(0, motion)
		w.must(w.hear(1, 0, false))
		w.voteFor(1, motion)
		if _, live := w.nations[1].Mandates().Current(2, 0); live {
			t.Errorf("after a leap of %d hours, the second vote did not count", hours)
		}
		w.compareTwins()
	}
}

// Nation 1 voted to reinstate nation 0, and has not heard that this carried. Nation 2 has.
func TestNoNationVotesForARevocationThatAReinstatementOutlives(t *testing.T) {
	w := newWorld(t)
	again := func() *msg.Motion {
		motion := w.motion(msg.Motion_REVOKE, 0)
		motion.Reason = "once more"
		return motion
	}
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.voteFor(1, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(2, 1, false))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	for n := 1; n <= 2; n++ {
		if w.nations[n].Governance().CheckVote(again()) == nil {
			t.Errorf("nation %d would vote for a revocation that ends nothing", n)
		}
		w.must(w.nations[n].Governance().CheckVote(w.motion(msg.Motion_REVOKE, 0))) // a repeat
	}
	motion := w.nations[1].Governance().Propose(again(), false, false)
	w.must(w.nations[1].Governance().CheckVote(motion))
	w.must(w.nations[2].Governance().CheckVote(motion))
	w.carry(motion)
	if mandate, live := w.nations[2].Mandates().Current(0, 0); live {
		t.Errorf("the revocation has carried, and nation 0 commands under mandate %d", mandate)
	}
}

// Both motions are put while nation 0 is revoked on satellite 0, so the change of key keeps that revocation.
func TestAChangeOfKeyUndoesNoReinstatementThatWasOpenBesideIt(t *testing.T) {
	for name, first := range map[string]int{"the reinstatement carries first": 0, "the change of key does": 1} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneRevocation(t)
			motions := []*msg.Motion{w.proposeGrant(2, 0), w.proposeGrant(3)}
			w.must(w.nations[1].Governance().CheckVote(motions[first]))
			w.carry(motions[first])
			second := motions[1-first]
			if w.nations[1].Governance().CheckVote(second) == nil {
				t.Error("nation 1 would vote for a motion that leaves nation 0 revoked in spite of its reinstatement")
			}
			again := w.proposeGrant(4, second.Satellites...)
			w.must(w.nations[1].Governance().CheckVote(again))
			w.carry(again)
			if mandate, live := w.nations[1].Mandates().Current(0, 0); !live {
				t.Errorf("mandate %d is revoked", mandate)
			}
		})
	}
}

// Each motion has its majority before any voter sees the other carry.
func TestAChangeOfKeyUndoesNoReinstatementAcrossACut(t *testing.T) {
	w := worldWithOneRevocation(t)
	reinstatement, change := w.proposeGrant(2, 0), w.proposeGrant(3)
	for n, motions := range [][]*msg.Motion{{reinstatement, change}, {reinstatement}, {change}} {
		for _, motion := range motions {
			if w.nations[n].Governance().CheckVote(motion) == nil {
				w.voteFor(n, motion)
			}
		}
	}
	w.spreadNews()
	if mandate, live := w.nations[1].Mandates().Current(0, 0); !live {
		t.Errorf("both carried, and mandate %d is revoked", mandate)
	}
}

// The reinstatement names the key that is present as it is put.
func TestAReinstatementUndoesNoChangeOfKeyThatWasOpenBesideIt(t *testing.T) {
	for name, first := range map[string]int{"the change of key carries first": 0, "the reinstatement does": 1} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneRevocation(t)
			motions := []*msg.Motion{w.proposeGrant(2), w.proposeGrant(3, 0)}
			motions[1].Key = w.charter.Nations[0].Key
			w.must(w.nations[1].Governance().CheckVote(motions[first]))
			w.carry(motions[first])
			second := motions[1-first]
			if w.nations[1].Governance().CheckVote(second) == nil {
				t.Error("nation 1 would vote for a motion that leaves satellite 0 to the replaced key")
			}
			w.must(w.nations[1].Governance().CheckVote(w.proposeGrant(4, second.Satellites...)))
		})
	}
}

// worldWithOneRevocation has nation 0 revoked on the first of two satellites.
func worldWithOneRevocation(t *testing.T) *world {
	w := newWorldOfTwoSatellites(t)
	revocation := w.motion(msg.Motion_REVOKE, 0)
	revocation.Satellites = []int32{0}
	w.carry(revocation)
	return w
}

// proposeGrant is a grant to nation 0, as nation 1 words it.
func (w *world) proposeGrant(mandate uint32, satellites ...int32) *msg.Motion {
	grant := w.motion(msg.Motion_GRANT, 0)
	grant.Mandate, grant.Satellites, grant.Continues = mandate, satellites, nil
	return w.nations[1].Governance().Propose(grant, false, false)
}
