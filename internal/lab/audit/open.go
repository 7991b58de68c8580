package audit

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// This file has what the audit lets pass only because a known bug is still open. A check that fails for
// such a reason calls excuse, so the report still tells of it. Whoever fixes a bug deletes its part.

const (
	bugFallenDeed    = 44  // a deed that meets a revocation is debited and never credited
	bugForkedLog     = 45  // a third nation's fork kills transfers between two honest ones
	bugOverspentLoan = 105 // a gift is refused on board because its giver spent a loan that then fell
)

// An Excused is the violations of one check that are put down to one of the README's known issues.
type Excused struct {
	Bug     int    `json:"bug"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (f *Finding) excuse(bug int, format string, args ...any) {
	i := slices.IndexFunc(f.Excused, func(x Excused) bool { return x.Bug == bug })
	if i < 0 {
		i, f.Excused = len(f.Excused), append(f.Excused, Excused{Bug: bug, Example: fmt.Sprintf(format, args...)})
	}
	f.Excused[i].Count++
}

// markFallen finds the deeds of an hour that may credit nobody, by bug 44: those that a ruling
// may not honour, and those that they fund.
func (e *evidence) markFallen(h *hour) {
	fallen := map[record.DeedID]bool{} // a restored nation may use a number again, but in another hour
	for before := -1; before != len(fallen); {
		before = len(fallen)
		for _, d := range slices.Concat(h.deeds, h.stuck) {
			if !d.mayFall && (e.mayBeDishonoured(d) || slices.ContainsFunc(d.FundedBy, func(id record.DeedID) bool { return fallen[id] })) {
				d.mayFall, fallen[d.id()] = true, true
			}
		}
	}
	h.exposed = e.downstream(slices.Concat(h.deeds, h.stuck), func(d *deed) bool { return d.mayFall })
}

// mayBeDishonoured reports whether a ruling that ends a deed's mandate may leave the deed out.
func (e *evidence) mayBeDishonoured(d *deed) bool {
	earliest := e.earliestContinued(d.Giver, d.Mandate, d.Satellite)
	ends := func(m record.Motion) bool {
		return m.Nation == d.Giver && covers(m, d.Satellite) && (m.Mandate > d.Mandate || m.Revokes && m.Mandate >= earliest)
	}
	for _, v := range e.Votes {
		if !ends(v.Motion) || e.voters(v.Revokes, v.Nation, v.Mandate, d.Satellite) < e.Charter.Majority() {
			continue
		}
		seen := slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool {
			return c.Revokes == v.Revokes && c.Nation == v.Nation && c.Mandate == v.Mandate
		})
		// A ruling also names a last hour, about a horizon from its voters' clocks. The record lacks it.
		const wrongClockS = 2 * 3600
		if !seen || e.lostLedger[d.Giver] || d.Hour > (e.Run.Mission(v.Sent)+e.Charter.HorizonS-wrongClockS)/3600 {
			return true
		}
	}
	return slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool { return ends(c.Motion) && d.Number > c.HonoursTo })
}

// exposure returns the bug by which a revocation may have taken quota from under a grant, or 0. For bug 44 its
// owner must have been given a deed for that hour that may fall. For bug 105 it is enough that the giver of
// a deed was, since the satellite may then refuse that deed, and so all that rest on it.
func (e *evidence) exposure(s *story) (bug int) {
	falls := func(d *deed) bool { return d.Receiver == s.nation && d.mayFall }
	for h := range e.hoursOf(s.last.Grant) {
		switch {
		case !h.exposed[s.nation]:
		case slices.ContainsFunc(h.deeds, falls) || slices.ContainsFunc(h.stuck, falls):
			return bugFallenDeed
		default:
			bug = bugOverspentLoan
		}
	}
	return bug
}

// downstream says, by nation, who was given one of some deeds, or anything by a nation that was, and so on.
func (e *evidence) downstream(deeds []*deed, source func(*deed) bool) []bool {
	reached := make([]bool, len(e.Charter.Nations))
	for more := true; more; {
		more = false
		for _, d := range deeds {
			if !reached[d.Receiver] && (reached[d.Giver] || source(d)) {
				reached[d.Receiver], more = true, true
			}
		}
	}
	return reached
}

// markTainted finds the nations whose quota in an hour may have been given twice, by a nation whose
// disks were all rolled back (bugs 45, 49 and 71). All others are judged as ever.
func (e *evidence) markTainted(h *hour, deeds []*deed) {
	all := slices.Clone(deeds)
	for _, d := range deeds {
		for _, other := range d.otherReceivers {
			all = append(all, &deed{Deed: other})
		}
		for _, id := range d.FundedBy {
			if e.mayBeForked(id) { // no list may have it
				all = append(all, &deed{Deed: &record.Deed{Giver: id.Giver, Mandate: id.Mandate, Number: id.Number, Receiver: d.Giver}})
			}
		}
	}
	h.tainted = e.downstream(all, func(d *deed) bool { return e.mayBeForked(d.id()) })
}

// tainted reports whether a grant may rest on quota that was given twice.
func (e *evidence) tainted(s *story) bool {
	for h := range e.hoursOf(s.last.Grant) {
		if h.tainted[s.nation] {
			return true
		}
	}
	return false
}

// restsOnLostLedger reports whether a deed, or an earlier one of its giver for that hour, is
// funded by a deed that may be forked, through however many hands. The receiver may hold the
// other side of the fork, which is bug 45.
func (e *evidence) restsOnLostLedger(d *deed) bool {
	h := e.hours[satelliteHour{d.Satellite, d.Hour}]
	seen := map[*deed]bool{}
	var rests func(*deed) bool
	rests = func(last *deed) bool {
		return slices.ContainsFunc(slices.Concat(h.deeds, h.stuck), func(d *deed) bool {
			if d.Giver != last.Giver || d.Number > last.Number || seen[d] {
				return false
			}
			seen[d] = true
			return slices.ContainsFunc(d.FundedBy, func(id record.DeedID) bool {
				credit := e.named(id)
				return e.mayBeForked(id) || credit != nil && rests(credit)
			})
		})
	}
	return rests(d)
}

// mayBeForked reports whether a giver may have signed two deeds with this number,
// because it came back with disks that may not have known of the first.
func (e *evidence) mayBeForked(id record.DeedID) bool {
	const toSave = time.Second // a follower's disk may be behind its leader's pulse
	return slices.ContainsFunc(e.losses, func(l loss) bool {
		kept := func(p *record.Pulse) bool { return p.LastDeed >= id.Number && p.Answered+toSave <= l.keptTo }
		return l.nation == id.Giver && !slices.ContainsFunc(e.pulses[l.nation], kept)
	})
}
