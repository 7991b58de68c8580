package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// revocationsHold wants a majority behind every change of mandate, and no grant
// under a mandate whose nation has shown that it is revoked, or has been in touch
// for 10 s with one that has.
func revocationsHold(e *evidence, f *Finding) {
	if !e.Run.Shared {
		e.requireMajorities(f)
	}
	for _, c := range e.Certificates {
		if !c.Revokes || e.lostLedger[c.Nation] {
			continue
		}
		knew := e.knownToItsNation(c)
		for _, s := range e.histories {
			if s.nation == c.Nation && s.granted() && s.last.Mandate == c.Mandate && covers(c.Motion, s.last.Satellite) && s.grantedAfter > knew {
				f.violate("%v was granted under a mandate that its nation could know was revoked from %s on", e.tell(s), moment(knew))
				break
			}
		}
	}
}

func (e *evidence) requireMajorities(f *Finding) {
	for _, c := range e.Certificates {
		f.Judged++
		if min(len(c.Voters), e.voters(c.Revokes, c.Nation, c.Mandate)) < e.majority(c.Revokes, c.Nation, c.Mandate) {
			f.violate("nation %d calls %+v carried by %v, but %d nations were told to vote for it",
				c.Holder, c.Motion, c.Voters, e.voters(c.Revokes, c.Nation, c.Mandate))
		}
	}
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if revokes := entry.Event == onboard.MandateRevoked; revokes || entry.Event == onboard.MandateGranted {
			f.Judged++
			if m := (record.Motion{Revokes: revokes, Nation: entry.Nation, Mandate: entry.Mandate}); !e.mayCarry(revokes, m.Nation, m.Mandate) {
				f.violate("satellite %d took %+v at %s without a majority", entry.Satellite, m, moment(e.logged(entry)))
			}
		}
	}
}

// mayBeDishonoured reports whether some ruling may have ended a deed's mandate without honouring
// the deed. A ruling honours those up to its cut, for the hours that its voters could order in.
func (e *evidence) mayBeDishonoured(d *deed) bool {
	ends := func(m record.Motion) bool {
		return m.Nation == d.Giver && covers(m, d.Satellite) && (m.Mandate > d.Mandate || m.Revokes && m.Mandate == d.Mandate)
	}
	for _, v := range e.Votes {
		if !ends(v.Motion) || !e.mayCarry(v.Revokes, v.Nation, v.Mandate) {
			continue
		}
		seen := slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool {
			return c.Revokes == v.Revokes && c.Nation == v.Nation && c.Mandate == v.Mandate
		})
		// A giver that lost its ledger before the vote may have lost the log that would have shown voters the deed.
		unlogged := slices.ContainsFunc(e.losses, func(l loss) bool { return l.nation == d.Giver && l.from <= v.Sent })
		if !seen || unlogged || d.Hour > e.Run.Mission(v.Sent)/3600+e.Charter.HorizonS/3600-2 {
			return true
		}
	}
	return slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool { return ends(c.Motion) && d.Number > c.HonoursTo })
}

// barred reports whether a nation may have gone without a mandate on a satellite, as far as it
// knew, at some time between two others.
func (e *evidence) barred(nation, satellite int, from, to time.Duration) bool {
	return slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
		reinstates := func(c record.Certificate) bool {
			return !c.Revokes && c.Nation == nation && c.Mandate > v.Mandate && covers(c.Motion, satellite) && e.knownToItsNation(c) < from
		}
		return v.Revokes && v.Nation == nation && v.Sent < to && covers(v.Motion, satellite) && !slices.ContainsFunc(e.Certificates, reinstates)
	})
}

// knownToItsNation is when the nation that a certificate is about must have had it.
func (e *evidence) knownToItsNation(c record.Certificate) time.Duration {
	if c.Holder == c.Nation {
		return c.Seen
	}
	return e.apart[c.Holder][c.Nation].deadline(c.Seen, promised)
}
