package ledger_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	changes "accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// addition words the next change, which adds a satellite like the first.
func (w *world) addition(name string) *msg.FleetChange {
	s := w.charter.Satellites[0]
	s.Name, s.Pilot, s.Key = name, new(0), make([]byte, ed25519.PublicKeySize)
	return &msg.FleetChange{Number: w.nations[0].Rosters().Fleet().Next(), Add: []*msg.AddedSatellite{changes.Listing(s)}}
}

func (w *world) voteOnFleet(n int, change *msg.FleetChange) error {
	return w.do(n, &ledger.Command{Does: &ledger.Command_FleetVote{FleetVote: change}}).Err
}

// changeFleet has some nations vote for a change, and meet.
func (w *world) changeFleet(change *msg.FleetChange, voters ...int) {
	for _, n := range voters {
		w.must(w.voteOnFleet(n, change))
	}
	w.meet(voters...)
}

// fourUpgraded returns four nations that know each other's releases.
func fourUpgraded(t *testing.T) *world {
	w := newLargerWorld(t, 4)
	w.meet(0, 1, 2, 3)
	return w
}

func (w *world) expectFleet(n int, names string) {
	var added []string
	for _, s := range w.nations[n].Charter().Satellites[len(w.charter.Satellites):] {
		added = append(added, s.Name)
	}
	if got := strings.Join(added, " "); got != names {
		w.t.Fatalf("nation %d has added %q, want %q", n, got, names)
	}
}

// The cut-off nation finds the ruling in the giver's log before the deed that needs it.
func TestASatelliteIsAddedWhileANationIsCutOff(t *testing.T) {
	w := fourUpgraded(t)
	added, hour := len(w.charter.Satellites), w.now/hourS+2
	w.changeFleet(w.addition("new"), 0, 1, 2)
	w.expectFleet(0, "new")
	w.expectFleet(3, "")
	w.must(w.give(0, &ledger.Give{Id: "gift", Receiver: 3, Satellite: int32(added), Hour: hour, EnergyJ: 7}).Err)
	w.meet(0, 3)
	c := w.nations[3].Charter()
	if got := w.nations[3].Free(added, hour).Budget.EnergyJ; got != c.Share(0, 3).EnergyJ+7 || c.Fingerprint() != w.charter.Fingerprint() {
		t.Errorf("it holds %d J of the new satellite, under the charter %x", got, c.Fingerprint())
	}
}

func TestOfTwoChangesOfTheFleetThatCrossOneCarries(t *testing.T) {
	w := fourUpgraded(t)
	a, b := w.addition("a"), w.addition("b")
	w.changeFleet(a, 0, 1)
	w.changeFleet(b, 2, 3)
	w.meet(0, 1, 2, 3)
	w.expectFleet(0, "")
	w.changeFleet(b, 1, 2, 3)
	w.meet(0, 1)
	if err := w.voteOnFleet(0, a); err == nil {
		t.Error("the other change still takes votes")
	}
	w.must(w.voteOnFleet(0, b))
	w.changeFleet(w.addition("a"), 0, 1, 2)
	w.expectFleet(2, "b a")
}

func TestAmongThreeNationsAChangeOfTheFleetWaitsUntilAllAreInTouch(t *testing.T) {
	w := newWorld(t)
	w.meet(0, 1, 2)
	w.changeFleet(w.addition("new"), 0, 1)
	w.expectFleet(0, "")
	w.meet(0, 1, 2)
	w.expectFleet(0, "new")
}

func TestTooFewSignaturesChangeNoFleet(t *testing.T) {
	w := fourUpgraded(t)
	ruling := &msg.Assents{Place: 1, Ballot: 1, Step: msg.Assents_COMMIT, Subject: changes.Subject(w.addition("new")), Voices: make([][]byte, 4)}
	for signer, want := range []string{"", "", "new"} {
		sequence.Sign(w.accord, ruling, signer, w.keys.Nations[signer])
		w.do(3, &ledger.Command{Does: &ledger.Command_Roster{Roster: roster.FleetChain(ruling)}})
		w.expectFleet(3, want)
	}
}

// A grant comes after the change in the same sequence. The nation that it reinstates then hears of both.
func TestRulingsOnAllSatellitesCoverAnAddedOne(t *testing.T) {
	w := fourUpgraded(t)
	added := len(w.charter.Satellites)
	w.revokeAmong(0, 1, 2, 3)
	w.changeFleet(w.addition("new"), 1, 2, 3)
	if _, live := w.nations[1].Mandates().Current(0, added); live {
		t.Fatal("a revoked nation commands the new satellite")
	}
	w.putGrant(w.newKey(0), nil, 1, 2, 3)
	w.meet(1, 2, 3)
	w.meet(0, 1)
	if mandate, live := w.nations[0].Mandates().Current(0, added); !live || mandate == escrow.FirstMandate || !w.nations[0].Uncleared(added, w.now/hourS+1) {
		t.Fatalf("it has mandate %d (live: %v), and must wait for its witnesses", mandate, live)
	}
	w.changeFleet(w.addition("newer"), 1, 2, 3)
	if w.meet(0, 1); !w.nations[0].Uncleared(added+1, w.now/hourS+1) {
		t.Error("one witness has cleared a satellite that came later")
	}
	if w.meet(0, 1, 2); w.nations[0].Uncleared(added, w.now/hourS+1) || w.nations[0].Uncleared(added+1, w.now/hourS+1) {
		t.Error("its witnesses have not cleared the new satellites")
	}
}

// The nation is cut off when the others retire the satellite, and goes on granting. It hears only after one of those windows.
func TestACutOffNationsOrdersOnARetiredSatelliteEndTruly(t *testing.T) {
	w := fourUpgraded(t)
	w.changeFleet(&msg.FleetChange{Number: 1, Retire: []int32{0}, RetireAt: w.start + hourS}, 1, 2, 3)
	runs, unheard, onBoard, unsealed := w.runs(), w.orderIn(1), w.orderIn(3), w.orderIn(11)
	w.wait(w.start + hourS/2)
	w.passes(1, 2, 0)
	w.wait(unheard.Start + 60)
	w.meet(0, 1)
	w.tick(0)
	w.expectStanding(unsealed, msg.State_EXPIRED, msg.Reason_RETIRED)
	w.expectStanding(onBoard, msg.State_ON_BOARD, 0)
	w.pass(0)
	w.expectStanding(unheard, msg.State_EXECUTED, 0)
	w.expectStanding(onBoard, msg.State_EXPIRED, msg.Reason_RETIRED)
	w.expectStanding(w.orderIn(4), msg.State_REFUSED, msg.Reason_RETIRED)
	if w.wait(w.start + 12*hourS); len(runs) != 1 {
		t.Errorf("by serial, the orders ran %v times", runs)
	}
}

func TestARetirementLeavesEarlierWindowsAlone(t *testing.T) {
	w := fourUpgraded(t)
	before := w.orderIn(5)
	w.changeFleet(&msg.FleetChange{Number: 1, Retire: []int32{0}, RetireAt: before.Window().End}, 0, 1, 2)
	w.expectStanding(before, msg.State_HELD, 0)
	w.expectStanding(w.orderIn(4), msg.State_HELD, 0)
	w.expectStanding(w.orderIn(6), msg.State_REFUSED, msg.Reason_RETIRED)
}

// No partner is in reach, and no handshake brings the ruling.
func TestABackupFromBeforeAnAdditionGetsItsOrdersThereBackFromTheCopy(t *testing.T) {
	w := fourUpgraded(t)
	backup, added, start := w.nations[0].store.Clone(), int32(len(w.charter.Satellites)), w.start+hourS
	w.changeFleet(w.addition("new"), 0, 1, 2)
	w.tick(0)
	replan := &msg.Replan{Hour: start / hourS, Satellite: added, Contacts: []*msg.Contact{{Satellite: added, Start: start, End: start + 200}}}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Replans{Replans: &msg.Replans{Replans: []*msg.Replan{replan}}}}).Err)
	o := w.order(0, &ledger.Request{Satellite: added, NotBefore: w.start + 9*hourS, DurationS: 1})
	w.expectStanding(o, msg.State_HELD, 0)
	elsewhere := w.copyOf(0)
	w.restoreMarked(0, backup)
	if w.readBack(0, elsewhere); w.findOrder(0, o.Request.Id).GetStart() != o.Start {
		t.Errorf("it has only %v", w.orders(0))
	}
	w.compareTwins()
}

func TestANewLifeWaitsForTheReportOfASatelliteThatIsAddedLater(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	w.wait(w.now + 24*hourS) // each says its release again
	w.meet(0, 1, 2)
	w.changeFleet(w.addition("new"), 0, 1, 2)
	if w.expectFleet(0, "new"); !w.nations[0].Uncleared(len(w.charter.Satellites), w.now/hourS+8) {
		t.Error("it would grant where its old site may have")
	}
}

// A replica searches by the fleet that it knows, and a restore may then take a satellite from the ledger's.
func TestAnOrderThatWasSightedFromAnUnknownSatelliteIsToBeSentAgain(t *testing.T) {
	w := newWorld(t)
	r := &ledger.Request{Id: "image", Target: new(msg.Point), DurationS: 1}
	known := &ledger.Sighting{Start: w.start + 2*hourS, End: w.start + 3*hourS}
	unknown := &ledger.Sighting{Satellite: int32(len(w.charter.Satellites)), Start: known.Start, End: known.End}
	admit := func(sightings ...*ledger.Sighting) ledger.Result {
		return w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r, Sightings: sightings}}})
	}
	if got := admit(unknown, known); !errors.Is(got.Err, ledger.ErrNotReady) || len(w.orders(0)) > 0 {
		t.Fatalf("got %+v, and the ledger has %v", got, w.orders(0))
	}
	if got := admit(known); got.Order.GetStart() == 0 {
		t.Errorf("sent again, it got %+v", got)
	}
}

func TestAChangeOfTheFleetIsNotRefusedBeforeThePartnersAreHeard(t *testing.T) {
	w := newLargerWorld(t, 4)
	if err := w.voteOnFleet(0, w.addition("new")); err != nil {
		t.Errorf("it got %v", err)
	}
	w.meet(0, 1, 2, 3)
	w.must(w.voteOnFleet(0, w.addition("new")))
}
