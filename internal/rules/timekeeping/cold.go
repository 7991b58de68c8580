package timekeeping

import "cmp"

// After all of a nation's machines have restarted, no replica has a kept clock, and one bad time server could
// expire every order. So the nation asks its stations and its partners before it believes its machines.

// stationsForMs is how long a cold start waits for stations that may know the time. It could grant little without them.
const stationsForMs = 30_000

// A replica without a time asks for it several times a second. Beyond pausedAfterMs, a gap is its own pause, and so nobody's silence.
const pausedAfterMs = 1000

// foundingMs is how long after the charter's start a new ledger still asks nobody for the time.
const foundingMs = 600_000

// A coldStart is the state of a replica that has had no time since it started.
type coldStart struct {
	sinceMs  int64  // the uptime at which it began to wait, plus its pauses since, or 0
	askedMs  int64  // the uptime at which it was last asked for the time
	hadTime  bool   // in an earlier process. Its ledger may not show that until its log has been replayed
	restarts []bool // by station: it has answered, but has restarted too
}

// startCold sets the kept clock by the partners, if a majority of all the nations agree that the machines' clocks are ahead.
// They can't put it forward, since that would let them expire orders. It reports whether to go on waiting for them or for
// the stations. A trial's clock that stands still comes from no time server.
func (k *Keeper) startCold(m Moment, shown span) (waits bool) {
	if k.cold == nil || m.Speed == 0 {
		return false
	}
	// At the Accord's founding nobody has a time to tell. A ledger that is founded later may be about to read a lost one's copy.
	if m.LedgerS == 0 && !k.cold.hadTime && shown.earliest <= m.CharterS*1000+foundingMs {
		return false
	}
	if gapMs := m.UptimeMs - k.cold.askedMs; k.cold.sinceMs != 0 && gapMs > pausedAfterMs {
		k.cold.sinceMs += gapMs - pausedAfterMs
	}
	k.cold.sinceMs, k.cold.askedMs = cmp.Or(k.cold.sinceMs, m.UptimeMs), m.UptimeMs
	for _, p := range k.partners {
		at := p.now(m, p.KeptMs)
		if p.fresh(m) && at.latest < shown.earliest-m.toleranceMs() && !m.behindLedger(at) && k.partnersAt(m, at) > len(k.partners)/2 {
			k.countAfresh(k.setTo(m, at))
			return false
		}
	}
	if len(k.partners) > 1 && k.borneOut(m, shown, -1) { // but only the stations can show that no time was lost
		return k.stationsMayTell(m) && m.UptimeMs < k.cold.sinceMs+askAroundMs
	}
	if k.stationsMayTell(m) {
		return m.UptimeMs < k.cold.sinceMs+stationsForMs
	}
	mayBeAhead := shown.earliest > m.LedgerS*1000+m.toleranceMs() && k.accordHasReached(m, shown) == 0
	return len(k.partners) > 1 && mayBeAhead && m.UptimeMs < k.cold.sinceMs+askAroundMs
}

// stationsMayTell reports whether most stations may have stayed up, and some of those have yet to answer.
func (k *Keeper) stationsMayTell(m Moment) bool {
	anchored, unheard := 0, false
	for i, a := range k.anchors {
		if a.Boot != 0 && !k.cold.restarts[i] {
			anchored, unheard = anchored+1, unheard || !k.stations[i].fresh(m)
		}
	}
	return unheard && anchored > len(k.anchors)/2
}
