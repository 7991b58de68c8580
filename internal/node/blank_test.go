package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func (ln *stationStream) countedOn() bool {
	return !slices.Contains(ln.stations.newTick().Unreachable, int32(ln.station))
}

// The station has lost its disk while its nation is down, so it would fly none of the contacts that were published.
func TestNoGrantCountsOnAStationThatHasNoContactsAndNobodyToTellIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		under := new(memnet.Network)
		partners, keys := lineToAStation(t)
		c := partners.node.charter
		c.Stations[1].Address = under.Address()
		s, err := station.Open(station.Config{Network: under, Charter: c, Station: 1, Key: keys.Stations[1], Clock: clock.Fixed(clock.Setting{Mission: c.Start}), DataDir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		listener, err := s.Listen("")
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = s.Run(t.Context(), listener) })
		attach := func(ctx context.Context, nation int) wire.Station_AttachClient {
			endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: nation}, keys.Replicas[nation][0], "")
			if err != nil {
				t.Fatal(err)
			}
			endpoint.Use(under)
			conn, err := endpoint.Dial(wire.Identity{Role: wire.Station, Index: 1})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			stream, err := wire.NewStationClient(conn).Attach(ctx, grpc.WaitForReady(true))
			if err != nil {
				t.Fatal(err)
			}
			return stream
		}
		countsOnIt := func() bool {
			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			ln, stream := newStations(partners.node).lines[1], attach(ctx, 0)
			running.Go(func() { _ = ln.receive(ctx, stream, nil) })
			until(t, "the station is heard", ln.up)
			return ln.countedOn()
		}
		if countsOnIt() {
			t.Error("orders would be granted on its contacts")
		}

		own, start := attach(t.Context(), 1), c.Start.Unix()+escrow.HourS
		timetable := &msg.Timetable{Hour: start / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: start, End: start + 300}}}
		if err := own.Send(&wire.ToStation{About: &wire.ToStation_Timetable{Timetable: timetable}}); err != nil {
			t.Fatal(err)
		}
		for _ = own.CloseSend(); err == nil; {
			_, err = own.Recv()
		}
		until(t, "it counts, though its nation is down again", countsOnIt)
	})
}

// Its nation is down, and its disk is so old that only one contact is left on it. The nation has since published a later one.
func TestNoGrantCountsOnAContactThatAStationsOldDiskLacks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		under := new(memnet.Network)
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 1})
		must(err)
		c.Nations[0].Replicas[0].Address, c.Nations[1].Replicas[0].Address = "127.0.0.1:1", "127.0.0.1:1"
		c.Stations[0].Address, c.Stations[1].Address = "127.0.0.1:1", under.Address()
		must(keys.SignAll(c))
		still, now, dir := clock.Fixed(clock.Setting{Mission: c.Start}), c.Start.Unix(), t.TempDir()
		s, err := station.Open(station.Config{Network: under, Charter: c, Station: 1, Key: keys.Stations[1], Clock: still, DataDir: t.TempDir()})
		must(err)
		listener, err := s.Listen("")
		must(err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = s.Run(t.Context(), listener) })

		endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
		must(err)
		endpoint.Use(under)
		conn, err := endpoint.Dial(wire.Identity{Role: wire.Station, Index: 1})
		must(err)
		defer conn.Close()
		tell := func(timetable *msg.Timetable) {
			own, err := wire.NewStationClient(conn).Attach(t.Context(), grpc.WaitForReady(true))
			must(err)
			must(own.Send(&wire.ToStation{About: &wire.ToStation_Timetable{Timetable: timetable}}))
			for _ = own.CloseSend(); err == nil; {
				_, err = own.Recv()
			}
		}
		old := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now, End: now + 300}}}
		tell(old)

		must(replica.Found(dir))
		n, err := Open(Config{Network: under, Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Listen: "127.0.0.1:0", Clock: still, Log: slog.New(slog.DiscardHandler)})
		must(err)
		running.Go(func() { _ = n.Run(t.Context()) })
		hour, planner := old.Hour+2, antenna.NewPlanner(c, 1)
		for len(planner.Hour(hour, nil)) == 0 {
			hour++
		}
		later := antenna.Timetable(hour, planner.Hour(hour, nil))
		log, saved := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
		log.Append(saved, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: later}}))
		chunk := log.Publish(saved, c, keys.Nations[1], 0, 0)
		until(t, "the later contact is heard of", func() bool { return n.hear(t.Context(), 1, chunk) == nil })
		countsOnIt := func(want bool) func() bool {
			return func() (holds bool) {
				n.look(func(l *ledger.Ledger) {
					known := slices.ContainsFunc(l.Contacts(0), func(c ledger.Contact) bool { return c.End == later.Contacts[0].End })
					holds = known && !l.Reachable(0) && l.Reachable(1) && (l.Earliest(0) == later.Contacts[0].End) == want
				})
				return holds
			}
		}
		until(t, "no grant counts on a contact that the station lacks", countsOnIt(false))
		later.Contacts = later.Contacts[:1]
		tell(later)
		until(t, "it counts once the station has it, though its nation is down again", countsOnIt(true))
	})
}

// Its first tick comes before it has heard any station, and the orders that waited for the election come next.
func TestANewLeaderKeepsAStationsLastContactUnlessThatIsOldNews(t *testing.T) {
	for gap, kept := range map[time.Duration]bool{2 * time.Second: true, time.Hour: false} {
		n, apply := firstOfThreeNations(t)
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start.Add(gap)})
		named := []int64{0, n.charter.Start.Unix() + 2*escrow.HourS}
		apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, LastStarts: named}}})
		c := newStations(n)
		n.look(c.inherit)
		if got := c.newTick().LastStarts; slices.Equal(got, named) != kept {
			t.Errorf("%v after its predecessor, its first tick names %v", gap, got)
		}
		c.lines[1].hear(&wire.FromStation{About: &wire.FromStation_Heartbeat{}}, nil)
		if got := c.newTick().LastStarts; got != nil {
			t.Errorf("once the station has its nation back, a tick names %v", got)
		}
	}
}
