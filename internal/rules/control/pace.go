package control

import "time"

const (
	// A nation sends a burst of burstAsks at once, to all its lenders together, and then one every askEvery. All that is wanted
	// meanwhile goes in each lender's next ask, so more orders make larger asks and not more of them.
	burstAsks, askEvery = 48, 25 * time.Millisecond
	// Guesses get only guessAsks of a burst, which leaves the rest to orders that wait.
	guessAsks = 8
	// However many lenders there are, an order's ask follows that lender's last by widestGap at most, and a guess by widestGuessGap.
	widestGap, widestGuessGap = 150 * time.Millisecond, time.Second
)

// A pace is a token bucket for asks.
//
// It is there to spare lenders, and they have time to spare while few nations borrow. So an ask that has brought a
// waiting order its loan gets most of its token back, and each ask that the nation hears cancels one such refund.
// All nations together hear as many asks as they send.
type pace struct {
	fullAt time.Duration
	heard  int // asks that have yet to cancel a refund
}

func (p *pace) hear() { p.heard = min(p.heard+1, guessAsks) }

func (p *pace) refund() {
	if p.heard > 0 {
		p.heard--
	} else {
		p.fullAt -= askEvery * 3 / 4
	}
}

// next returns when a lender may be asked that was last asked at some time.
func (p pace) next(lastAskAt time.Duration, kind loanKind) time.Duration {
	if kind == guess {
		return min(p.fullAt-(guessAsks-1)*askEvery, lastAskAt+widestGuessGap)
	}
	return min(p.fullAt-(burstAsks-1)*askEvery, lastAskAt+widestGap)
}

// asked takes an ask's token. It takes two if the nation has one partner, which would otherwise bear a whole flood alone.
func (p *pace) asked(now time.Duration, partners int) {
	cost := askEvery
	if partners == 1 {
		cost *= 2
	}
	p.fullAt = min(max(p.fullAt, now)+cost, now+burstAsks*askEvery)
}
