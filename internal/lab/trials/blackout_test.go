package trials

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// boreal runs the command line as a nation's administrator.
func (tr trial) boreal(nation int, args ...string) (said string, err error) {
	cmd := exec.Command(launchtest.Binary(tr), append(args, "--token", tr.accord.Token(nation), "--endpoint", strings.Join(tr.accord.APIs(nation), ","))...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (tr trial) awaitBlackouts(nation int, wanted func([]client.Blackout) bool) {
	tr.Helper()
	launchtest.Await(tr, passPatience, func(ctx context.Context) error {
		blackouts, err := tr.desks[nation].Blackouts(ctx)
		return unless(wanted(blackouts), err, "nation %d has the blackouts %+v", nation, blackouts)
	})
}

func (tr trial) awaitOrbit(nation, satellite int, wanted func(client.Orbit) bool) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		orbits, err := tr.desks[nation].Orbits(ctx)
		return unless(err == nil && wanted(orbits[satellite]), err, "nation %d has the orbits %+v", nation, orbits)
	})
}

func (tr trial) awaitSpoiled(nation int, id, why string) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		order, err := tr.desks[nation].Order(ctx, id)
		return unless(order.Spoiled == why && !order.State.Ended(), err, "the order is %+v", order)
	})
}

// awaitSealed waits until only its satellite can end an order.
func (tr trial) awaitSealed(nation int, id string) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		order, err := tr.desks[nation].Order(ctx, id)
		return unless(order.State == client.Sealed || order.State == client.OnBoard, err, "the order is %+v", order)
	})
}

func TestAClosedSatelliteRunsNothingAndEveryoneLearnsOfIt(t *testing.T) {
	long(t)
	const pilot, partner, cutOff = 0, 1, 2
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	from := tr.hour(4)
	heal := tr.fault(tr.accord.Cut([]int{cutOff}, links.Reset))
	for _, nation := range []int{partner, cutOff} {
		tr.granted(nation, during("sealed", from, 10))
		tr.granted(nation, during("held", from.Add(30*time.Hour), 10))
		tr.awaitSealed(nation, "sealed")
	}

	tr.step("the pilot closes it, and its leader dies", func(tr trial) {
		if said, err := tr.boreal(partner, "close", "0"); err == nil || !strings.Contains(said, "not the satellite's pilot") {
			tr.Fatalf("a partner was told: %s", said)
		}
		if said, err := tr.boreal(pilot, "close", "0", "--from", from.Format(time.RFC3339), "--reason", "a stuck wheel"); err != nil {
			tr.Fatal(said)
		}
		tr.kill(launch.Leader(pilot))()
		tr.awaitSpoiled(partner, "sealed", client.ReasonBlackout)
		tr.awaitOrder(partner, "held", client.Expired, client.ReasonBlackout)
		tr.denied(partner, during("beyond-its-share", from.Add(time.Hour), tr.shareJ()+1), client.Refused, client.ReasonBlackout)
	})
	tr.step("the nation that is cut off hears of it from the satellite", func(tr trial) {
		tr.awaitOrder(cutOff, "held", client.Expired, client.ReasonBlackout)
		tr.denied(cutOff, during("told", from.Add(30*time.Hour), 10), client.Refused, client.ReasonBlackout)
	})
	tr.step("the satellite ends the sealed orders, and the cost is reported", func(tr trial) {
		for _, nation := range []int{partner, cutOff} {
			tr.awaitOrder(nation, "sealed", client.Expired, client.ReasonBlackout)
			tr.awaitBlackouts(nation, func(b []client.Blackout) bool {
				return len(b) == 1 && b[0].Expired == 2 && b[0].Spoiled == 0 && b[0].OnBoard && b[0].Reason == "a stuck wheel"
			})
		}
	})
	tr.step("a majority appoints another pilot, which opens it", func(tr trial) {
		heal()
		tr.kill(launch.AllReplicas(pilot))
		motion, err := tr.desks[cutOff].Propose(tr.ctx(), client.Proposal{Kind: client.Appoint, Nation: partner, Satellites: []int{0}})
		tr.must(err)
		tr.second(partner, motion)
		if said, err := tr.boreal(partner, "open", "0"); err != nil {
			tr.Fatal(said)
		}
		tr.awaitBlackouts(cutOff, func(b []client.Blackout) bool { return len(b) == 0 })
		tr.granted(cutOff, client.Request{ID: "open-again", Satellite: new(0), DurationS: 3})
		tr.awaitOrder(cutOff, "open-again", client.Executed, "")
	})
}

func TestAfterABurnFreshElementsSpoilOldOrdersAndServeNewOnes(t *testing.T) {
	const owner, pilot = 0, 1
	// Satellite 1, a radar, is piloted by nation 1.
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Satellites: 3, Physical: true}})
	tr.awaitPartners()
	load := func(tr trial, nation int, e orbit.Elements, flags ...string) (string, error) {
		file := filepath.Join(tr.TempDir(), "elements.json")
		tr.must(os.WriteFile(file, orbit.OMM([]orbit.Entry{{Name: "a stranger", Elements: e}, {Name: tr.accord.Charter.Satellites[1].Name, Elements: e}}), 0o600))
		return tr.boreal(nation, append([]string{"orbits", "load", file}, flags...)...)
	}
	// below orders a narrow view of the place over which some elements have the satellite at a time.
	below := func(id string, e orbit.Elements, at time.Time) client.Request {
		for block := range tr.accord.Charter.Dealt(1, owner, at.Unix(), at.Unix()+3600) {
			at = time.Unix((block.Start+block.End)/2, 0)
			break
		}
		place, err := orbit.NewPropagator(e).Position(at.Unix())
		tr.must(err)
		return client.Request{
			ID: id, Satellite: new(1), Target: &client.Point{place.LonDeg, place.LatDeg}, Image: client.Image{MaxOffNadirDeg: new(10.0)},
			NotBefore: at.Add(-time.Minute), NotAfter: at.Add(time.Minute), DurationS: 2,
		}
	}
	old := tr.accord.Charter.Satellites[1].Orbit
	sealed := tr.granted(owner, below("sealed", old, tr.hour(4)))
	tr.granted(owner, below("held", old, tr.hour(30)))
	tr.awaitSealed(owner, "sealed")
	passes := func(ctx context.Context) ([]client.Pass, error) {
		page, err := tr.desks[2].Passes(ctx, client.PassFilter{Satellite: new(1), From: sealed.Window.End, To: sealed.Window.End.Add(3 * time.Hour)})
		return page.Items, err
	}
	before, err := passes(tr.ctx())
	tr.must(err)

	tr.must(tr.accord.Burn(1, 20))
	truth, err := tr.accord.Truth()
	tr.must(err)
	fresh := truth.Flight(tr.accord.Charter, 1).Fit(tr.now().Unix())

	tr.step("a nation loads them for its own use", func(tr trial) {
		if said, err := load(tr, 2, fresh); err != nil || !strings.Contains(said, "loaded") || !strings.Contains(said, "1 entries are for no satellite") {
			tr.Fatal(said)
		}
		tr.awaitOrbit(2, 1, func(o client.Orbit) bool { return o.Source == "own" })
		tr.awaitOrbit(owner, 1, func(o client.Orbit) bool { return o.Source == "charter" && o.Pilot == pilot })
	})
	tr.step("the pilot publishes them, and is refused false ones", func(tr trial) {
		if said, err := load(tr, pilot, fresh); err != nil || !strings.Contains(said, "published") {
			tr.Fatal(said)
		}
		far := fresh
		far.InclinationDeg -= 5
		for reason, e := range map[string]orbit.Elements{"is older": old, "implausibly far": far} {
			if said, err := load(tr, pilot, e); err == nil || !strings.Contains(said, reason) {
				tr.Errorf("want %q, got %s", reason, said)
			}
		}
		if _, err := tr.desks[pilot].LoadOrbits(tr.ctx(), client.OrbitFile{Text: "1 25544U 98067A   08264.51782528 -.00002182\n2 25544"}); client.CodeOf(err) != client.CodeInvalid {
			tr.Errorf("a malformed file got %v", err)
		}
		for nation := range tr.desks {
			tr.awaitOrbit(nation, 1, func(o client.Orbit) bool { return o.Source == "pilot" && o.Epoch.Equal(fresh.Epoch) })
		}
	})
	tr.step("orders are spoiled, and every nation's passes move", func(tr trial) {
		tr.awaitSpoiled(owner, "sealed", client.ReasonNewOrbit)
		tr.awaitOrder(owner, "held", client.Expired, client.ReasonNewOrbit)
		tr.await(func(ctx context.Context) error {
			now, err := passes(ctx)
			outOfSight := func(p client.Pass) bool {
				s := tr.accord.Charter.Stations[p.Station]
				return !orbit.NewPropagator(fresh).InView(orbit.Site{LonDeg: s.LonDeg, LatDeg: s.LatDeg, MaskDeg: s.MaskDeg}, p.Start.Unix()+10, p.End.Unix()-10)
			}
			if !slices.ContainsFunc(before, outOfSight) {
				tr.Fatalf("the burn has moved none of %+v", before)
			}
			return unless(len(now) > 0 && !slices.ContainsFunc(now, outOfSight), err, "the passes are %+v", now)
		})
	})
	if os.Getenv("BOREAL_LONG") != "1" { // the rest waits for six mission hours
		return
	}
	tr.step("a new order runs, and the spoiled one ends as it was flagged", func(tr trial) {
		tr.kill(launch.AllReplicas(owner))()
		tr.awaitPartners()
		tr.granted(owner, below("fresh", fresh, sealed.Window.End.Add(2*time.Hour)))
		tr.awaitOrder(owner, "sealed", client.Expired, client.ReasonNewOrbit)
		tr.awaitOrder(owner, "fresh", client.Executed, "")
		tr.judge()
		tr.awaitStatus(2, "no incident", func(s client.Status) bool { return len(s.Incidents) == 0 })
	})
}
