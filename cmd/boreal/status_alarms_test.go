package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

func TestADeadReplicaOrStationRaisesAnAlarmUntilItIsBack(t *testing.T) {
	t.Parallel()
	a := launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1, Replicas: 3, Stations: 2, Satellites: 1}})
	await := func(raised bool) {
		launchtest.Await(t, time.Minute, func(context.Context) error {
			shown, ok := runBoreal(t, deskOf(a), "status")
			response, err := http.Get(a.APIs(0)[0] + "/metrics")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			for _, alarm := range []string{"REPLICA DOWN: number 2. One more failure stops the nation.", "STATION DOWN: number 1.", "boreal_replicas_down 1", `boreal_unreachable_stations{whose="own"} 1`} {
				if !ok || strings.Contains(shown+string(metrics), alarm) != raised {
					return errors.New("still wrong: " + alarm + "\n" + shown)
				}
			}
			return err
		})
	}
	replica, replicaErr := a.Kill(t.Context(), launch.Replica(0, 2))
	station, stationErr := a.Kill(t.Context(), launch.Station(1))
	if err := errors.Join(replicaErr, stationErr); err != nil {
		t.Fatal(err)
	}
	await(true)
	if err := errors.Join(replica.Undo(), station.Undo()); err != nil {
		t.Fatal(err)
	}
	await(false)
}

func TestAHaltedNationsDeskIsLeftInDoubtOnlyByAnAttemptWithoutAnAnswer(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		var attempts atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodGet:
				io.WriteString(w, "{}")
			case attempts.Add(1) == 1 && inDoubt:
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(http.StatusServiceUnavailable)
				io.WriteString(w, `{"status":503,"code":"halted","detail":"this nation has stopped granting"}`)
			}
		}))
		defer node.Close()
		output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "order", "submit", "--satellite", "0")
		if ok || !strings.Contains(output, "stopped granting") || strings.Contains(output, "may have been saved") != inDoubt {
			t.Errorf("with doubt %v it printed: %s", inDoubt, output)
		}
	}
}
