package audit

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// revocationsHold wants a majority behind every change of mandate, over two thirds behind a new one, and no grant
// under a mandate whose nation has shown that it is revoked, or has been in touch
// for 10 s with one that has. Nor may a deed count that no quorum of witnesses should have signed.
func revocationsHold(e *evidence, f *Finding) {
	if !e.Run.Shared {
		e.requireMajorities(f)
	}
	for _, d := range e.sortedDeeds() {
		if !d.pending && e.madeTooLate(d) {
			f.violate("%s counts, though it was made when too many witnesses knew that its mandate was revoked", e.deedName(d.Deed))
		}
	}
	for _, c := range e.Certificates {
		if !c.Revokes || e.lostLedger[c.Nation] {
			continue
		}
		knew := c.Seen
		if c.Holder != c.Nation {
			knew = e.apart[c.Holder][c.Nation].deadline(c.Seen, promised)
		}
		for _, s := range e.stories {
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
		if nations := len(e.Charter.Nations); c.Follows > 0 && nations >= 4 && 3*len(c.Signers) <= 2*nations {
			f.violate("nation %d calls %+v carried, though only %v have signed it", c.Holder, c.Motion, c.Signers)
		}
		if min(max(len(c.Voters), len(c.Signers)), e.voters(c.Revokes, c.Nation, c.Mandate)) < e.Charter.Majority() {
			f.violate("nation %d calls %+v carried by %v, but %d nations were told to vote for it",
				c.Holder, c.Motion, c.Voters, e.voters(c.Revokes, c.Nation, c.Mandate))
		}
	}
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if revokes := entry.Event == onboard.MandateRevoked; revokes || entry.Event == onboard.MandateGranted {
			f.Judged++
			if m := (record.Motion{Revokes: revokes, Nation: entry.Nation, Mandate: entry.Mandate}); e.voters(revokes, m.Nation, m.Mandate) < e.Charter.Majority() {
				f.violate("satellite %d took %+v at %s without a majority", entry.Satellite, m, moment(e.logged(entry)))
			}
		}
	}
}
