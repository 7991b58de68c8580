package trials

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func publicOf(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func (tr trial) freshKey() ed25519.PrivateKey {
	key, err := tr.accord.NewKey()
	tr.must(err)
	return key
}

func (tr trial) freshAddress() string {
	address, err := tr.accord.NewAddress()
	tr.must(err)
	return address
}

// launchOf describes a satellite that flies half an orbit behind satellite 0.
func (tr trial) launchOf(name string) client.Change {
	key, elements := tr.freshKey(), tr.accord.Charter.Satellites[0].Orbit
	elements.AnomalyDeg += 180
	return client.Change{AddSatellite: &client.NewSatellite{
		Name: name, Like: new(0), Elements: string(orbit.OMM([]orbit.Entry{{Name: name, Elements: elements}})),
		Address: tr.freshAddress(), Key: publicOf(key), SealKey: charter.SealKey(key).PublicKey().Bytes(),
	}}
}

func (tr trial) amend(nation int, change client.Change) string {
	tr.Helper()
	amendment, err := tr.desks[nation].Amend(tr.ctx(), change)
	tr.must(err)
	return amendment.ID
}

// sign has nations sign an amendment, once it has reached each.
func (tr trial) sign(id string, nations ...int) {
	tr.Helper()
	for _, nation := range nations {
		tr.await(func(ctx context.Context) error {
			_, err := tr.desks[nation].Sign(ctx, id)
			return err
		})
	}
}

func (tr trial) awaitAmendment(id, state string, nations ...int) (amendment client.Amendment) {
	tr.Helper()
	for _, nation := range nations {
		tr.await(func(ctx context.Context) (err error) {
			amendment, err = tr.desks[nation].Amendment(ctx, id)
			return unless(amendment.State == state, err, "nation %d has %+v, want it %s", nation, amendment, state)
		})
	}
	return amendment
}

// carry has the first of some nations propose a change, and all sign it.
func (tr trial) carry(change client.Change, nations ...int) client.Amendment {
	tr.Helper()
	id := tr.amend(nations[0], change)
	tr.sign(id, nations[1:]...)
	return tr.awaitAmendment(id, client.AmendmentCarried, nations...)
}

func (tr trial) refuses(nation int, change client.Change, words string) {
	tr.Helper()
	_, err := tr.desks[nation].Amend(tr.ctx(), change)
	if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Status/100 != 4 || !strings.Contains(err.Error(), words) {
		tr.Errorf("proposing %+v gave %v, want a refusal that says %q", change, err, words)
	}
}

func on(satellite int, request client.Request) client.Request {
	request.Satellite = &satellite
	return request
}

func (tr trial) runs(nation int, request client.Request) {
	tr.Helper()
	tr.granted(nation, request)
	tr.awaitOrder(nation, request.ID, client.Executed, "")
}

func (tr trial) noneRestartedSince(before []launch.ProcessStatus) {
	tr.Helper()
	for _, was := range before {
		if is := tr.process(was.Process); is.PID != was.PID {
			tr.Errorf("%v was restarted", was.Process)
		}
	}
}

func TestASplitVoteBlocksNothing(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: 1})
	tr.fault(tr.accord.Cut([]int{3}, links.Silent))

	var rival string
	tr.step("two texts split the vote, and one still carries", func(tr trial) {
		id := tr.amend(0, tr.launchOf("Tern"))
		rival = tr.amend(1, tr.launchOf("Tern"))
		tr.sign(rival, 2)
		tr.sign(id, 1)
		if a := tr.awaitAmendment(id, client.AmendmentOpen, 1); len(a.Signers) != 2 || a.Needed != 3 {
			tr.Fatalf("with two signatures it is %+v", a)
		}
		tr.sign(id, 2)
		if a := tr.awaitAmendment(id, client.AmendmentCarried, 0, 1, 2); len(a.Signers) != 3 || a.Needed != 3 {
			tr.Errorf("once it has carried it is %+v", a)
		}
	})
	tr.step("what conflicts is refused", func(tr trial) {
		tr.awaitAmendment(rival, client.AmendmentConflict, 1)
		if _, err := tr.desks[0].Sign(tr.ctx(), rival); err == nil || !strings.Contains(err.Error(), "same satellite name") {
			tr.Errorf("signing the other gave %v", err)
		}
		tr.refuses(0, tr.launchOf("tern"), "same satellite name")
		tr.refuses(0, client.Change{RetireSatellite: &client.Retirement{Satellite: 2}}, "no number 2")
		tr.refuses(0, client.Change{}, "exactly one")
	})
}

func TestTheFleetChangesWhileANationHearsNothing(t *testing.T) {
	long(t)
	const away, added = 3, 1
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: passSpeed})
	tr.awaitPartners()
	before := tr.accord.Processes()
	heal := tr.fault(tr.accord.Cut([]int{away}, links.Silent))
	tr.carry(tr.launchOf("Tern"), 0, 1, 2)

	tr.step("the new satellite takes an order, and the old one the cut-off nation's", func(tr trial) {
		tr.must(tr.accord.Join(tr.ctx(), 0))
		tr.granted(away, during("unaware", tr.hour(3), 1))
		tr.runs(1, on(added, during("first", tr.hour(3), 1)))
		tr.awaitOrder(away, "unaware", client.Executed, "")
	})
	var retirement client.Amendment
	tr.step("a retired satellite runs nothing, and tells the cut-off nation so", func(tr trial) {
		tr.granted(0, during("on-board", tr.hour(6), 1))
		tr.granted(0, during("unsealed", tr.hour(60), 1))
		tr.awaitOrder(0, "on-board", client.OnBoard, "")
		retirement = tr.carry(client.Change{RetireSatellite: &client.Retirement{Satellite: 0}}, 0, 1, 2)
		tr.awaitOrder(0, "unsealed", client.Expired, "retired")
		tr.awaitOrder(0, "on-board", client.Expired, "retired")
		tr.denied(0, during("too-late", tr.hour(3), 1), client.Refused, "retired")
		tr.granted(away, during("still-unaware", tr.hour(3), 1))
		tr.awaitOrder(away, "still-unaware", client.Expired, "retired")
		if amendments, err := tr.desks[away].Amendments(tr.ctx()); err != nil || len(amendments) > 0 {
			tr.Errorf("the cut-off nation has %+v, %v", amendments, err)
		}
	})
	tr.step("the nation returns, hears it all, and has its share of the new satellite", func(tr trial) {
		heal()
		tr.await(func(ctx context.Context) error {
			a, err := tr.desks[0].Amendment(ctx, retirement.ID)
			return unless(len(a.Heard) == 4 && a.SatellitesHeard == 2, err, "not all have heard of %+v", a)
		})
		tr.awaitPartners()
		tr.runs(away, on(added, during("back", tr.hour(2), 1)))
	})
	tr.noneRestartedSince(before)
	tr.judge()
}

func TestANationIsAdmittedAndAKeyReplaced(t *testing.T) {
	long(t)
	const robbed, newcomer = 2, 3
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	before := tr.accord.Processes()

	tr.carry(client.Change{AdmitNation: &client.NewNation{
		Name: "Havnor", Key: publicOf(tr.freshKey()),
		Replicas: []client.NewReplica{{Address: tr.freshAddress(), API: tr.freshAddress(), Key: publicOf(tr.freshKey())}},
	}}, 0, 1, 2)
	tr.must(tr.accord.Join(tr.ctx(), 0))
	tr.desks = append(tr.desks, launchtest.Client(t, tr.accord, newcomer))
	tr.step("the newcomer borrows, and its order runs", func(tr trial) {
		tr.awaitPartners()
		tr.granted(newcomer, during("borrowed", tr.hour(4), 1))
		tr.awaitOrder(newcomer, "borrowed", client.Executed, "")
	})
	tr.step("it can be made a pilot, which takes three of four", func(tr trial) {
		motion, err := tr.desks[newcomer].Propose(tr.ctx(), client.Proposal{Kind: client.Appoint, Nation: robbed})
		tr.must(unless(motion.Needed == 3, err, "the motion is %+v", motion))
		tr.await(func(ctx context.Context) error {
			motion, err := tr.desks[0].Vote(ctx, motion.ID)
			return unless(!motion.Carried, err, "two votes carried %+v", motion)
		})
		tr.second(1, motion)
	})
	tr.step("the others replace a stolen key, and it commands no more", func(tr trial) {
		// The cut-off nation plays the thief: it goes on with the old key, and its own station.
		heal := tr.fault(tr.accord.Cut([]int{robbed}, links.Silent))
		public, private := charter.NewKey()
		a := tr.carry(client.Change{ReplaceKey: &client.NewKey{Nation: robbed, Key: public}}, 0, 1, newcomer)
		if a.Sequel.Mandate != 2 {
			tr.Errorf("it is followed by %+v", a.Sequel)
		}
		tr.awaitLogged(0, onboard.MandateGranted, func(e onboard.Entry) bool { return e.Nation == robbed && e.Mandate == 2 })
		if stolen := tr.submit(robbed, during("stolen", tr.hour(3), 1)); stolen.Window != nil {
			tr.awaitOrder(robbed, "stolen", client.Expired, "revoked")
		}
		tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(robbed), "next.key"), private))
		heal()
		tr.awaitAmendment(a.ID, client.AmendmentCarried, robbed)
		tr.await(func(ctx context.Context) error {
			orbits, err := tr.desks[robbed].Orbits(ctx)
			return unless(err == nil && orbits[0].Appointment == 3, err, "the pilot is %+v", orbits)
		})
		tr.awaitPartners()
		tr.runs(robbed, during("afresh", tr.hour(3), 1))
		tr.awaitLogged(0, onboard.Executed, func(e onboard.Entry) bool { return e.Nation == robbed && e.Mandate == 2 })
	})
	tr.noneRestartedSince(before)
	tr.step("a satellite that loses its disk learns it all again", func(tr trial) {
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Satellite(0)))()
		tr.granted(newcomer, during("after", tr.hour(6), 1))
		tr.runs(robbed, during("after", tr.hour(6), 1))
		tr.awaitOrder(newcomer, "after", client.Executed, "")
	})
	tr.step("the new key signs", func(tr trial) {
		tr.carry(client.Change{RetireSatellite: new(client.Retirement)}, robbed, 0, newcomer)
	})
	tr.judge()
}
