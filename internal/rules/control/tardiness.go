package control

// A starved lender still sends heartbeats on time, so its round trip doesn't show that its loans are slow. Its answers do.
// What they show only moves it to a farther ring (distance.go). No order is refused, and no further ask is made, because of it.

import "time"

// tardinessHalfLife lets a lender that nobody asks any more come back into its ring within a minute.
const tardinessHalfLife = 10 * time.Second

// tardiness is by how much a lender's recent answers were later than its link explains.
type tardiness struct{ by, notedAt time.Duration }

func (t tardiness) at(now time.Duration) time.Duration {
	return t.by >> ((now - t.notedAt) / tardinessHalfLife)
}

// note takes the mean with what was known, so that one late answer counts for half, and prompt ones soon undo it.
func (t *tardiness) note(now, overdue time.Duration) { *t = tardiness{(t.at(now) + overdue) / 2, now} }

// overdue is by how much an answer that came now would be late.
func (sent *sentAsk) overdue(s *step) time.Duration {
	return max(s.now-sent.asked-wellBeyond(s.Partners[sent.lender].RoundTrip), 0)
}

// loanTimes returns, by lender, its distance and how late it is likely to answer. An ask that is still open counts too.
func (a *asks) loanTimes(s *step) []time.Duration {
	times := make([]time.Duration, len(a.lenders))
	for _, sent := range a.sent {
		times[sent.lender] = max(times[sent.lender], sent.overdue(s))
	}
	for lender := range times {
		times[lender] = s.distance(lender) + max(times[lender], a.lenders[lender].tardiness.at(s.now))
	}
	return times
}
