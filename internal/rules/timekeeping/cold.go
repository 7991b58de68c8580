package timekeeping

import "slices"

// After all of a nation's machines have restarted, no replica has a kept clock, and one bad time server could
// expire every order. So the nation asks its stations and its partners before it believes its machines.

// startCold sets the kept clock by the partners, if a majority of all the nations agree that the machines' clocks are ahead.
// They can't put it forward, since that would let them expire orders. It reports whether to go on waiting for them or for
// the stations. A new nation has nothing to lose, and a trial's clock that stands still comes from no time server.
func (k *Keeper) startCold(m Moment, shown span) (waits bool) {
	if !k.cold || m.LedgerS == 0 || m.Speed == 0 {
		return false
	}
	if k.coldToMs == 0 {
		k.coldToMs = m.UptimeMs + askAroundMs
	}
	patient := m.UptimeMs < k.coldToMs
	for _, p := range k.partners {
		if at := p.now(m, p.KeptMs); p.fresh(m) && at.latest < shown.earliest-m.toleranceMs() &&
			!m.behindLedger(at) && k.partnersAt(m, at) > len(k.partners)/2 {
			k.countedFromMs = k.setTo(m, at)
			return false
		}
	}
	anchored := slices.ContainsFunc(k.anchors, func(a Anchor) bool { return a.Boot != 0 })
	if len(k.partners) == 1 {
		return patient && anchored
	}
	mayBeAhead := shown.earliest > m.LedgerS*1000+m.toleranceMs() && k.accordHasReached(m, shown) == 0
	return patient && (anchored || mayBeAhead) && !k.borneOut(m, shown, -1)
}
