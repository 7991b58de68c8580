package feed

import (
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// Progress is how this replica stands with one of a partner's logs.
type Progress struct {
	Position uint64
	// AsOf is the last time, by the owner's clock, at which we had the whole log. It is zero until
	// the owner has said so to this process.
	AsOf time.Time
	// Reachable says that news is coming in. Direct says that it comes from the
	// owner itself; otherwise Via is the nation that relays it.
	Reachable, Direct bool
	Via               int
}

// A Partner is what this replica hears of another nation. Only the leader hears
// Authority; on other replicas just its Position moves.
type Partner struct {
	Authority, Claims Progress
	Orders            int64 // in the mirror
}

// Partner says how fresh our view of a nation is. For our own nation it gives
// only the positions.
func (f *Feed) Partner(nation int) Partner {
	progress := func(kind msg.Log) Progress {
		log := chain.Log{Nation: nation, Kind: kind}
		p := f.track(log).progress(time.Now())
		if kind == msg.Log_CLAIMS {
			p = f.track(log).assured(time.Now())
		}
		p.Position = f.end(log)
		return p
	}
	p := Partner{Authority: progress(msg.Log_AUTHORITY)}
	if nation == f.self.Nation {
		p.Claims = progress(msg.Log_CLAIMS)
	} else if f.WithMirror(func(m *mirror.Mirror) { p.Claims, p.Orders = progress(msg.Log_CLAIMS), m.Counts(nation).Total() }) != nil {
		return Partner{Authority: p.Authority}
	}
	return p
}

// Hears reports whether news of a partner's claims is coming in, and was up to date lately. A
// partner whose backlog is still crossing is not heard. Unlike Partner, it reads no store.
func (f *Feed) Hears(nation int) bool {
	claims := f.tracks[nation][msg.Log_CLAIMS].assured(time.Now())
	return claims.Reachable && time.Since(claims.AsOf) < staleAfter
}

// Behind returns the partners whose authority logs the leader can't take for read to their ends. It reads no store.
func (f *Feed) Behind() (partners []int32) {
	now := time.Now()
	for nation := range f.tracks {
		authority := &f.tracks[nation][msg.Log_AUTHORITY]
		news := authority.progress(now)
		current := authority.caughtUp(now) || news.Reachable && now.Sub(news.AsOf) < staleAfter && !authority.inBacklog(now)
		if nation != f.self.Nation && !current {
			partners = append(partners, int32(nation))
		}
	}
	return partners
}

// AllPartners is Behind for a leader that can take no log for read.
func (f *Feed) AllPartners() (partners []int32) {
	for _, nation := range f.partners() {
		partners = append(partners, int32(nation))
	}
	return partners
}

// direct reports whether a partner's claims are coming in from the partner itself. It reads no store.
func (f *Feed) direct(nation int) bool { return f.tracks[nation][msg.Log_CLAIMS].direct(time.Now()) }

// Freshness says whether the mirror shows what a nation has free. It is Up while news comes in, by any route, and we have caught
// up with it. It is Unknown while a backlog is crossing, news comes late, or this replica's own disk holds the mirror back. It reads no store.
func (f *Feed) Freshness(nation int) health.State {
	now, claims := time.Now(), &f.tracks[nation][msg.Log_CLAIMS]
	switch news := claims.assured(now); {
	case nation == f.self.Nation:
		return health.Up
	case f.keeper.damaged.Load() || f.keeper.stall.lags() || f.tracks[nation][msg.Log_AUTHORITY].inBacklog(now):
		return health.Unknown
	case claims.caughtUp(now) && f.onTime(nation, now) || !news.Direct && f.Hears(nation):
		return health.Up
	case news.Reachable || !f.Filled(nation) || claims.drewLately(now):
		return health.Unknown
	}
	return health.Down
}

// Filled reports whether the mirror has caught up with a partner's claims since this
// process started or the mirror was replaced: with the partner itself, or failing
// that with all that the nation's replicas have. Until then it may lack claims that
// it once showed. Ask within WithMirror, before reading. It reads no store.
func (f *Feed) Filled(nation int) bool { return f.tracks[nation][msg.Log_CLAIMS].isFilled() }

// Unusable reports whether the mirror is of no use for borrowing, by this replica's own fault: its writes
// hang, or it was lost or is behind the siblings', and has yet to be filled for half of the partners or more.
func (f *Feed) Unusable() bool {
	refilling := 0
	for _, nation := range f.partners() {
		if claims := &f.tracks[nation][msg.Log_CLAIMS]; !claims.isFilled() && (f.keeper.renewed.Load() || claims.drewLately(time.Now())) {
			refilling++
		}
	}
	return f.keeper.damaged.Load() || f.keeper.stall.hangs() || refilling > 0 && 2*refilling >= len(f.tracks)-1
}
