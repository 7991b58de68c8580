package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"sort"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// enquireAfterS is how long after its window an order that still shows as on board is sent
	// again. That makes the satellite repeat the outcome, in case we confirmed its receipt but
	// never saved it.
	enquireAfterS = escrow.HourS
	// A larger segment may fill one part in largerPart of a contact, so that three owners can each
	// have one.
	largerPart = 5
	// envelopeBytes covers a segment's signature and the encryption of its targets.
	envelopeBytes = 160
	// maxSegmentCommands stays below what a satellite will decode.
	maxSegmentCommands = 30_000
)

// A Draft is a segment before its targets are encrypted and it is signed. It
// holds only what is committed.
type Draft struct {
	Segment *msg.Segment
	Targets *msg.Targets
	// Key is that of the segment's mandate.
	Key ed25519.PublicKey
	// Whole says that nothing was left out for lack of room.
	Whole bool
	// Sealer, if set, seals the targets in blocks. It may be set if TakesBlocks: the satellite opens them, and the draft has left room.
	Sealer      *msg.Sealer
	TakesBlocks bool
}

// LaneRevision changes whenever a satellite's segment does.
func (l *Ledger) LaneRevision(satellite int) uint64 { return l.lanes[satellite].revision }

// Needed returns the oldest revision of a satellite's segment with which a contact's station could be left in a cut.
// An older one lacks an order that the contact can take up, and the nation's own stations can't.
func (l *Ledger) Needed(satellite int, c Contact) uint64 {
	if ln := &l.lanes[satellite]; ln.opens(c) <= ln.exposedTo && !l.owns(c) {
		return ln.exposedIn
	}
	return 0
}

// Open returns the contacts that should have the nation's segment by now: the
// next one over its own stations, the next two over any, and all that are close.
// It includes those under way, for a station that has lost what it was sent.
//
// A restored ledger sends nothing at all. Even an empty segment would displace the one that its lost entries
// had booked, and would help a satellite out of safe mode without the rulings that those entries held.
func (l *Ledger) Open(satellite int) (open []Contact) {
	if l.totals.Restored {
		return nil
	}
	near, far, own := l.near(), 0, false
	for _, c := range l.lanes[satellite].contacts {
		switch {
		case c.End <= l.Now() || l.unreachable[c.Station] || l.closures.CallOff(c):
		case c.Start <= near:
			open = append(open, c)
		case !l.countsOn(&l.lanes[satellite], c): // it is booked once it is close, for earlier grants
		case far < 2 || !own && l.owns(c):
			open, far, own = append(open, c), far+1, own || l.owns(c)
		case own:
			return open
		}
	}
	return open
}

// OpensMore returns the time at which Open may next gain a contact. It holds for as long as
// ContactsRevision stays the same.
func (l *Ledger) OpensMore(satellite int) int64 {
	for _, c := range l.lanes[satellite].contacts {
		if c.Start > l.near() && !l.unreachable[c.Station] {
			return l.Now() + c.Start - l.near()
		}
	}
	return maxTime
}

// ContactsRevision changes with the timetables, the stations within reach, and the notice.
func (l *Ledger) ContactsRevision() uint64 { return l.contactsRevision }

// Draft writes the nation's segment for a contact.
func (l *Ledger) Draft(satellite int, c Contact) Draft {
	return l.draft(&l.lanes[satellite], c, l.roomBytes(c), l.lanes[satellite].CertificatesHeld)
}

// Larger writes a segment beyond the nation's share, for when Draft had to leave orders out. It
// goes up only if other owners leave room, so no grant counts on it. The result has no Segment if
// it could be no larger than the share.
func (l *Ledger) Larger(satellite int, c Contact) Draft {
	room := int(min(l.charter.UplinkBytes(c.End-c.Start)/largerPart, msg.MaxSegmentBytes/2))
	if room <= l.roomBytes(c) {
		return Draft{}
	}
	return l.draft(&l.lanes[satellite], c, room, l.lanes[satellite].CertificatesHeld)
}

// Answer writes the segment with which to reply to a report during its contact. A satellite with an
// empty disk may need the certificates in it before it can even check our signature.
//
// The report may be a replay from an older boot than the one that will get the reply. So a
// certificate is left out only if both the report and the lane's boot say that they hold it.
// The result has no Segment if the ledger is a restored one.
func (l *Ledger) Answer(report *msg.Report, c Contact) Draft {
	if l.totals.Restored {
		return Draft{}
	}
	ln := &l.lanes[report.Satellite]
	held := ln.surelyHeld(report)
	// A reply gets only what the plan has left of the nation's share.
	if l.overflows(ln, held, l.roomBytes(c)/2) {
		return l.instalment(ln, report.CertificatesHeld, l.roomBytes(c)/2)
	}
	// Such a satellite wants only the time, or testimony. Commands would lengthen the reply's way up, and so age it.
	if report.Boot == ln.Boot && report.Heard {
		return l.withTestimonies(l.blank(ln, held), report, l.roomBytes(c)/4)
	}
	// Stations don't charge a reply's first few certificates to the share.
	room := l.roomBytes(c) + (&msg.Segment{Certificates: l.certificates(ln, held)}).SizeVT()
	return l.draft(ln, c, min(room, msg.MaxSegmentBytes/2), held) // the shorter ones share its message
}

func (ln *lane) surelyHeld(report *msg.Report) [][]byte {
	return slices.DeleteFunc(slices.Clone(report.CertificatesHeld), func(id []byte) bool { return !hasRuling(ln.CertificatesHeld, id) })
}

// Shorter writes what a station should send if the plan has left no room for an Answer. First comes one
// that fits the nation's part of the contact's last quarter, which no larger segments take. Last comes one with no
// commands, so that the nation is heard at least: other owners' orders may wait for that too.
func (l *Ledger) Shorter(answer Draft, report *msg.Report, c Contact) (shorter []Draft) {
	if answer.Segment == nil {
		return nil
	}
	ln := &l.lanes[report.Satellite]
	held := ln.surelyHeld(report)
	switch room := min(l.roomBytes(c), msg.MaxSegmentBytes/2) / 4; {
	case answer.bytes() <= room:
	case answer.Segment.Boot != ln.Boot || l.overflows(ln, held, room):
		shorter = append(shorter, l.instalment(ln, report.CertificatesHeld, room))
	case len(answer.Segment.Commands) > 0:
		shorter = append(shorter, l.draft(ln, c, room, held))
	}
	if len(answer.Segment.Commands)+len(answer.Segment.Testimonies) > 0 {
		shorter = append(shorter, l.blank(ln, held))
	}
	return shorter
}

// Fits reports whether a draft that was written for one contact will do for another, which saves
// signing again.
func (l *Ledger) Fits(d Draft, c Contact) bool { return d.Whole && d.bytes() <= l.roomBytes(c) }

func (d Draft) bytes() int {
	bytes := d.Segment.SizeVT() + d.Targets.SizeVT() + envelopeBytes
	if d.TakesBlocks {
		bytes += msg.TargetBlocksBytes(len(d.Segment.Commands))
	}
	return bytes
}

// blank writes a segment that has no commands.
func (l *Ledger) blank(ln *lane, certificatesHeld [][]byte) Draft {
	mandate, _ := l.mandates.Current(l.self, ln.satellite)
	key, _ := l.signingKey(ln.satellite, mandate)
	s := &msg.Segment{
		Nation: int32(l.self), Mandate: mandate, Satellite: int32(ln.satellite),
		Boot: ln.Boot, Generation: ln.Generation, ReceiptsThrough: ln.ReceiptsThrough,
		ReportedWatchS: ln.ReportedWatchS, ReportedBy: ln.ReportedBy, ReportedClockErrorS: ln.ReportedClockErrorS,
		Written: l.Now(), Era: l.Era(), Gap: l.totals.Gap, LeewayS: l.leewayS(ln), EarlierBootsTo: l.earlierBootsTo(ln),
		Certificates: l.certificates(ln, certificatesHeld), OpenVotes: l.votesToEnd(ln), Partial: mandate > escrow.FirstMandate,
		Blackouts: l.ownBlackouts(ln.satellite), BlackoutsSeen: pilot.Edition(ln.BlackoutsAboard), SafeModeSeen: ln.SafeModeTo != 0,
		WitnessesAwaited: l.unheardWitnesses(ln), BlackoutsMemos: lostBlackouts(l, ln),
	}
	// A time that no majority has borne out may have been ahead, and be right now only because of a freeze.
	if ln.ReportedClockErrorS > msg.LeastLeewayS && !l.totals.AloneSinceGap {
		s.SoundClockBootsTo = l.soundClockBootsTo(ln)
	}
	if l.halted() {
		s.ReceiptsThrough = 0 // the satellite should keep them for the newer disks
		l.withholdEra(s)
	}
	return Draft{Segment: s, Targets: new(msg.Targets), Key: key}
}

// overflows reports whether a satellite lacks more certificates than one segment can bring.
func (l *Ledger) overflows(ln *lane, certificatesHeld [][]byte, roomBytes int) bool {
	lacking := &msg.Segment{Certificates: l.certificates(ln, certificatesHeld), OpenVotes: l.votesToEnd(ln)}
	return len(lacking.Certificates) > 1 && (lacking.SizeVT()+envelopeBytes > roomBytes || !lacking.WithinCounts())
}

// instalment writes a segment with as many certificates as there is room for, and nothing else. It
// names the wrong boot on purpose, so that it doesn't count towards ending safe mode. That must
// wait until the satellite has every certificate that the nation knows.
func (l *Ledger) instalment(ln *lane, certificatesHeld [][]byte, roomBytes int) Draft {
	d := l.blank(ln, certificatesHeld)
	s, lacking := d.Segment, d.Segment.Certificates
	s.Boot = ^ln.Boot
	fitting := sort.Search(len(lacking), func(n int) bool {
		s.Certificates = lacking[:n+1]
		return n > 0 && (d.bytes() > roomBytes || !s.WithinCounts())
	})
	s.Certificates = lacking[:fitting]
	return d
}

// draft writes a segment with as many of a lane's unsent orders as there is room for.
func (l *Ledger) draft(ln *lane, c Contact, roomBytes int, certificatesHeld [][]byte) Draft {
	if l.overflows(ln, certificatesHeld, roomBytes) {
		return l.instalment(ln, certificatesHeld, roomBytes)
	}
	unsent := l.unsent(ln)
	try := func(load []booking) (d Draft, fits bool) {
		for _, how := range []proving{jointly, separately} {
			d = l.blank(ln, certificatesHeld)
			l.fill(&d, ln, load, how)
			if len(load) == len(unsent) && len(unsent) < maxSegmentCommands && !l.halted() {
				d.Segment.Partial = false
			}
			if fits = d.bytes() <= roomBytes && d.Segment.WithinCounts(); fits || len(d.Segment.Deeds) == 0 {
				break
			}
		}
		d.Whole = fits && len(load) == len(unsent)
		return d, fits
	}
	d, fits := try(unsent)
	if fits {
		return d
	}
	most := func(from []booking) []booking {
		return urgent(from, ln.opens(c), sort.Search(len(from), func(n int) bool {
			_, fits := try(urgent(from, ln.opens(c), n+1))
			return !fits
		}))
	}
	// The soonest orders go first, however large their proofs, because their grants counted on that.
	// But a partner can make a gift whose proof fills any contact. So after those, an order whose
	// proof would take half the room is passed over, and holds up none behind it.
	load := most(unsent)
	if heavy := roomBytes / 2; (&msg.Segment{Deeds: d.Segment.Deeds}).SizeVT() > heavy {
		light := slices.DeleteFunc(slices.Clone(unsent), func(b booking) bool {
			if loaded := len(load) > 0 && load[0].Start <= b.Start && b.Start <= load[len(load)-1].Start; loaded {
				return false
			}
			proof, _ := l.proof(ln, []booking{b}, jointly)
			return escrow.UplinkBytes(proof) > heavy
		})
		if len(light) < len(unsent) {
			load = most(light)
		}
	}
	d, _ = try(load)
	return d
}

// certificates returns those that bear on a lane's satellite, except the ones whose ids are in
// held.
func (l *Ledger) certificates(ln *lane, held [][]byte) (lacking []*msg.Certificate) {
	for _, ruling := range l.mandates.Rulings(ln.satellite) {
		if !hasRuling(held, ruling.ID[:]) {
			lacking = append(lacking, ruling.Certificate)
		}
	}
	return lacking
}

// votesToEnd returns the nation's open votes to end mandates on a lane's satellite. They may have
// carried without its knowing, and a satellite that has restarted may have lost the certificate.
func (l *Ledger) votesToEnd(ln *lane) (votes []*msg.OpenVote) {
	if ln.Boot == 0 {
		return nil // no boot has been heard of, so none will take this segment
	}
	for _, m := range l.Governance().MayHaveCarried(l.sequence.Locked()) {
		would, nation := escrow.Ruling{Motion: m.Motion}, int(m.Motion.Nation)
		current, _ := l.mandates.Current(nation, ln.satellite)
		if !l.mandates.MayEnd(m.Motion, ln.satellite, current) && !l.mandates.TakesKey(m.Motion, ln.satellite, current) {
			continue
		}
		ends := would.Ends()
		if len(m.Motion.Replaces) > 0 {
			ends = math.MaxInt32 // it ends any later mandate of the old key too, heard of here or not
		}
		i, several := slices.BinarySearchFunc(votes, m.Motion.Nation, func(v *msg.OpenVote, n int32) int { return int(v.Nation - n) })
		if several {
			votes[i].Mandate, votes[i].Motion = max(votes[i].Mandate, ends), nil
		} else {
			votes = slices.Insert(votes, i, &msg.OpenVote{Nation: m.Motion.Nation, Mandate: ends, Motion: m.ID[:], Lapsed: l.governance.Lapsed(m)})
		}
	}
	return votes
}

func hasRuling(held [][]byte, id []byte) bool {
	return slices.ContainsFunc(held, func(other []byte) bool { return bytes.Equal(other, id) })
}

// unsent returns the enquiries and bookings that the satellite has yet to answer for, by start.
func (l *Ledger) unsent(ln *lane) (unsent []booking) {
	if l.halted() {
		return nil // they may have been cancelled in the entries that were lost
	}
	for b := range ln.from(0) {
		if b.Start >= ln.sealedTo || len(unsent) == maxSegmentCommands {
			break
		}
		if b.state == msg.State_SEALED || b.state == msg.State_ON_BOARD && (b.cancelling || l.overdue(b)) {
			unsent = append(unsent, b)
		}
	}
	unsent = slices.Insert(unsent, 0, ln.enquiries[:min(len(ln.enquiries), maxSegmentCommands-len(unsent))]...)
	if len(ln.enquiries) > 0 {
		slices.SortStableFunc(unsent, func(a, b booking) int { return cmp.Compare(a.Start, b.Start) })
	}
	return unsent
}

// overdue reports whether a booking's window is so long past that a segment should ask after it.
func (l *Ledger) overdue(b booking) bool { return b.End+enquireAfterS < l.Now() }

func (l *Ledger) anyOverdue(ln *lane) bool {
	for b := range ln.from(0) {
		if !l.overdue(b) || !b.state.Ended() {
			return l.overdue(b)
		}
	}
	return false
}

// urgent picks n bookings. It prefers those that the contact is in time for, soonest first. Any places
// left go to the latest of the earlier ones, which are sent only to learn their outcome.
func urgent(unsent []booking, opens int64, n int) []booking {
	first, _ := slices.BinarySearchFunc(unsent, opens, func(b booking, t int64) int { return int(b.Start - t) })
	last := min(first+n, len(unsent))
	return unsent[last-n : last]
}

// fill adds commands to a draft, with their targets and the deeds that they rest on.
func (l *Ledger) fill(d *Draft, ln *lane, load []booking, how proving) {
	for _, b := range load {
		d.Segment.Commands = append(d.Segment.Commands, &msg.Command{
			Order: b.serial, Mandate: b.mandate, LaneNumber: b.number, Start: b.Start, AheadS: int64(b.aheadS), DurationS: b.Len(),
			EnergyJ: b.budget.EnergyJ, StorageMb: b.budget.StorageMB, Cancel: b.cancelling || ln.untraceable(b.Start, b.setBack),
			CreditJ: b.backing.Credit.EnergyJ, CreditMb: b.backing.Credit.StorageMB, Epochs: l.book.Epochs(ln.satellite, ln.claim(b.Run)),
		})
		if b.aimed && l.mayRun(b) {
			target := b.aim().Target(b.serial)
			if l.charter.Satellites[ln.satellite].Sensor == charter.NoSensor { // it doesn't look
				target.MinSunDeg, target.MaxOffNadirDeg = nil, 0
			}
			d.Targets.Targets = append(d.Targets.Targets, target)
		}
	}
	// Grants counted on the commands' allowance, so the blocks must fit in what they leave of it.
	d.TakesBlocks = ln.Wire >= msg.TargetBlocksWire && len(d.Targets.Targets) > 0 &&
		(&msg.Segment{Commands: d.Segment.Commands}).SizeVT()+d.Targets.SizeVT()+msg.TargetBlocksBytes(len(load)) <= len(load)*ln.commandBytes
	proof, given := l.proof(ln, load, how)
	d.Segment.Given = given
	for _, deed := range proof {
		d.Segment.Deeds = append(d.Segment.Deeds, deed.Signed)
	}
}

// mayRun reports whether a booking is sent to be run, and not just for an answer.
func (l *Ledger) mayRun(b booking) bool { return !b.cancelling && b.Start > l.Now() }

// Sign encrypts a draft's targets to its satellite and signs it, with the
// private half of its Key.
func (d Draft) Sign(accord msg.Accord, sealKey []byte, key ed25519.PrivateKey) (*msg.Signed, error) {
	var err error
	if d.Sealer != nil {
		d.Segment.TargetBlocks, err = d.Sealer.Seal(sealKey, d.Segment, d.Targets)
	} else {
		d.Segment.Targets, err = msg.SealTargets(sealKey, d.Segment, d.Targets)
	}
	if err != nil {
		return nil, err
	}
	defer func() { d.Segment.Targets, d.Segment.TargetBlocks = nil, nil }()
	return accord.Sign(key, d.Segment), nil
}
