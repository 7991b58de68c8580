package control

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/lending"
)

const (
	// patience, and a few round trips, is how long an order waits for a lender that is Up but neither lends nor
	// says no. A lender that is silent is given up much sooner, by the failure detector.
	patience = 10 * time.Second
	// Once a lender has used that up, it gets only briefPatience for a while, so that a liar can't keep orders waiting for long.
	briefPatience, briefFor = 2 * time.Second, 5 * patience
)

// patienceWith is how long orders wait for one party that keeps them in doubt.
type patienceWith struct{ briefUntil time.Duration }

func (p *patienceWith) at(now time.Duration) time.Duration {
	if now < p.briefUntil {
		return briefPatience
	}
	return patience
}

func (p *patienceWith) usedUp(now time.Duration) {
	if now >= p.briefUntil {
		p.briefUntil = now + briefFor
	}
}

// deadline returns when an order that is being planned for the first time will stop waiting for lenders that falter.
// It runs from when the order came to the nation, so no change of leader puts it off.
// Only its first leader knows that nobody has asked for it yet, and leaves it the time for one call.
func (p *pass) deadline(w *waiter) time.Duration {
	deadline := p.past.firstSeen(w.turn) + health.UnknownAtMost
	if w.turn <= p.broker.inherited {
		return deadline
	}
	return max(deadline, p.now+health.CallTimeout(0))
}

// givenUp reports whether an order has waited long enough for a lender that is not Down.
//
// A link that has lately faltered in a cut may be failing still, and a desk must get its answers through a cut. So such a lender
// is given up at the order's deadline, unless it has published its deed.
func (p *pass) givenUp(w *waiter, lender int) bool {
	now := p.now - 4*p.distance(lender)
	if now > w.came+p.broker.asks.lenders[lender].patience.at(p.now) {
		return true
	}
	if w.turn == 0 || now <= w.deadline || !p.past.faltered(lender, w.came-patience) {
		return false
	}
	asked, promised := p.promises()[lender]
	return !promised || asked < w.came
}

// promises returns, by lender, the time of the last ask that it has answered with a deed that is on its way.
// A pass works them out once, since under overload a thousand orders each ask after every lender.
func (p *pass) promises() map[int]time.Duration {
	if a := &p.broker.asks; p.promised == nil {
		p.promised = map[int]time.Duration{}
		for from, quote := range a.quotedSince(0) {
			if p.rules.Standing(from, quote) == lending.Early && !a.awaitsDeed(from) {
				p.promised[from.Lender] = max(p.promised[from.Lender], a.quotedAt[from].asked)
			}
		}
	}
	return p.promised
}

// past is what a replica has seen lately. Followers keep it too, so that a change of leader starts no wait afresh.
type past struct {
	falteredAt map[int]time.Duration // by partner: when it was last not Up, while it or another was Down
	turns      []turnSeen            // oldest first. The first stands for all older ones too
}

// turnSeen says when the orders up to a turn were first seen waiting.
type turnSeen struct {
	turn uint64
	at   time.Duration
}

func (p *past) tick(s *step) {
	if p.turns == nil {
		p.falteredAt, p.turns = map[int]time.Duration{}, []turnSeen{{at: s.now}}
	}
	cut := slices.ContainsFunc(s.Partners, func(p health.Partner) bool { return p.State == health.Down })
	for nation, partner := range s.Partners {
		if cut && partner.State != health.Up {
			p.falteredAt[nation] = s.now
		}
	}
	if last := s.Ledger.Waitlist().LastTurn(); last > p.turns[len(p.turns)-1].turn {
		p.turns = append(p.turns, turnSeen{last, s.now})
	}
	for len(p.turns) > 1 && p.turns[1].at < s.now-patience {
		p.turns = p.turns[1:]
	}
}

func (p *past) faltered(partner int, since time.Duration) bool {
	at, was := p.falteredAt[partner]
	return was && at >= since
}

// firstSeen takes a turn that the last tick has seen.
func (p *past) firstSeen(turn uint64) time.Duration {
	return p.turns[slices.IndexFunc(p.turns, func(seen turnSeen) bool { return seen.turn >= turn })].at
}
