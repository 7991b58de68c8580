package ledger

import (
	"errors"

	"accord.example/boreal/internal/world/msg"
)

// ErrNotHalted means that there is no halt to overrule.
var ErrNotHalted = errors.New("this nation has not halted")

// Halted says why the nation has stopped granting, or is empty.
func (l *Ledger) Halted() string { return l.totals.Halted }

// OverruledUntil is when an overruling ends, or 0 if none is in force.
func (l *Ledger) OverruledUntil() int64 {
	if l.totals.OverruledUntil <= l.Now() {
		return 0
	}
	return l.totals.OverruledUntil
}

// halt stops the nation from granting, unless an administrator has overruled halts for now.
func (l *Ledger) halt(why string) {
	if l.totals.Halted == "" && l.OverruledUntil() == 0 {
		l.totals.Halted = why
		l.touchAll() // so that the segments which are already signed go out no more
		l.note("", "halt", "%s", why)
	}
}

// checkOwnHead halts the nation if a partner holds its signature on entries that it no longer has.
// A replica that is merely behind causes no halt: whatever was signed was committed first, and so
// is applied before this command.
func (l *Ledger) checkOwnHead(head *msg.Signed) {
	for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		if logOf(l.self, kind).Lost(l.store, l.charter, head) {
			l.halt("a partner holds entries of this nation's log that its ledger lacks: it is an old copy, or its key is stolen")
		}
	}
}

// overrule ends a halt. A thief of the nation's key can forge the evidence for a halt, and only a person can tell
// that from a ledger that really is an old copy. Overruling lasts a day, so that a forgotten one doesn't hide a later
// loss.
func (l *Ledger) overrule(why, by string) error {
	if err := checkName("reason", why); err != nil {
		return err
	}
	if l.Dormant() {
		return invalid("reason", "no administrator can end this halt: %s", l.totals.Halted)
	}
	if l.totals.Halted == "" && l.OverruledUntil() == 0 {
		return ErrNotHalted
	}
	l.totals.Halted, l.totals.OverruledUntil = "", l.Now()+dayS
	l.touchAll()
	l.note(by, "overrule", "no halt until %s: %s", formatTime(l.totals.OverruledUntil), why)
	return nil
}
