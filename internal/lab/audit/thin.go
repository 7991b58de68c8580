package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// crowdedByRulings reports whether the charter's rulings can have left a nation's part of a contact too
// small for its orders up to some time. They go up first, in half of that part at most, and with the
// certificates that follow from them. It takes an uplink of a few hundred bit/s.
func (e *evidence) crowdedByRulings(nation int, c record.Contact, until int64) bool {
	const certificateBytes, segmentBytes = 400, 400
	reported, due := e.editionReported(nation, c), e.editionAboard(c.Satellite, e.heardFrom(nation, c.Satellite, e.around(c).to))
	rulings, rest := 0, segmentBytes+int(e.proofBytes(nation, c, until))
	for _, ruling := range e.Charter.Rulings[min(reported, due):due] {
		rulings += len(ruling.Encoded)
	}
	for _, certificate := range e.Certificates {
		rest += certificateBytes * count(certificate.Holder == nation && certificate.Seen <= e.around(c).to)
	}
	part := e.Charter.UplinkPart(c.Satellite, nation, c.Start, e.Charter.UplinkBytes(c.End-c.Start))
	return rulings > 0 && int64(rulings+max(rulings, rest)) > part
}

// editionReported is the one that a nation surely knew a satellite to have, when it prepared for a contact.
func (e *evidence) editionReported(nation int, c record.Contact) int {
	by := e.around(c).from
	for _, earlier := range slices.Backward(e.contacts[c.Satellite]) {
		if t := e.around(earlier); t.to <= by && e.undisturbed(nation, earlier) && !e.restarted[c.Satellite].touch(t.from, e.around(c).to) {
			return e.editionAboard(c.Satellite, t.from)
		}
	}
	return e.Charter.Satellites[c.Satellite].Edition
}

// editionAboard is the highest that a satellite had taken by some time.
func (e *evidence) editionAboard(satellite int, by time.Duration) int {
	edition := e.Charter.Satellites[satellite].Edition
	for _, entry := range e.logs[satellite] {
		if entry.Event == onboard.EditionTaken && e.logged(entry) <= by {
			edition = max(edition, entry.Edition)
		}
	}
	return min(edition, e.Charter.Edition())
}

// gotOnBoard reports whether an order was loaded, so that it lacked no room.
func (s *orderHistory) gotOnBoard() bool {
	return s.ran != nil || slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return entry.Event == onboard.Expired })
}
