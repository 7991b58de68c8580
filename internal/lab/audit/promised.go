package audit

import "accord.example/boreal/internal/lab/record"

// mayCountOn reports whether a grant can have rested on a deed to its nation. A lender's promise of it is not enough.
func (s *story) mayCountOn(d *deed) bool { return d.arrivedAfter <= s.grantedBy }

// untrueAwaiting wants no order to await a loan. Only an earlier release may have answered so, and the loan must then have come.
func (e *evidence) untrueAwaiting(s *story, l look) string {
	unsealed := l.State == record.Accepted || l.State == record.Held
	if l.Reason == "loan_unconfirmed" || len(l.AwaitsLoansFrom) > 0 && (!unsealed || s.sent >= e.Run.Upgraded) {
		return "was granted before its loan counted"
	}
	return ""
}
