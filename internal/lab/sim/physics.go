package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
	"accord.example/boreal/internal/world/truth"
)

// planPhysics adds burns and blackouts to a run's faults, and perhaps a pilot that lies.
func (w *world) planPhysics() {
	w.plan(w.burn, opening)
	w.plan(w.blackOut, opening)
	if w.chance(0.5) {
		s := w.someSatellite()
		w.plan(func(time.Duration) { w.lie(s) }, opening)
		// A plausible false orbit points every antenna wrongly until people act, so replace the pilot when all is
		// mended.
		w.after(pick(w, w.between(w.closing/3, w.closing), w.closing), func() { w.replacePilot(s) })
		w.after(w.closing+2*longestVote, func() { w.replacePilot(s) })
	}
}

// burn has the pilot publish the new orbit when the fault's time is up.
func (w *world) burn(length time.Duration) {
	s, fleet := w.someSatellite(), &w.record.Run.Truth
	s.whileUp(s.advance)() // a real one is punctual, and so has run what was due on its old orbit
	burn := truth.Burn{Satellite: s.index, At: w.mission() + 1, MS: pick(w, 0.3, 2, 8) * pick(w, -1.0, 1)}
	fleet.Burns = append(fleet.Burns, burn)
	s.flight = fleet.Flight(w.charter, s.index)
	w.Tally["burns"]++
	w.tell("%+v", burn)
	w.after(length, func() { w.publish(record.Notice{Satellite: s.index, Elements: new(s.flight.Fit(w.mission()))}) })
}

func (w *world) blackOut(time.Duration) {
	w.publish(record.Notice{Satellite: w.someSatellite().index, Closed: w.someSpan()})
}

func (w *world) someSpan() *[2]int64 {
	start := w.mission() + w.number(0, pick[int64](w, 60, 3*escrow.HourS))
	return &[2]int64{start, start + w.number(pilot.MinBlackoutS, escrow.HourS)}
}

// publish acts as a pilot's administrator, who tries until the ledger has answered.
func (w *world) publish(notice record.Notice) {
	notice.Pilot, _ = w.nations[0].twin.Mandates().Pilot(notice.Satellite)
	notice.Sent = w.now
	n, place, over := w.nations[notice.Pilot], len(w.record.Notices), false
	w.record.Notices = append(w.record.Notices, notice)
	noted := func() *record.Notice { return &w.record.Notices[place] }
	answer := func(r ledger.Result) {
		if r.Err == nil && !over {
			noted().Answered = w.now
			w.Tally["flight notices published"]++
		}
		over = over || !errors.Is(r.Err, ledger.ErrOrbitsChanged) && !errors.Is(r.Err, ledger.ErrNotReady)
	}
	var try func()
	try = func() {
		if over {
			return
		}
		if w.after(time.Second, try); n.down {
			return
		}
		if closed := notice.Closed; closed != nil {
			n.propose(control.CloseSatellite(notice.Satellite, &msg.Blackout{Start: closed[0], End: closed[1]}), answer)
			return
		}
		loads := []control.OrbitLoad{{Satellite: notice.Satellite, Elements: *notice.Elements}}
		if command := control.JudgeLoads(w.charter, n.ledger.Sky(), n.ledger.ConditionsRevision(), n.ledger.Now(), loads, noted().Forced); command != nil {
			n.propose(command, answer)
		} else if loads[0].Unchanged || noted().Forced || notice.Elements.Epoch.Before(n.ledger.Sky().Elements(notice.Satellite).Epoch) {
			answer(ledger.Result{Err: loads[0].Refused})
		} else {
			noted().Forced = true
		}
	}
	try()
}

// lie has a satellite's first pilot sign notices behind its ledger's back, and show each nation and
// the satellite any one of them. They may share a number, and their orbits are false. Another
// nation forges some too, which nobody may believe.
func (w *world) lie(s *satellite) {
	liar := w.nations[w.charter.Satellites[s.index].Pilot]
	number := pick(w, uint64(w.number(1, 4)), uint64(w.now), math.MaxUint64)
	var lies []*msg.Signed
	for range 3 {
		told := record.Notice{Pilot: liar.index, Satellite: s.index, Sent: w.now, Lie: true}
		notice := &msg.FlightNotice{Satellite: int32(s.index), Pilot: int32(liar.index), Appointment: 1, Number: number - pick[uint64](w, 0, 0, 1)}
		if w.chance(0.6) {
			told.Closed = w.someSpan()
			notice.Blackouts = []*msg.Blackout{{Start: told.Closed[0], End: told.Closed[1]}}
		}
		if w.chance(0.7) {
			told.Elements = new(s.flight.Fit(w.mission()))
			told.Elements.AnomalyDeg = math.Mod(told.Elements.AnomalyDeg+pick(w, 0.5, 3, 357, 90), 360)
			notice.Elements = pilot.Pack(*told.Elements)
		}
		signer := pick(w, liar, liar, pick(w, w.nations...))
		if lies = append(lies, w.accord.Sign(signer.key, notice)); signer == liar {
			w.record.Notices = append(w.record.Notices, told)
			w.Tally["false flight notices"]++
		}
	}
	for _, n := range w.nations {
		if w.chance(0.7) && !n.down && w.connected(liar.index, n.index) {
			n.takeFlights([]*msg.FlightNews{{Notice: pick(w, lies...)}}, func() {})
		}
	}
	if w.chance(0.5) && !s.down { // as its own station would, in a contact
		s.carryOut(s.computer.Receive(s.moment(), &msg.Signed{Body: msg.Encode(&msg.Segment{Satellite: int32(s.index), Notice: pick(w, lies...)})}))
	}
}

// astray reports whether a burn or a lie may have left a satellite's contacts where it is not.
func (w *world) astray(satellite int) bool {
	return slices.ContainsFunc(w.record.Run.Truth.Burns, func(b truth.Burn) bool { return b.Satellite == satellite }) ||
		slices.ContainsFunc(w.record.Notices, func(n record.Notice) bool { return n.Lie && n.Satellite == satellite })
}

// lied reports whether an incident is a true accusation of a pilot.
func (w *world) lied(incident ledger.Incident) bool {
	return errors.Is(incident.Err, ledger.ErrLied) &&
		slices.ContainsFunc(w.record.Notices, func(n record.Notice) bool { return n.Lie && n.Pilot == incident.Nation })
}

// replacePilot has the nations appoint another if the first has lied, or if its successor has since lost
// its ledger, and so can sign nothing. The new one then publishes the true orbit.
func (w *world) replacePilot(s *satellite) {
	next, appointment := w.nations[0].twin.Mandates().Pilot(s.index)
	if appointment > 1 && w.intact(next) || !slices.ContainsFunc(w.record.Notices, func(n record.Notice) bool { return n.Lie }) {
		return
	}
	if next = (next + 1) % len(w.nations); !w.intact(next) {
		next = (next + 1) % len(w.nations)
	}
	motion := &msg.Motion{Kind: msg.Motion_APPOINT, Nation: int32(next), Mandate: appointment + 1, Satellites: []int32{int32(s.index)}}
	for _, voter := range w.nations {
		w.after(w.between(0, longestVote/2), func() { voter.vote(motion) })
	}
	// A cut can hold up the vote, and what the old pilot publishes then counts for nothing.
	var publish func()
	publish = func() {
		for _, n := range []*nation{w.nations[0], w.nations[next]} {
			if _, known := n.twin.Mandates().Pilot(s.index); known <= appointment {
				w.after(time.Second, publish)
				return
			}
		}
		w.publish(record.Notice{Satellite: s.index, Elements: new(s.flight.Fit(w.mission()))})
	}
	w.after(longestVote, publish)
}

// makePhysical makes a request name at least its cost, or leave the cost out. A few name too little. If it is aimed,
// its target is a place that its satellite will pass near.
func (w *world) makePhysical(r *ledger.Request, aimed bool) {
	model := &w.charter.Satellites[r.Satellite]
	if aimed && model.Kind == charter.Imaging {
		at := w.number(r.NotBefore, r.NotAfter)
		below, err := w.satellites[r.Satellite].flight.At(at).Position(at)
		must(err)
		r.Target = &msg.Point{LonDeg: below.LonDeg, LatDeg: max(-90, below.LatDeg-float64(w.number(0, 4)))}
		r.Pinned, r.DurationS = w.chance(0.2), min(r.DurationS, w.number(1, 30))
		if r.Image = (&ledger.Image{Sensor: int32(pick(w, charter.NoSensor, model.Sensor)), BestAngle: w.chance(0.2)}); w.chance(0.5) {
			r.Image.MinSunDeg, r.Image.MaxOffNadirDeg = new(pick(w, 0, 30.0)), new(pick(w, 20.0, orbit.OffNadirDeg))
		}
		if !r.Pinned {
			r.Satellite = 0
		}
	}
	switch least := model.LeastCost(r.DurationS); {
	case w.chance(0.3):
		r.EnergyJ, r.StorageMb = 0, 0
	case w.chance(0.9):
		r.EnergyJ, r.StorageMb = max(r.EnergyJ, least.EnergyJ), max(r.StorageMb, least.StorageMB)
	}
}
