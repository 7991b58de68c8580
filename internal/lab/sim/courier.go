package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A line is a nation's stream to one station. Any loss breaks it, and a new one
// starts with all that the station should have.
type line struct {
	booked  map[booking]uint64 // the revision sent; nil while there is no stream
	life    int                // the station's
	toldTo  int64              // the first hour whose timetable is not sent
	heardAt time.Duration
}

type booking struct {
	satellite int
	start     int64
}

// A letter is a signed segment, kept while it does for further contacts.
type letter struct {
	revision, version uint64
	draft             ledger.Draft
	signed, larger    *msg.Signed
}

// survey stands for the heartbeats, and returns the stations that are silent.
func (n *nation) survey() (unreachable []int32) {
	const unreachableAfter = 1200 * time.Millisecond
	for i, s := range n.stations {
		ln := &n.lines[i]
		switch {
		case s.down || !n.connected(n.index, s.nation):
			ln.booked = nil
		case ln.booked == nil || ln.life != s.life:
			*ln = line{booked: map[booking]uint64{}, life: s.life}
			fallthrough
		default:
			ln.heardAt = n.now
			n.sendTimetables(s)
		}
		if n.now > ln.heardAt+unreachableAfter {
			unreachable = append(unreachable, int32(i))
		}
	}
	return unreachable
}

func (n *nation) sendTo(s *groundStation, arrive func()) {
	n.send(n.index, s.nation, s.whileUp(arrive), n.alive(func() { n.lines[s.index].booked = nil }))
}

func (n *nation) sendTimetables(s *groundStation) {
	const timetableHours = 3
	if s.nation != n.index {
		return
	}
	ln, now := &n.lines[s.index], n.clock()/escrow.HourS
	for hour := max(ln.toldTo, now-1); hour <= now+timetableHours; hour++ {
		if t := n.archive().Timetable(n.index, hour); t != nil {
			t.Contacts = slices.DeleteFunc(t.Contacts, func(c *msg.Contact) bool { return int(c.Station) != s.index })
			ln.toldTo = hour + 1
			n.sendTo(s, func() { must(s.planner.Timetable(s.clock(), t)) })
		}
	}
}

// supply books the newest segment on each open contact.
func (n *nation) supply() {
	l := n.ledger
	for satellite := range n.letters {
		kept, revision := &n.letters[satellite], l.Revision(satellite)
		for _, c := range l.Open(satellite) {
			booked, key := n.lines[c.Station].booked, booking{satellite, c.Start}
			if sent, ever := booked[key]; booked == nil || ever && !n.refreshes(c, sent != revision) {
				continue
			}
			if kept.signed == nil || kept.revision != revision || !l.Fits(kept.draft, c) {
				*kept = letter{revision: revision, version: l.Version(), draft: l.Draft(satellite, c)}
				if kept.signed = n.sign(kept.draft); kept.signed == nil {
					break
				}
				if !kept.draft.Whole {
					if larger := l.Larger(satellite, c); larger.Segment != nil {
						kept.larger = n.sign(larger)
					}
				}
			}
			booked[key] = revision
			s := n.stations[c.Station]
			b := &wire.Booking{Satellite: int32(satellite), ContactStart: c.Start, Version: kept.version, Segment: kept.signed, Larger: kept.larger}
			n.sendTo(s, func() { s.book(n.index, b) })
		}
	}
}

// refreshes reports whether a contact should have a newer segment now. While its
// cutoff is far, that can wait, and a cut then leaves the station an old one.
func (n *nation) refreshes(c ledger.Contact, changed bool) bool {
	leftS := c.Start - n.charter.CutoffS - n.ledger.Now()
	return changed && leftS >= 0 && (leftS <= 2*noticeS || n.chance(0.1))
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
