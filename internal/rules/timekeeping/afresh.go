package timekeeping

// A freeze keeps what a replica has heard from growing old. So after anything that may have been one,
// only answers to later questions count.

func (h heard) askedAfter(m Moment, sinceMs int64) bool {
	return h.fresh(m) && h.cameMs-h.tookMs > sinceMs
}

// PartnersTime returns the latest time that a partner may go by, if it has been asked since some uptime.
func (k *Keeper) PartnersTime(m Moment, nation int, sinceMs int64) (latestS int64, known bool) {
	p := k.partners[nation]
	return p.now(m, p.KeptMs).latest / 1000, p.askedAfter(m, sinceMs)
}

// borneOut reports whether a majority of the nations, with this one, have said since some uptime that they go by a time.
func (k *Keeper) borneOut(m Moment, now span, sinceMs int64) bool {
	nations := 1
	for _, p := range k.partners {
		if p.askedAfter(m, sinceMs) && m.agree(p.now(m, p.KeptMs), now) {
			nations++
		}
	}
	return nations > len(k.partners)/2
}

// leapIsRefuted reports whether most of the nation's machines or stations, or most nations, have kept to a time since this machine's clock left it.
func (k *Keeper) leapIsRefuted(m Moment, now span) bool {
	machines := 0
	for _, s := range k.siblings {
		if s.askedAfter(m, k.leaptMs) && m.agree(s.now(m, s.ClockMs), now) {
			machines++
		}
	}
	return machines > len(k.siblings)/2 || k.borneOut(m, now, k.leaptMs) || k.stationsBearOut(m, now, k.leaptMs)
}
