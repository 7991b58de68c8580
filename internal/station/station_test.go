package station_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func (r *rig) expectToRun(command *msg.Command) onboard.Entry {
	r.t.Helper()
	r.setTime(command.Start)
	r.await("the order to run", false, func() bool { return len(r.onBoard(onboard.Executed)) > 0 })
	ran := r.onBoard(onboard.Executed)
	if len(ran) != 1 || ran[0].Command.Order != command.Order || ran[0].At != command.Start {
		r.t.Fatalf("the satellite ran %+v", ran)
	}
	return ran[0]
}

func TestABurstGoesUpAtTheBitRateWithItsTargetsHidden(t *testing.T) {
	r := newRig(t)
	r.startStation(r.clock)
	r.startSatellite(true)
	o := r.attach(0, r.commands(0, 1000))
	segment := r.segment(0, r.boot, o.commands)
	point := &msg.Point{LonDeg: 25.123456, LatDeg: 71.654321}
	segment.Targets = must(msg.SealTargets(r.charter.Satellites[r.contact.Satellite].SealKey, segment,
		&msg.Targets{Targets: []*msg.Target{{Order: 1, Point: point}}}))
	o.schedule()
	o.book(segment)
	if bytes.Contains(r.stationDisk(), binary.LittleEndian.AppendUint64(nil, math.Float64bits(point.LonDeg))) {
		t.Error("the station can read the target")
	}

	r.setTime(r.contact.Start - r.charter.CutoffS)
	r.await("the plan", false, func() bool { return len(r.atStation(station.Sealed)) > 0 })
	if sealed := r.atStation(station.Sealed)[0]; sealed.Late || len(sealed.Plan) != 1 || len(sealed.Plan[0].Orders) != 1000 {
		t.Fatalf("the station sealed %+v", sealed)
	}
	r.setTime(r.contact.Start)
	r.await("the receipts", true, func() bool { return o.told(msg.State_ON_BOARD, 1000) })
	if tookS, leastS := r.onBoard(onboard.Loaded)[0].At-r.contact.Start, int64(segment.SizeVT())*8/r.charter.UplinkBitS; tookS < leastS {
		t.Errorf("the segment went up in %d s, and needs %d", tookS, leastS)
	}

	r.setTime(r.contact.End - 1)
	r.await("the end of the pass", false, func() bool { return len(r.atStation(station.Passed)) > 0 })
	if pass := r.atStation(station.Passed)[0].Pass; pass.Links != 1 || pass.Reports != 2 || pass.Error != "" {
		t.Errorf("the pass went %+v", pass)
	}
	if ran := r.expectToRun(o.commands[0]); *ran.Command.Target != [2]float64{point.LonDeg, point.LatDeg} {
		t.Errorf("the satellite pointed at %v", ran.Command.Target)
	}
}

func TestAStationThatRestartsKeepsAnAbsentOwnersBooking(t *testing.T) {
	r := newRig(t)
	stop := r.startStation(r.clock)
	r.startSatellite(true)
	host, guest := r.attach(0, nil), r.attach(1, r.commands(1, 1))
	host.schedule()
	host.book(r.segment(0, r.boot, nil))
	guest.book(r.segment(1, r.boot, guest.commands))
	stop()

	r.setTime(r.contact.Start + 30)
	r.startStation(r.clock)
	r.await("the order to load", true, func() bool { return len(r.onBoard(onboard.Loaded)) > 0 })
	r.expectToRun(guest.commands[0])
}

func TestSafeModeEndsWithinTheContactInWhichTheSatelliteRestarts(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"kept disk":    func(string) error { return nil },
		"empty disk":   os.Remove,
		"corrupt disk": func(path string) error { return os.WriteFile(path, bytes.Repeat([]byte("garbage!"), 4096), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.startStation(r.clock)
			stop := r.startSatellite(true)
			o := r.attach(0, r.commands(0, 1))
			r.attach(2, nil)
			o.schedule()
			o.book(r.segment(0, r.boot, o.commands))
			r.setTime(r.contact.Start)
			r.await("the receipt", true, func() bool { return o.told(msg.State_ON_BOARD, 1) })

			stop()
			if err := damage(must(filepath.Glob(filepath.Join(r.satelliteDir(), "*.db")))[0]); err != nil {
				t.Fatal(err)
			}
			r.startSatellite(false)
			r.await("safe mode to end", true, func() bool { return len(r.onBoard(onboard.OwnerResumed)) == 3+2 })
			if ran := r.expectToRun(o.commands[0]); ran.Boot == r.boot {
				t.Error("the satellite took no new boot id")
			}
		})
	}
}

func TestAStationWithAWrongClockGoesByTheOwners(t *testing.T) {
	r := newRig(t)
	wrong := r.clock.Setting()
	wrong.SkewS = -3600
	r.startStation(clock.Fixed(wrong))
	o := r.attach(1, nil)
	r.attach(2, nil)
	r.await("the station to set its clock", false, func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.stationTime == r.clock.Now()
	})
}

// Until a second owner calls, the station goes by its own clock, and takes the first one's booking for one that is too far ahead.
func TestAStationThatWasFarBehindAsksAgainForWhatItTurnedDown(t *testing.T) {
	r := newRig(t)
	wrong := r.clock.Setting()
	wrong.SkewS = -365 * 24 * 3600
	r.startStation(clock.Fixed(wrong))
	first := r.attach(1, nil)
	booking := &wire.Booking{Satellite: r.contact.Satellite, ContactStart: r.contact.Start, Version: 1, Segment: first.sign(r.segment(1, r.boot, nil))}
	first.send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: booking}})
	// A line's messages are taken in turn, and this one is for a time that the station believes in.
	near := &wire.Booking{Satellite: r.contact.Satellite, ContactStart: r.contact.Start + int64(wrong.SkewS), Version: 1, Segment: first.sign(r.segment(1, r.boot, r.commands(1, 1)))}
	first.send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: near}})
	r.await("the station to save a booking", false, func() bool { return bytes.Contains(r.stationDisk(), near.Segment.Signature) })

	r.attach(2, nil)
	r.await("the station to have the booking, or to hang up", false, func() bool {
		return first.stream.Context().Err() != nil || bytes.Contains(r.stationDisk(), booking.Segment.Signature)
	})
}

func TestOnlyItsOwnNationSchedulesAStation(t *testing.T) {
	r := newRig(t)
	r.startStation(r.clock)
	guest := r.attach(1, nil)
	guest.schedule()
	guest.book(r.segment(1, r.boot, nil))
	if bytes.Contains(r.stationDisk(), []byte("contact/")) {
		t.Error("the station took a partner's timetable")
	}

	conn := r.dial(wire.Identity{Role: wire.Station, Index: 1}, r.keys.Stations[1], wire.Identity{Role: wire.Station})
	if _, err := must(wire.NewStationClient(conn).Attach(t.Context())).Recv(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a station that posed as its nation got %v", err)
	}
}

// link plays a dishonest station 0, or whoever holds the key.
func (r *rig) link(from wire.Identity, key []byte, contact *msg.Contact) wire.Satellite_PassClient {
	stream := must(wire.NewSatelliteClient(r.dial(from, key, r.satelliteID())).Pass(r.t.Context()))
	_ = stream.Send(&wire.Uplink{About: &wire.Uplink_Contact{Contact: contact}, MissionMs: contact.Start * 1000})
	return stream
}

func TestASatelliteSpeaksOnlyToAStationInContact(t *testing.T) {
	r := newRig(t)
	r.startSatellite(false) // in safe mode it has something to say
	station0, now := wire.Identity{Role: wire.Station}, r.clock.Now()
	for name, test := range map[string]struct {
		from    wire.Identity
		key     []byte
		contact *msg.Contact
		want    codes.Code
	}{
		"a control node":  {wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], r.contact, codes.PermissionDenied},
		"another station": {wire.Identity{Role: wire.Station, Index: 1}, r.keys.Stations[1], r.contact, codes.InvalidArgument},
		"out of view":     {station0, r.keys.Stations[0], &msg.Contact{Satellite: r.contact.Satellite, Start: now, End: r.contact.End}, codes.InvalidArgument},
		"too early":       {station0, r.keys.Stations[0], r.contact, codes.FailedPrecondition},
	} {
		if _, err := r.link(test.from, test.key, test.contact).Recv(); status.Code(err) != test.want {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
	r.setTime(r.contact.Start)
	if _, err := r.link(station0, r.keys.Stations[0], r.contact).Recv(); err != nil {
		t.Errorf("in contact: %v", err)
	}
}

func TestAStationCanNeitherForgeNorHurry(t *testing.T) {
	r := newRig(t)
	r.startSatellite(true)
	r.setTime(r.contact.Start)
	segment := r.segment(0, r.boot, r.commands(0, 1000))
	genuine := r.accord.Sign(r.keys.Nations[0], segment)
	segment.Commands[0].Cancel = true
	altered := &msg.Signed{Body: msg.Encode(segment), Signature: genuine.Signature}

	stream := r.link(wire.Identity{Role: wire.Station}, r.keys.Stations[0], r.contact)
	segments := []*msg.Signed{altered, r.accord.Sign(r.keys.Stations[0], segment), genuine}
	for _, s := range segments {
		if err := stream.Send(&wire.Uplink{About: &wire.Uplink_Segment{Segment: s}}); err != nil {
			t.Fatal(err)
		}
	}
	r.await("the genuine segment", true, func() bool { return len(r.onBoard(onboard.Loaded)) == 1000 })
	if rejected := r.onBoard(onboard.Rejected); len(rejected) != 2 || len(r.onBoard(onboard.Cancelled)) != 0 {
		t.Errorf("the satellite rejected %+v", rejected)
	}
	leastS := int64(len(segments)*genuine.WireBytes()) * 8 / r.charter.UplinkBitS
	if tookS := r.onBoard(onboard.Loaded)[0].At - r.contact.Start; tookS < leastS {
		t.Errorf("the segments went up in %d s, and need %d", tookS, leastS)
	}
}

// The satellite signs off five seconds before the end of the contact, so the shares must add up to less.
func TestEveryShareOfAFullContactGoesUp(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	r := newRig(t)
	r.startStation(r.clock)
	r.startSatellite(true)
	share := int(r.charter.Part(2, r.charter.UplinkBytes(r.contact.End-r.contact.Start)))
	for nation := range 3 {
		o := r.attach(nation, r.commands(nation, 1))
		if nation == 0 {
			o.schedule()
		}
		// The padding stands for a share's worth of deeds. Nation 2's segment is the longest.
		segment := r.segment(nation, r.boot, o.commands)
		segment.Deeds = []*msg.Signed{{Body: make([]byte, share-300+50*nation)}}
		if signed := o.sign(segment); signed.WireBytes() > share {
			t.Fatalf("%d bytes are more than the share", signed.WireBytes())
		}
		o.send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: &wire.Booking{
			Satellite: r.contact.Satellite, ContactStart: r.contact.Start, Version: 1, Segment: o.sign(segment),
		}}})
	}
	r.await("the bookings", false, func() bool { return len(r.stationDisk()) > 3*share })
	r.setTime(r.contact.Start - r.charter.CutoffS)
	r.await("the plan", false, func() bool { return len(r.atStation(station.Sealed)) > 0 })
	if plan := r.atStation(station.Sealed)[0].Plan; len(plan) != 3 {
		t.Fatalf("the station sealed %+v", plan)
	}
	r.setTime(r.contact.Start)
	r.await("the end of the pass", false, func() bool {
		r.setTime(min(r.clock.Now()+1, r.contact.End))
		return len(r.atStation(station.Passed)) > 0
	})
	if loaded := len(r.onBoard(onboard.Loaded)); loaded != 3 {
		t.Errorf("%d of the 3 sealed segments got on board", loaded)
	}
}
