package web

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/world/charter"
)

func (k *keptNation) freeCentre() {
	k.Helper()
	k.expect(http.StatusOK, "PUT", "/v1/keepers/alone", `{"goes_alone":"centre"}`)
}

// newKey gives the replica a key for a later mandate.
func (k *keptNation) newKey() (public string, private ed25519.PrivateKey) {
	key, private := charter.NewKey()
	k.must(charter.SaveKey(filepath.Join(k.mandateKeys, fmt.Sprintf("%x.key", key)), private))
	return base64.StdEncoding.EncodeToString(key), private
}

func (k *keptNation) expectRecovery(want error) {
	k.Helper()
	if err := k.node.Keepers().Set.MayRecover(k.node.Rosters().Charter(), 0); !errors.Is(err, want) {
		k.Errorf("a recovery would get %v, and not %v", err, want)
	}
}

func TestNoCommandGivesACentreAQuorumThatMissesItsKeepers(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", restarts), func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				dir := k.TempDir()
				k.must(replica.Found(dir))
				stop0, stop1, stop := k.startStation(0), k.startStation(1), k.startOn(dir)
				stop0()
				if stop1(); restarts {
					stop()
					k.startOn(dir)
				}
				time.Sleep(5 * time.Second)
				send := func(method, target, body string) string {
					proof := ""
					if restarts {
						proof = k.prove(method, target, body, k.keys.Nations[0])
					}
					return k.askWithProof(method, target, body, proof).Body.String()
				}
				refused := func(method, target, body string) {
					if said := send(method, target, body); !strings.Contains(said, "boreal keepers appeal") {
						k.Errorf("%s %s got %.200s", method, target, said)
					}
				}
				k.expect(http.StatusServiceUnavailable, "PUT", "/v1/keepers/alone", `{"goes_alone":"centre"}`)
				refused("DELETE", "/v1/roster/stations/0", "")
				send("PUT", "/v1/roster/stations/0", `{"address":"127.0.0.1:7"}`) // a recovery needs the other too
				refused("PUT", "/v1/roster/stations/1", `{"address":"127.0.0.1:8"}`)
				for i := range 3 {
					public, _ := charter.NewKey()
					send("POST", "/v1/roster/keepers", fmt.Sprintf(`{"name":"New-%d","address":"127.0.0.1:1%d","key":%q}`, i, i, base64.StdEncoding.EncodeToString(public)))
				}
				rosters := k.node.Rosters()
				if keepers := fmt.Sprint(k.node.Keepers().Set.Quorum(rosters.Charter(), 0).Groups); keepers != "[[0 1]]" || rosters.Head(0).Version != 4 {
					k.Errorf("after %d changes of the roster, the keepers are %s", rosters.Head(0).Version, keepers)
				}
			})
		})
	}
}

func TestAChoiceOfTheCentreThatNoQuorumHasFreesNobody(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
		stopStation()
		k.expect(http.StatusServiceUnavailable, "PUT", "/v1/keepers/alone", `{"goes_alone":"centre"}`)
		k.expect(http.StatusConflict, "DELETE", "/v1/roster/stations/1", "")
		if status := k.expect(http.StatusOK, "GET", "/v1/status", ""); !strings.Contains(status, `"goes_alone":"centre","alone_waits":`) {
			k.Error("the status is", status)
		}
	})
}

func TestTheKeepersGoOnAloneAgainOnlyUnderTheNextKey(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
		k.expectRecovery(nil)
		k.freeCentre()
		k.expectRecovery(keeperset.ErrCentreChosen)
		k.expect(http.StatusOK, "PUT", "/v1/keepers/alone", `{"goes_alone":"keepers"}`)
		k.expectRecovery(keeperset.ErrKeyUnchanged)
		key, _ := k.newKey()
		k.expect(http.StatusOK, "POST", "/v1/motions", fmt.Sprintf(`{"kind":"grant","nation":0,"key":%q}`, key))
		k.expectRecovery(nil)
		if trail := k.expect(http.StatusOK, "GET", "/v1/audit", ""); strings.Count(trail, "chose that the") != 2 {
			k.Error("the audit trail is", trail)
		}
		stopStation()
		k.expect(http.StatusConflict, "DELETE", "/v1/roster/stations/1", "")
	})
}

func TestKeepersThatAnswerAreRemovedDownToTheLast(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		for station := range 2 {
			k.expect(http.StatusOK, "DELETE", fmt.Sprint("/v1/roster/stations/", station), "")
			k.expect(http.StatusOK, "PUT", "/v1/policy", fmt.Sprintf(`{"reserve_percent":%d}`, station+1))
		}
	})
}

// A lone nation is its own majority.
func TestAnAppealThatCarriesLeavesTheOrdersStandingAndHaltsAnyOtherSite(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		dir := k.TempDir()
		k.must(replica.Found(dir))
		_, stopStation, stop := k.startStation(0), k.startStation(1), k.startOn(dir)
		saved := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
		stopStation()
		stop()
		k.startOn(dir)
		key, private := k.newKey()
		old := base64.StdEncoding.EncodeToString(k.charter.Nations[0].Key)
		k.expectWithKeys(http.StatusUnprocessableEntity, "POST", "/v1/keepers/appeal", fmt.Sprintf(`{"stations":[0],"key":%q}`, old), k.keys.Nations[0], private)
		k.expectWithKeys(http.StatusOK, "POST", "/v1/keepers/appeal", fmt.Sprintf(`{"stations":[0],"key":%q}`, key), k.keys.Nations[0], private)
		k.expectRoles("0 keeper level, 1 spare down")
		k.expectRecovery(nil)
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("b"))
		if o := k.answer("GET", "/v1/orders/a", ""); o.State != saved.State || !o.Window.Start.Equal(saved.Window.Start) {
			k.Errorf("the order is %+v", o)
		}

		key, _ = k.newKey()
		k.send(fmt.Sprintf(`POST /v1/motions {"kind":"grant","nation":0,"key":%q,"reason":"its keepers are lost: site 1 goes on with stations 1"}`, key))
		if why := k.node.Status().Halted; !strings.Contains(why, "another site") {
			k.Errorf("a site that holds the key of another's appeal says %q", why)
		}
	})
}

func TestALifeThatBeganWithoutItsKeepersRemovesThemWithNoSecondVote(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		stopLeft, stopDead, stop := k.startStation(0), k.startStation(1), k.found()
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
		stop()
		stopDead()
		k.found()
		var status client.Status
		k.must(json.Unmarshal([]byte(k.expectWithKeys(http.StatusOK, "POST", "/v1/recover?accept_loss=true", "", k.keys.Nations[0])), &status))
		key, private := k.newKey()
		k.send(fmt.Sprintf(`POST /v1/motions {"kind":"grant","nation":0,"key":%q,"new_life":%q}`, key, status.Life.Asked))
		time.Sleep(15 * time.Second)
		k.expectRecovery(keeperset.ErrUnkeptLife)
		k.expectWithKeys(http.StatusOK, "DELETE", "/v1/roster/stations/1", "", k.keys.Nations[0], private)
		time.Sleep(5 * time.Second)
		k.expectRecovery(nil)
		stopLeft()
		k.expect(http.StatusConflict, "DELETE", "/v1/roster/stations/0", "")
	})
}

func TestANewNationRemovesAStationThatHasNeverRunOnceMostAnswer(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		var err error
		k.charter, k.keys, err = charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 3, Satellites: 1})
		k.must(err)
		k.charter.Nations[0].Replicas[0].Address = k.network.Address()
		for i := range k.charter.Stations {
			k.charter.Stations[i].Address = k.network.Address()
		}
		k.must(k.keys.SignAll(k.charter))
		_, _ = k.startStation(0), k.found()
		k.expectWithKeys(http.StatusConflict, "DELETE", "/v1/roster/stations/2", "", k.keys.Nations[0])
		k.startStation(1)
		time.Sleep(5 * time.Second)
		k.expectWithKeys(http.StatusOK, "DELETE", "/v1/roster/stations/2", "", k.keys.Nations[0])
		time.Sleep(15 * time.Second)
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
	})
}
