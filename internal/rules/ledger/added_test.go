package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// Nation 0 is revoked, reinstated and given new keys, on one founding satellite or on both, while satellites are added.
func TestARevokedNationStaysRevokedOnAddedSatellites(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, everyone := rand.New(rand.NewPCG(seed, 0)), []int{0, 1, 2, 3}[:3+seed%2] // with a sequence of rulings, and without
			w := newLargerWorld(t, len(everyone))
			w.meet(everyone...)
			mandates, key := w.nations[1].Mandates(), []byte(w.keys.Nations[0].Public().(ed25519.PublicKey))
			standing := func() (live [4]bool) { // on the founders, and on two that may have been added
				for satellite := range live {
					_, live[satellite] = mandates.Current(0, satellite)
				}
				return live
			}
			for step := range 10 {
				before := standing()
				if random.IntN(8) == 0 {
					if w.changeFleet(w.addition(fmt.Sprint("new ", step)), everyone...); standing() != before {
						t.Fatalf("an addition changed %v to %v", before, standing())
					}
				}
				motion, reinstates := &msg.Motion{Satellites: [][]int32{nil, nil, {0}, {0}, {1}, {1}, {0, 1}}[random.IntN(7)], Reason: fmt.Sprint(step)}, false
				commanded := false
				for founder := range int32(2) {
					if mandate, live := mandates.Current(0, int(founder)); motion.Satellites == nil || slices.Contains(motion.Satellites, founder) {
						motion.Mandate, commanded = max(motion.Mandate, mandate), commanded || live
					}
				}
				if random.IntN(5) < 3 {
					if motion.Kind, reinstates = msg.Motion_GRANT, random.IntN(6) == 0; len(motion.Satellites) != 1 {
						key = w.newKey(0)
					}
					motion.Key = key
				}
				motion = mandates.Bind(w.nations[1].Governance().Propose(motion, false, reinstates))
				lifts, liftsOnAdded, revokesOnAdded := mandates.Lifts(motion), mandates.LiftsOn(motion, mandates.Added()), mandates.RevokesOnAdded(motion)
				w.carryAmong(motion, everyone)

				after := standing()
				t.Logf("%v on %v, continuing %v: %v", motion.Kind, motion.Satellites, motion.Continues, after)
				switch {
				case after[2] != after[3]:
					t.Fatal("two added satellites stand differently")
				case after[2] && !after[0] && !after[1]:
					t.Fatal("a nation that is revoked on every founder commands an added satellite")
				case before[2] && after[2] == revokesOnAdded, !before[2] && after[2] != liftsOnAdded:
					t.Fatalf("voters were told that it revokes on added satellites: %t, and that it lifts there: %t", revokesOnAdded, liftsOnAdded)
				case reinstates && len(motion.Satellites) != 1 && slices.Contains(after[:], false):
					t.Fatal("a reinstatement on all left a revocation")
				}
				for satellite := range after {
					lifted, exists := after[satellite] && !before[satellite], satellite < len(w.nations[1].Charter().Satellites)
					if lifted && commanded && !reinstates || exists && lifted != slices.Contains(lifts, satellite) {
						t.Fatalf("on satellite %d it lifted a revocation: %t, and voters were told of %v", satellite, lifted, lifts)
					}
					w.expectSameOnBoard(mandates, satellite, random)
				}
			}
		})
	}
}

// carryAmong has all but nation 0 vote for a motion, with every check, and then all meet.
func (w *world) carryAmong(motion *msg.Motion, everyone []int) {
	var possession *msg.Possession
	if motion.Kind == msg.Motion_GRANT {
		possession = w.possession(motion, 0, 1)
	}
	for _, n := range everyone[1:] {
		w.must(w.tryVote(n, motion, possession))
	}
	w.meet(everyone...)
}

// expectSameOnBoard fails unless the certificates that go up to a satellite give it the ground's view of nation 0, in any order.
func (w *world) expectSameOnBoard(ground *escrow.Mandates, satellite int, random *rand.Rand) {
	onBoard, rulings := escrow.NewMandates(w.charter), ground.Rulings(satellite)
	for _, i := range random.Perm(len(rulings)) {
		_, err := onBoard.Add(rulings[i].Certificate)
		w.must(err)
	}
	if got, want := fmt.Sprint(onBoard.Current(0, satellite)), fmt.Sprint(ground.Current(0, satellite)); got != want {
		w.t.Fatalf("satellite %d has mandate %s, and the ground %s", satellite, got, want)
	}
}

func TestAGrantThatKeepsARevocationOnAddedSatellitesCarries(t *testing.T) {
	w, inTouch := newLargerWorld(t, 5), []int{0, 1, 2, 3}
	key := w.keys.Nations[0].Public().(ed25519.PublicKey)
	w.carryAmong(w.motion(msg.Motion_REVOKE, 0), inTouch)
	for founder := range int32(2) {
		w.putGrant(key, []int32{founder}, inTouch[1:]...)
		w.meet(inTouch...)
	}
	change := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: w.newKey(0)}, false, false)
	w.carryAmong(change, inTouch)
	w.expectMandate(1, 0, change.Mandate, true)
}

// The motion may have carried unseen, and the satellite may have lost its certificate and the one for the other founder.
func TestAnAddedSatelliteIsToldOfAnOpenVoteToRevokeOnSomeFounders(t *testing.T) {
	w := fourUpgraded(t)
	added := len(w.charter.Satellites)
	w.changeFleet(w.addition("new"), 1, 2, 3)
	w.downlink(1, &msg.Report{Satellite: int32(added), Nation: 1, Boot: 7})
	w.must(w.tryVote(1, &msg.Motion{Mandate: escrow.FirstMandate, Satellites: []int32{0}}, nil))
	if votes := w.nations[1].Draft(added, w.contact()).Segment.OpenVotes; len(votes) != 1 {
		t.Errorf("its segment has the votes %v", votes)
	}
}
