package sequence

// ballotTimeoutMs is how long a nation stays in a stalled first ballot. It stays twice as long in the
// second, and so on, so that ballots come to outlast any delay between the nations.
const ballotTimeoutMs = 2000

// A Ballot is one attempt to decide a place.
type Ballot struct {
	Place  uint64
	Number uint32
}

// A Timer tells a driver when to move on from a ballot. To lose it, as in a change of leader, only costs time.
type Timer struct {
	ballot  Ballot
	sinceMs int64
}

// Expired takes what Stalled returns now, and the reading of a monotonic clock.
func (t *Timer) Expired(stalled Ballot, nowMs int64) bool {
	if stalled != t.ballot {
		t.ballot, t.sinceMs = stalled, nowMs
	}
	return stalled != Ballot{} && nowMs-t.sinceMs >= int64(stalled.Number)*ballotTimeoutMs
}
