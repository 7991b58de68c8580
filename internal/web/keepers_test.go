package web

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/replica"
)

func (k *keptNation) expectRoles(want string) {
	k.Helper()
	time.Sleep(10 * time.Second)
	var status client.Status
	k.must(json.Unmarshal([]byte(k.expect(http.StatusOK, "GET", "/v1/status", "")), &status))
	var roles []string
	for _, s := range status.Keepers.Stations {
		roles = append(roles, fmt.Sprint(s.Station, " ", s.Role, " ", s.State))
	}
	if got := strings.Join(roles, ", "); got != want {
		k.Fatalf("the status has %s, and not %s", got, want)
	}
}

func TestADeadKeeperWithNoQuorumLeftGivesWayOnlyOnceItIsRemoved(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", restarts), func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				dir := k.TempDir()
				k.must(replica.Found(dir))
				stopKeeper, _, stop := k.startStation(0), k.startStation(1), k.startOn(dir)
				k.expect(http.StatusOK, "PUT", "/v1/keepers", `{"stations":[0]}`)
				k.freeCentre()
				k.expectRoles("0 keeper level, 1 spare level")
				saved := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("a"))
				if stopKeeper(); restarts {
					stop()
					stop = k.startOn(dir)
				}
				k.expectRoles("0 keeper down, 1 spare level")
				k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders", k.farOrder("b"))
				if restarts {
					k.expectWithKeys(http.StatusOK, "DELETE", "/v1/roster/stations/0", "", k.keys.Nations[0])
				} else {
					k.expect(http.StatusOK, "DELETE", "/v1/roster/stations/0", "")
				}
				k.expectRoles("1 keeper level")
				last := k.lastAnswer(http.StatusCreated, "/v1/orders", k.farOrder("c"))
				stop()
				if k.found(); k.answer("GET", "/v1/orders/a", "").Serial != saved.Serial || k.answer("GET", "/v1/orders/c", "").Serial != last.Serial {
					k.Error("an acknowledged order is gone")
				}
			})
		})
	}
}

func TestAWrongChoiceOfKeepersChangesNothing(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		for stations, why := range map[string]string{"0,0": "twice", "2": "no station 2", "4294967296": "no station's number", "-1": "no station's number"} {
			if said := k.expect(http.StatusUnprocessableEntity, "PUT", "/v1/keepers", `{"stations":[`+stations+`]}`); !strings.Contains(said, why) {
				k.Errorf("%s got %s", stations, said)
			}
		}
		k.expectRoles("0 keeper level, 1 keeper level")
	})
}
