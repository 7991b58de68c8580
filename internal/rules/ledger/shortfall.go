package ledger

// An order that has no window may borrow for one. A loan is of no use where the nation has the quota already and
// can't prove it, or where the last contact has no room for one more deed. This file finds the rest of the order's range.

import (
	"math"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// Shortfalls returns the parts of its range in which a loan would help its request. There are none unless it is Short.
func (p Placement) Shortfalls(r *Request) (shortfalls []Demand) {
	if !p.Short() {
		return nil
	}
	parts := p.parts(r)
	p.barren = nil
	for _, p.Range = range parts {
		shortfalls = append(shortfalls, Demand{p, r.DurationS, r.Budget()})
	}
	return shortfalls
}

// parts returns the runs that hold the windows which are not barren. Two of them may overlap.
func (p Placement) parts(r *Request) (parts []escrow.Run) {
	for _, starts := range (escrow.Runs{r.starts(p.Range)}).Minus(p.barren) {
		parts = append(parts, escrow.Run{Start: starts.Start, End: starts.End + r.DurationS - 1})
	}
	return parts
}

// starts returns the seconds at which a request's window could open within a run.
func (r *Request) starts(run escrow.Run) escrow.Run {
	return escrow.Run{Start: run.Start, End: run.End - r.DurationS + 1}
}

// Starts returns the seconds at which the demand's window could open.
func (d Demand) Starts() escrow.Run {
	return escrow.Run{Start: d.Range.Start, End: d.Range.End - d.DurationS + 1}
}

// fallShort finishes a placement whose search has failed. passed has the starts of the free windows that it found no room for.
func (l *Ledger) fallShort(ln *lane, r *Request, p Placement, passed []int64, q quota, spent, inVain *effort) Placement {
	p.barren = l.afterFullContacts(ln, r.starts(p.Range))
	if len(passed) == 0 {
		return p
	}
	p.Unproved = true
	var stretch escrow.Run // of starts that have one hour and one last contact
	for _, start := range passed {
		if start < stretch.End {
			continue
		}
		last, until := l.lastContact(ln, start)
		stretch = escrow.Run{Start: ln.opens(last), End: until}.Clip(escrow.Hour(start / escrow.HourS))
		noSeconds := escrow.Run{Start: start, End: start}
		if l.crowded(ln, last, until) || !l.provable(ln, last, until, noSeconds, r.Budget(), l.leastDeedBytes(), inVain) {
			p.barren.Add(stretch)
			continue
		}
		for run := range l.freeRuns(ln, start/escrow.HourS, q, escrow.Run{End: maxTime}) {
			if starts := r.starts(run).Clip(stretch); starts.Len() > 0 {
				p.barren.Add(starts)
			}
		}
	}
	p.Reason = msg.Reason_NO_PASS
	for _, part := range p.parts(r) {
		if _, lack := l.firstFit(ln, r, part, q, spent); (Placement{Reason: lack}).Short() {
			p.Reason = lack
			break
		}
	}
	return p
}

// afterFullContacts returns the starts, within a run, whose last contact has no room for one more command and the smallest deed.
func (l *Ledger) afterFullContacts(ln *lane, starts escrow.Run) (full escrow.Runs) {
	starts.End = min(starts.End, l.hopedEnd(ln))
	fits := func(c Contact, commands int) bool {
		return (commands+1)*ln.commandBytes+l.leastDeedBytes()+envelopeBytes <= l.grantableBytes(ln, c)
	}
	check := func(start int64) int64 {
		last, until := l.lastContact(ln, start)
		stretch := escrow.Run{Start: ln.opens(last), End: until}
		if !fits(last, ln.unconfirmed) && !fits(last, len(ln.serials(stretch, math.MaxInt, booking.unconfirmed))) {
			full.Add(stretch.Clip(starts))
		}
		return until
	}
	// Nearly always, even the shortest contact has room for all that the lane has yet to send.
	shortest := Contact{End: maxTime}
	for _, c := range ln.contacts {
		if c.Start >= starts.End {
			break
		}
		if c.End-c.Start < shortest.End-shortest.Start {
			shortest = c
		}
	}
	for start := starts.Start; start < starts.End && !fits(shortest, ln.unconfirmed); {
		start = check(start)
	}
	return full
}
