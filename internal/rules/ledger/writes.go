package ledger

// Package access remembers how each write ended. This file applies that to commands, so that a write takes effect once.

import (
	"bytes"

	"accord.example/boreal/internal/rules/ledger/access"
)

// doOnce is do, unless the command is a copy of a write that has ended.
func (l *Ledger) doOnce(c *Command) Result {
	if c.Write == nil || l.barsToken(c.By) {
		return l.do(c)
	}
	switch earlier := access.Ended(l.store, c.Write.Id); {
	case earlier == nil:
	case !bytes.Equal(earlier.Digest, c.Write.Digest):
		return Result{Err: access.ErrWriteReused}
	case len(earlier.Refusal) > 0:
		return Result{Err: access.ErrWriteRefused}
	case c.GetGive().GetId() != "":
		return l.do(c) // which finds the deed by the gift's own id
	case c.GetCancel() != "" && l.unconfirmed.Has(l.archive().Find(c.GetCancel())):
		return Result{Err: l.Ready()}
	default:
		return Result{Order: l.archive().Find(c.GetCancel()), Policy: l.Policy()}
	}
	if err := l.roomFor(writtenBy, access.Shown(c.By)); err != nil {
		return Result{Err: err}
	}
	result := l.do(c)
	if result.Err == nil && !c.Write.Continues {
		ended := &EndedWrite{Id: c.Write.Id, Digest: c.Write.Digest, Refusal: c.GetEndWrite().GetRefusal()}
		l.saveWrite(ended)
		l.charge(writtenBy+account(access.Shown(c.By)), ended.SizeVT()+len(ended.Id)+2*keyBytes, likeRecords)
	}
	return result
}

// saveWrite records how a write ended, in the nation's copy too, unless that is known.
func (l *Ledger) saveWrite(w *EndedWrite) {
	if access.End(l.store, w.Id, &access.Written{Digest: w.Digest, Refusal: w.Refusal}, l.Settled()) {
		l.copier.changes().Writes = append(l.copier.changes().Writes, w)
	}
}
