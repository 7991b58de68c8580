package web

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/replica"
)

func TestTheMetricsSayWhenOnlyStationsAreLacking(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		expect := func(when, ready, awaits string) {
			metrics := k.expect(http.StatusOK, "GET", "/metrics", "")
			for _, line := range []string{"boreal_raft_leader 1", "boreal_ready " + ready, "boreal_awaits_stations " + awaits} {
				if !strings.Contains(metrics, "\n"+line+"\n") {
					k.Errorf("%s, no metric says %s", when, line)
				}
			}
		}
		dir := k.TempDir()
		k.must(replica.Found(dir))
		defer k.startStation(0)()
		stopStation, stop := k.startStation(1), k.startOn(dir)
		expect("with both stations", "1", "0")

		stopStation()
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/tokens", `{"name":"desk","role":"read"}`)
		time.Sleep(5 * time.Second)
		expect("with one dead", "0", "1")
		k.expect(http.StatusOK, "GET", "/v1/rosters", "") // by which a client finds a replica for a backup

		stop()
		defer k.startOn(dir)()
		expect("after a restart", "0", "1")
		defer k.startStation(1)()
		time.Sleep(15 * time.Second)
		expect("once it is back", "1", "0")
	})
}
