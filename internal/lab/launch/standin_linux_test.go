package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

// These tests are of the launcher alone, so it runs the test binary in place of
// boreal: a real process that shows what was done to it.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && slices.Contains([]string{"node", "station", "satellite"}, os.Args[1]) {
		fmt.Println(standIn())
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// A shown is what a stand-in answers, on any of its addresses.
type shown struct {
	Readiness
	Found bool
	Now   int64
	Disk  string // all that it was ever asked to write
}

const brokenStations = "LAUNCH_TEST_BROKEN_STATIONS"

func standIn() error {
	flag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	number := func(name string) int { n, _ := strconv.Atoi(flag(name)); return n }
	founding := filepath.Join(flag("--data"), "founded")
	if os.Args[2] == "found" {
		if err := os.WriteFile(founding, nil, 0o600); err != nil {
			return err
		}
		os.Exit(0)
	}
	founded := os.Remove(founding) == nil
	c, charterErr := charter.Load(flag("--charter"))
	mission, clockErr := clock.Open(context.Background(), flag("--clock"))
	if err := errors.Join(charterErr, clockErr); err != nil {
		return err
	}
	var addresses []string
	switch os.Args[1] {
	case "node":
		replica := c.Nations[number("--nation")].Replicas[number("--replica")]
		addresses = []string{replica.API, replica.Address}
	case "station":
		if why := os.Getenv(brokenStations); why != "" {
			return errors.New(why)
		}
		addresses = []string{c.Stations[number("--station")].Address}
	case "satellite":
		for name := range strings.SplitSeq(flag("--satellite"), ",") {
			satellite, _ := c.FindSatellite(name)
			addresses = append(addresses, c.Satellites[satellite].Address)
		}
	}
	var mu sync.Mutex
	show := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		path := filepath.Join(flag("--data"), "disk")
		disk, _ := os.ReadFile(path)
		if more := r.FormValue("write"); more != "" {
			disk = append(disk, more...)
			os.WriteFile(path, disk, 0o600)
		}
		leads := os.Args[1] == "node" && number("--replica") == 1
		json.NewEncoder(w).Encode(shown{Readiness{Ready: true, Leader: leads}, founded, mission.Now(), string(disk)})
	})
	failed := make(chan error)
	for _, address := range addresses {
		go func() { failed <- http.ListenAndServe(address, show) }()
	}
	return <-failed
}

type trial struct {
	*testing.T
	*Accord
}

var small = charter.Size{Nations: 1, Stations: 1, Satellites: 1}

func startTrial(t *testing.T, config Config) trial {
	t.Helper()
	a, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Stop() })
	return trial{t, a}
}

func (tr trial) must(fault *Fault, err error) *Fault {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
	return fault
}

func (tr trial) undo(fault *Fault) {
	tr.Helper()
	tr.must(nil, fault.Undo())
}

func (tr trial) status(t Target) ProcessStatus { return tr.hosts[t.Identity()].status() }

func (tr trial) await(what string, done func() bool) {
	tr.Helper()
	ctx, cancel := host.WithTimeout(tr.Context(), 20*time.Second)
	defer cancel()
	if poll(ctx, done) != nil {
		tr.Fatal("gave up waiting for " + what)
	}
}

// look waits for a process to answer, and has it write something first.
func (tr trial) look(t Target, write string) (s shown) {
	tr.Helper()
	tr.await("an answer", func() bool {
		response, err := asker.Get("http://" + tr.hosts[t.Identity()].addresses[0] + "/?write=" + write)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&s) == nil
	})
	return s
}
