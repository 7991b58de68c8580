package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Whatever needs floating point is the proposer's to work out, since replicas might differ on it:
// whether elements are plausible (a Refit), and which contacts and orders they rule out (a Survey).

// An order that arrives soon after a refit may bring sightings computed from the old orbit. Soon is
// lateSightingNotices times the notice.
const lateSightingNotices = 60

// ErrOrbitsChanged means that elements must be judged again, against those that are now in use.
var ErrOrbitsChanged = errors.New("the orbits have changed meanwhile")

// A Flight is what the nation knows of one satellite's orbit and pilot.
type Flight struct {
	Pilot       int
	Appointment uint32
	Lied        bool          // there is proof that this pilot signed two notices with one number
	Notice      *pilot.Notice // nil if there is none
	Refused     string        // why its elements are not used, if they were refused

	// Refitted says that the elements in use are not the charter's, and the rest describes them.
	Refitted, Own    bool
	OrbitAppointment uint32
}

// Flight returns what the nation knows of a satellite's orbit and pilot. The caller may keep it.
func (l *Ledger) Flight(satellite int) Flight {
	ln := &l.lanes[satellite]
	f := &ln.flight
	view := Flight{
		Notice: f.notice, Refused: f.Refused,
		Refitted: f.Orbit != nil, Own: f.Orbit.GetOwn(), OrbitAppointment: max(f.Orbit.GetAppointment(), 1),
	}
	view.Pilot, view.Appointment = l.mandates.Pilot(satellite)
	view.Lied = l.liedIn(ln) == view.Appointment
	return view
}

// Unjudged reports whether the elements in a satellite's notice have yet to be taken or refused.
func (l *Ledger) Unjudged(satellite int) bool { return l.lanes[satellite].flight.unjudged }

func (f *flight) noteUnjudged() {
	f.unjudged = f.notice != nil && f.notice.Elements != nil && !bytes.Equal(f.Judged, elementsID(f.notice.Elements, f.notice.Appointment))
}

func elementsID(e *msg.Elements, appointment uint32) []byte {
	id := msg.DigestOf(&msg.FlightNotice{Elements: e, Appointment: appointment})
	return id[:]
}

// refit puts judged elements to use. If an administrator loads them for a satellite of which the
// nation is the pilot, they also go into a notice.
func (l *Ledger) refit(r *Refits, by string) error {
	if r.ConditionsRevision != l.ConditionsRevision() {
		return ErrOrbitsChanged
	}
	fresh, loaded, published := map[int]orbit.Elements{}, 0, 0
	for _, refit := range r.Refits {
		ln := &l.lanes[refit.Satellite]
		f, own := &ln.flight, refit.Appointment == 0
		if !own {
			f.Judged, f.Refused = elementsID(refit.Elements, refit.Appointment), refit.Refused
		}
		if refit.Refused == "" {
			_, appointment := l.mandates.Pilot(ln.satellite)
			f.Orbit = &Orbit{Elements: refit.Elements, Own: own, Appointment: cmp.Or(refit.Appointment, appointment), Since: l.Now()}
			fresh[ln.satellite], f.aimsAt = pilot.Unpack(refit.Elements), l.totals.Batches
		}
		if own {
			loaded, f.Refused = loaded+1, ""
			if l.mayIssue(ln) == nil {
				l.issue(ln, l.nextNotice(ln))
				published++
			}
		}
		l.saveFlight(ln)
	}
	if l.flightsAt = l.totals.Batches; len(fresh) > 0 {
		l.sky = l.sky.With(fresh)
		l.totals.ConditionsRevision++
	}
	if loaded > 0 {
		l.note(by, "orbits", "loaded the elements of %d satellites, and published %d of them as their pilot", loaded, published)
	}
	return nil
}

// surveyIfStale has a new grant surveyed if its sightings may have been computed from an older orbit.
func (l *Ledger) surveyIfStale(o *Order) {
	f, came := &l.lanes[o.Satellite].flight, l.Now()
	if len(o.History) > 0 {
		came = o.History[0].At
	}
	if o.Request.Target != nil && f.Orbit != nil && came <= f.Orbit.Since+lateSightingNotices*l.totals.NoticeS {
		f.aimsAt, l.flightsAt = l.totals.Batches, l.totals.Batches
	}
}

// noteContact is told of each contact that comes or goes.
func (l *Ledger) noteContact(c antenna.Contact) {
	f := &l.lanes[c.Satellite].flight
	if f.refitted = f.refitted || c.Refitted; f.refitted || f.Orbit != nil {
		f.contactsAt, l.flightsAt = l.totals.Batches, l.totals.Batches
	}
}

// SurveyRevisions change when a satellite's contacts need surveying again, and when its orders do.
// Both are 0 while everyone plans it by the charter's elements.
func (l *Ledger) SurveyRevisions(satellite int) (contacts, aims uint64) {
	f := &l.lanes[satellite].flight
	if f.Orbit == nil {
		return f.contactsAt, 0
	}
	return f.contactsAt, f.aimsAt
}

// Unseen returns the contacts with a satellite that the last survey ruled out. The caller must not change them.
func (l *Ledger) Unseen(satellite int) []*ContactName { return l.lanes[satellite].flight.Unseen }

func (f *flight) unseen(c Contact) bool {
	_, found := slices.BinarySearchFunc(f.Unseen, c, func(name *ContactName, c Contact) int {
		return cmp.Or(cmp.Compare(name.Start, c.Start), int(name.Station)-c.Station)
	})
	return found
}

func (l *Ledger) takeSurvey(s *Survey) {
	ln := &l.lanes[s.Satellite]
	if !pilot.Unpack(s.Elements).Equal(pilot.Unpack(pilot.Pack(l.sky.Elements(ln.satellite)))) {
		return
	}
	changed := !SameContacts(ln.flight.Unseen, s.Unseen)
	if changed {
		ln.flight.Unseen, l.contactsRevision = s.Unseen, l.totals.Batches
		l.saveFlight(ln)
	}
	mark := func(serials []uint64, why msg.Reason) {
		for _, serial := range serials {
			o := l.archive().Order(serial)
			if o != nil && !o.State.Ended() && (o.Spoiled == msg.Reason_NEW_ORBIT) != (why == msg.Reason_NEW_ORBIT) {
				l.spoil(o, why)
			}
		}
	}
	mark(s.Spoiled, msg.Reason_NEW_ORBIT)
	mark(s.Mended, msg.Reason_NO_REASON)
	if changed || len(s.Mended) > 0 {
		l.startReview(ln)
	}
}

// SameContacts reports whether two lists name the same ones.
func SameContacts(a, b []*ContactName) bool {
	return slices.EqualFunc(a, b, func(a, b *ContactName) bool { return a.Start == b.Start && a.Station == b.Station })
}

// An Aim is a granted order that has a target.
type Aim struct {
	Serial     uint64
	Start, End int64
	imaging.Aim
	Spoiled bool // by a new orbit
}

// Aims returns the orders with targets among a lane's next few bookings from a time on. next is the time from which
// to go on, or 0 if there are no more.
func (l *Ledger) Aims(satellite int, from int64) (aims []Aim, next int64) {
	looked := 0
	for b := range l.lanes[satellite].from(max(from, l.Now()+1)) {
		if looked++; looked > reviewBookings || len(aims) == reviewOrders {
			return aims, b.Start
		}
		if b.aimed && !b.state.Ended() {
			aims = append(aims, Aim{b.serial, b.Start, b.End, b.aim(), b.spoiled == msg.Reason_NEW_ORBIT})
		}
	}
	return aims, 0
}
