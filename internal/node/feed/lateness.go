package feed

import (
	"time"

	"accord.example/boreal/internal/world/msg"
)

// clockStepFades is about how long lateness takes to get used to a clock that has been set back.
const clockStepFades = time.Minute

// lateness works out when the owner wrote the newest heartbeat that we have taken in. On a starved replica or a full
// link, heartbeats queue behind entries, and go on arriving at the usual rate while each is many seconds old.
//
// The owner's clock may be wrong, so a heartbeat's date doesn't give its age. It is compared with the quickest of late instead.
type lateness struct {
	quickest  time.Duration // from the owner's date to ours: the crossing, and the difference of the clocks
	heardAt   time.Time
	writtenAt time.Time     // by our clock, plus one crossing
	rest      time.Duration // that the owner said it might take after it
}

func (l *lateness) heard(now, dated time.Time) {
	took := now.Sub(dated)
	if l.heardAt.IsZero() {
		l.quickest = took
	}
	faded := min(now.Sub(l.heardAt).Seconds()/clockStepFades.Seconds(), 1)
	l.quickest = min(took, l.quickest+time.Duration(faded*float64(took-l.quickest)))
	l.heardAt, l.writtenAt = now, now.Add(l.quickest-took)
}

// recent reports whether our copy has all that the owner had written a moment ago.
func (t *track) recent(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now.Before(t.lateness.writtenAt.Add(silence + detourAfter + t.lateness.rest))
}

// AuthorityAge is how long ago a partner's authority log last had nothing that the leader lacks, given the round trip to that partner.
func (f *Feed) AuthorityAge(nation int, roundTrip time.Duration) time.Duration {
	t := &f.tracks[nation][msg.Log_AUTHORITY]
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(time.Since(t.wholeAt.Add(-roundTrip)), time.Hour)
}

// onTime is recent for a partner's claims, and allows for a link that has only become longer. Looking that up takes a while, so it comes last.
func (f *Feed) onTime(nation int, now time.Time) bool {
	claims := &f.tracks[nation][msg.Log_CLAIMS]
	return claims.recent(now) || claims.recent(now.Add(-f.config.RoundTrip(nation)/2))
}
