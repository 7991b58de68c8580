package feed

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/ledger"
)

// A timetable is one notice, but checking it against the orbits costs far more than a deed does.
// This shows one cause of late returns among many nations. Only the drill `world` shows the lateness itself.
func TestAReturnAmongManyNationsTakesClaimsBeforeTimetables(t *testing.T) {
	if knownbug.Open(t, 1570, `all the timetables go before the claims`) {
		return
	}
	const partners = 35
	w, now := newRightOfWay(), time.Now()
	w.claim(now)
	for range partners {
		if !w.admits(now, now.Add(-72*time.Hour), ledger.ScheduleHours) {
			return
		}
	}
	t.Error("all the timetables go before the claims")
}
