package onboard

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The three founders admit two more nations. Any two founders may have voted a revocation before that.
func TestSafeModeWaitsForAMajorityOfEveryElectorate(t *testing.T) {
	g := newGround(t)
	edition, rulings := g.charter, [][]byte{}
	for electorate := range uint32(2) {
		public, private := charter.NewKey()
		replicaKey, _ := charter.NewKey()
		rulings = append(rulings, amend.Enact(edition, &msg.Amendment{Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
			Succession: &msg.Succession{Electorate: electorate}, Name: fmt.Sprint("Newcomer ", electorate), Key: public,
			Replicas: []*msg.AdmitNation_Replica{{Key: replicaKey}},
		}}}, g.keys.Nations))
		edition, _ = amend.Follow(edition, rulings...)
		g.keys.Nations = append(g.keys.Nations, private)
	}
	type segment struct {
		nation  int32
		rulings int
	}
	for name, segments := range map[string][]segment{
		"newcomers don't speak for the founders":    {{3, 2}, {4, 2}, {0, 2}, {1, 2}},
		"founders don't speak for the newcomers":    {{0, 2}, {1, 2}, {2, 2}},
		"an owner counts once its rulings are here": {{0, 0}, {1, 0}, {2, 1}, {0, 2}, {1, 2}, {2, 2}},
	} {
		const boot = 7
		c, _ := g.boot(t, boot, g.start, Disk{})
		for i, s := range segments {
			out := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: s.nation, Boot: boot, Written: g.start, Edition: 2, Rulings: rulings[:s.rulings]}))
			if resumed := slices.ContainsFunc(out.Log, func(e Entry) bool { return e.Event == OwnerResumed }); resumed != (i == len(segments)-1) {
				t.Errorf("%s: at segment %d, safe mode ended: %v", name, i, resumed)
			}
		}
	}
}

func TestAWipedSatelliteHailsANewcomerOnceItKnowsOfItAgain(t *testing.T) {
	const boot = 7
	g := newGround(t)
	public, _ := charter.NewKey()
	replicaKey, _ := charter.NewKey()
	ruling := amend.Enact(g.charter, &msg.Amendment{Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
		Name: "Newcomer", Key: public, Replicas: []*msg.AdmitNation_Replica{{Key: replicaKey}},
	}}}, g.keys.Nations)
	c, _ := g.boot(t, boot, g.start, Disk{})
	out := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, Edition: 1, Rulings: [][]byte{ruling}}))
	if !slices.ContainsFunc(out.Reports, func(r Report) bool { return r.Nation == len(g.charter.Nations) }) {
		t.Error("the newcomer is not told of this boot")
	}
}

// Its clock is behind, so only the owner can say that an earlier boot has been past the window.
func TestAnOwnerWhoseRulingsAreStillToComeBoundsEarlierBootsAllTheSame(t *testing.T) {
	const boot = 7
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, Disk{})
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: g.start + 3600, DurationS: 1}
	out := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{
		Boot: boot, Written: g.start + 3000, EarlierBootsTo: g.start + 4000, Edition: 1, Commands: []*msg.Command{command},
	}))
	if slices.ContainsFunc(out.Log, func(e Entry) bool { return e.Command != nil }) {
		t.Errorf("it answered for an order that may have run: %+v", out.Log)
	}
}
