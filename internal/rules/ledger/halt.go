package ledger

// A ledger halts when it may be an old copy: when it was restored from a backup, or is shown its own
// signature on something that it lacks. The entries that it may have lost can have granted or given away any
// quota, and granted, sealed or cancelled any open order, with no partner or satellite hearing of it. So
// no amount of listening shows that it is safe to go on. A halted ledger grants, acknowledges, cancels and sends
// no order, and never says that one did not run.

import (
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

var (
	// ErrOldCopy means that a halt can't be overruled.
	ErrOldCopy = errors.New("this ledger was restored from a backup, and has been shown that it lacks later entries")
)

// Halted says why the nation has stopped granting, or is empty.
func (l *Ledger) Halted() string {
	if l.totals.Halted == "" && l.totals.Restored {
		return "it was restored from a backup, and can't know what it has granted or given away since"
	}
	return l.totals.Halted
}

// Restored reports whether the ledger came from a backup, and no administrator has vouched for it.
func (l *Ledger) Restored() bool { return l.totals.Restored }

func (l *Ledger) halted() bool { return l.totals.Restored || l.totals.Halted != "" }

// MarkRestored halts a ledger that has just been copied from a backup, before it is first loaded. It revokes
// every token too, since any of them may have been revoked after the backup.
func MarkRestored(s store.Store) error {
	value, ok := s.Get(totalsKey)
	if !ok {
		return errors.New("the backup holds no ledger")
	}
	l := &Ledger{store: s, totals: decode(value, new(Totals))}
	if err := admitBackup(s); err != nil {
		return err
	}
	if !l.totals.Restored {
		l.totals.HaltedInBackup = l.totals.Halted != ""
	}
	l.totals.Restored, l.totals.OverruledUntil = true, 0
	life := loadLife(s)
	life.Asked, life.CopyRead = 0, false // or one vote would wake every ledger that is made from this backup
	life.save(s)
	l.revokeTokens()
	l.note("", "restore", "from a backup of this time; every token is revoked")
	s.Set(totalsKey, msg.Encode(l.totals))
	return nil
}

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

// checkEra fails if a satellite is known to drop the nation's commands, as those of an earlier era. No overruling changes that.
func (l *Ledger) checkEra(satellite int) error {
	ln := &l.lanes[satellite]
	if ln.Era <= l.Era() {
		return nil
	}
	if mandate, live := l.mandates.Current(l.self, satellite); !live || mandate != ln.EraMandate {
		return nil
	}
	return fmt.Errorf("%w on satellite %d, which has seen it set the time %d times, and this ledger only %d: set the time, or replace the key if that is stolen",
		ErrHalted, satellite, ln.Era, l.Era())
}

// LacksASetting reports whether some satellite takes no command until the time is set again.
func (l *Ledger) LacksASetting() bool {
	return slices.ContainsFunc(l.lanes, func(ln lane) bool { return l.checkEra(ln.satellite) != nil })
}

// checkOwnHead halts the nation if a partner holds its signature on entries that it no longer has.
// A replica that is merely behind causes no halt: whatever was signed was committed first, and so
// is applied before this command.
func (l *Ledger) checkOwnHead(head *msg.Signed) {
	for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		if logOf(l.self, kind).Lost(l.store, l.charter, head, l.mandates.Voices().Of(l.self)...) {
			l.halt("a partner holds entries of this nation's log that its ledger lacks: it is an old copy, or its key is stolen")
		}
	}
	if ChangeLog(l.self).Lost(l.store, l.charter, head, l.mandates.Voices().Of(l.self)...) {
		l.halt("a station or a partner holds records of this nation that its ledger lacks: it is an old copy, or its key is stolen")
	}
}

// overrule ends a halt. A thief of the nation's key can forge the evidence for
// one, and only a person can tell that from a ledger that is really old. It lasts
// a day, so that a forgotten overruling doesn't hide a later loss.
//
// After a restore it is the administrator's word that the backup lacks nothing. Evidence to the
// contrary outranks that word, whether it comes before or after. Nor can it be put down to a thief
// until every hour has passed for which lost entries can have granted or given quota. A halt that was
// already in the backup is no such evidence, but may hide some. So the word is taken, and that halt stays for as long.
func (l *Ledger) overrule(why, by string) error {
	if err := checkName("reason", why); err != nil {
		return err
	}
	vouchedLately := l.totals.VouchedAt != 0 && l.Now() < l.totals.VouchedAt+l.charter.HorizonS+escrow.HourS
	switch {
	case l.totals.Restored && (l.totals.Halted == "" || l.totals.HaltedInBackup):
		l.totals.Restored, l.totals.VouchedAt = false, l.Now()
		l.note(by, "overrule", "the backup lacks nothing: %s", why)
		if l.halted() {
			return nil
		}
	case l.totals.Halted != "" && (l.totals.Restored || vouchedLately):
		return ErrOldCopy
	case l.totals.Halted == "" && l.OverruledUntil() == 0:
		return ErrNotHalted
	default:
		l.totals.Halted, l.totals.OverruledUntil = "", l.Now()+dayS
		l.totals.SaysOverruled = true // until the voice changes
		l.note(by, "overrule", "no halt until %s: %s", stamp(l.totals.OverruledUntil), why)
	}
	for i := range l.lanes {
		l.review(&l.lanes[i]) // by the rulings that came during the halt
	}
	l.testifyAgain()
	l.clearTheWay(by)
	return nil
}
