package ledger

import "accord.example/boreal/internal/world/msg"

func (l *Ledger) spoil(o *Order, why msg.Reason) {
	if !o.sealed() {
		l.expire(o, why)
	}
}
