package station_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/onboard/onboardtest"
	"accord.example/boreal/internal/satellite"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const patience = 20 * time.Second

// A rig is one real contact between station 0 and a satellite, on real sockets
// and disks. Its clock stands still between the times that a test sets, so no
// test depends on how fast the machine is.
type rig struct {
	t       *testing.T
	charter *charter.Charter
	keys    *charter.Keyring
	accord  msg.Accord
	clock   *clock.Clock
	contact *msg.Contact
	dir     string
	boot    uint64 // the satellite's first
	network socket.Network
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	return newRigOver(t, socket.TCP, portstest.Addresses(t, 2)...)
}

// inVirtualTime is for tests of timeouts, without a satellite.
func inVirtualTime(t *testing.T, test func(*testing.T, *rig)) {
	memnet.Test(t, func(t *testing.T) {
		network := new(memnet.Network)
		test(t, newRigOver(t, network, network.Address(), network.Address()))
	})
}

func newRigOver(t *testing.T, network socket.Network, free ...string) *rig {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Replicas: 1, Stations: 3, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	contacts := antenna.NewPlanner(c, 0).Hour(c.Start.Unix()/3600+1, nil)
	long := contacts[slices.IndexFunc(contacts, func(c antenna.Contact) bool { return c.End-c.Start >= 480 })]
	r := &rig{t: t, charter: c, keys: keys, dir: t.TempDir(), network: network}
	r.contact = &msg.Contact{Satellite: int32(long.Satellite), Start: long.Start, End: long.End}
	c.Stations[0].Address, c.Satellites[long.Satellite].Address = free[0], free[1]
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	r.accord, r.clock = c.Fingerprint(), clock.Fixed(clock.Setting{Mission: time.Unix(long.Start-600, 0)})
	return r
}

func (r *rig) setTime(mission int64) { r.clock.Set(clock.Setting{Mission: time.Unix(mission, 0)}) }

// await polls until done, and lets a mission second pass each time if ticking.
func (r *rig) await(what string, ticking bool, done func() bool) {
	r.t.Helper()
	polls := time.NewTicker(10 * time.Millisecond)
	defer polls.Stop()
	for deadline := time.Now().Add(patience); !done(); <-polls.C {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s, %d s into the contact", what, r.clock.Now()-r.contact.Start)
		}
		if ticking && r.clock.Now() < r.contact.End-60 {
			r.setTime(r.clock.Now() + 1)
		}
	}
}

func (r *rig) run(run func(context.Context, net.Listener) error, listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- run(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			r.t.Error(err)
		}
	})
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) startStation(own *clock.Clock) (stop func()) {
	s := must(station.Open(station.Config{
		Charter: r.charter, Key: r.keys.Stations[0], Clock: own, DataDir: filepath.Join(r.dir, "station"), LogDir: r.dir, Network: r.network,
	}))
	return r.run(s.Run, must(s.Listen("")))
}

func (r *rig) satelliteDir() string { return filepath.Join(r.dir, "satellite") }

func (r *rig) startSatellite(checkOut bool) (stop func()) {
	if checkOut { // on the pad
		defer r.setTime(r.clock.Now())
		r.setTime(r.charter.Start.Unix())
		defer r.checkOut()
	}
	s := must(satellite.Open(satellite.Config{
		Charter: r.charter, Satellite: int(r.contact.Satellite), Key: r.keys.Satellites[r.contact.Satellite],
		Clock: r.clock, DataDir: r.satelliteDir(), LogDir: r.dir,
	}))
	return r.run(s.Run, must(s.Listen()))
}

// checkOut has every nation answer the satellite's first boot.
func (r *rig) checkOut() {
	r.boot = r.onBoard(onboard.Booted)[0].Boot
	pad := wire.NewPadClient(r.dial(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], r.satelliteID()))
	for _, segment := range onboardtest.Greetings(r.charter, r.keys, int(r.contact.Satellite), r.boot, r.clock.Now()) {
		must(pad.CheckOut(r.t.Context(), segment, grpc.WaitForReady(true)))
	}
}

func (r *rig) dial(from wire.Identity, key ed25519.PrivateKey, to wire.Identity) *grpc.ClientConn {
	endpoint := must(wire.NewEndpoint(r.charter, from, key, ""))
	endpoint.Use(r.network)
	conn := must(endpoint.Dial(to))
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r *rig) satelliteID() wire.Identity {
	return wire.Identity{Role: wire.Satellite, Index: int(r.contact.Satellite)}
}

func readLog[Entry any](path string, keep func(Entry) bool) (entries []Entry) {
	for line := range bytes.Lines(must(os.ReadFile(path))) {
		var entry Entry
		if json.Unmarshal(line, &entry) == nil && keep(entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (r *rig) onBoard(event onboard.Event) []onboard.Entry {
	return readLog(satellite.LogPath(r.dir, int(r.contact.Satellite)), func(e onboard.Entry) bool { return e.Event == event })
}

func (r *rig) atStation(event station.Event) []station.Entry {
	return readLog(station.LogPath(r.dir, 0), func(e station.Entry) bool { return e.Event == event })
}

// commands are a nation's first seconds after the contact, one each.
func (r *rig) commands(nation, count int) (commands []*msg.Command) {
	for block := range r.charter.Dealt(int(r.contact.Satellite), nation, r.contact.End, r.contact.End+24*3600) {
		for start := block.Start; start < block.End; start++ {
			serial := uint64(len(commands) + 1)
			commands = append(commands, &msg.Command{Order: serial, Mandate: 1, LaneNumber: serial, Start: start, DurationS: 1, EnergyJ: 10})
			if len(commands) == count {
				return commands
			}
		}
	}
	panic("a day has too few seconds")
}

func (r *rig) segment(nation int, boot uint64, commands []*msg.Command) *msg.Segment {
	return &msg.Segment{
		Nation: int32(nation), Mandate: 1, Satellite: r.contact.Satellite, Boot: boot, Written: r.clock.Now(), Commands: commands,
	}
}

// An owner is as much of a control node as a station needs.
type owner struct {
	*rig
	nation   int
	commands []*msg.Command

	mu          sync.Mutex
	stream      wire.Station_AttachClient
	stationTime int64
	reports     []*msg.Report
}

func (r *rig) attach(nation int, commands []*msg.Command) *owner {
	conn := r.dial(wire.Identity{Role: wire.Replica, Nation: nation}, r.keys.Replicas[nation][0], wire.Identity{Role: wire.Station})
	o := &owner{rig: r, nation: nation, commands: commands}
	o.stream = must(wire.NewStationClient(conn).Attach(r.t.Context(), grpc.WaitForReady(true)))
	go func() {
		for message, err := o.stream.Recv(); err == nil; message, err = o.stream.Recv() {
			o.take(message)
		}
	}()
	return o
}

func (o *owner) take(message *wire.FromStation) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch about := message.About.(type) {
	case *wire.FromStation_Heartbeat:
		o.stationTime = about.Heartbeat
		_ = o.stream.Send(&wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: o.clock.Now()}})
	case *wire.FromStation_Downlinked:
		report := new(msg.Report)
		key := func() (ed25519.PublicKey, error) { return o.charter.Satellites[o.contact.Satellite].Key, nil }
		if o.accord.Open(about.Downlinked.Report, report, key) != nil {
			return
		}
		if o.reports = append(o.reports, report); !report.Heard {
			reply := &wire.Reply{Satellite: report.Satellite, Segment: o.sign(o.segment(o.nation, report.Boot, o.commands))}
			_ = o.stream.Send(&wire.ToStation{About: &wire.ToStation_Reply{Reply: reply}})
		}
	}
}

func (o *owner) sign(s *msg.Segment) *msg.Signed { return o.accord.Sign(o.keys.Nations[o.nation], s) }

func (o *owner) send(message *wire.ToStation) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.stream.Send(message); err != nil {
		o.t.Error(err)
	}
}

func (o *owner) schedule() {
	o.send(&wire.ToStation{About: &wire.ToStation_Timetable{Timetable: &msg.Timetable{Hour: o.contact.Start / 3600, Contacts: []*msg.Contact{o.contact}}}})
}

// book returns once the booking is on the station's disk.
func (o *owner) book(s *msg.Segment) {
	booking := &wire.Booking{Satellite: o.contact.Satellite, ContactStart: o.contact.Start, Version: 1, Segment: o.sign(s)}
	o.send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: booking}})
	o.await("the station to save a booking", false, func() bool { return bytes.Contains(o.stationDisk(), booking.Segment.Signature) })
}

func (r *rig) stationDisk() []byte {
	return must(os.ReadFile(filepath.Join(r.dir, "station", "station-0.db")))
}

// told reports whether some report had count receipts in a state.
func (o *owner) told(state msg.State, count int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.reports, func(r *msg.Report) bool {
		return count == len(slices.DeleteFunc(slices.Clone(r.Receipts), func(r *msg.Receipt) bool { return r.State != state }))
	})
}
