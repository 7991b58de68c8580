package onboard

import (
	"crypto/ed25519"
	"math"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Majorities have revoked nations 1 and 2. All three nations speak to the satellite after its restart.
func TestSafeModeEndsThoughMostNationsAreRevoked(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	certificates := []*msg.Certificate{g.certify(msg.Motion_REVOKE, 1, 1, 0, 2), g.certify(msg.Motion_REVOKE, 2, 1, 0, 1)}
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Certificates: certificates, Commands: []*msg.Command{g.command(1)}}))
	for nation := int32(1); nation <= 2; nation++ {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: nation, Boot: boot, Written: g.start}))
	}
	if log := c.Advance(Moment{Now: g.command(1).Start}).Log; len(log) != 1 || log[0].Event != Executed {
		t.Errorf("the one nation in good standing can run nothing: %+v", log)
	}
}

// Nation 2 has voted to revoke nation 1, which is silent. A revocation would leave nation 1's loan as it is.
func TestSafeModeEndsForABorrowerThoughItsLenderIsInDoubt(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	command := g.command(1)
	command.StorageMb = g.charter.Share(0, 0).StorageMB + 1
	loan := g.deed(&msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: command.Start / 3600, StorageMb: 1})
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 2, Boot: boot, Written: g.start, OpenVotes: []*msg.OpenVote{{Nation: 1, Mandate: 1}}}))
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Deeds: []*msg.Signed{loan}, Commands: []*msg.Command{command}}))
	expectOutcome(t, c, 0, Executed)
}

// Nation 1 repeats a vote that it never cast, and names nations that don't exist.
func TestFalseVotesDoNoMoreThanSilence(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	lies := []*msg.OpenVote{{Nation: -1}, {Nation: 3}, {Mandate: 1}, {Mandate: 1}, {Mandate: 1}}
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start, OpenVotes: lies}))
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 2, Boot: boot, Written: g.start}))
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{g.command(1)}}))
	expectOutcome(t, c, 0, Executed)
}

// Nations 1 and 2 have revoked nation 0, and the satellite had the certificate until it lost its disk.
// Nation 1, or a thief of its key, now says nothing of its vote. Nation 2 is silent until the first order has run.
func TestAHiddenVoteLetsARevokedNationRunOnlyUntilItsCertificateIsBack(t *testing.T) {
	const boot = 2
	g := newGround(t)
	revocation := g.sign(&msg.Segment{Nation: 2, Certificates: []*msg.Certificate{g.certify(msg.Motion_REVOKE, 0, 1, 1, 2)}})
	c, _ := g.boot(t, 1, g.start, nil)
	c.Receive(Moment{Now: g.start}, revocation)
	c, _ = g.boot(t, boot, g.start, nil)
	first, second := g.command(1), g.command(2)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start}))
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{first, second}}))
	if !started(c.Advance(Moment{Now: first.Start})) {
		t.Fatal("the satellite knew of the revocation")
	}
	c.Receive(Moment{Now: first.Start}, revocation)
	c.Advance(Moment{Now: second.Start})
	if orders := c.owners[0].lane(1).orders; orders[1].State != msg.State_EXECUTED || orders[2].Reason != msg.Reason_REVOKED {
		t.Errorf("it reports %+v and %+v", orders[1], orders[2])
	}
}

// Nations 1 and 2 are revoked and silent. The satellite restarts with its disk, and so with both certificates.
func TestSafeModeMissesOrdersUntilMostNationsAreHeardThoughTheyAreRevoked(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	certificates := []*msg.Certificate{g.certify(msg.Motion_REVOKE, 1, 1, 0, 2), g.certify(msg.Motion_REVOKE, 2, 1, 0, 1)}
	c, _ = g.boot(t, boot, g.start, c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Certificates: certificates})).Save)
	first, second := g.command(1), g.command(2)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{first, second}}))
	if log := c.Advance(Moment{Now: first.Start}).Log; len(log) != 1 || log[0].Event != Expired || log[0].Reason != "missed" {
		t.Errorf("the satellite logged %+v", log)
	}
	c.Receive(Moment{Now: first.Start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: first.Start}))
	expectOutcome(t, c, 0, Executed)
}

// Both nations have given nation 0 a new key, and the satellite has lost that certificate. Any one of
// two nations has cast a vote for every certificate, but a thief of its old key won't say so.
func TestAThiefAloneEndsNoSafeModeInAnAccordOfTwo(t *testing.T) {
	const boot = 1
	two, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	g := &ground{charter: two, keys: keys, accord: two.Fingerprint(), start: two.Start.Unix()}
	c, _ := g.boot(t, boot, g.start, nil)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{g.command(1)}}))
	expectOutcome(t, c, 0, Expired)
}

// Among seven, nations 3 to 6 can revoke nation 0. The satellite has no disk, and no nation that it hears has seen a certificate.
func TestOneHiddenVoteEndsNoSafeModeAmongSeven(t *testing.T) {
	const boot = 1
	seven, keys, err := charter.Reference(charter.Size{Nations: 7, Stations: 7, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	g := &ground{charter: seven, keys: keys, accord: seven.Fingerprint(), start: seven.Start.Unix()}
	for _, test := range []struct {
		name         string
		heard, voted int // the first so many, and the last so many of those
		want         Event
	}{
		{"three are silent, and a fourth may hide its vote", 4, 0, Expired},
		{"two are silent, one has voted, and another may hide its vote", 5, 1, Expired},
		{"two are silent", 5, 0, Executed},
		{"one is silent, and one has voted", 6, 1, Executed},
		{"all are heard, and a minority has voted", 7, 3, Executed},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, _ := g.boot(t, boot, g.start, nil)
			for nation := range test.heard {
				s := &msg.Segment{Nation: int32(nation), Boot: boot}
				if nation == 0 {
					s.Commands = []*msg.Command{{Order: 1, Mandate: 1, LaneNumber: 1, Start: g.firstSecondOf(0, g.start+600), DurationS: 1}}
				}
				if nation >= test.heard-test.voted {
					s.OpenVotes = []*msg.OpenVote{{Mandate: 1}}
				}
				c.Receive(Moment{Now: g.start}, g.sign(s))
			}
			start, loaded := c.Next()
			if log := c.Advance(Moment{Now: start}).Log; !loaded || log[0].Event != test.want {
				t.Errorf("it logged %+v", log)
			}
		})
	}
}

func (g *ground) firstSecondOf(nation int, from int64) int64 {
	book := escrow.NewBook(g.charter, escrow.NewMandates(g.charter))
	for book.Check(0, nation, from, 1, nil) != nil {
		from++
	}
	return from
}

// Nations 1 and 2 have voted to revoke nation 0, and neither has seen a certificate.
func TestAVoteStopsCountingOnlyIfItHasLapsedAndAllAreHeard(t *testing.T) {
	const boot = 1
	standing, lapsed := &msg.OpenVote{Mandate: 1, Motion: []byte{1}}, &msg.OpenVote{Mandate: 1, Motion: []byte{1}, Lapsed: true}
	for name, test := range map[string]struct {
		votes []*msg.OpenVote // of those that are heard
		want  Event
	}{
		"both stand":                            {[]*msg.OpenVote{standing, standing}, Expired},
		"one has lapsed, and a voter is silent": {[]*msg.OpenVote{lapsed}, Expired},
		"one has lapsed, and all are heard":     {[]*msg.OpenVote{lapsed, standing}, Executed},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGround(t)
			c, _ := g.boot(t, boot, g.start, nil)
			for i, vote := range test.votes {
				c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: int32(i + 1), Boot: boot, Written: g.start, OpenVotes: []*msg.OpenVote{vote}}))
			}
			c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{g.command(1)}}))
			expectOutcome(t, c, 0, test.want)
		})
	}
}

// Nation 1 has not seen nation 0's reinstatement with a new key carry, and nation 2 is silent.
func TestAVoteForARulingOnBoardKeepsNobodyInSafeMode(t *testing.T) {
	const boot = 1
	g := newGround(t)
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: g.key(0, 2).Public().(ed25519.PublicKey), Replaces: [][]byte{g.charter.Nations[0].Key}}
	for voted, want := range map[msg.Digest]bool{escrow.MotionID(grant): true, {1}: false} {
		c, _ := g.boot(t, boot, g.start, nil)
		votes := []*msg.OpenVote{{Mandate: math.MaxInt32, Motion: voted[:]}}
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start, OpenVotes: votes}))
		owners := &msg.Segment{Mandate: 2, Boot: boot, Written: g.start, Certificates: []*msg.Certificate{g.carry(grant, 1, 2)}}
		c.Receive(Moment{Now: g.start}, g.accord.Sign(g.key(0, 2), owners))
		if resumed := c.currentLane(0).resumed; resumed != want {
			t.Errorf("the vote is for that grant: %t, and the new mandate is out of safe mode: %t", want, resumed)
		}
	}
}

// Nations 0 and 1 have ended safe mode, and then both get new keys. Nation 1 falls silent, as nation 2 has been all along.
func TestNewKeysDoNotBringSafeModeBack(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	var grants []*msg.Certificate
	for nation := range 2 {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: int32(nation), Boot: boot, Written: g.start}))
		grants = append(grants, g.carry(&msg.Motion{
			Kind: msg.Motion_GRANT, Nation: int32(nation), Mandate: 2,
			Key: g.key(nation, 2).Public().(ed25519.PublicKey), Replaces: [][]byte{g.charter.Nations[nation].Key},
		}, 1, 2))
	}
	c.Receive(Moment{Now: g.start}, g.accord.Sign(g.key(0, 2), &msg.Segment{Mandate: 2, Boot: boot, Written: g.start, Certificates: grants}))
	if mandate, _ := c.mandates.Current(1, 0); mandate != 2 || c.heard(1) {
		t.Fatal("the satellite has not taken nation 1's new key")
	}
	if !c.owners[0].lane(2).resumed {
		t.Error("nation 0 can run nothing, though the satellite has not restarted")
	}
}
