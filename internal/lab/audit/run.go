package audit

import (
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// toBegin is how long a satellite may take to notice that a window has opened.
const toBegin = time.Second / 2

// grantsRun counts the grants that did not run though no fault stood in their way. An Accord could
// keep every other promise by expiring them all. Each nation may lose one in a hundred, since the
// record doesn't show when a busy host kept a station or a satellite from its work.
func grantsRun(e *evidence, f *Finding) {
	e.requireHalfToRun(f)
	due, lost := make([]int, len(e.Charter.Nations)), make([][]*orderHistory, len(e.Charter.Nations))
	for _, s := range e.histories {
		if s.request != nil && e.wasDue(s) && e.deliverable(s) && !e.fell(s) && !e.spoiled(s) {
			f.Judged++
			if due[s.nation]++; s.ran == nil {
				lost[s.nation] = append(lost[s.nation], s)
			}
		}
	}
	for nation, lost := range lost {
		if 100*len(lost) > due[nation] {
			for _, s := range lost {
				f.violate("%v did not run, with no fault in its way; that befell %d of its nation's %d such grants", e.tell(s), len(lost), due[nation])
			}
		}
	}
}

// requireHalfToRun allows fewer excuses. An owner's wrong clock, or a fault at a later contact, may
// cost some of the grants that had an undisturbed contact with a sound satellite, but not most.
func (e *evidence) requireHalfToRun(f *Finding) {
	var due, ran int
	for _, s := range e.histories {
		if s.request == nil || !e.wasDue(s) || e.fell(s) || e.spoiled(s) {
			continue
		}
		satellite, start := s.last.Satellite, e.Run.Wall(s.last.Start)
		if !e.satelliteOut[satellite].touch(0, start+toBegin) && e.heardFrom(s.nation, satellite, s.grantedBy) < start {
			due, ran = due+1, ran+count(s.ran != nil)
		}
	}
	if 2*ran < due {
		f.violate("only %d ran of %d grants that had an undisturbed contact", ran, due)
	}
}

// wasDue reports whether a grant should have run by the end.
func (e *evidence) wasDue(s *orderHistory) bool {
	if !s.granted() || e.lost(s) || e.Run.Wall(s.last.Start) >= e.Run.Ended {
		return false
	}
	// A cancellation ends as no_record if the satellite loses its disk before the owner has heard.
	obeyed := s.cancelSent != never && slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return entry.Event == onboard.Cancelled })
	return s.ran != nil || !e.withdrawn(s) && !obeyed
}

// withdrawn reports whether an order was cancelled or revoked, or will be as
// soon as its satellite says so.
func (e *evidence) withdrawn(s *orderHistory) bool {
	if s.last == nil || s.ran != nil {
		return false
	}
	return s.last.State == record.Cancelled || !s.last.State.Ended() && s.cancelSent != never || e.doomed(s)
}

// fell reports whether a grant ended for want of quota that a revocation may have
// taken. Its owner may never learn why, if the satellite then loses its disk.
func (e *evidence) fell(s *orderHistory) bool {
	forQuota := func(reason string) bool {
		return slices.Contains([]string{"quota_fell", "not_holder", "stale_epoch", "over_budget"}, reason)
	}
	logged := slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return forQuota(entry.Reason) })
	return e.exposed(s) && (forQuota(s.last.Reason) || s.last.Reason == "no_record" && logged) || s.ran == nil && e.undercut(s)
}

// deliverable reports whether a grant had an undisturbed contact, after which its satellite was
// left alone until it had had a moment to begin. Contacts before the last one over the owner's own
// stations don't count, since an owner need not send an order up that early.
func (e *evidence) deliverable(s *orderHistory) bool {
	toSend := max(time.Second, e.lasting(5)) // no grant counts on a cutoff that is closer
	satellite, start := s.last.Satellite, e.Run.Wall(s.last.Start)
	if e.nationSkewed[s.nation].touch(s.sent, start) {
		return false
	}
	contacts, slews := e.contacts[satellite], e.claimed(s.last.Grant).start
	lostOne := false
	for _, c := range slices.Backward(contacts[:sort.Search(len(contacts), func(i int) bool { return contacts[i].End > slews })]) {
		if e.cutoff(c) < s.grantedBy+toSend {
			continue
		}
		from := e.around(c).from
		if e.undisturbed(s.nation, c) {
			if !s.gotOnBoard() && e.crowdedByRulings(s.nation, c, s.last.Start) {
				return false
			}
			return !e.crowdedOut(s, c, lostOne) && !e.lostAStation(s.nation, c, span{from, start}) && !slices.ContainsFunc([]spans{e.satelliteOut[satellite], e.restarted[satellite], e.clockInDoubt[satellite]},
				func(out spans) bool { return out.touch(from, start+toBegin) })
		}
		if e.Charter.Stations[c.Station].Nation == s.nation {
			break
		}
		lostOne = true
	}
	return false
}

// crowdedOut reports whether a contact can have been too small for a grant, after a restart or because a later
// one was lost. The grant counted on the last contact, and on the deeds that were on board. After a restart they must all go up again.
func (e *evidence) crowdedOut(s *orderHistory, c record.Contact, lostOne bool) bool {
	if s.gotOnBoard() || !lostOne && !e.restarted[c.Satellite].touch(s.sent, e.around(c).from) {
		return false
	}
	return e.proofBytes(s.nation, c, s.last.Start) > e.room(s.nation, c)
}

// room is a nation's part of a contact, in bytes.
func (e *evidence) room(nation int, c record.Contact) int64 {
	return e.Charter.PartOf(c.Satellite, nation, c.Start/3600, e.Charter.UplinkBytes(c.End-c.Start))
}

// proofBytes is about the most that the deeds take on which a nation's orders can rest, from a contact
// to some time. A nation that gave and got none has none to send.
func (e *evidence) proofBytes(nation int, c record.Contact, until int64) int64 {
	const deedBytes = 200
	deeds, isParty := 0, false
	for number := c.End / 3600; number <= until/3600; number++ {
		if h := e.hours[satelliteHour{c.Satellite, number}]; h != nil {
			deeds += len(h.deeds)
			isParty = isParty || slices.ContainsFunc(h.deeds, func(d *deed) bool { return d.Giver == nation || d.Receiver == nation })
		}
	}
	return int64(count(isParty) * deeds * deedBytes)
}
