package ledger

// Before a revocation, a thief can have had deeds countersigned that its victim knows nothing of. They count for good.
// So at each ruling a witness publishes what it has recorded in that nation's name, and a reinstated nation uses a slot
// only once a quorum has named nothing there but the nation's own. Any deed that counts is in a quorum's records, and two
// quorums share an honest witness.
//
// The newest deed of a slot stands for all. Once the nation has published that, any other with a lower number
// is in its own chain, or is a rival and has no quorum. A deed that is still pending shows nothing about lower numbers, since
// a witness records it even after a thief's. So a witness also hashes the unbroken run of deeds that ends in its newest.
// If those are all the nation's own, and reach back to what it has published, there is no room for a thief's.
//
// A witness in a new life has lost its record, and testifies only for the hours that its former life could not reach.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// mostTestifiedHours is several times what a witness signs for at any one time.
	mostTestifiedHours = 512
	// testimoniesBytes is when a notice is full.
	testimoniesBytes = 32 << 10
)

// testify publishes the nation's record of a giver's deeds, on the satellites where a ruling has ended a mandate of that giver's.
func (l *Ledger) testify(giver int) {
	if len(l.mandates.Concerning(giver)) == 0 || !l.witnesses(giver) {
		return
	}
	newest := make([][]*msg.Recorded, len(l.lanes))
	var last *msg.Recorded
	var lastNumber uint64
	var run [][]byte
	for k, value := range scan(l.store, witnessedPrefix, uint64(max(l.Settled()/escrow.HourS-witnessSlackHours, 0))) {
		if int(keyNumber(k, 2)) != giver {
			continue
		}
		hour, hours := int64(keyNumber(k, 0)), &newest[keyNumber(k, 1)]
		if n := len(*hours); n == 0 || (*hours)[n-1].Hour != hour {
			*hours = append(*hours, &msg.Recorded{Hour: hour})
		}
		r := (*hours)[len(*hours)-1]
		if r != last || binary.BigEndian.Uint64(value) != lastNumber {
			sealRun(last, run)
			run = nil
		}
		r.Digest = bytes.Clone(value[len(value)-sha256.Size:])
		last, lastNumber, run = r, keyNumber(k, 3), append(run, r.Digest)
	}
	sealRun(last, run)
	said, saidBytes, from := new(msg.Testimonies), 0, l.life.WitnessFromHour(l.charter.HorizonS)
	for satellite, hours := range newest {
		t := &msg.Testimony{Giver: int32(giver), Satellite: int32(satellite), Floor: l.mandates.Floor(giver, satellite), Newest: hours, FromHour: from}
		if t.Floor > escrow.FirstMandate && len(hours) <= mostTestifiedHours {
			said.Testimonies, saidBytes = append(said.Testimonies, t), saidBytes+t.SizeVT()
			l.keepTestified(t)
		}
		if saidBytes >= testimoniesBytes || saidBytes > 0 && satellite == len(newest)-1 {
			l.publish(&msg.Notice{About: &msg.Notice_Testimonies{Testimonies: said}})
			said, saidBytes = new(msg.Testimonies), 0
		}
	}
}

// sealRun hashes the digests of a run from its end, so that the giver can follow without knowing where it begins.
func sealRun(r *msg.Recorded, digests [][]byte) {
	if len(digests) == 0 {
		return
	}
	var run []byte
	for _, digest := range slices.Backward(digests) {
		run = extendRun(run, digest)
	}
	if r.Run = run; len(digests) == 1 {
		r.Run = nil
	}
}

// extendRun adds an earlier deed to the hash of a run. That of a single deed is its digest.
func extendRun(run, digest []byte) []byte {
	if run == nil {
		return digest
	}
	sum := sha256.Sum256(slices.Concat(run, digest))
	return sum[:]
}

// testifyAgain is for a giver that has been away for longer than the log is kept, and for the rulings that came during a halt.
func (l *Ledger) testifyAgain() {
	for giver := range l.charter.Nations {
		l.testify(giver)
	}
}

// takeTestimonies keeps those that are about this nation, one for each witness.
func (l *Ledger) takeTestimonies(witness int, said *msg.Testimonies) error {
	for _, t := range said.GetTestimonies() {
		if int(t.Giver) != l.self {
			continue
		}
		if !slices.Contains(l.charter.Witnesses(l.self), witness) || t.Satellite < 0 || int(t.Satellite) >= len(l.lanes) || len(t.Newest) > mostTestifiedHours ||
			t.FromHour < 0 || t.FromHour > maxTime/escrow.HourS ||
			slices.ContainsFunc(t.Newest, func(r *msg.Recorded) bool { return len(r.Digest) != sha256.Size || len(r.Run) > sha256.Size }) ||
			!slices.IsSortedFunc(t.Newest, func(a, b *msg.Recorded) int { return cmp.Compare(a.Hour, b.Hour) }) {
			return errors.New("a testimony that is malformed, or not a witness's")
		}
		ln := &l.lanes[t.Satellite]
		if !l.supersedes(ln, t, ln.testimonies[witness]) {
			continue
		}
		kept := &msg.Testimony{Floor: t.Floor, FromHour: t.FromHour}
		for i, r := range t.Newest {
			if (i == 0 || r.Hour > t.Newest[i-1].Hour) && !l.isOwn(ln.satellite, r) {
				kept.Newest = append(kept.Newest, &msg.Recorded{Hour: r.Hour, Digest: r.Digest, Run: r.Run})
			}
		}
		l.keepTestimony(ln, witness, kept)
		if ln.ReinstatedAs != 0 {
			l.touch(ln) // its segment names those that are awaited
		}
	}
	return nil
}

// supersedes reports whether a testimony says more than the one that is kept. The first at the highest floor stands, but
// a floor that only a change of key has raised is not worth any hours.
func (l *Ledger) supersedes(ln *lane, t, kept *msg.Testimony) bool {
	if t.Floor <= kept.GetFloor() {
		return t.Floor == kept.GetFloor() && t.FromHour < kept.GetFromHour()
	}
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	serves := kept != nil && kept.Floor >= ln.ReinstatedAs && live && mandate >= t.Floor && !l.halted()
	return !serves || t.FromHour <= kept.FromHour
}

// isOwn reports whether a witness's word on an hour leaves no room for a deed that counts and that the nation lacks.
func (l *Ledger) isOwn(satellite int, r *msg.Recorded) bool {
	own := slices.DeleteFunc(l.book.Deeds(satellite, r.Hour), func(d *escrow.Deed) bool { return d.ID.Giver != l.self })
	newest := slices.IndexFunc(own, func(d *escrow.Deed) bool { return bytes.Equal(digestOf(d), r.Digest) })
	if newest < 0 || !own[newest].Pending() {
		return newest >= 0
	}
	said := r.Run
	if len(said) == 0 {
		said = r.Digest
	}
	var run []byte
	for i := newest; i >= 0; i-- {
		if run = extendRun(run, digestOf(own[i])); bytes.Equal(run, said) {
			return i == 0 || !own[i-1].Pending()
		}
	}
	return false
}

func digestOf(d *escrow.Deed) []byte {
	sum := sha256.Sum256(d.Signed.Body)
	return sum[:]
}

// acquit strikes a slot from the testimonies that name only the nation's own deeds there, now that it has published more.
func (l *Ledger) acquit(slot escrow.Slot) {
	ln := &l.lanes[slot.Satellite]
	for _, witness := range slices.Sorted(maps.Keys(ln.testimonies)) {
		t := ln.testimonies[witness]
		if i, named := names(t, slot.Hour); named && l.isOwn(slot.Satellite, t.Newest[i]) {
			t.Newest = slices.Delete(t.Newest, i, i+1)
			l.keepTestimony(ln, witness, t)
		}
	}
}

// acquitAgain follows a setting back. Testimonies may have come while the book lacked the hours that they name.
func (l *Ledger) acquitAgain() {
	for _, slot := range l.book.Slots() {
		l.acquit(slot)
	}
}

func names(t *msg.Testimony, hour int64) (i int, named bool) {
	return slices.BinarySearchFunc(t.Newest, hour, func(r *msg.Recorded, hour int64) int { return cmp.Compare(r.Hour, hour) })
}

func (l *Ledger) keepTestimony(ln *lane, witness int, t *msg.Testimony) {
	ln.testimonies[witness] = t
	l.store.Set(key(testimonyPrefix, uint64(ln.satellite), uint64(witness)), msg.Encode(t))
	l.stir(ln.satellite)
}

func (l *Ledger) loadTestimonies(r store.Reader) {
	l.loadTestified(r)
	for k, value := range scan(r, testimonyPrefix) {
		l.lanes[keyNumber(k, 0)].testimonies[int(keyNumber(k, 1))] = decode(value, new(msg.Testimony))
	}
}

// noteReinstatement follows a ruling, which may have lifted a revocation of the nation's on a satellite.
func (l *Ledger) noteReinstatement(ln *lane) {
	mandate, _ := l.mandates.Current(l.self, ln.satellite)
	if from := l.mandates.Continues(l.self, ln.satellite, mandate); from > max(ln.ReinstatedFrom, escrow.FirstMandate) {
		ln.ReinstatedFrom, ln.ReinstatedAs, ln.SuspectToHour = from, mandate, maxTime/escrow.HourS
		l.saveLane(ln)
	}
}

// boundSuspicion waits for the turn of an hour, since a ruling may come while the ledger's time is days old.
func (l *Ledger) boundSuspicion(ln *lane) {
	if reached := l.horizon()/escrow.HourS + witnessSlackHours + clockSlackHours; ln.SuspectToHour > reached {
		ln.SuspectToHour = reached
		l.saveLane(ln)
	}
}

// Uncleared reports whether a thief may have given away the nation's quota in some hour of a satellite.
// The nation then neither grants on it, gives it nor borrows there. That happens only after a reinstatement, or in a new life.
func (l *Ledger) Uncleared(satellite int, hour int64) bool {
	return l.life.shares(satellite, hour) || l.mayBeGivenAway(&l.lanes[satellite], hour)
}

// mayBeGivenAway reports whether too few witnesses have cleared an hour.
func (l *Ledger) mayBeGivenAway(ln *lane, hour int64) bool {
	if ln.ReinstatedAs == 0 || hour > ln.SuspectToHour || len(l.charter.Nations) == 1 { // with no witness, no deed counts
		return false
	}
	clearing := 0
	for _, t := range ln.testimonies {
		if _, named := names(t, hour); !named && t.Floor >= ln.ReinstatedAs && hour >= t.FromHour {
			clearing++
		}
	}
	return clearing < l.charter.Quorum()
}

// Forgotten returns the hour before which too few of the nation's witnesses have a record to clear any of a satellite's,
// and those that have lost theirs. The hour is 0 if no such hour is still to come.
func (l *Ledger) Forgotten(satellite int) (toHour int64, by []int) {
	ln, from := &l.lanes[satellite], []int64{}
	if ln.ReinstatedAs == 0 || len(l.charter.Nations) == 1 {
		return 0, nil
	}
	for _, witness := range l.charter.Witnesses(l.self) {
		if t := ln.testimonies[witness]; t.GetFloor() >= ln.ReinstatedAs && t.FromHour > l.hour() {
			from, by = append(from, t.FromHour), append(by, witness)
		} else {
			from = append(from, 0)
		}
	}
	slices.Sort(from)
	if toHour = min(from[l.charter.Quorum()-1], ln.SuspectToHour+1); toHour <= l.hour() {
		return 0, nil
	}
	return toHour, by
}

// reasonToTell is why an order has no window. One that is short of quota in its cleared hours may borrow or wait for that,
// but is not told that the nation lacks what its book shows in an uncleared one.
func (l *Ledger) reasonToTell(r *Request, p Placement) msg.Reason {
	for hour := p.Range.Start / escrow.HourS; p.Short() && hour <= (p.Range.End-r.DurationS)/escrow.HourS; hour++ {
		if l.Uncleared(p.Satellite, hour) &&
			escrow.Covers(escrow.Excess(l.book.Balance(p.Satellite, hour, l.self), l.lanes[p.Satellite].used(hour)), r.Budget()) {
			return msg.Reason_UNCLEARED
		}
	}
	return p.Reason
}
