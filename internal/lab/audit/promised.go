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

// mayHoldUpLoan reports whether a fault came between a grant and its window, at either party of a loan or at a witness.
func (e *evidence) mayHoldUpLoan(s *story, lender int) bool {
	from, to := s.grantedAfter-time.Second, e.Run.Wall(s.last.Start)
	return lender >= 0 && lender < len(e.Charter.Nations) && (e.lostLedger[lender] || e.ownTimeWasWrong(s.nation, to) ||
		slices.ContainsFunc(append(e.Charter.Witnesses(lender), s.nation), func(nation int) bool { return !e.inTouch(lender, nation, from, to) }))
}

// earmarked is when a third nation may have barred a deed: it was cut off or stopped just as it had an order under way that may have needed that hour.
// One that has lost its ledger releases nothing until its new life.
func (e *evidence) earmarked(d *deed) (barred spans) {
	for _, s := range e.stories {
		x := s.firstAnswer()
		if s.nation == d.Giver || s.nation == d.Receiver || !mayNeed(s.request, d) {
			continue
		}
		if e.lostLedger[s.nation] {
			barred = append(barred, span{s.sent, never})
		}
		for _, away := range e.unlinked[s.nation][d.Giver] {
			if s.sent <= away.from+time.Second && (x == nil || x.Answered >= away.from-time.Second) {
				barred = append(barred, away)
			}
		}
	}
	return union(barred)
}

// mayNeed allows an hour before the request's range, for its slew.
func mayNeed(r *record.Request, d *deed) bool {
	return r != nil && (r.Satellite == nil || *r.Satellite == d.Satellite) && r.NotBefore/3600-1 <= d.Hour && (r.NotAfter == 0 || d.Hour <= r.NotAfter/3600)
}
