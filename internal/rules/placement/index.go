// Package placement makes a search for a place cost what its answer needs, and not what its range or the fleet has.
//
// In a crisis nearly every sighting is full, and thousands of orders look through the same ones. An Index remembers which
// seconds were found taken, so that the next order passes them in a few nanoseconds. A Sieve tells the workers that search
// the sky where the nation holds nothing, so that they need not work those sightings out at all.
//
// Both only rule sightings out. What they let through is placed by the ledger, which this package never sees.
package placement

import "accord.example/boreal/internal/rules/escrow"

// A Reading numbers the looks at a replica's ledger and mirror. Later ones are higher.
type Reading uint64

// An Index has the seconds that searches have found to be of no use to them. Some of those may have come free since. So a search
// that must be sure names the reading in which it began, and is told nothing older. The zero value is empty.
type Index struct{ pages map[int]*page }

// A page is what is known of one satellite.
type page struct {
	oldest Reading
	taken  escrow.Runs
}

// MayFit reports whether so many seconds in a row could be vacant within a run, by what has been noted since some reading.
func (x *Index) MayFit(satellite int, run escrow.Run, lengthS int64, since Reading) bool {
	if p := x.pages[satellite]; p != nil && p.oldest >= since {
		for _, taken := range p.taken.Meeting(run) {
			if taken.Start-run.Start >= lengthS {
				return true
			}
			run.Start = taken.End
		}
	}
	return run.Len() >= lengthS
}

// Note records that only some seconds of a run are vacant now. It forgets a page that is too old for the search that has read them.
func (x *Index) Note(satellite int, run escrow.Run, vacant escrow.Runs, since, now Reading) {
	p := x.pages[satellite]
	if p == nil {
		if p = new(page); x.pages == nil {
			x.pages = map[int]*page{}
		}
		x.pages[satellite], p.oldest = p, now
	} else if p.oldest < since {
		p.oldest, p.taken = now, p.taken[:0]
	}
	for _, gap := range vacant.Meeting(run) {
		p.taken.Add(escrow.Run{Start: run.Start, End: gap.Start})
		run.Start = gap.End
	}
	p.taken.Add(run)
}

// Forget drops all that is known of a satellite.
func (x *Index) Forget(satellite int) { delete(x.pages, satellite) }
