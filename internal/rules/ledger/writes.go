package ledger

// A client or a proxy may send one write to several replicas, and a paused replica may propose its copy much later. By then
// another write may have decided otherwise. So the ledger remembers how each write ended, and no later copy changes anything.

import (
	"bytes"
	"errors"

	"accord.example/boreal/internal/world/msg"
)

var (
	// ErrWriteRefused means that another copy of a write was refused. Archive.Written says why.
	ErrWriteRefused = errors.New("that write has been refused")
	// ErrWriteReused means that a write's id belongs to a different request.
	ErrWriteReused = errors.New("that write id belongs to a different request")
)

// writtenKey is the key of a write's record if ended is 0, and otherwise its key in the index by age.
func writtenKey(ended int64, id []byte) []byte {
	return append(key(writtenPrefix, uint64(ended)), id...)
}

// Written returns how the write with an id ended, or nil if it has not.
func (a Archive) Written(id []byte) *Written {
	if value, ok := a.Reader.Get(writtenKey(0, id)); ok {
		return decode(value, new(Written))
	}
	return nil
}

// doOnce is do, unless the command is a copy of a write that has ended.
func (l *Ledger) doOnce(c *Command) Result {
	if c.Write == nil || l.barsToken(c.By) {
		return l.do(c)
	}
	switch earlier := l.archive().Written(c.Write.Id); {
	case earlier == nil:
	case !bytes.Equal(earlier.Digest, c.Write.Digest):
		return Result{Err: ErrWriteReused}
	case len(earlier.Refusal) > 0:
		return Result{Err: ErrWriteRefused}
	case c.GetGive().GetId() != "":
		return l.do(c) // which finds the deed by the gift's own id
	case c.GetCancel() != "" && l.unconfirmed.Has(l.archive().Find(c.GetCancel())):
		return Result{Err: l.Ready()}
	default:
		return Result{Order: l.archive().Find(c.GetCancel()), Policy: l.Policy()}
	}
	if err := l.roomFor(writtenBy, Shown(c.By)); err != nil {
		return Result{Err: err}
	}
	result := l.do(c)
	if result.Err == nil && !c.Write.Continues {
		ended := &EndedWrite{Id: c.Write.Id, Digest: c.Write.Digest, Refusal: c.GetEndWrite().GetRefusal()}
		l.saveWrite(ended)
		l.charge(writtenBy+account(Shown(c.By)), ended.SizeVT()+len(ended.Id)+2*keyBytes, likeRecords)
	}
	return result
}

// saveWrite records how a write ended, in the nation's copy too, unless that is known.
func (l *Ledger) saveWrite(w *EndedWrite) {
	if l.archive().Written(w.Id) == nil {
		l.store.Set(writtenKey(0, w.Id), msg.Encode(&Written{Digest: w.Digest, Refusal: w.Refusal}))
		l.store.Set(writtenKey(max(l.Settled(), 1), w.Id), []byte{})
		l.copier.changes().Writes = append(l.copier.changes().Writes, w)
	}
}

// sweepWrites forgets the writes that have been kept for as long as an order's id is, oldest first.
func (l *Ledger) sweepWrites(limit int) (swept int) {
	for k := range scan(l.store, writtenPrefix, 1) {
		if swept == limit || int64(keyNumber(k, 0))+l.keptS(likeRecords) > l.Settled() {
			break
		}
		l.store.Delete(writtenKey(0, k[len(writtenKey(0, nil)):]))
		l.store.Delete(k)
		swept++
	}
	return swept
}
