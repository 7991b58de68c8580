package sim

import (
	"crypto/ed25519"
	"errors"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A leaderRunner carries out what a control.Leader decides, from one start of a nation until it crashes.
type leaderRunner struct {
	leader  *control.Leader
	began   time.Duration
	chores  []*runningChore       // one for each of the leader's chores
	streams map[int]stationStream // by station
	polled  []uint64              // by partner: how far its flight notices have been taken in
}

// A runningChore is a chore that is under way.
type runningChore struct {
	chore   control.Chore
	contact *msg.Contact // for a report: the one that brought it

	until   func(*ledger.Ledger) bool
	resting bool
	rests   int // counts them, so that the timer of one that was cut short does nothing
}

// A stationStream is a nation's stream to one station. Any loss breaks it.
type stationStream struct {
	attached bool
	life     int // the station's
}

var errNoKey = errors.New("the nation has not been given its mandate's key yet")

func (n *nation) privateKey(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
	if key := n.keys[string(public)]; key != nil {
		return key, nil
	}
	return nil, errNoKey
}

func (n *nation) lead() {
	config := control.LeaderConfig{
		Charter: n.ledger.Charter(), Nation: n.index,
		Look:    func(read func(*ledger.Ledger)) { read(n.ledger) },
		Browse:  func(read func(ledger.Archive)) { read(n.archive()) },
		Sight:   n.sightScene,
		Mirror:  func(read func(*mirror.Mirror)) { read(n.mirror) },
		Key:     n.privateKey,
		Speed:   func() float64 { return n.record.Run.Speed },
		Stalled: func() bool { return false },
		// Timetables are costly, so they reach only as far as this run's orders can need them.
		ScheduleHours: min(n.reachS/escrow.HourS+3, ledger.ScheduleHours),
	}
	if !n.lifelike {
		config.RefreshBytesPerSecond = 100 // so that a cut often leaves a station an old segment
	}
	n.leading = &leaderRunner{leader: control.NewLeader(config), began: n.now, streams: map[int]stationStream{}, polled: make([]uint64, n.maxNations())}
	n.after(0, n.alive(n.callStations))
	for _, chore := range n.leading.leader.Chores() {
		e := &runningChore{chore: chore}
		n.leading.chores = append(n.leading.chores, e)
		n.rest(e, time.Millisecond)
	}
}

// step steps a chore until it has to wait.
func (n *nation) step(e *runningChore, last ledger.Result) {
	for e.resting, e.until = false, nil; ; last = (ledger.Result{}) {
		step := e.chore.Step(n.now-n.leading.began, last)
		if step.Err != nil && !errors.Is(step.Err, errNoKey) {
			n.fail("honest_is_believed", "nation %d's leader says: %v", n.index, step.Err)
		}
		n.checkIncidents(step.Incidents)
		for _, message := range step.Send {
			n.post(message, e.contact)
		}
		for _, other := range n.leading.chores {
			if other.chore == step.Wake && other.resting {
				n.step(other, ledger.Result{})
			}
		}
		switch {
		case step.Propose != nil:
			if t := step.Propose.GetTimetable(); t != nil {
				n.noteTimetable(t)
			}
			n.propose(step.Propose, func(r ledger.Result) { n.step(e, r) })
		case step.Until != nil:
			e.until = step.Until
		case step.Rest > 0:
			n.rest(e, step.Rest)
		case !step.Done:
			continue
		}
		return
	}
}

// rest lasts at least a beat, unless the world is lifelike: the leader is on a slow machine.
func (n *nation) rest(e *runningChore, wait time.Duration) {
	if !n.lifelike && e.rests > 0 {
		wait = max(wait, beat)
	}
	e.resting = true
	e.rests++
	rests := e.rests
	n.after(wait, n.alive(func() {
		if e.resting && e.rests == rests {
			n.step(e, ledger.Result{})
		}
	}))
}

// resumeChores steps those that waited for what a batch has just brought.
func (n *nation) resumeChores() {
	for _, e := range n.leading.chores {
		if e.until != nil && e.until(n.ledger) {
			n.step(e, ledger.Result{})
		}
	}
}

// callStations stands in for the stations' heartbeats, and for dialling again those whose streams are broken.
func (n *nation) callStations() {
	o, known := n.leading, n.ledger.Charter().Stations
	for _, s := range n.stations {
		i := s.index
		if i >= len(known) || !known[i].InService() || s.down || !n.connected(n.index, s.nation) || n.ledger.Dormant() || n.isOldSite && s.nation != n.index {
			o.hangUp(i)
			continue
		}
		if sound := (stationStream{true, s.life}); o.streams[i] != sound {
			o.streams[i] = sound
			if o.leader.Attached(i); s.nation == n.index {
				o.leader.Expects(i, s.planner.Expected())
			}
		}
		o.leader.Heard(n.now-o.began, i)
	}
}

func (o *leaderRunner) hangUp(station int) {
	if o.streams[station].attached {
		delete(o.streams, station)
		o.leader.Detached(station)
	}
}

func (n *nation) post(p control.StationMessage, contact *msg.Contact) {
	s := n.station(p.Station)
	if b := p.Booking; b != nil && b.CutShort {
		n.Tally["segments cut short"]++
	}
	n.send(n.index, s.nation, s.whileUp(func() {
		switch b := p.Booking; {
		case b != nil:
			s.book(n.index, &wire.Booking{Satellite: int32(b.Satellite), ContactStart: b.ContactStart, Version: b.Version, Segment: b.Segment, Larger: b.Larger})
		case p.Reply != nil:
			s.reply(contact, n.index, p.Reply.Segment)
		case !n.isOldSite:
			// A station follows its nation, so after a restore it may have forgotten a satellite too.
			if err := s.planner.Timetable(s.clock(), p.Timetable); n.intact(n.index) {
				must(err)
			}
			s.sealAt = 0
		}
	}), n.alive(func() { n.leading.hangUp(s.index) }))
}

func (n *nation) takeReport(s *groundStation, contact *msg.Contact, signed *msg.Signed) {
	n.step(&runningChore{chore: n.leading.leader.Downlinked(s.index, contact.Start, signed), contact: contact}, ledger.Result{})
}
