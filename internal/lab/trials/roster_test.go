package trials

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// addKey makes a key where the launcher finds it.
func (tr trial) addKey(name string) ed25519.PublicKey {
	public, private := charter.NewKey()
	dir := filepath.Join(filepath.Dir(tr.accord.NationKeyPath(0)), "added")
	tr.must(os.MkdirAll(dir, 0o700))
	tr.must(charter.SaveKey(filepath.Join(dir, name+".key"), private))
	return public
}

func (tr trial) boreal(args ...string) {
	tr.Helper()
	if out, err := exec.CommandContext(tr.ctx(), launchtest.Binary(tr), args...).CombinedOutput(); err != nil {
		tr.Fatalf("boreal %v: %v: %s", args, err, out)
	}
}

func (tr trial) saveRosters(nation int, path string) {
	tr.boreal("roster", "save", path, "--token", tr.accord.Token(nation), "--endpoint", strings.Join(tr.accord.APIs(nation), ","), "--timeout", patience.String())
}

func (tr trial) awaitHeard(nation int) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		all, err := tr.desks[nation].RosterHeard(ctx)
		return unless(!slices.ContainsFunc(all, func(h client.Heard) bool { return !h.Current }), err, "not all have heard: %+v", all)
	})
}

// admits reports whether a replica answers a caller's key. Each answers either a sibling or a partner.
func (tr trial) admits(caller *wire.Endpoint, server launch.Target) bool {
	conn, err := caller.Dial(server.Identity())
	tr.must(err)
	defer conn.Close()
	_, asSibling := wire.NewSiblingClient(conn).Serving(tr.ctx(), new(wire.ServingRequest))
	_, asPartner := wire.NewPartnerClient(conn).Time(tr.ctx(), new(wire.TimeRequest))
	return asSibling == nil || asPartner == nil
}

// Whoever has copied a replica's machine has that replica's key too.
func TestARosterShutsOutAStolenReplicaKey(t *testing.T) {
	long(t)
	const victim = 2
	tr := start(t, launch.Config{})
	stolen := func() *wire.Endpoint { return tr.endpoint(victim, 0) } // it never passes a roster on
	if !tr.admits(stolen(), launch.Replica(victim, 1)) || !tr.admits(stolen(), launch.Replica(0, 1)) {
		t.Fatal("the key is refused before it is replaced")
	}
	before := tr.granted(victim, during("before", tr.hour(20), 1))
	heal := tr.fault(tr.accord.Cut([]int{victim}, links.Reset))
	_, err := tr.desks[victim].ChangeReplica(tr.ctx(), 0, client.Listing{Key: tr.addKey("replica"), Address: portstest.Addresses(t, 1)[0]})
	tr.must(err)
	tr.await(func(context.Context) error {
		return unless(!tr.admits(stolen(), launch.Replica(victim, 1)) && !tr.admits(stolen(), launch.Replica(victim, 2)), nil, "the stolen key is still taken for a sibling")
	})
	tr.granted(victim, during("meanwhile", tr.hour(21), 1))
	if _, err := tr.desks[victim].ChangeReplica(tr.ctx(), 1, client.Listing{Key: tr.addKey("early")}); err == nil {
		t.Fatal("a second replica is shut out before the first is back")
	}

	restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.Replica(victim, 0)))
	tr.saveRosters(victim, tr.accord.CharterPath())
	restart()
	heal()
	tr.awaitHeard(victim)
	if order, err := tr.awaitApplied(victim, 0).Order(tr.ctx(), before.ID); err != nil || order.Serial != before.Serial {
		t.Errorf("the new machine has %+v: %v", order, err)
	}

	tr.must(tr.accord.Charter.Save(tr.accord.CharterPath())) // the founding file again
	tr.fault(tr.accord.Wipe(tr.ctx(), launch.Replica(0, 1)))()
	tr.awaitApplied(0, 1)
	if tr.admits(stolen(), launch.Replica(0, 1)) || tr.admits(stolen(), launch.Replica(1, 0)) {
		t.Error("a partner takes the stolen key")
	}
}

func TestAnOrderGoesUpThroughAStationWithANewKey(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Stations: 3}})
	_, err := tr.desks[0].ChangeStation(tr.ctx(), 0, client.Listing{Key: tr.addKey("moved"), Address: portstest.Addresses(t, 1)[0]})
	tr.must(err)
	for nation := 1; nation < 3; nation++ {
		_, err = tr.desks[nation].RemoveStation(tr.ctx(), nation)
		tr.must(err)
	}
	_, err = tr.desks[1].AddStation(tr.ctx(), client.NewStation{Name: "Vardo", Position: client.Point{31, 70}, Antennas: 1, Key: tr.addKey("vardo"), Address: portstest.Addresses(t, 1)[0]})
	tr.must(err)
	awaitStations := func(want string) {
		tr.await(func(ctx context.Context) error {
			stations, err := tr.desks[0].Stations(ctx)
			got := ""
			for _, s := range stations {
				got += fmt.Sprint(s.Station, " ", s.Reachable, ";")
			}
			return unless(got == want, err, "the stations are %s, want %s", got, want)
		})
	}
	awaitStations("0 false;35 false;")
	tr.saveRosters(0, tr.accord.CharterPath())
	awaitStations("0 true;35 true;")
	tr.granted(0, client.Request{ID: "through", Satellite: new(0), DurationS: 5, EnergyJ: 1, StorageMB: 1})
	tr.awaitOrder(0, "through", client.Executed, "")
}

func TestANewCharterKeyReclaimsARosterFromAThiefOfMostKeys(t *testing.T) {
	long(t)
	const victim = 2
	tr := start(t, launch.Config{})
	before := tr.granted(victim, during("before", tr.hour(20), 1))
	keys := &charter.Keyring{Nations: []ed25519.PrivateKey{victim: tr.key("nation-2")}, Replicas: make([][]ed25519.PrivateKey, 3)}
	for replica := range 3 {
		keys.Replicas[victim] = append(keys.Replicas[victim], tr.key("nation-2-replica-%d", replica))
	}
	thief, sender := rostertest.New(t, tr.accord.Charter, keys, victim), tr.endpoint(victim, 0)
	for replica := range 3 {
		tr.must(sender.Learn(thief.Make(thief.NewReplicaKey(replica))))
	}
	_, err := sender.Tell(tr.ctx(), launch.Replica(0, 0).Identity())
	tr.must(err)
	tr.await(func(ctx context.Context) error {
		rosters, err := tr.desks[0].Rosters(ctx)
		return unless(err == nil && rosters[victim].Version == 3, err, "the partner has %+v", rosters)
	})

	tr.replaceKey()
	file := filepath.Join(t.TempDir(), "charter.yaml")
	tr.must(tr.accord.Charter.Save(file))
	tr.saveRosters(0, file)
	tr.boreal("roster", "reclaim", file, "--version", "0", "--key", filepath.Join(tr.accord.MandateKeysDir(victim), "next.key"))
	reclaimed, err := charter.Load(file)
	tr.must(err)
	tr.must(reclaimed.Save(tr.accord.CharterPath()))
	tr.kill(launch.AllReplicas(victim))()
	tr.awaitHeard(victim)
	tr.awaitMandate(victim)
	if order, err := tr.desks[victim].Order(tr.ctx(), before.ID); err != nil || order.Serial != before.Serial {
		t.Errorf("the nation has %+v: %v", order, err)
	}
}
