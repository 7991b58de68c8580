package ledger

// A ledger halts when it may be an old copy: when it was restored from a backup, or is shown its own
// signature on something that it lacks. The entries that it may have lost can have granted or given away any
// quota, and granted, sealed or cancelled any open order, with no partner or satellite hearing of it. So
// no amount of listening shows that it is safe to go on. A halted ledger grants, acknowledges, cancels and sends
// no order, and never says that one did not run. life.go has the way on.

import (
	"errors"
	"fmt"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/msg"
)

// Ready returns nil if the ledger takes new orders, and otherwise why not.
func (l *Ledger) Ready() error {
	switch {
	case l.halted():
		return fmt.Errorf("%w: %s", ErrHalted, l.Halted())
	case l.totals.ScheduledTo <= l.hour()+1:
		return ErrNotReady
	}
	return nil
}

// Halted says why the nation has stopped granting, or is empty.
func (l *Ledger) Halted() string {
	if l.totals.Halted == "" && l.totals.Restored {
		return "it was restored from a backup, and can't know what it has granted or given away since"
	}
	return l.totals.Halted
}

// Restored reports whether the ledger came from a backup, or another has replaced it, and it has not begun a new life.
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
	l.totals.Restored = true
	life := loadLife(s)
	life.Asked, life.CopyRead = 0, false // or one vote would wake every ledger that is made from this backup
	life.save(s)
	if aside, ok := s.Get(lastSettingsKey); ok { // the backup is of a halted ledger, whose settings may have changed since
		s.Set(key(unprovenPrefix, l.totals.Revision, 0), aside)
		s.Delete(lastSettingsKey)
	}
	access.RevokeAll(s)
	l.note("", "restore", "from a backup of this time; every token is revoked")
	s.Set(totalsKey, msg.Encode(l.totals))
	return nil
}

// halt stops the nation from granting.
func (l *Ledger) halt(why string) {
	if l.totals.Halted == "" {
		if !l.totals.Restored {
			l.doubtLastChanges()
		}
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
		if logOf(l.self, kind).Lost(l.store, l.charter, head, l.mandates.Voices().Of(l.self)...) {
			l.halt("a partner holds entries of this nation's log that its ledger lacks: it is an old copy, or its key is stolen")
		}
	}
	if l.archive().LacksChanges(l.charter, l.self, head, l.mandates.Voices().Of(l.self)) {
		if own, shown := l.archive().Ballot(), chain.BallotOf(head); shown.Life == own.Life && shown.Site > own.Site {
			if !l.totals.Restored && l.copier.progress.Position != 0 { // a restore or a founding is meant to begin a new life
				l.halt(haltOfReplaced)
				l.totals.Halted = haltOfReplaced // whatever it saw first
			}
			l.halt("a station holds the claim of a recovery that this ledger lacks")
			l.totals.Restored = true // so it books nothing in the place of that site's segments
		}
		l.halt("a station or a partner holds records of this nation that its ledger lacks: it is an old copy, or its key is stolen")
	}
}
