package station_test

import (
	"net"
	"path/filepath"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/msg"
)

func TestAStationThatIsMovedFliesOnlyIfAnOwnerStillCallsIt(t *testing.T) {
	moveStation(t, func(*rig) {})
}

// An owner of ledger 42 keeps its line when it hears of a move.
func TestAStationThatIsMovedFliesForNoLineFromBefore(t *testing.T) {
	if knownbug.Racy(t, 814, `former address flew`) {
		return
	}
	moveStation(t, func(r *rig) { r.attach(1, nil) })
}

func moveStation(t *testing.T, beforeMove func(*rig)) {
	r := newRig(t)
	stop := r.startStation(r.clock)
	r.startSatellite(true)
	o := r.attach(0, r.commands(0, 1))
	o.schedule()
	o.book(r.segment(0, r.boot, o.commands))
	stop() // which ends the owner's line

	s := must(station.Open(station.Config{Charter: r.charter, Key: r.keys.Stations[0], Clock: r.clock, DataDir: filepath.Join(r.dir, "station")}))
	r.run(s.Run, must(s.Listen("")))
	beforeMove(r)
	host, port, _ := net.SplitHostPort(r.charter.Stations[0].Address)
	alias := net.JoinHostPort("::ffff:"+host, port) // another address, which leads to the same process
	move := &msg.RosterChange{Does: &msg.RosterChange_Station{Station: &msg.Listing{Address: alias}}}
	if err := s.Learn(rostertest.New(t, r.charter, r.keys, 0).Make(move)); err != nil {
		t.Fatal(err)
	}
	r.setTime(r.contact.Start)
	r.await("a minute of the contact", true, func() bool { return r.clock.Now() >= r.contact.Start+60 })
	if len(r.onBoard(onboard.Loaded)) > 0 {
		t.Error("the process at the former address flew the contact")
	}
	r.attach(1, nil)
	r.await("the order to load", true, func() bool { return len(r.onBoard(onboard.Loaded)) > 0 })
}
