package web

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

// A keptNation is one replica, and two stations that keep its copy, in virtual time.
type keptNation struct {
	*testing.T
	charter               *charter.Charter
	keys                  *charter.Keyring
	network               memnet.Network
	clock                 *clock.Clock
	stations, mandateKeys string // their folders
	node                  *node.Node
	handler               http.Handler
}

func withKeptNation(t *testing.T, test func(*keptNation)) {
	memnet.Test(t, func(t *testing.T) {
		c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 2, Satellites: 1})
		k := &keptNation{T: t, charter: c, keys: keys, stations: t.TempDir(), mandateKeys: t.TempDir()}
		k.must(err)
		c.Nations[0].Replicas[0].Address, c.Stations[0].Address, c.Stations[1].Address = k.network.Address(), k.network.Address(), k.network.Address()
		k.must(keys.SignAll(c))
		k.clock = clock.Fixed(clock.Setting{Mission: c.Start})
		test(k)
	})
}

func (k *keptNation) must(err error) {
	if k.Helper(); err != nil {
		k.Fatal(err)
	}
}

func (k *keptNation) run(process func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(k.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = process(ctx) })
	k.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}

func (k *keptNation) startStation(i int) (stop func()) { return k.startStationAt(i, "") }

func (k *keptNation) startStationAt(i int, address string) (stop func()) {
	s, err := station.Open(station.Config{Charter: k.charter, Station: i, Key: k.keys.Stations[i], Clock: k.clock, DataDir: k.stations, Network: &k.network})
	k.must(err)
	listener, err := s.Listen(address)
	k.must(err)
	return k.run(func(ctx context.Context) error { return s.Run(ctx, listener) })
}

// found starts the replica on a new disk, and gives it time to hear its stations.
func (k *keptNation) found() (stop func()) {
	dir := k.TempDir()
	k.must(replica.Found(dir))
	return k.startOn(dir)
}

func (k *keptNation) startOn(dir string) (stop func()) {
	defer time.Sleep(15 * time.Second)
	return k.launchOn(dir)
}

func (k *keptNation) launchOn(dir string) (stop func()) {
	var err error
	quiet := slog.New(slog.DiscardHandler)
	k.node, err = node.Open(node.Config{
		Charter: k.charter, Key: k.keys.Replicas[0][0], NationKey: k.keys.Nations[0], MandateKeys: k.mandateKeys,
		Dir: dir, Network: &k.network, Clock: k.clock, Log: quiet,
	})
	k.must(err)
	stop = k.run(k.node.Run)
	k.handler, err = newServer(k.node, Config{AdminToken: testToken, Log: quiet}, true).newHandler()
	k.must(err)
	return stop
}

func (k *keptNation) expect(status int, method, target, body string) string {
	k.Helper()
	w := ask(k.Context(), k.handler, method, target, body)
	if w.Code != status {
		k.Errorf("%s %s got %d, not %d: %.300q", method, target, w.Code, status, w.Body)
	}
	return w.Body.String()
}

// revokeAndStop revokes the bootstrap secret, and stops everything once the stations have that.
func (k *keptNation) revokeAndStop() {
	defer k.startStation(1)()
	stopStation, stop := k.startStation(0), k.found()
	revoked := access.BootstrapToken(testToken)
	revoked.Revoked = true
	_, err := k.node.Do(k.Context(), &ledger.Command{Does: &ledger.Command_AddToken{AddToken: revoked}})
	k.must(err)
	time.Sleep(2 * time.Second)
	stop()
	stopStation()
}

func TestARevokedSecretRemovesNoStationWhileNoneIsHeard(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		k.revokeAndStop()
		k.found()
		k.expect(http.StatusServiceUnavailable, "DELETE", "/v1/roster/stations/0", "")
		if k.node.Rosters().Charter().Station(0).OutOfService {
			k.Error("the station is removed")
		}
	})
}

func TestARevokedSecretDoesNothingAtANationThatIsFoundedAgain(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		k.revokeAndStop()
		tryAll := func(status int) {
			k.expect(status, "POST", "/v1/tokens", `{"name":"back","role":"administer"}`)
			k.expect(status, "PUT", "/v1/policy", `{"reserve_percent":1}`)
			k.expect(status, "GET", "/v1/backup", "")
		}
		k.found()
		tryAll(http.StatusServiceUnavailable)
		k.startStation(0)
		time.Sleep(15 * time.Second)
		tryAll(http.StatusUnauthorized)
	})
}

func TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		expectMarks := func(want bool) {
			for _, list := range []string{"/v1/orders", "/v1/deeds", "/v1/loans", "/stapi/orders"} {
				if page := k.expect(http.StatusOK, "GET", list, ""); strings.Contains(page, `incomplete"`) != want {
					k.Errorf("%s should be marked: %v; it is %s", list, want, page)
				}
			}
		}
		k.startStation(0)
		stopStation, stop := k.startStation(1), k.found()
		expectMarks(false)
		stop()
		stopStation()
		k.found()
		k.expect(http.StatusServiceUnavailable, "GET", "/v1/orders", "") // one station of two is no quorum
		k.expect(http.StatusServiceUnavailable, "GET", "/v1/policy", "")
		k.expectWithKeys(http.StatusOK, "POST", "/v1/recover?accept_loss=true", "", k.keys.Nations[0])
		expectMarks(true)
	})
}

func TestAHaltedNationConfirmsNoSettingThatItsStationsLack(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _ = k.startStation(0), k.startStation(1)
		k.found()()
		k.found()
		k.expect(http.StatusServiceUnavailable, "PUT", "/v1/policy", `{"reserve_percent":1}`)
		ask(k.Context(), k.handler, "POST", "/v1/tokens", `{"name":"desk","role":"task"}`)
		k.expect(http.StatusServiceUnavailable, "DELETE", "/v1/tokens/desk", "")
		if !strings.Contains(k.expect(http.StatusOK, "GET", "/v1/tokens", ""), `"revoked"`) {
			k.Error("the token still works")
		}
		k.expect(http.StatusServiceUnavailable, "DELETE", "/v1/tokens/of-the-newer-disks", "")
		k.expect(http.StatusServiceUnavailable, "PUT", "/v1/roster/replicas/0", `{"api":"127.0.0.1:7"}`)
	})
}
