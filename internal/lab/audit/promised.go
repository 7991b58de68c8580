package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// A nation may grant on a loan that its lender has debited, a moment before the deed is countersigned. If that never
// happens, the order goes on naming the lender. Only such an order may count on a deed that stayed pending, and it must never be sent up.

// mayCountOn reports whether a grant can have rested on a deed to its nation.
func (s *story) mayCountOn(d *deed) bool {
	return d.arrivedAfter <= s.grantedBy || d.promisedAfter <= s.grantedBy && slices.Contains(s.last.AwaitsLoansFrom, d.Giver)
}

// untrueAwaiting judges what an order says of the loans that it awaits.
func (e *evidence) untrueAwaiting(s *story, l look) string {
	switch awaits := len(l.AwaitsLoansFrom) > 0; {
	case awaits && l.State.Ended() && e.wasSealed(s):
		return "was sent up while it awaited a loan"
	case l.Reason != "loan_unconfirmed":
	case !awaits:
		return "was reported loan_unconfirmed, but names no lender"
	case !e.Run.Shared && !slices.ContainsFunc(l.AwaitsLoansFrom, func(lender int) bool { return e.mayHoldUpLoan(s, lender) }):
		return "was reported loan_unconfirmed, but nothing kept its loans from being countersigned"
	}
	return ""
}

// mayHoldUpLoan reports whether a fault came between a grant and its window, at either party of a loan or at two witnesses.
// One witness is too few, since a grant on a promise has the yes of one more than a quorum.
func (e *evidence) mayHoldUpLoan(s *story, lender int) bool {
	if lender < 0 || lender >= len(e.Charter.Nations) {
		return false
	}
	from, to := s.grantedAfter-time.Second, e.Run.Wall(s.last.Start)
	inTouch := func(nation int) bool { return e.inTouch(lender, nation, from, to) }
	return e.lostLedger[lender] || e.ownTimeWasWrong(s.nation, to) || !inTouch(s.nation) || len(slices.DeleteFunc(e.Charter.Witnesses(lender), inTouch)) >= 2
}

// earmarked is when a third nation may have barred a deed: it was cut off or stopped, or lost its ledger, just as it had an order
// under way that may have needed that hour.
func (e *evidence) earmarked(d *deed) (barred spans) {
	for _, s := range e.stories {
		x := s.firstAnswer()
		if s.nation == d.Giver || s.nation == d.Receiver || !mayNeed(s.request, d) {
			continue
		}
		for _, away := range e.unlinked[s.nation][d.Giver] {
			if s.sent <= away.from+time.Second && (x == nil || x.Answered >= away.from-time.Second) && (away.to != never || !e.lostLedger[s.nation]) {
				barred = append(barred, away)
			}
		}
		for _, l := range e.losses {
			if l.nation == s.nation && e.mayOutliveLedger(s, d.Giver, l) {
				if end := e.releasedInNewLife(l, d.Giver); s.sent < end {
					barred = append(barred, span{s.sent, end})
				}
			}
		}
	}
	return union(barred)
}

// mayOutliveLedger reports whether an order's earmark at a lender may have stood when its nation's disks were copied, or at any time since they were lost.
// An order that was turned away, as a halted nation's are, has none.
func (e *evidence) mayOutliveLedger(s *story, lender int, l loss) bool {
	x := s.firstAnswer()
	if x == nil || x.Order == nil {
		return x == nil && s.sent < e.knewOf(l)
	}
	unheard := e.unlinked[s.nation][lender]
	for _, witness := range e.Charter.Witnesses(lender) {
		unheard = union(unheard, e.unlinked[s.nation][witness], e.unlinked[lender][witness])
	}
	released := unheard.deadline(x.Answered, promised)
	return released == never || s.sent <= l.keptTo && l.keptTo <= released || x.Order.State == record.Queued || len(s.last.AwaitsLoansFrom) > 0
}

// releasedInNewLife is when a nation that lost its ledger must have begun a new life, and told a lender's witnesses.
func (e *evidence) releasedInNewLife(l loss, lender int) time.Duration {
	i := slices.IndexFunc(e.Certificates, func(c record.Certificate) bool {
		return c.NewLife && c.Nation == l.nation && c.Holder == l.nation && c.Seen >= l.from
	})
	if i < 0 {
		return never
	}
	unheard := e.nationUpset[l.nation]
	for _, witness := range slices.DeleteFunc(e.Charter.Witnesses(lender), func(witness int) bool { return witness == l.nation }) {
		unheard = union(unheard, cutBetween(e.Faults, l.nation, witness), e.nationOut[witness])
	}
	return unheard.deadline(e.Certificates[i].Seen, promised)
}

// mayNeed allows an hour before the request's range, for its slew.
func mayNeed(r *record.Request, d *deed) bool {
	return r != nil && (r.Satellite == nil || *r.Satellite == d.Satellite) && r.NotBefore/3600-1 <= d.Hour && (r.NotAfter == 0 || d.Hour <= r.NotAfter/3600)
}
