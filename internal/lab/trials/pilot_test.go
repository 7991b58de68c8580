package trials

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// A falsePilot signs a different notice for satellite 0 each time that anyone asks. Its numbers rise
// by the clock, so the same one often goes to several.
type falsePilot struct {
	*impostor
	now func() int64
}

func (p falsePilot) notice() *msg.Signed {
	now := p.now()
	n := &msg.FlightNotice{Pilot: int32(p.nation), Appointment: 1, Number: uint64(time.Now().Unix()) / 3}
	for i := range rand.IntN(pilot.MaxBlackouts) {
		start := now - 3600 + rand.Int64N(5*3600) // some are over already
		if i < 2 {
			start = now + rand.Int64N(3600) // these strike orders that are on board, before another notice lifts them
		}
		n.Blackouts = append(n.Blackouts, &msg.Blackout{Start: start, End: start + pilot.MinBlackoutS + rand.Int64N(600)})
	}
	e := orbit.NewFlight(p.charter.Satellites[0].Orbit, 0, nil).Fit(now)
	switch rand.IntN(4) {
	case 0:
		e.InclinationDeg = 10
	case 1:
		e.Eccentricity = math.NaN()
	default: // false, but credible
		e.AnomalyDeg = math.Mod(e.AnomalyDeg+3*rand.Float64(), 360)
	}
	n.Elements = pilot.Pack(e)
	return p.sign(n)
}

func (p falsePilot) bulletin() *wire.Bulletin {
	bulletin := &wire.Bulletin{Current: true, FlightsThrough: rand.Uint64()}
	for range 1000 {
		bulletin.Flights = append(bulletin.Flights, &msg.FlightNews{Notice: p.notice()})
	}
	return bulletin
}

// tellSatellite books notices that no nation has seen on every contact of the next hour, until ctx ends.
func (p falsePilot) tellSatellite(ctx context.Context, tr trial, station int) {
	conn, err := tr.endpoint(p.nation, 0).Dial(wire.Identity{Role: wire.Station, Index: station})
	if err != nil {
		tr.Error(err)
		return
	}
	defer conn.Close()
	line, err := wire.NewStationClient(conn).Attach(ctx)
	for version, pace := uint64(1<<40), time.Tick(100*time.Millisecond); err == nil && ctx.Err() == nil; <-pace {
		page, _ := tr.desks[1].Passes(ctx, client.PassFilter{Satellite: new(0), Station: &station})
		for _, pass := range page.Items {
			version++
			segment := p.sign(&msg.Segment{Nation: int32(p.nation), Mandate: 1, Notice: p.notice()})
			err = line.Send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: &wire.Booking{ContactStart: pass.Start.Unix(), Version: version, Segment: segment}}})
		}
	}
}

func TestThePromisesSurviveAPilotThatLies(t *testing.T) {
	long(t)
	const liar = 0
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Satellites: 2}})
	tr.awaitPartners()
	p := falsePilot{tr.impersonate(liar, false), tr.accord.Clock().Now}
	p.change(func() { p.impostor.bulletin = p.bulletin })
	lies, stopLying := context.WithCancel(t.Context())
	var liars sync.WaitGroup
	defer liars.Wait()
	defer stopLying()
	for _, station := range []int{1, 2} {
		liars.Go(func() { p.tellSatellite(lies, tr, station) })
	}

	honest := tr
	honest.desks = []*client.Client{nil, tr.desks[1], tr.desks[2]}
	stop := honest.load()
	tr.awaitIncident(1, liar, "refused")
	tr.kill(launch.Leader(2))()
	for nation := 1; nation <= 2; nation++ {
		tr.awaitOrbit(nation, 0, func(o client.Orbit) bool { return o.Lied })
	}
	tr.await(func(context.Context) error {
		closed := slices.ContainsFunc(tr.logged(0, onboard.Expired), func(e onboard.Entry) bool { return e.Reason == client.ReasonBlackout })
		return unless(closed && len(tr.logged(0, onboard.Executed)) > 0, nil, "the satellite has not both run an order and heeded a blackout")
	})
	stop()

	// The liar goes on, but once it is replaced nobody listens.
	motion, err := tr.desks[1].Propose(tr.ctx(), client.Proposal{Kind: client.Appoint, Nation: 2, Satellites: []int{0}})
	tr.must(err)
	tr.second(2, motion)
	_, err = tr.desks[2].OpenSatellite(tr.ctx(), 0, client.Opening{})
	tr.must(err)
	truly := orbit.NewFlight(tr.accord.Charter.Satellites[0].Orbit, 0, nil).Fit(tr.now().Unix())
	_, err = tr.desks[2].LoadOrbits(tr.ctx(), client.OrbitFile{Text: string(orbit.OMM([]orbit.Entry{{Name: tr.accord.Charter.Satellites[0].Name, Elements: truly}})), Force: true})
	tr.must(err)
	tr.awaitOrbit(1, 0, func(o client.Orbit) bool { return o.Pilot == 2 && !o.Lied && o.Epoch.Equal(truly.Epoch) })
	tr.granted(1, client.Request{ID: "after", Satellite: new(0), NotBefore: tr.hour(2), DurationS: 2, Acknowledge: client.Now})
	tr.awaitOrder(1, "after", client.Executed, "")

	honest.judge()
	var closed [][2]int64
	for _, e := range tr.logged(0, onboard.NoticeTaken, onboard.Executed) {
		if e.Notice != nil {
			closed = e.Notice.Closed
		} else if c := e.Command; slices.ContainsFunc(closed, func(span [2]int64) bool { return span[0] < c.Start+c.DurationS && c.Start < span[1] }) {
			t.Errorf("the satellite ran %+v, though it knew of %v", c, closed)
		}
	}
	orders, err := honest.allOrders(tr.ctx())
	tr.must(err)
	for _, o := range orders {
		if o.Reason == client.ReasonBlackout && *o.Satellite != 0 || o.Spoiled != "" {
			t.Errorf("this is on another pilot's satellite, or has ended with its flag: %+v", o)
		}
	}
}
