package bulk

import "time"

const (
	leastWindowBytes, mostWindowBytes = 16 << 10, 4 << 20
	// MostPartBytes bounds what Window.Room returns.
	MostPartBytes = 256 << 10
	// slack is the queue that a transfer may build on a link with no delay of its own. It covers a busy receiver's pauses.
	slack = 200 * time.Millisecond
)

// A Window keeps a link busy without filling its queue. It allows as many bytes in flight as arrived within the last two
// round trips of the idle link, and some slack. So it doubles with each round trip until the link is full, and the queue
// then holds one round trip and the slack, however deep it is. The zero value is ready for use.
type Window struct {
	quickest            time.Duration
	flying, recent      []stretch // by when they left, and when they arrived
	flyingSum, limitSum int
}

type stretch struct {
	bytes int
	at    time.Time
}

// Room returns the size of the part that may leave now, or 0.
func (w *Window) Room() int {
	limit := min(max(w.limitSum, leastWindowBytes), mostWindowBytes)
	if w.flyingSum >= limit {
		return 0
	}
	return min(limit/8, MostPartBytes)
}

// Sent notes that a part has left, or has been asked for.
func (w *Window) Sent(bytes int) {
	w.flying, w.flyingSum = append(w.flying, stretch{bytes, time.Now()}), w.flyingSum+bytes
}

// Arrived notes that the oldest part in flight has crossed, and how large it turned out.
func (w *Window) Arrived(bytes int) {
	now, part := time.Now(), w.flying[0]
	w.flying, w.flyingSum = w.flying[1:], w.flyingSum-part.bytes
	if took := now.Sub(part.at); w.recent == nil || took < w.quickest {
		w.quickest = took
	}
	w.recent, w.limitSum = append(w.recent, stretch{bytes, now}), w.limitSum+bytes
	for ; now.Sub(w.recent[0].at) > 2*w.quickest+slack; w.recent = w.recent[1:] {
		w.limitSum -= w.recent[0].bytes
	}
}
