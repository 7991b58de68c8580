package trials

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// awaitCopy waits until most of a nation's stations have all that it has committed.
func (tr trial) awaitCopy(nation int) {
	tr.Helper()
	desk := tr.awaitApplied(nation, 0)
	tr.await(func(ctx context.Context) error {
		status, err := desk.Status(ctx)
		return unless(status.Copy.Unsent == 0, err, "the copy of nation %d is %+v", nation, status.Copy)
	})
}

// newLife takes a halted nation through the runbook. The first voter proposes.
func (tr trial) newLife(nation int, voters ...int) {
	tr.Helper()
	tr.awaitLife(nation, tr.voteForLife(nation, voters...))
}

func (tr trial) voteForLife(nation int, voters ...int) (mandate uint32) {
	tr.Helper()
	status, err := tr.desks[nation].Recover(tr.ctx())
	tr.must(err)
	public, private := charter.NewKey()
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(nation), status.Life.Asked+".key"), private))
	motion, err := tr.desks[voters[0]].Propose(tr.ctx(), client.Proposal{Kind: client.Grant, Nation: nation, Key: public, NewLife: status.Life.Asked})
	tr.must(err)
	for _, voter := range voters[1:] {
		tr.await(func(ctx context.Context) error { _, err := tr.desks[voter].Vote(ctx, motion.ID); return err })
	}
	return motion.Mandate
}

func (tr trial) awaitLife(nation int, mandate uint32) {
	tr.Helper()
	tr.awaitStatus(nation, "its new life", func(s client.Status) bool {
		return s.Ready && s.Halted == "" && s.Life.Mandate == mandate && s.KeyMissingOn == 0
	})
}

// awaitAware waits until every satellite has reported a nation's new life.
func (tr trial) awaitAware(nation int) {
	tr.Helper()
	launchtest.Await(tr, passPatience, func(ctx context.Context) error {
		status, err := tr.desks[nation].Status(ctx)
		return unless(status.Life.UnawareSatellites == 0, err, "the life of nation %d is %+v", nation, status.Life)
	})
}

func TestANationComesBackFromItsCopyAlone(t *testing.T) {
	long(t)
	const secret = "a note that no partner may read"
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Nations: 4, Stations: 8}})
	tr.awaitPartners()
	given, request := tr.hour(60), during("far", tr.hour(50), 1)
	request.Note = secret
	far := tr.granted(0, request)
	held, gift := tr.held(1, 1, given), client.Gift{ID: "gift", Receiver: 1, Hour: given, EnergyJ: tr.shareJ()}
	tr.give(0, gift)
	tr.awaitHeld(1, 1, given, plus(held, 1, gift))
	tr.awaitCopy(0)
	tr.awaitStatus(0, "that every keeper takes the copy", func(s client.Status) bool { return s.Copy.Reached == s.Copy.Keepers })
	var files []string
	tr.await(func(context.Context) error { // partners are sent it on a beat, after the stations
		files, _ = filepath.Glob(filepath.Join(tr.dataDir(1, 1), "copies", "nation-0-*", "*"))
		return unless(len(files) > 0, nil, "the next partner keeps no copy")
	})
	clock.Pause(t.Context(), time.Second) // two beats, so that the note is among what it has

	restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(0)))
	if said, err := exec.Command(launchtest.Binary(t), "node", "found", "--data", tr.dataDir(0, 0)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	restart()
	tr.awaitStatus(0, "that it has read its copy", func(s client.Status) bool { return s.Ready && s.Halted != "" && !s.Life.ReadingCopy })
	tr.checkSaved()
	if kept, err := os.ReadFile(files[0]); err != nil || bytes.Contains(kept, []byte(secret)) {
		t.Errorf("a partner can read the copy, or %v", err)
	}

	tr.newLife(0, 1, 2, 3)
	if order, err := tr.desks[0].Order(tr.ctx(), "perhaps-lost"); client.CodeOf(err) != client.CodeUnknown {
		t.Errorf("asked for an order that it may have lost, it says %+v, %v", order, err)
	}
	tr.await(func(ctx context.Context) error {
		page, err := tr.desks[0].Deeds(ctx, client.DeedFilter{Giver: new(0)})
		return unless(len(page.Items) == 1, err, "of its lost deeds it lists %+v", page.Items)
	})
	tr.awaitAware(0)
	tr.denied(0, during("twice", given, 1), client.Refused, "uncleared")
	tr.granted(0, during("next", tr.hour(3), 1))
	if order := tr.awaitOrder(0, "far", client.Expired, "superseded"); order.Note != secret {
		t.Errorf("the order came back as %+v", order)
	}
	tr.awaitClaim(1, 0, far.Serial, client.Expired)
	tr.awaitOrder(0, "next", client.Executed, "")
}

// One loss of power takes the nation's station, and what its disks had cached. Its partner never heard of the order.
func TestANationThatIsRolledBackInTheDarkGrantsAndDeniesNothing(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Stations: 2, Replicas: 1}})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	old, err := tr.accord.Snapshot(tr.ctx(), launch.AllReplicas(0))
	tr.must(err)
	tr.granted(0, during("saved", tr.hour(30), tr.shareJ()))
	tr.awaitCopy(0)
	restartStation := tr.kill(launch.Station(0))
	tr.fault(tr.accord.Rollback(tr.ctx(), launch.AllReplicas(0), old))()

	saysNothing := func() {
		desk := tr.replica(0, 0)
		tr.await(func(ctx context.Context) error { _, err := desk.Rosters(ctx); return err }) // which waits for Raft, and for no station
		if order, err := desk.Submit(tr.ctx(), during("twice", tr.hour(30), tr.shareJ())); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("an order for the same energy got %+v, %v", order, err)
		}
		if page, err := desk.Orders(tr.ctx(), client.OrderFilter{}); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("it lists %+v, %v", page, err)
		}
		if _, err := desk.Give(tr.ctx(), client.Gift{ID: "gift", Receiver: 1, Hour: tr.hour(30), EnergyJ: 1}); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("a gift of that energy got %v", err)
		}
		if order, err := desk.Order(tr.ctx(), "saved"); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("asked for the order that it has lost, it says %+v, %v", order, err)
		}
	}
	saysNothing()
	heal()
	tr.awaitStatus(0, "that it hears its partner, and isn't ready", func(s client.Status) bool { return s.Partners[0].Link == "direct" && !s.Ready })
	saysNothing()
	restartStation()
	tr.awaitStatus(0, "that it has halted", func(s client.Status) bool { return s.Halted != "" })
	tr.checkSaved()
}

func TestAReplicaThatRestartsWhileItsStationsAreDownTakesItsSiblingsWord(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 1}})
	tr.awaitCopy(0)
	deniesAnID := func(replica int) {
		desk := tr.replica(0, replica)
		tr.await(func(ctx context.Context) error {
			_, err := desk.Order(ctx, "never")
			return unless(client.CodeOf(err) == client.CodeNotFound, nil, "replica %d says %v", replica, err)
		})
	}
	deniesAnID(0)
	restartStation := tr.kill(launch.Station(0))
	tr.kill(launch.Replica(0, 1))()
	desk := tr.replica(0, 1)
	tr.await(func(ctx context.Context) error { // without its siblings' word it would say that it has heard too few since it started
		_, err := desk.Submit(ctx, during("any", tr.hour(30), 1))
		return unless(err != nil && strings.Contains(err.Error(), "stations [0] are missing"), nil, "it says %v", err)
	})
	restartStation()
	deniesAnID(1)
}

// Two stations of three get the first order. One of those goes back with the replica, and the other is down when the old disks start.
func TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 3, Replicas: 1}})
	tr.awaitCopy(0)
	for station := range 3 { // so far only a majority is sure to have any of it
		conn, err := tr.endpoint(0, 0).Dial(launch.Station(station).Identity())
		tr.must(err)
		tr.await(func(ctx context.Context) error {
			newest, err := wire.NewStationClient(conn).Keep(ctx, new(wire.KeepRequest))
			return unless(newest.Whole(), err, "station %d has not been filled", station)
		})
		conn.Close()
	}
	// The replica's disk is saved last, or those two stations could have a timetable that it lacks.
	restarts := []func(){tr.kill(launch.Station(0))}
	oldStation, err := tr.accord.Snapshot(tr.ctx(), launch.Station(1))
	tr.must(err)
	old, err := tr.accord.Snapshot(tr.ctx(), launch.AllReplicas(0))
	tr.must(err)
	hour := tr.hour(30) // the clock's hour may turn meanwhile
	first := tr.granted(0, during("first", hour, tr.shareJ()))
	tr.awaitCopy(0)
	restartLast := tr.kill(launch.Station(2))
	restartNation := tr.fault(tr.accord.Rollback(tr.ctx(), launch.AllReplicas(0), old))
	for _, restart := range append(restarts, tr.fault(tr.accord.Rollback(tr.ctx(), launch.Station(1), oldStation)), restartNation) {
		restart()
	}

	tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready && s.Copy.Reached == 2 })
	if order, err := tr.desks[0].Order(tr.ctx(), "first"); client.CodeOf(err) != client.CodeUnknown {
		t.Errorf("asked for the order that it has lost, it says %+v, %v", order, err)
	}
	if second := tr.granted(0, during("second", hour, tr.shareJ())); second.Serial != first.Serial {
		t.Fatalf("the two are %+v, and %+v", first, second)
	}
	restartLast()
	tr.awaitStatus(0, "that it has read its copy", func(s client.Status) bool { return s.Halted != "" && !s.Life.ReadingCopy })
	for _, id := range []string{"first", "second"} {
		if order, err := tr.desks[0].Order(tr.ctx(), id); err != nil || order.Serial != first.Serial || *order.Window != *first.Window {
			t.Errorf("%s is %+v, %v", id, order, err)
		}
	}
}
