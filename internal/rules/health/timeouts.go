package health

import "time"

// The timeouts of links between processes. None decides whether an answer is right, only how soon it is given.
const (
	// TickEvery is how often a Detector must be ticked. A gap above PauseAfter is a pause of this process.
	TickEvery  = 100 * time.Millisecond
	PauseAfter = 400 * time.Millisecond

	// PartnerBeat and StationBeat are the times between heartbeats.
	PartnerBeat = 250 * time.Millisecond
	StationBeat = 500 * time.Millisecond
	// jitter is how late a heartbeat may be on an ordinary link.
	jitter = 200 * time.Millisecond
	// LongestRest is the most time between heartbeats on a line to a partner's station, while that partner vouches for it.
	LongestRest = 10 * time.Second

	// DownAfter is the silence after which a peer on an ordinary link is Down. It leaves
	// time for a tick and a commit, so that a desk is answered within 2 s of a cut.
	DownAfter = 1600 * time.Millisecond
	// RedialWithin is the time to call every peer anew after a long pause, on a machine that is still slow.
	RedialWithin = 3 * time.Second
	// UnknownAtMost bounds the wait for a peer that is expected: after a start, during its election, or while a detour is made.
	UnknownAtMost = 5 * time.Second

	// LongestRoundTrip is the slowest link that is allowed for. A peer gains no more time by answering later.
	LongestRoundTrip = 6 * time.Second
	// HangUpAfter is the silence that ends a connection. It is long, because a queue on a thin link
	// looks like a cut, and new handshakes would only lengthen the queue.
	HangUpAfter = 30 * time.Second
)

// CallTimeout is how long to wait for an answer that takes one round trip and a commit.
func CallTimeout(roundTrip time.Duration) time.Duration {
	return time.Second + 2*min(roundTrip, LongestRoundTrip)
}

// Rest is the time between heartbeats on a line that rests, at a speed of the mission clock. It is a whole number of beats,
// and at most a mission minute, so that a broken path costs no more of a contact in a sped-up trial.
func Rest(speed float64) time.Duration {
	minute := time.Duration(float64(time.Minute) / max(speed, 1))
	return min(max(minute.Truncate(StationBeat), StationBeat), LongestRest)
}

// suspectAfter is the silence after which a peer is no longer Up: two heartbeats are missing.
func suspectAfter(beat, roundTrip time.Duration) time.Duration {
	return max(2*beat+jitter, roundTrip)
}

func downAfter(roundTrip time.Duration) time.Duration { return max(DownAfter, 2*roundTrip) }
