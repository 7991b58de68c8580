package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"accord.example/boreal/internal/rules/ledger/access"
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

// checkMayCancel takes a campaign's orders for those of the desk that started it. The order may be nil.
func (a Archive) checkMayCancel(o *Order, by string) error {
	if o == nil {
		return nil
	}
	desk := o.Desk()
	if try := o.Request.Scene; try != nil {
		desk = a.Campaigns().Maker(o.Request.Id, try).GetBy()
	}
	return a.checkActsFor(desk, by)
}

// CheckMayReplace returns an error if a request replaces an order that its token may not cancel.
func (a Archive) CheckMayReplace(r *Request, by string) (err error) {
	for _, id := range r.Replaces {
		err = cmp.Or(err, a.checkMayCancel(a.Find(id), access.Shown(by)))
	}
	return err
}

func (a Archive) checkActsFor(desk, by string) error {
	if desk == by {
		return nil
	}
	if access.Find(a.Reader, by).GetCancelsOnlyOwn() {
		return fmt.Errorf("%w, and that came from %q; use a token that was made with cancel_any", ErrAnotherDesks, desk)
	}
	return nil
}
