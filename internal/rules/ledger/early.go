package ledger

import (
	"bytes"
	"fmt"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A lender's answer brings a deed, with its grounds, before the giver's log does. So an order waits for one round
// trip and no more, however far behind the mirror is. Such an early deed counts like any other. It is marked as early
// so that it is not saved twice when the log brings it, and so that its giver is caught if the log has a different
// deed under that number.

// takeAnswered takes in the deeds of lenders' answers, whose signatures the proposer has checked. One
// that can't be applied at once is passed over without blame: its giver's log will bring it again,
// and is judged then.
func (l *Ledger) takeAnswered(deeds []*msg.Signed) {
	for _, signed := range deeds {
		if d, err := l.book.Parse(signed.Bare()); err == nil && l.inReach(d) && l.book.Ready(d) && l.book.HasRoomFor(d) {
			_ = l.takeEarly(d)
		}
	}
}

func (l *Ledger) inReach(d *escrow.Deed) bool {
	return l.hour() <= d.Hour && d.Hour <= l.horizon()/escrow.HourS
}

// takeEarly takes in a deed that has not come in a Delivery.
func (l *Ledger) takeEarly(d *escrow.Deed) error {
	if l.book.IsOwn(d) || d.Hour < l.hour()-1 || l.book.Holds(d) {
		return nil
	}
	if d.Receiver != l.self {
		return l.takeDeed(d)
	}
	if _, used := l.store.Get(earlyKey(d)); used || d.ID.Number <= l.Collected(d.ID.Giver) {
		return nil // its number has gone to another deed
	}
	if l.book.AwaitsVerdict(d) {
		return nil // as if the answer had been lost
	}
	if err := l.takeDeed(d); err != nil {
		return err
	}
	digest, last := d.Digest(), &l.totals.LastEarly[d.ID.Giver]
	l.store.Set(earlyKey(d), msg.Encode(&Early{Digest: digest[:], Hour: d.Hour}))
	*last = max(*last, d.ID.Number)
	return nil
}

// LastEarly is the highest number of a giver's deeds to this nation that came ahead of its log.
func (l *Ledger) LastEarly(giver int) uint64 { return l.totals.LastEarly[giver] }

// cameEarly reports whether the ledger already has the very deed that a log has just brought. If so, it removes the
// mark of an early deed.
func (l *Ledger) cameEarly(d *escrow.Deed) bool {
	value, ok := l.store.Get(earlyKey(d))
	if digest := d.Digest(); !ok || !bytes.Equal(decode(value, new(Early)).Digest, digest[:]) {
		return false
	}
	l.store.Delete(earlyKey(d))
	return true
}

// unmarkEarly removes the marks of early deeds whose numbers the giver's log has passed without bringing them. The
// deeds still count. This shows that the giver lied, and is returned as an error, with two exceptions. A reader that
// skipped to a checkpoint misses deeds for hours that are over, and a new life's log lacks the deeds that were lost
// with the old ledger.
func (l *Ledger) unmarkEarly(giver int, after, through uint64) (err error) {
	if l.LastEarly(giver) <= after {
		return nil
	}
	for k, value := range l.store.Scan(key(earlyPrefix, uint64(giver), after+1), key(earlyPrefix, uint64(giver), through+1)) {
		if decode(value, new(Early)).Hour >= l.hour() && !l.charter.Nations[giver].OfFormerLife(keyNumber(k, 1)) {
			err = fmt.Errorf("deed number %d came in an answer, but is not so in the log: %w", keyNumber(k, 1), escrow.ErrDoubleDealing)
		}
		l.store.Delete(k)
	}
	return err
}

func earlyKey(d *escrow.Deed) []byte { return key(earlyPrefix, uint64(d.ID.Giver), d.ID.Number) }

// forgetEarly drops what is past retention.
func (l *Ledger) forgetEarly(keptHour int64) {
	for k, value := range scan(l.store, earlyPrefix) {
		if decode(value, new(Early)).Hour < keptHour {
			l.store.Delete(k)
		}
	}
}
