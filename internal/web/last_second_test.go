package web

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

// Most of these tests stop a nation as soon as it has answered a desk. Its stations stay up.

// lastAnswer sends a request just after the copy has gone out.
func (k *keptNation) lastAnswer(status int, target, body string) (o client.Order) {
	time.Sleep(clock.UntilBeat(time.Second, 0) + time.Second + time.Millisecond)
	k.must(json.Unmarshal([]byte(k.expect(status, "POST", target, body)), &o))
	return o
}

// answer has no serial if it is a problem.
func (k *keptNation) answer(method, target, body string) (o client.Order) {
	k.must(json.Unmarshal(ask(k.Context(), k.handler, method, target, body).Body.Bytes(), &o))
	return o
}

func (k *keptNation) farOrder(id string) string {
	return fmt.Sprintf(`{"id":%q,"satellite":0,"duration_s":1,"not_before":%q}`, id, k.charter.Start.Add(60*time.Hour).Format(time.RFC3339))
}

func (k *keptNation) newLife() {
	var status client.Status
	k.must(json.Unmarshal([]byte(k.expect(http.StatusOK, "POST", "/v1/recover", "")), &status))
	_, key := charter.NewKey()
	k.must(charter.SaveKey(filepath.Join(k.mandateKeys, "life.key"), key))
	public := base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
	k.expect(http.StatusOK, "POST", "/v1/motions", fmt.Sprintf(`{"kind":"grant","nation":0,"key":%q,"new_life":%q}`, public, status.Life.Asked))
	if time.Sleep(15 * time.Second); k.node.Status().Halted != "" {
		k.Fatal("no life has begun")
	}
}

func TestTheLastOrderOutlivesTheLossOfEveryDisk(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, stop := k.startStation(0), k.startStation(1), k.found()
		saved := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
		stop()
		if k.found(); k.answer("GET", "/v1/orders/a", "").Serial != saved.Serial {
			k.Error("the acknowledged order is gone")
		}
	})
}

// The first may have reached its satellite, and run.
func TestALostOrderThatIsSentAgainIsNotSaidNeverToHaveRun(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, stop := k.startStation(0), k.startStation(1), k.found()
		saved := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
		stop()
		k.found()
		k.newLife()
		if again := k.answer("POST", "/v1/orders", k.farOrder("a")); again.Serial != saved.Serial {
			k.Errorf("its id is now another order's, which is %s with ran: %s", again.State, again.Ran)
		}
	})
}

func TestAnOrderThatHasEndedIsNotOpenAgainInANewLife(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, stop := k.startStation(0), k.startStation(1), k.found()
		k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
		ended := k.lastAnswer(http.StatusOK, "/v1/orders/a/cancel", "")
		stop()
		k.found()
		k.newLife()
		if now := k.answer("GET", "/v1/orders/a", ""); now.State != client.Cancelled {
			k.Errorf("it was %s, and is %s", ended.State, now.State)
		}
	})
}

func TestDisksThatGoBackPastTheLastOrderDoNotGrantItsWindowAgain(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, dir, old := k.startStation(0), k.startStation(1), k.TempDir(), k.TempDir()
		k.must(replica.Found(dir))
		k.startOn(dir)()
		k.must(os.CopyFS(old, os.DirFS(dir)))
		stop := k.startOn(dir)
		first := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
		stop()
		k.startOn(old)
		if second := k.answer("POST", "/v1/orders", k.farOrder("b")); second.Window != nil && second.Window.Start.Equal(first.Window.Start) {
			k.Errorf("two acknowledged orders start at %v", first.Window.Start)
		}
	})
}

func TestWithoutMostStationsNoReadShowsWhatTheyLackAndOneCanBeRemoved(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
		k.freeCentre()
		unavailable := func(why string, requests ...string) {
			for _, request := range requests {
				parts := append(strings.SplitN(request, " ", 3), "")
				if said := k.expect(http.StatusServiceUnavailable, parts[0], parts[1], parts[2]); !strings.Contains(said, why) {
					k.Errorf("%s got %s, which doesn't say %q", request, said, why)
				}
			}
		}
		stopStation()
		unavailable("outcome is unknown", "POST /v1/orders "+k.farOrder("a"))
		time.Sleep(time.Second)
		unavailable("stations [1] are missing", "GET /readyz", "GET /v1/orders/a", "GET /v1/orders", "GET /v1/watch?id=a", "GET /v1/audit", "GET "+stapiPath+"/orders/a")
		unavailable("takes no writes", "POST /v1/orders "+k.farOrder("b"), "POST /v1/orders/a/cancel", `PUT /v1/policy {"reserve_percent":5}`)
		if status := k.expect(http.StatusOK, "GET", "/v1/status", ""); !strings.Contains(status, `"missing":[1]`) {
			k.Error("the status is", status)
		}
		k.expect(http.StatusOK, "DELETE", "/v1/roster/stations/1", "")
		time.Sleep(time.Second)
		k.expect(http.StatusOK, "GET", "/readyz", "")
		k.expect(http.StatusNotFound, "GET", "/v1/orders/b", "")
		if o := k.answer("GET", "/v1/orders/a", ""); o.Window == nil || o.State == client.Cancelled {
			k.Errorf("the order is %+v", o)
		}
	})
}

// A second site of the nation, on a copy of its disk, has meanwhile granted the same serial and window, at the same mission time.
func TestALedgerThatHaltsVouchesForNothingThatItsStationsNeverTook(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		stopStations, dir, other := []func(){k.startStation(0), k.startStation(1)}, k.TempDir(), k.TempDir()
		k.must(replica.Found(dir))
		stop := k.startOn(dir)
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("cancelled"))
		kept := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("kept"))
		stop()
		k.must(os.CopyFS(other, os.DirFS(dir)))
		stop = k.startOn(dir)
		stopStations[0]()
		stopStations[1]()
		time.AfterFunc(time.Second, func() { k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders/cancelled/cancel", "") })
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders", k.farOrder("granted"))
		stop()
		_, _, stop = k.startStation(0), k.startStation(1), k.startOn(other)
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("rival"))
		stop()

		k.startOn(dir)
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders", k.farOrder("granted"))
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders/cancelled/cancel", "")
		for id, want := range map[string]client.State{"granted": client.Unknown, "cancelled": client.Unknown, "kept": kept.State} {
			if o := k.answer("GET", "/v1/orders/"+id, ""); o.State != want {
				k.Errorf("order %s is %q, not %s", id, o.State, want)
			} else if want == client.Unknown && !o.ClosesLaneUntil.IsZero() {
				k.Errorf("order %s shows the end of a window that was never confirmed", id)
			}
		}
		k.newLife()
		for _, id := range []string{"cancelled", "rival"} { // the other site may have sent either up
			if o := k.answer("GET", "/v1/orders/"+id, ""); o.Ran != client.RanUnknown {
				k.Errorf("in the new life, order %s is %q with ran: %s", id, o.State, o.Ran)
			}
		}
	})
}

func TestAWatchEndsAsItsNationHalts(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		changes, err := k.node.Watch(k.Context(), false, func(ledger.Archive) error { return nil })
		k.must(err)
		k.expect(http.StatusOK, "POST", "/v1/motions", `{"kind":"revoke","nation":0}`)
		k.expect(http.StatusOK, "POST", "/v1/recover", "")
		select {
		case <-changes:
		case <-time.After(time.Second):
			k.Error("it goes on")
		}
	})
}

func TestACancellationThatAnUncheckedLedgerWasSentTakesNoEffect(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		stops, dir := []func(){k.startStation(0), k.startStation(1)}, k.TempDir()
		k.must(replica.Found(dir))
		stops = append(stops, k.startOn(dir))
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
		for _, stop := range stops {
			stop()
		}
		k.launchOn(dir) // the leader has yet to say that its stations are missing
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders/a/cancel", "")
		k.startStation(0)
		k.startStation(1)
		if time.Sleep(15 * time.Second); k.answer("GET", "/v1/orders/a", "").State != client.Accepted {
			k.Errorf("the order is %+v", k.answer("GET", "/v1/orders/a", ""))
		}
	})
}

func TestTheOldProcessesOfMovedStationsVouchForNoOldDisk(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, dir, old := k.startStation(0), k.startStation(1), k.TempDir(), k.TempDir()
		k.must(replica.Found(dir))
		stop := k.startOn(dir)
		stop()
		k.must(os.CopyFS(old, os.DirFS(dir)))
		stop = k.startOn(dir)
		k.stations = k.TempDir()
		for i := range 2 {
			address := k.network.Address()
			k.startStationAt(i, address)
			k.expect(http.StatusOK, "PUT", fmt.Sprint("/v1/roster/stations/", i), fmt.Sprintf(`{"address":%q}`, address))
		}
		time.Sleep(15 * time.Second)
		saved := k.answer("POST", "/v1/orders", k.farOrder("a"))
		stop()
		if k.startOn(old); saved.Serial == 0 || k.answer("GET", "/v1/orders/a", "").Serial != saved.Serial {
			k.Errorf("order %d is gone", saved.Serial)
		}
	})
}

func TestARosterThatNobodyElseHasIsNotConfirmed(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		stop0, stop1, _ := k.startStation(0), k.startStation(1), k.found()
		stop0()
		stop1()
		k.expect(http.StatusServiceUnavailable, "PUT", "/v1/roster/replicas/0", `{"address":"127.0.0.1:9"}`)
		if k.node.ReplacedAlone() {
			k.Fatal("the only replica has shut itself out")
		}
		address := k.network.Address()
		move := fmt.Sprintf(`{"address":%q}`, address)
		if said := k.expect(http.StatusServiceUnavailable, "PUT", "/v1/roster/stations/0", move); !strings.Contains(said, "in force") {
			k.Error("it doesn't say that the change has taken effect:", said)
		}
		k.startStationAt(0, address)
		k.expect(http.StatusServiceUnavailable, "PUT", "/v1/roster/stations/0", move) // one of two is no majority
		k.startStation(1)
		k.expect(http.StatusOK, "PUT", "/v1/roster/stations/0", move)
	})
}

func TestDisksThatHaveHeardNoStationSayThatTheirRostersMayBeOld(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		expect := func(marked bool) {
			for _, path := range []string{"/v1/rosters", "/v1/stations", "/v1/rosters/signed"} {
				if said := k.expect(http.StatusOK, "GET", path, ""); strings.Contains(said, `"incomplete"`) != marked {
					k.Errorf("that %s is marked is %v", path, !marked)
				}
			}
		}
		k.found()
		expect(true)
		_, _ = k.startStation(0), k.startStation(1)
		time.Sleep(15 * time.Second)
		expect(false)
	})
}

func TestTheCopyHasTheNationsRoster(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		k.expect(http.StatusOK, "DELETE", "/v1/roster/stations/1", "")
		var piece *ledger.Records
		k.must(k.node.Browse(k.Context(), func(a ledger.Archive) error { piece, _ = a.Piece(0, 0, math.MaxUint64, math.MaxInt); return nil }))
		disk := store.NewMemory()
		apply := func(commands ...*ledger.Command) *ledger.Ledger {
			l, err := ledger.Load(k.charter, 0, disk)
			k.must(err)
			l.Apply(disk, &ledger.Batch{Now: k.charter.Start.Unix(), Commands: commands})
			return l
		}
		apply()
		k.must(ledger.MarkRestored(disk))
		read := &ledger.Recover{Step: &ledger.Recover_Records{Records: piece}}
		if apply(&ledger.Command{Does: &ledger.Command_Recover{Recover: read}}).Rosters().Head(0).Version != 1 {
			k.Error("a ledger that has read the copy lacks the change")
		}
	})
}
