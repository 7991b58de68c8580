package timekeeping

import "slices"

// A nation can't tell by itself whether its machines were frozen, or their clocks have leapt. Its stations
// can, even during a cut, since they are elsewhere and their uptimes ran on. Their clocks would not
// do, since the nation sets those. So each replica ties every station's uptime to its kept clock,
// while it has no reason to doubt that, and can then read the time from the station.

// A Count is what a station says of its uptime.
type Count struct {
	Boot     uint64 // names the run of its process
	SteadyMs int64  // as in Moment
	Speed    float64
}

// An Anchor turns the counts of one boot of a station into the nation's time. The zero value fits no boot.
type Anchor struct {
	Boot     uint64
	OffsetMs int64
	// Stale says that the kept clock has since been set on another word, so the nation may have signed later times than this gives.
	Stale bool `json:",omitempty"`
}

// Anchors returns the anchor of each of the nation's stations. They stay good if the replica's machine restarts.
func (k *Keeper) Anchors() []Anchor { return slices.Clone(k.anchors) }

// ResumeAnchors takes up those of an earlier process. It must come before any other call.
func (k *Keeper) ResumeAnchors(era uint64, anchors []Anchor) {
	k.era, k.cold.hadTime = era, true
	copy(k.anchors, anchors)
}

// ChangeStations follows a change of the nation's stations. For each that it now has, former gives its place among the old ones, or -1.
func (k *Keeper) ChangeStations(former []int) {
	k.stations, k.anchors = reordered(k.stations, former), reordered(k.anchors, former)
	if k.cold != nil {
		k.cold.restarts = reordered(k.cold.restarts, former)
	}
}

func reordered[T any](old []T, former []int) []T {
	now := make([]T, len(former))
	for i, was := range former {
		if was >= 0 {
			now[i] = old[was]
		}
	}
	return now
}

func (k *Keeper) dropAnchors() {
	clear(k.anchors)
	clear(k.stations)
}

// HearStation takes a count of the nation's i-th station, which took so much wall time to fetch.
func (k *Keeper) HearStation(m Moment, i int, c Count, tookMs int64) {
	if k.cold != nil && c.Boot != 0 {
		k.cold.restarts[i] = c.Boot != k.anchors[i].Boot
	}
	// A trial's processes don't all learn of a new speed, or of a step of a clock that stands still, at once.
	if c.Boot == 0 || c.SteadyMs < 0 || c.SteadyMs > lastMs || c.Speed != m.Speed || m.Speed == 0 {
		return
	}
	wayMs := int64(float64(tookMs) * m.Speed)
	if wayMs > m.toleranceMs()/4 {
		return
	}
	k.Tell(m) // so that a leap is known before any anchor is made
	anchor, own := &k.anchors[i], instant(m.SteadyMs+k.offsetMs)
	fit := Anchor{Boot: c.Boot, OffsetMs: own.earliest - c.SteadyMs - wayMs/2}
	// A station that is well ahead keeps its anchor, since it is this replica that may have lost time.
	leadMs := anchor.OffsetMs - fit.OffsetMs
	strayed := anchor.Boot != c.Boot || leadMs <= m.toleranceMs() && (anchor.Stale || max(leadMs, -leadMs) > m.toleranceMs()/3)
	if strayed && k.state == set && (m.agree(own, instant(m.ClockMs)) || k.stationsBearOut(m, own, max(k.leaptMs, k.leadSinceMs))) {
		*anchor = fit
	}
	if last := k.stations[i]; anchor.Boot == c.Boot && !strayed && leadMs > m.toleranceMs() && (!last.fresh(m) || m.agree(last.now(m, last.KeptMs), own)) {
		k.suspectThaw(m)
	}
	if k.stations[i] = (heard{}); anchor.Boot == c.Boot {
		k.stations[i] = heard{Reading{KeptMs: c.SteadyMs + anchor.OffsetMs, Speed: c.Speed}, m.UptimeMs, tookMs, m.UptimeMs + partnerFreshMs}
	}
}

// WantsStations reports whether all the stations should be asked now, and not one at a time.
func (k *Keeper) WantsStations(m Moment) bool {
	own := instant(m.SteadyMs + k.offsetMs)
	ahead := func(s heard) bool { return s.fresh(m) && !m.agree(s.now(m, s.KeptMs), own) }
	return m.Speed > 0 && (slices.ContainsFunc(k.stations, ahead) || !k.stationsBearOut(m, own, max(k.leaptMs, k.leadSinceMs)))
}

// HeardStations reports whether most of the nation's stations have shown any time, when asked since some uptime.
func (k *Keeper) HeardStations(m Moment, sinceMs int64) bool {
	return k.stationsBearOut(m, span{0, lastMs}, sinceMs)
}

// stationsBearOut reports whether most of the nation's stations have shown a time, when asked since some uptime.
func (k *Keeper) stationsBearOut(m Moment, now span, sinceMs int64) bool {
	agreeing := 0
	for _, s := range k.stations {
		if s.askedAfter(m, sinceMs) && m.agree(s.now(m, s.KeptMs), now) {
			agreeing++
		}
	}
	return agreeing > len(k.stations)/2
}

// stationsTime returns a time later than afterMs on which most of the nation's stations agree, if there is one.
// A nation's only station can't put it beyond its machines' clocks, or one stolen key could expire every order.
func (k *Keeper) stationsTime(m Moment, afterMs int64, shown span) (span, bool) {
	for _, s := range k.stations {
		at := s.now(m, s.KeptMs)
		if s.fresh(m) && at.earliest > afterMs && !m.behindLedger(at) && k.stationsBearOut(m, at, -1) &&
			(len(k.stations) > 1 || at.earliest <= shown.latest+m.toleranceMs()) {
			return at, true
		}
	}
	return span{}, false
}

// followStations sets the kept clock by the stations, if it has no time or has lost some. It reports whether it
// has done so lately: siblings that were frozen too must not pull it back before they have heard the same.
func (k *Keeper) followStations(m Moment, shown span, kept []span) bool {
	var afterMs int64
	if k.state == set {
		afterMs = m.SteadyMs + k.offsetMs + m.toleranceMs()
	}
	if at, ok := k.stationsTime(m, afterMs, shown); ok {
		k.followedToMs = m.UptimeMs + askAroundMs
		measured, ms := k.stationsHaveMeasured(m, at, shown), k.keep(m, at)
		k.offsetMs = max(ms, at.earliest) - m.SteadyMs // a machine's clock that is a little behind must lose no time
		switch {
		case slices.ContainsFunc(kept, func(s span) bool { return m.agree(s, at) }):
		case measured: // to the ledger it is still a leap, so that an administrator can undo it
			k.countedFromMs = max(k.countedFromMs, ms)
		default:
			k.countAfresh(ms)
		}
	}
	return k.state == set && m.UptimeMs < k.followedToMs
}

// stationsHaveMeasured reports whether the stations' time is sure to be no earlier than any that satellites have counted on from.
// It is not if the machines' clocks are later, since the stations may then have lost time too.
func (k *Keeper) stationsHaveMeasured(m Moment, at, shown span) bool {
	for i, s := range k.stations {
		if k.state != set && s.fresh(m) && k.anchors[i].Stale {
			return false
		}
	}
	return shown.earliest <= at.latest+m.toleranceMs()
}
