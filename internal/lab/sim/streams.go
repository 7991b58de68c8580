package sim

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/rules/control/booking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A stationStream is a nation's stream to one station. Any loss breaks it, and a new one
// starts with all that the station lacks.
type stationStream struct {
	stream  uint64 // 0 while there is none
	life    int    // the station's
	toldTo  int64  // the first hour whose timetable is not sent
	replans uint64 // the ledger's OwnReplans, when the others were
	held    map[booking.Holding]bool
	patcher *wire.Patcher
}

// stationStreams are a leader's streams to the stations, with the real booker and failure detector.
type stationStreams struct {
	to       []stationStream // by station
	opened   uint64          // how many streams there have been
	booker   booking.Booker
	detector *health.Detector
}

func (n *nation) newStationStreams() *stationStreams {
	stations := len(n.charter.Stations)
	return &stationStreams{to: make([]stationStream, stations), detector: health.NewDetector(n.now, stations, health.StationBeat)}
}

// newTick stands for the heartbeats, and starts a tick with the stations that are not Up.
func (n *nation) newTick() *ledger.Tick {
	tick, detector := &ledger.Tick{NoticeS: noticeS, Probed: true}, n.lines.detector
	detector.Tick(n.now - beat/2) // a whole beat would count as a pause
	for i, s := range n.stations {
		ln := &n.lines.to[i]
		switch {
		case s.down || !n.connected(n.index, s.nation):
			ln.stream = 0
		case ln.stream == 0 || ln.life != s.life:
			n.lines.opened++
			*ln = stationStream{stream: n.lines.opened, life: s.life, patcher: cmp.Or(ln.patcher, new(wire.Patcher))}
			if n.stationsNameHoldings() {
				holdings := s.planner.Holdings(n.index)
				ln.held = booking.HeldAt(i, holdings.Bookings)
				ln.patcher.Open(holdings)
			}
			fallthrough
		default:
			detector.Heard(n.now, i, 0)
			n.sendTimetables(s)
		}
		switch detector.State(n.now, i) {
		case health.Unknown:
			tick.UnknownStations = append(tick.UnknownStations, int32(i))
			fallthrough
		case health.Down:
			tick.Unreachable = append(tick.Unreachable, int32(i))
		}
	}
	return tick
}

func (n *nation) sendTo(s *groundStation, arrive func()) {
	n.send(n.index, s.nation, s.whileUp(arrive), n.alive(func() { n.lines.to[s.index].stream = 0 }))
}

func (n *nation) sendTimetables(s *groundStation) {
	const timetableHours = 3
	if s.nation != n.index {
		return
	}
	ln, now := &n.lines.to[s.index], n.clock()/escrow.HourS
	if ln.replans != n.ledger.OwnReplans() {
		ln.replans, ln.toldTo = n.ledger.OwnReplans(), 0
	}
	for hour := max(ln.toldTo, now-1); hour <= now+timetableHours; hour++ {
		if t := flight.Flown(n.archive().Reader, n.index, hour); t != nil {
			t.Contacts = slices.DeleteFunc(t.Contacts, func(c *msg.Contact) bool { return int(c.Station) != s.index })
			ln.toldTo = hour + 1
			sent := n.now
			n.sendTo(s, func() {
				if sent >= s.toldAt[hour] { // a stream never brings an older timetable after a newer one
					s.toldAt[hour] = sent
					must(s.planner.Timetable(s.clock(), t))
				}
			})
		}
	}
}

// supply drives the booker through one round.
func (n *nation) supply() {
	view := booking.View{Ledger: n.ledger}
	for _, ln := range n.lines.to {
		view.Streams, view.Held = append(view.Streams, ln.stream), append(view.Held, ln.held)
	}
	for events := []booking.Event{booking.Tick{}}; len(events) > 0; events = events[1:] {
		for _, action := range n.lines.booker.Step(n.now, events[0], view) {
			switch a := action.(type) {
			case booking.Book:
				s := n.stations[a.Contact.Station]
				b := &wire.Booking{Satellite: int32(a.Satellite), ContactStart: a.Contact.Start, Version: a.Version, Segment: a.Segment, Larger: a.Larger}
				b.ContactEnd, b.Revision = a.Contact.End, a.Revision
				patcher := n.lines.to[s.index].patcher
				patcher.Forget(n.clock())
				patch := patcher.Encode(b).GetPatch()
				n.sendTo(s, func() { s.book(n.index, b, patch) })
			case booking.Found:
				n.Tally["bookings found at stations"]++
			case booking.Sign:
				signed, _ := a.Do(func(d ledger.Draft) (*msg.Signed, error) { return n.sign(d), nil })
				events = append(events, signed)
			case booking.Again:
				events = append(events, booking.Tick{})
			}
		}
	}
}

// sign returns nil if the nation has not been given its mandate's key yet.
func (n *nation) sign(draft ledger.Draft) *msg.Signed {
	key := n.keys[string(draft.Key)]
	if key == nil {
		return nil
	}
	if !draft.Whole {
		n.Tally["segments cut short"]++
	}
	signed, err := draft.Sign(n.accord, n.charter.Satellites[draft.Segment.Satellite].SealKey, key)
	must(err)
	return signed
}

// takeReport commits a satellite's report, and answers it if it asks for that.
func (n *nation) takeReport(s *groundStation, contact *msg.Contact, signed *msg.Signed) {
	report := new(msg.Report)
	must(n.accord.Open(signed, report, func() (ed25519.PublicKey, error) { return n.charter.Satellites[report.Satellite].Key, nil }))
	if int(report.Satellite) >= len(n.known()) {
		return // a node would lack its key
	}
	downlink := &ledger.Downlink{Report: report, Pass: &ledger.Pass{Station: contact.Station, Start: contact.Start}}
	n.propose(&ledger.Command{Does: &ledger.Command_Downlink{Downlink: downlink}}, func(r ledger.Result) {
		if !r.Reply {
			return
		}
		c := ledger.Contact{Station: s.index, Start: contact.Start, End: contact.End}
		answer := n.ledger.Answer(report, c)
		if reply := n.sign(answer); reply != nil {
			var shorter []*msg.Signed
			for _, d := range n.ledger.Shorter(answer, report, c) {
				shorter = append(shorter, n.sign(d))
			}
			n.sendTo(s, func() { s.reply(contact, n.index, reply, shorter) })
		}
	})
}
