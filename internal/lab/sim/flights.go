package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/control/tracking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
	"accord.example/boreal/internal/world/truth"
)

// planFlights gives a quarter of the runs blackouts, outages, burns or a pilot that lies. It leaves the dice of the other runs alone.
func (w *world) planFlights() {
	if rand.New(rand.NewPCG(w.Seed, 1)).IntN(4) > 0 {
		return
	}
	for _, strike := range []func(time.Duration){w.blackOut, w.blackOut, w.closeStation, w.burn} {
		w.plan(strike, 2*opening)
	}
	if w.chance(0.3) {
		w.after(w.between(2*opening, w.closing/2), w.mislead)
	}
	// A pilot that was down or has lost its ledger publishes nothing, so in the end each nation loads the true orbits itself.
	w.after(w.closing+time.Second, func() {
		for _, n := range w.nations {
			for satellite := range n.known() {
				n.loadOrbit(satellite, w.trueOrbit(satellite), false)
			}
		}
	})
}

func (w *world) trueOrbit(satellite int) orbit.Elements {
	return w.record.Run.Truth.Fit(w.charter, satellite, w.mission()).Elements
}

// pilotOf goes by one nation's belief, which the nation that it names need not share.
func (w *world) pilotOf(satellite int) *nation {
	return w.nations[pick(w, w.nations...).twin.Pilot(satellite)]
}

func (w *world) blackOut(length time.Duration) {
	satellite := w.someSatellite().index % w.charter.Founders()
	w.pilotOf(satellite).close(record.Blackout, msg.Closures_BLACKOUTS, satellite, length)
}

func (w *world) closeStation(length time.Duration) {
	s := pick(w, w.stations...)
	w.nations[s.nation].close(record.Outage, msg.Closures_OUTAGES, s.index, 3*length)
}

func (n *nation) close(what string, kind msg.Closures_Kind, subject int, length time.Duration) {
	start := n.mission() + n.number(0, pick[int64](n.world, 0, escrow.HourS, n.charter.HorizonS))
	end := start + max(int64(length.Seconds()*speed), pilot.MinClosureS)
	n.announce(record.Notice{Kind: what, Subject: subject, Closed: [2]int64{start, end}},
		&ledger.Command{Does: &ledger.Command_Close{Close: &flight.Close{Kind: kind, Subject: int32(subject), Start: start, End: end}}})
	if !n.chance(0.25) {
		return
	}
	n.after(n.between(time.Millisecond, length), n.whileUp(func() {
		for i := range n.record.Notices {
			if notice := &n.record.Notices[i]; notice.Kind == what && notice.Subject == subject && notice.Lifted == 0 {
				notice.Lifted = n.now
			}
		}
		n.propose(&ledger.Command{Does: &ledger.Command_Reopen{Reopen: &flight.Reopen{Kind: kind, Subject: int32(subject)}}}, nil)
	}))
}

func (n *nation) announce(notice record.Notice, command *ledger.Command) {
	if n.down {
		return
	}
	i := len(n.record.Notices)
	notice.Nation, notice.Sent = n.index, n.now
	n.record.Notices = append(n.record.Notices, notice)
	n.propose(command, func(r ledger.Result) {
		n.tell("nation %d: %s of %d, closing t=%d..%d: %v", n.index, notice.Kind, notice.Subject,
			max(notice.Closed[0]-n.record.Run.Began, 0), max(notice.Closed[1]-n.record.Run.Began, 0), r.Err)
		if r.Err == nil {
			n.record.Notices[i].Answered = n.now
			n.Tally["notices of "+notice.Kind]++
		}
	})
}

func (n *nation) loadOrbit(satellite int, elements orbit.Elements, lie bool) {
	load := &flight.LoadOrbits{Orbits: []*msg.Orbit{{Satellite: int32(satellite), Elements: pilot.Pack(elements)}}}
	n.announce(record.Notice{Kind: record.Elements, Subject: satellite, Elements: &elements, False: lie}, &ledger.Command{Does: &ledger.Command_LoadOrbits{LoadOrbits: load}})
}

// burn changes a satellite's speed, and has its pilot publish the new orbit some time later.
func (w *world) burn(untold time.Duration) {
	satellite, fleet := w.someSatellite().index%w.charter.Founders(), &w.record.Run.Truth
	fleet.Burns = append(fleet.Burns, truth.Burn{Satellite: satellite, At: w.mission(), MS: pick(w, -10, -0.5, 3, 20)})
	w.tell("satellite %d burns %v m/s", satellite, fleet.Burns[len(fleet.Burns)-1].MS)
	w.after(untold, func() { w.pilotOf(satellite).loadOrbit(satellite, w.trueOrbit(satellite), false) })
}

// mislead has a pilot publish one false orbit after another, often faster than partners will follow.
func (w *world) mislead() {
	satellite := w.someSatellite().index % w.charter.Founders()
	liar := w.pilotOf(satellite)
	for i := range pick(w, 1, 3, 12) {
		w.after(time.Duration(i)*time.Second, func() {
			elements := w.trueOrbit(satellite)
			elements.AnomalyDeg = float64(w.number(0, 359))
			liar.loadOrbit(satellite, elements, true)
		})
	}
}

// audible reports whether a contact's satellite is truly above its station now.
func (w *world) audible(c *msg.Contact) bool {
	if len(w.record.Notices)+len(w.record.Run.Truth.Burns) == 0 {
		return true
	}
	flight := w.record.Run.Truth.Flight(w.charter, int(c.Satellite))
	from, to := truth.Audible(flight.At(c.Start), w.charter.Stations[c.Station], c.Start, c.End)
	return from <= w.mission() && w.mission() < to
}

// track drives the tracker through one job, unless the last is still being committed.
func (n *nation) track() {
	if n.tracking > 0 {
		return
	}
	job := n.tracker.Next(n.now, n.ledger)
	if job == nil {
		return
	}
	for _, command := range job(n.archive()) {
		n.Tally["hours replanned"] += len(command.GetReplans().GetReplans())
		n.tracking++
		gained := n.gainedBy(command.GetReplans())
		n.propose(command, func(r ledger.Result) {
			if n.tracking--; r.Err != nil {
				n.tracker = tracking.Tracker{}
			}
			for _, c := range gained {
				n.record.Replanned = append(n.record.Replanned, record.Replanned{Contact: c, At: n.now})
			}
		})
	}
}

// gainedBy returns the contacts of some replans that the nation has not planned now.
func (n *nation) gainedBy(replans *msg.Replans) (gained []record.Contact) {
	for _, r := range replans.GetReplans() {
		had := flight.Planned(n.archive().Reader, n.index, r.Hour)
		for _, c := range r.Contacts {
			if !slices.ContainsFunc(had, func(was *msg.Contact) bool { return contactOf(was) == contactOf(c) }) {
				gained = append(gained, contactOf(c))
			}
		}
	}
	return gained
}

func contactOf(c *msg.Contact) record.Contact {
	return record.Contact{Station: int(c.Station), Satellite: int(c.Satellite), Start: c.Start, End: c.End}
}

// plannedContacts returns the nation's contacts of the whole run, as its replans have left them.
func (n *nation) plannedContacts() (contacts []antenna.Contact) {
	if n.ledger.OwnReplans() == 0 {
		return n.contacts
	}
	for hour := n.record.Run.Began / escrow.HourS; hour < n.ledger.ScheduledTo(); hour++ {
		contacts = append(contacts, antenna.Contacts(flight.Planned(n.archive().Reader, n.index, hour))...)
	}
	return contacts
}

// offCourse reports whether an outage, a burn or a lie may have kept a contact from its work.
func (w *world) offCourse(c record.Contact) bool {
	return slices.ContainsFunc(w.record.Run.Truth.Burns, func(b truth.Burn) bool { return b.Satellite == c.Satellite && b.At < c.End }) ||
		slices.ContainsFunc(w.record.Notices, func(n record.Notice) bool {
			return n.Kind == record.Outage && n.Subject == c.Station && n.Closed[0] < c.End && c.Start < n.Closed[1] ||
				n.False && n.Subject == c.Satellite && n.Sent < w.record.Run.Wall(c.End)
		})
}
