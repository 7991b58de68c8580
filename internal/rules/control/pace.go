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
type pace struct{ fullAt time.Duration }

// next returns when a lender may be asked that was last asked at some time.
func (p pace) next(lastAskAt time.Duration, kind loanKind) time.Duration {
	if kind == guess {
		return min(p.fullAt-(guessAsks-1)*askEvery, lastAskAt+widestGuessGap)
	}
	return min(p.fullAt-(burstAsks-1)*askEvery, lastAskAt+widestGap)
}

func (p *pace) asked(now time.Duration) {
	p.fullAt = min(max(p.fullAt, now)+askEvery, now+burstAsks*askEvery)
}
