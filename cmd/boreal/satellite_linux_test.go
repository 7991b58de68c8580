package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/satellite"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// The trials give every satellite a clock file. This one goes by UTC, as in deploy/.
func TestAPauseCutsAnOrderShortOnADeployedSatellite(t *testing.T) {
	o := &operator{terminal: newTerminal(t), network: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))}
	o.expect("charter new accord.yaml --nations 1 --stations 1 --satellites 1", "")
	o.move([3]int{1, 2, 3})
	contact := o.putStationBeneathSatellite()
	o.expect("keys new . --charter accord.yaml --nation Aldmark --satellites all", "")
	o.expect("charter sign accord.yaml --key nation-0.key", "")
	process := o.start("boreal-satellite@", 0).Process
	launchtest.Await(t, time.Minute, func(context.Context) error {
		if log, _ := os.ReadFile(satellite.LogPath(o.dir, 0)); len(log) == 0 {
			return errors.New("the satellite has not booted")
		}
		return nil
	})

	// A busy machine can miss a window, so orders go up until one has started.
	var running onboard.Entry
	for serial := uint64(1); running.Event != onboard.Executed; serial++ {
		command := &msg.Command{Order: serial, Mandate: 1, Start: time.Now().Unix() + 2, DurationS: 600}
		running = o.uplinkUntilLogged(contact, command, onboard.Executed, onboard.Expired, onboard.Refused)
	}
	o.must(process.Signal(syscall.SIGSTOP))
	o.must(unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	o.must(process.Signal(syscall.SIGCONT))

	// Any segment makes the satellite look at the order first.
	serial := running.Command.Order
	o.uplinkUntilLogged(contact, &msg.Command{Order: serial + 1, Mandate: 1, Start: contact.End + 3600, DurationS: 1, Cancel: true}, onboard.Cancelled)
	if ending, ok := o.logged(serial, onboard.Finished); !ok || ending.Reason != msg.Reason_CUT_SHORT.Word() {
		t.Errorf("the order was not cut short, and will be reported executed: %+v", ending)
	}
}

// A satellite execs itself as it starts, and so forgets any signal that it has caught by then.
func TestASatelliteStopsHoweverSoonItIsAskedTo(t *testing.T) {
	o := &operator{terminal: newTerminal(t), network: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))}
	o.expect("charter new accord.yaml --nations 1 --stations 1 --satellites 1", "")
	o.move([3]int{1, 2, 3})
	o.expect("keys new . --charter accord.yaml --nation Aldmark --satellites all", "")
	o.expect("charter sign accord.yaml --key nation-0.key", "")
	began := time.Now()
	o.expect("satellite --help", "")
	loading := min(time.Since(began), 50*time.Millisecond)

	const tries = 300
	for try := range time.Duration(tries) {
		cmd := o.start("boreal-satellite@", 0)
		clock.Pause(t.Context(), loading*try/tries)
		patience := time.AfterFunc(30*time.Second, func() { _ = cmd.Process.Kill() })
		if stopWith(cmd, syscall.SIGTERM); !patience.Stop() {
			t.Fatalf("it ignored a SIGTERM that came %v after its start", loading*try/tries)
		}
	}
}

func (o *operator) putStationBeneathSatellite() *msg.Contact {
	path, now := filepath.Join(o.dir, "accord.yaml"), time.Now().Unix()
	c, err := charter.LoadDraft(path)
	o.must(err)
	beneath, err := orbit.NewPropagator(c.Satellites[0].Orbit).Position(now + 150)
	o.must(err)
	c.Stations[0].LonDeg, c.Stations[0].LatDeg, c.Stations[0].MaskDeg = beneath.LonDeg, beneath.LatDeg, 0
	o.must(c.Save(path))
	return &msg.Contact{Start: now, End: now + 300}
}

// uplinkUntilLogged acts as the nation and its station, until the satellite has logged one of some events for a command.
func (o *operator) uplinkUntilLogged(contact *msg.Contact, command *msg.Command, events ...onboard.Event) (entry onboard.Entry) {
	c, err := charter.Load(filepath.Join(o.dir, "accord.yaml"))
	o.must(err)
	nationKey, err := charter.LoadKey(filepath.Join(o.dir, "nation-0.key"))
	o.must(err)
	stationKey, err := charter.LoadKey(filepath.Join(o.dir, "station-0.key"))
	o.must(err)
	station, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Station}, stationKey, "")
	o.must(err)
	conn, err := station.Dial(wire.Identity{Role: wire.Satellite})
	o.must(err)
	defer conn.Close()
	var linked atomic.Bool
	launchtest.Await(o, time.Minute, func(ctx context.Context) error {
		var ok bool
		if entry, ok = o.logged(command.Order, events...); ok {
			return nil
		}
		if !linked.Swap(true) {
			var booted onboard.Entry
			log, _ := os.ReadFile(satellite.LogPath(o.dir, 0))
			first, _, _ := strings.Cut(string(log), "\n")
			o.must(json.Unmarshal([]byte(first), &booted))
			segment := msg.Accord(c.Fingerprint()).Sign(nationKey, &msg.Segment{
				Mandate: 1, Boot: booted.Boot, Written: time.Now().Unix(), EarlierBootsTo: booted.At, Commands: []*msg.Command{command},
			})
			go func() { _ = uplink(ctx, conn, contact, segment); linked.Store(false) }() // a link that breaks is made again
		}
		return errors.New("the satellite has logged nothing of that")
	})
	return entry
}

// uplink sends a segment, and keeps the link until it breaks.
func uplink(ctx context.Context, conn *grpc.ClientConn, contact *msg.Contact, segment *msg.Signed) error {
	link, err := wire.NewSatelliteClient(conn).Pass(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	err = errors.Join(link.Send(&wire.Uplink{About: &wire.Uplink_Contact{Contact: contact}}), link.Send(&wire.Uplink{About: &wire.Uplink_Segment{Segment: segment}}))
	for err == nil {
		_, err = link.Recv()
	}
	return err
}

func (o *operator) logged(serial uint64, events ...onboard.Event) (onboard.Entry, bool) {
	text, _ := os.ReadFile(satellite.LogPath(o.dir, 0)) // it may not have started yet
	for line := range strings.Lines(string(text)) {
		var entry onboard.Entry
		if json.Unmarshal([]byte(line), &entry) == nil && entry.Command != nil && entry.Command.Order == serial && slices.Contains(events, entry.Event) {
			return entry, true
		}
	}
	return onboard.Entry{}, false
}
