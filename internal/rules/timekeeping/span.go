package timekeeping

import (
	"cmp"
	"slices"
)

// A span is what a clock may show now, in milliseconds of mission time.
type span struct{ earliest, latest int64 }

func instant(ms int64) span { return span{ms, ms} }

// from returns the part of a span from a time on, or all of it if that time is outside.
func (s span) from(ms int64) span {
	if s.earliest < ms && ms <= s.latest {
		s.earliest = ms
	}
	return s
}

func byEarliest(a, b span) int { return cmp.Compare(a.earliest, b.earliest) }
func byLatest(a, b span) int   { return cmp.Compare(a.latest, b.latest) }

// heard is a reading, with the uptimes at which it came and at which it stops counting.
type heard struct {
	Reading
	cameMs, tookMs, staleMs int64
}

func (h heard) fresh(m Moment) bool { return m.UptimeMs < h.staleMs }

// now carries one of the reading's clocks forward. It was read at some moment between the question
// and the answer, so a slow reading counts like any other, but says less.
func (h heard) now(m Moment, ms int64) span {
	sinceMs := m.UptimeMs - h.cameMs
	return span{ms + int64(h.Speed*float64(sinceMs)), ms + int64(h.Speed*float64(sinceMs+h.tookMs))}
}

// vote returns a span that holds the true time, if only a minority of all the clocks is wrong. It
// begins at the latest time that a majority has surely reached. A ledger goes by that, since late is
// safer than early. Fewer clocks than a majority must all be allowed for.
//
// The clocks agree if only the slowness of their readings keeps the span's ends apart.
func vote(m Moment, clocks []span, majority int) (_ span, agreed bool) {
	clocks = append(make([]span, 0, 5), clocks...)
	majority = min(majority, len(clocks))
	low, high := len(clocks)-majority, majority-1
	slices.SortFunc(clocks, byEarliest)
	earliest, lateAtLeast := clocks[low].earliest, clocks[high].earliest
	slices.SortFunc(clocks, byLatest)
	latest, earlyAtMost := clocks[high].latest, clocks[low].latest
	return span{earliest, latest}, lateAtLeast <= earlyAtMost+m.toleranceMs()
}
