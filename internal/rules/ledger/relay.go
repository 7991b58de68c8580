package ledger

// A nation that is reinstated during a cut can't read its witnesses' logs. So each satellite relays their testimony for
// its own hours: the nation's segments say whom it awaits, reports ask those, and they testify in their replies.
// No booked segment has a testimony, so none takes room that a grant has counted on.

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// askedTestimonies returns those of the nation's that a report asks for.
func (l *Ledger) askedTestimonies(report *msg.Report) (asked []*msg.Testimony) {
	for giver := range int32(len(l.charter.Nations)) {
		if t := l.testimonies.Given(report.Satellite, giver); t != nil && slices.Contains(report.TestifyFor, giver) && !l.halted() {
			asked = append(asked, t)
		}
	}
	return asked
}

// withTestimonies adds to a reply as many of the testimonies that its report asks for as there is room for.
func (l *Ledger) withTestimonies(d Draft, report *msg.Report, roomBytes int) Draft {
	for _, t := range l.askedTestimonies(report) {
		had := d.Segment.Testimonies
		if d.Segment.Testimonies = append(had, t); d.bytes() > roomBytes {
			d.Segment.Testimonies = had
		}
	}
	return d
}

// unheardWitnesses returns those that have not testified since the nation's reinstatement on a satellite, while that still matters.
func (l *Ledger) unheardWitnesses(ln *lane) (unheard []int32) {
	if ln.ReinstatedAs == 0 || l.hour() > ln.SuspectToHour {
		return nil
	}
	for _, witness := range l.charter.Witnesses(l.self) {
		if l.testimonies.Heard(ln.satellite, witness).GetFloor() < ln.ReinstatedAs {
			unheard = append(unheard, int32(witness))
		}
	}
	return unheard
}

// takeRelayed takes a report's testimonies. A satellite with an old disk may have believed a key that has been replaced since.
func (l *Ledger) takeRelayed(ln *lane, report *msg.Report) {
	for _, relayed := range report.Testimonies {
		if !slices.Contains(l.unheardWitnesses(ln), relayed.Witness) || relayed.Testimony == nil || int(relayed.Testimony.Satellite) != ln.satellite {
			continue
		}
		if mandate, live := l.mandates.Current(int(relayed.Witness), ln.satellite); live && mandate == relayed.Mandate {
			_ = l.takeTestimonies(int(relayed.Witness), &msg.Testimonies{Testimonies: []*msg.Testimony{relayed.Testimony}}) // a malformed one clears nothing
		}
	}
}
