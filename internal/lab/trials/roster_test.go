package trials

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// addStation puts a nation's new station where its first one stands, and starts it.
func (tr trial) addStation(nation int, name string) int {
	tr.Helper()
	like := tr.accord.Charter.Stations[nation%len(tr.accord.Charter.Stations)]
	station := client.NewStation{
		Name: name, Position: client.Point{like.LonDeg, like.LatDeg}, MaskDeg: like.MaskDeg, Antennas: 4, Address: tr.freshAddress(), Key: publicOf(tr.freshKey()),
	}
	added, err := tr.desks[nation].AddStation(tr.ctx(), station)
	tr.must(err)
	again, err := tr.desks[nation].AddStation(tr.ctx(), station)
	if tr.must(err); again.Station != added.Station {
		tr.Fatalf("%s is station %d, and then %d", name, added.Station, again.Station)
	}
	tr.follow(nation)
	return added.Station
}

// follow has the launcher take up a nation's roster, which the replica that it asks may lack for a moment.
func (tr trial) follow(nation int) {
	tr.Helper()
	roster, err := tr.desks[nation].Roster(tr.ctx())
	tr.must(err)
	tr.await(func(ctx context.Context) error {
		err := tr.accord.Join(ctx, nation)
		return unless(int(tr.accord.Edition().Nations[nation].Roster.Rank.Version()) >= roster.Version, err, "the export is old")
	})
}

func (tr trial) replaceReplicaKey(nation, replica int) {
	tr.Helper()
	tr.awaitStatus(nation, "that it is ready", func(s client.Status) bool { return s.Ready })
	change := client.ReplicaChange{Key: publicOf(tr.freshKey())}
	tr.await(func(ctx context.Context) error { // a sibling that has just started takes a moment to be current
		_, err := tr.desks[nation].ChangeReplica(ctx, replica, change)
		return err
	})
	tr.follow(nation)
}

// awaitHeard waits until just the wanted nations' processes all have a nation's roster.
func (tr trial) awaitHeard(nation int, by ...int) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		hearings, err := tr.desks[nation].Hearings(ctx)
		var heard []int
		for _, h := range hearings {
			if len(h.Replicas.Behind)+len(h.Replicas.Silent)+len(h.Stations.Behind)+len(h.Stations.Silent) == 0 {
				heard = append(heard, h.Nation)
			}
		}
		return unless(slices.Equal(heard, by), err, "nation %d's roster is heard so: %+v", nation, hearings)
	})
}

// awaitStations waits until a nation reaches just some stations, and expects contacts at each and no other.
func (tr trial) awaitStations(nation int, want ...int) {
	tr.Helper()
	tr.awaitStationsApart(nation, want, want)
}

func (tr trial) awaitStationsApart(nation int, wantReached, wantPlanned []int) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		var reached, planned []int
		stations, err := tr.desks[nation].Stations(ctx)
		for _, s := range stations {
			if s.Reachable {
				reached = append(reached, s.Station)
			}
		}
		if err := unless(slices.Equal(reached, wantReached), err, "nation %d reaches %+v", nation, stations); err != nil {
			return err
		}
		page, err := tr.desks[nation].Passes(ctx, client.PassFilter{From: tr.hour(2), To: tr.hour(8), Paging: client.Paging{Limit: 1000}})
		for _, p := range page.Items {
			planned = append(planned, p.Station)
		}
		slices.Sort(planned)
		planned = slices.Compact(planned)
		return unless(slices.Equal(planned, wantPlanned), err, "nation %d expects contacts at %v", nation, planned)
	})
}

func (tr trial) checkNoIncidents() {
	tr.Helper()
	for nation := range tr.desks {
		for replica := range tr.accord.APIs(nation) {
			status, err := tr.replica(nation, replica).Status(tr.ctx())
			if tr.must(err); len(status.Incidents) > 0 {
				tr.Errorf("replica %d of nation %d has seen %+v", replica, nation, status.Incidents)
			}
		}
	}
}

func small(id string, satellite int) client.Request {
	return client.Request{ID: id, Satellite: &satellite, DurationS: 2, EnergyJ: 20, StorageMB: 1}
}

func TestANewStationTakesOverFromARetiredOne(t *testing.T) {
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Satellites: 4}})
	added := tr.addStation(0, "Vardo")
	_, err := tr.desks[0].RetireStation(tr.ctx(), 0)
	tr.must(err)
	tr.awaitStations(1, 1, 2, added)
	_, err = tr.desks[0].ChangeStation(tr.ctx(), added, client.StationChange{Key: publicOf(tr.freshKey()), Address: tr.freshAddress()})
	tr.must(err)
	tr.follow(0)
	tr.awaitHeard(0, 0, 1, 2)
	tr.awaitStations(2, 1, 2, added)
	tr.checkNoIncidents()
}

func TestEveryStationIsReplacedUnderLoadAndDuringACut(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Satellites: 4}})
	stop := tr.loadOn(3)
	heal := tr.fault(tr.accord.Cut([]int{2}, links.Silent))
	var added []int

	tr.step("only a station's owner can change it", func(tr trial) {
		if _, err := tr.desks[1].RetireStation(tr.ctx(), 0); client.CodeOf(err) != client.CodeInvalid {
			tr.Errorf("a partner's attempt: %v", err)
		}
	})
	tr.step("each nation adds one and retires the old, though leaders die", func(tr trial) {
		for nation := range tr.desks {
			added = append(added, tr.addStation(nation, fmt.Sprint("New-", nation)))
			_, err := tr.desks[nation].RetireStation(tr.ctx(), nation)
			tr.must(err)
			tr.kill(launch.Leader(nation))()
			tr.follow(nation)
			tr.awaitGrants(nation, 10)
		}
	})
	tr.step("those who are not cut off hear", func(tr trial) {
		tr.awaitStationsApart(1, added[:2], []int{2, added[0], added[1]}) // it has yet to hear that station 2 is retired
		tr.awaitHeard(0, 0, 1)
	})
	tr.step("a nation that has heard of no other's runs its orders", func(tr trial) { tr.runs(2, small("alone", 3)) })
	tr.step("after the cut, all hear", func(tr trial) {
		heal()
		for nation := range tr.desks {
			tr.awaitStations(nation, added...)
			tr.awaitHeard(nation, 0, 1, 2)
		}
		stop()
		if granted, ran := tr.judge(); ran < granted/2 {
			tr.Errorf("%d of %d ran", ran, granted)
		}
		tr.checkNoIncidents()
	})
	tr.step("a satellite that knows only the founding charter gets back in touch", func(tr trial) {
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Satellite(3)))()
		for try := 0; ; try++ { // until its safe mode has ended, it runs nothing
			id := fmt.Sprint("after-wipe-", try)
			order := tr.granted(1, small(id, 3))
			launchtest.Await(tr, passPatience, func(ctx context.Context) (err error) {
				order, err = tr.desks[1].Order(ctx, id)
				return unless(order.State.Ended(), err, "order %s is still %s", id, order.State)
			})
			if order.State == client.Executed {
				return
			} else if try == 2 {
				tr.Fatalf("%+v", order)
			}
		}
	})
}

// overhear follows a nation's claims at one of its replicas. It returns once that has begun, with
// a channel that closes when it ends.
func (tr trial) overhear(as *wire.Endpoint, nation, replica int) (ended <-chan struct{}, _ error) {
	conn, err := as.Dial(launch.Replica(nation, replica).Identity())
	tr.must(err)
	tr.Cleanup(func() { conn.Close() })
	var stream grpc.ServerStreamingClient[msg.Chunk]
	if stream, err = wire.NewPartnerClient(conn).Follow(tr.Context(), &wire.Cursor{Nation: int32(nation), Log: msg.Log_CLAIMS}); err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		return nil, err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
		}
	}()
	return done, nil
}

func TestReplicasKeysAreReplacedUnderLoadAndDuringACut(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed / 2, Size: charter.Size{Satellites: 4}})
	stop := tr.loadOn(3)
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{2}, links.Silent))

	tr.step("a stolen key is shut out, by siblings and partners", func(tr trial) {
		thief := tr.endpoint(0, 1)
		ended, err := tr.overhear(thief, 1, 0)
		tr.must(err)
		tr.replaceReplicaKey(0, 1)
		select {
		case <-ended:
		case <-time.After(patience):
			tr.Fatal("the thief still reads the partner's claims")
		}
		tr.awaitHeard(0, 0, 1)
		for nation := range 2 {
			if _, err := tr.overhear(thief, nation, 0); err == nil {
				tr.Errorf("nation %d still serves the thief", nation)
			}
		}
	})
	tr.step("no key is replaced if the nation would halt", func(tr trial) {
		leader := tr.leader(1)
		defer tr.kill(launch.Replica(1, leader))()
		// A client that retried through an election would rightly doubt the refusal. If an earlier try took effect, the last succeeds.
		survivor, change := tr.replica(1, (leader+1)%3), client.ReplicaChange{Key: publicOf(tr.freshKey())}
		var answer error
		tr.await(func(ctx context.Context) error {
			_, answer = survivor.ChangeReplica(ctx, (leader+2)%3, change)
			return unless(client.CodeOf(answer) != client.CodeUnavailable, nil, "it has no leader: %v", answer)
		})
		if client.CodeOf(answer) != client.CodeConflict {
			tr.Errorf("got %v", answer)
		}
	})
	tr.step("nations that know none of each other's keys meet again", func(tr trial) {
		tr.replaceReplicaKey(0, 0)
		tr.replaceReplicaKey(0, 2)
		for replica := range 3 {
			tr.replaceReplicaKey(2, replica)
		}
		tr.awaitGrants(2, 10)
		defer tr.kill(launch.AllReplicas(1))() // so that nobody can introduce them
		heal()
		for _, nation := range []int{0, 2} {
			tr.awaitStatus(nation, "a direct link", func(s client.Status) bool {
				return slices.ContainsFunc(s.Partners, func(p client.Partner) bool { return p.Nation == 2-nation && p.Link == "direct" })
			})
		}
	})
	tr.step("a replica and a station that know only the founding charter get back in touch", func(tr trial) {
		tr.replaceReplicaKey(1, 1)
		tr.replaceReplicaKey(1, 2)
		tr.awaitStatus(1, "that it is ready", func(s client.Status) bool { return s.Ready })
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Replica(1, 0)))()
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Station(2)))()
		tr.awaitPartners()
		tr.awaitStations(2, 0, 1, 2)
		tr.awaitHeard(2, 0, 1, 2)
	})
	stop()
	tr.checkSaved()
	tr.runs(2, small("last", 3))
	tr.checkNoIncidents()
}

// tell briefs a replica on an edition, as any process might that has heard of it.
func (tr trial) tell(c *charter.Charter, nation, replica int) {
	tr.Helper()
	from, err := wire.NewEndpoint(c, launch.Satellite(0).Identity(), tr.key("satellites/0"), "")
	tr.must(err)
	conn, err := from.Dial(launch.Replica(nation, replica).Identity())
	tr.must(err)
	tr.Cleanup(func() { conn.Close() })
	conn.Connect()
}

func TestARosterUnderAStolenCharterKeyEndsWithThatKey(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 4}})
	tr.awaitPartners()
	tr.step("a thief who has a replica's key too shuts the nation out, but it works alone", func(tr trial) {
		draft := chartersync.NewDraft(tr.accord.Charter, 0)
		draft.CountersignAs(0, tr.key("nation-0-replica-0"))
		for replica := range 3 {
			key, _ := charter.NewKey()
			tr.must(draft.ChangeReplica(replica, charter.Replica{Key: key, Address: "127.0.0.1:1"}))
		}
		roster, err := draft.Sign(tr.key("nation-0"))
		tr.must(err)
		stolen, err := chartersync.Adopt(tr.accord.Charter, roster)
		tr.must(err)
		for replica := range 3 {
			tr.tell(stolen, 0, replica)
		}
		tr.tell(stolen, 1, 0)
		tr.awaitStatus(0, "that it is shut out", func(s client.Status) bool {
			return !slices.ContainsFunc(s.Partners, func(p client.Partner) bool { return p.Link != "none" })
		})
		tr.awaitHeard(1, 1, 2, 3)
		tr.granted(0, small("alone", 0))
		if own, err := tr.desks[0].Roster(tr.ctx()); err != nil || own.Version != 0 {
			tr.Errorf("the nation has taken the thief's roster: %+v, %v", own, err)
		}
	})
	tr.step("once its partners replace the key, it comes back by itself", func(tr trial) {
		public, private := charter.NewKey()
		tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(0), "next.key"), private))
		tr.carry(client.Change{ReplaceKey: &client.NewKey{Nation: 0, Key: public}}, 1, 2, 3)
		tr.awaitPartners()
		tr.awaitHeard(0, 0, 1, 2, 3)
	})
}

func TestAnAmendedAccordGrowsUnderLoadAndIsResumed(t *testing.T) {
	long(t)
	config := launch.Config{Dir: t.TempDir(), Speed: passSpeed, Size: charter.Size{Satellites: 2}}
	tr := start(t, config)
	stop := tr.loadOn(2)
	tr.step("a nation and a satellite join", func(tr trial) {
		newcomer := &client.NewNation{Name: "Newland", Key: publicOf(tr.freshKey())}
		newcomer.Replicas = append(newcomer.Replicas, client.NewReplica{Address: tr.freshAddress(), API: tr.freshAddress(), Key: publicOf(tr.freshKey())})
		tr.carry(client.Change{AdmitNation: newcomer}, 0, 1, 2)
		launched := tr.launchOf("Newstar")
		launched.AddSatellite.Shares = []int64{1, 1, 1, 1}
		tr.carry(launched, 0, 1, 2)
		tr.await(func(ctx context.Context) error {
			err := tr.accord.Join(ctx, 0)
			return unless(tr.accord.Edition().Edition() == 2, err, "the export is old")
		})
	})
	tr.desks = append(slices.Clip(tr.desks), launchtest.Client(t, tr.accord, 3))
	station := tr.addStation(3, "Newport")
	tr.step("the newcomer's first order runs on it", func(tr trial) {
		tr.replaceReplicaKey(0, 0)
		tr.awaitPartners()
		tr.awaitStations(3, 0, 1, 2, station)
		tr.runs(3, small("first", 2))
		tr.checkNoIncidents()
	})
	stop()
	tr.checkSaved()
	tr.must(tr.accord.Stop())

	tr = attend(t, launchtest.Start(t, config))
	tr.desks = append(tr.desks, launchtest.Client(t, tr.accord, 3))
	tr.awaitPartners()
	tr.awaitStations(0, 0, 1, 2, station)
	tr.awaitOrder(3, "first", client.Executed, "")
	tr.runs(3, small("second", 2))
}
