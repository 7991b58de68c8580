package peers

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// Only a leader acts on who is up. Its followers keep their routes for when they lead, or must carry its calls.
// So while the leader says that it hears a partner on time, a follower takes its word, and its own link to that partner rests.

const (
	// A link that rests has one ping in restBeats, which shows that it still works.
	restBeats = 4
	// onTime is the most that a leader may have gone without an echo, for its word to count.
	onTime = health.PartnerBeat + health.TickEvery
)

// pingAll has each link that is wanted send a ping. With restToo, those that rest do so too.
func (p *Peers) pingAll(restToo bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	for _, r := range p.nations {
		for _, l := range r.direct {
			if l.wanted && (restToo || now >= l.restsUntil) {
				l.ping.Ring()
			}
		}
		if r.detour.link != nil {
			r.detour.ping.Ring()
		}
	}
}

// takeLeadersWord is given the leaders that our own hears. It needs mu.
func (p *Peers) takeLeadersWord(hears []*wire.Leader) {
	now, heard := p.now(), make([]*wire.Leader, len(p.nations))
	for _, leader := range hears {
		if leader.GetNation() >= 0 && int(leader.Nation) < len(heard) {
			heard[leader.Nation] = leader
		}
	}
	// While a partner is in doubt, any link may be needed for its go-between, and an old echo would only prolong the doubt.
	inDoubt := slices.ContainsFunc(p.nations, func(r *partner) bool {
		return r.nation != p.self.Nation && p.detector.State(now, r.nation) == health.Unknown
	})
	for nation, r := range p.nations {
		switch l := r.route; {
		case l == nil || l == r.detour.link || nation == p.self.Nation:
		case !inDoubt && l.mayRestOn(heard[nation]):
			l.restsUntil, l.vouchedFor = now+onTime, true
			l.detector.Heard(now, 0, 0)
			p.detector.Heard(now, nation, 0)
		case now < l.restsUntil: // a go-between may be needed soon
			l.restsUntil = 0
			l.ping.Ring()
		}
	}
}

// mayRestOn needs mu. A long link doesn't rest, since its next echo would come too late for a leader that had lost its own.
func (l *link) mayRestOn(word *wire.Leader) bool {
	works := time.Since(l.echoedAt) < restBeats*health.PartnerBeat+onTime
	return word != nil && word.SilentMs != nil && time.Duration(*word.SilentMs)*time.Millisecond < onTime && int(word.Replica) == l.to.Index &&
		works && l.detector.RoundTrip(0) < 2*health.PartnerBeat
}
