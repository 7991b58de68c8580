package timekeeping

// A replica that has just thawed has seen no time pass. The first sign of the freeze is some clock of the nation's
// that is suddenly ahead. One clock proves nothing, so it only holds decisions until most stations have answered afresh.

const (
	// holdForMs is the longest that such a hold lasts.
	holdForMs = 1000
	// holdEveryMs is the least time between two, so that a thief of one key can't stall the nation.
	holdEveryMs = 30_000
)

// A Source is one of the nation's replicas, or one of its stations by the charter's number.
type Source struct {
	Station bool
	Index   int
}

// A thawWatch is what a keeper remembers of such signs.
type thawWatch struct {
	ahead  map[Source]bool // as last seen. A clock that stays ahead is no news
	heldMs int64           // the uptime at which the last hold began, or 0
}

// Glimpse takes a clock that came with some other message. It may have been long on its way, so it counts only if it is ahead.
func (k *Keeper) Glimpse(m Moment, from Source, clockMs int64) {
	ahead := clockMs > k.Latest(m)+m.toleranceMs()
	if ahead && !k.thaw.ahead[from] {
		k.suspectThaw(m)
	}
	k.thaw.ahead[from] = ahead
}

// Latest returns the later of the replica's two clocks, which is what its siblings should glimpse.
func (k *Keeper) Latest(m Moment) int64 { return max(m.ClockMs, k.Read(m).KeptMs) }

// suspectThaw begins a hold, unless too few stations have answered lately to end one.
func (k *Keeper) suspectThaw(m Moment) {
	if k.state == set && k.HeardStations(m, -1) && (k.thaw.heldMs == 0 || m.UptimeMs >= k.thaw.heldMs+holdEveryMs) {
		k.thaw.heldMs = m.UptimeMs
	}
}

// AwaitsStations reports whether decisions are on hold for the stations' answers.
func (k *Keeper) AwaitsStations(m Moment) bool {
	return k.thaw.heldMs != 0 && m.UptimeMs < k.thaw.heldMs+holdForMs && m.Speed > 0 && !k.HeardStations(m, k.thaw.heldMs-1)
}
