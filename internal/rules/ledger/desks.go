package ledger

import (
	"errors"
	"fmt"
)

// ErrAnotherDesks means that a token which may cancel only what it sent tried to cancel something else.
var ErrAnotherDesks = errors.New("this token may cancel only what it sent")

// Desk is the name of the token that sent an order.
func (o *Order) Desk() string {
	if len(o.History) == 0 {
		return ""
	}
	return o.History[0].By
}

// checkMayCancel takes a campaign's orders for those of the desk that started it.
func (l *Ledger) checkMayCancel(o *Order, by string) error {
	desk := o.Desk()
	if try := o.Request.Scene; try != nil {
		desk = l.archive().Campaigns().Campaign(try.Campaign).GetBy()
	}
	return l.checkActsFor(desk, by)
}

func (l *Ledger) checkActsFor(desk, by string) error {
	if desk == by {
		return nil
	}
	if value, _ := l.store.Get(nameKey(tokenPrefix, by)); decode(value, new(Token)).CancelsOnlyOwn {
		return fmt.Errorf("%w, and that came from %q; use a token that was made with cancel_any", ErrAnotherDesks, desk)
	}
	return nil
}
