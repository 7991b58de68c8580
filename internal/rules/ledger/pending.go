package ledger

// A deed is pending from its debit until it is published, with a quorum's countersignatures. It is never refunded.

import (
	"errors"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// ErrStalled means that the nation makes no loans in a slot, since its witnesses have not countersigned an earlier deed there, or won't.
var ErrStalled = errors.New("too few witnesses countersign the nation's deeds on that satellite")

// An Unsigned is a pending deed, and the keys that it needs.
type Unsigned struct {
	Number uint64
	Body   []byte
	Key    []byte // of the deed's own mandate
	// The plea for it is made under the live mandate on its satellite, with that mandate's key.
	Mandate  uint32
	PleaKey  []byte
	Stalled  bool // it, or an earlier one of its slot, has waited too long
	Slot     escrow.Slot
	Receiver int
}

// pleas yields the pending deeds, oldest first. An Unsigned has no body if the deed can't be pleaded for now.
// Within a slot each deed comes after the last, and so fares no better.
// A halted ledger pleads for none: its keepers may lack the debit, and a ledger that was recovered from them would spend that quota again.
func (l *Ledger) pleas() iter.Seq2[*escrow.Deed, Unsigned] {
	return func(yield func(*escrow.Deed, Unsigned) bool) {
		barred, stalled := map[escrow.Slot]bool{}, map[escrow.Slot]bool{}
		for _, d := range l.unsigned {
			mandate, live := l.mandates.Current(l.self, d.Satellite)
			key, held := l.signingKey(d.Satellite, d.ID.Mandate)
			pleaKey, pleaHeld := l.signingKey(d.Satellite, mandate)
			if l.isStalled(d) {
				stalled[d.Slot()] = true
			}
			u := Unsigned{d.ID.Number, d.Signed.Body, key, mandate, pleaKey, stalled[d.Slot()], d.Slot(), d.Receiver}
			if l.halted() || barred[d.Slot()] || !live || !held || !pleaHeld || d.Hour > l.horizon()/escrow.HourS+witness.SlackHours {
				barred[d.Slot()], u = true, Unsigned{}
			}
			if !yield(d, u) {
				return
			}
		}
	}
}

// Unsigned returns the next deeds to sign and plead for, as many as fit in one plea. They are oldest first,
// except that the stalled ones come last, and last of those the ones whose hours are over.
func (l *Ledger) Unsigned() []Unsigned {
	var fresh, stalled, past []Unsigned
	for d, u := range l.pleas() {
		if u.Stalled && d.Hour < l.hour() {
			past = append(past, u)
		} else if u.Stalled {
			stalled = append(stalled, u)
		} else if u.Body != nil {
			if fresh = append(fresh, u); len(fresh) == witness.MaxPleaDeeds {
				break
			}
		}
	}
	unsigned, bytes := slices.Concat(fresh, stalled, past), 0
	for i, u := range unsigned {
		if bytes += len(u.Body); i == witness.MaxPleaDeeds || bytes > witness.MaxPleaBytes {
			return unsigned[:i]
		}
	}
	return unsigned
}

// Pending returns the nation's deeds that are debited and not yet published, oldest first. The caller must not change them.
func (l *Ledger) Pending() []*escrow.Deed { return l.unsigned }

func (l *Ledger) pendingIn(slot escrow.Slot) []*escrow.Deed {
	if len(l.unsigned) == 0 {
		return nil
	}
	return slices.DeleteFunc(l.book.Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool { return d.ID.Giver != l.self || !d.Pending() })
}

// UnsignedIn returns the pending deeds of a slot up to a number, oldest first, each with only its body and key. A halted ledger shows none.
func (l *Ledger) UnsignedIn(slot escrow.Slot, last uint64) (unsigned []Unsigned) {
	for _, d := range l.pendingIn(slot) {
		if key, _ := l.signingKey(d.Satellite, d.ID.Mandate); d.ID.Number <= last && !l.halted() {
			unsigned = append(unsigned, Unsigned{Number: d.ID.Number, Body: d.Signed.Body, Key: key})
		}
	}
	return unsigned
}

// Stalled reports whether a slot has a stalled deed, or any new one would stall. The nation then makes no loans there.
func (l *Ledger) Stalled(slot escrow.Slot) bool {
	return l.lacksWitnesses(slot) || len(l.stalled) > 0 && slices.ContainsFunc(l.pendingIn(slot), l.isStalled)
}

func (l *Ledger) lacksWitnesses(slot escrow.Slot) bool {
	return l.Governance().LacksWitnesses(slot, witness.SlackHours)
}

func (l *Ledger) isStalled(d *escrow.Deed) bool { return l.stalled[d.ID.Number] }

// awaitsKey reports whether one of the nation's deeds in a slot can't be signed. Its later ones
// there would come after that, and credit nobody.
func (l *Ledger) awaitsKey(slot escrow.Slot) bool {
	return slices.ContainsFunc(l.pendingIn(slot), func(d *escrow.Deed) bool {
		_, held := l.signingKey(d.Satellite, d.ID.Mandate)
		return !held
	})
}

// FirstUnsignable returns the number of the nation's first deed in a slot that waits for a missing key, or else the
// highest number. The slot's later deeds wait behind it, and none of them ever stalls.
func (l *Ledger) FirstUnsignable(slot escrow.Slot) uint64 {
	first := uint64(math.MaxUint64)
	for _, d := range l.pendingIn(slot) {
		if _, held := l.signingKey(d.Satellite, d.ID.Mandate); !held || l.LacksKey(d.Satellite) {
			first = min(first, d.ID.Number)
		}
	}
	return first
}

// InTurn returns those of the countersigned deeds that may be published now. Each slot's go in order.
func (l *Ledger) InTurn(countersigned func(number uint64) bool) (deeds []*escrow.Deed) {
	held := map[escrow.Slot]bool{}
	for _, d := range l.unsigned {
		if countersigned(d.ID.Number) && !held[d.Slot()] {
			deeds = append(deeds, d)
		} else {
			held[d.Slot()] = true
		}
	}
	return deeds
}

// publishDeeds attaches signatures to pending deeds, and publishes them. One that comes out of turn is
// ignored, so the command is safe to repeat.
func (l *Ledger) publishDeeds(p *Publish) {
	signatures, stalls := map[uint64]*Signature{}, map[uint64]bool{}
	for _, s := range p.Signatures {
		if len(s.Signature) > 0 && len(s.Countersignatures) > 0 {
			signatures[s.Deed] = s
		}
	}
	for _, number := range p.Stalled {
		stalls[number] = true
	}
	for _, d := range l.unsigned {
		if stalls[d.ID.Number] && !l.isStalled(d) {
			l.stalled[d.ID.Number] = true
			l.store.Set(key(stalledPrefix, d.ID.Number), []byte{0})
		}
	}
	published := l.InTurn(func(number uint64) bool { return signatures[number] != nil })
	for _, d := range published {
		s := signatures[d.ID.Number]
		d.Signed = &msg.Signed{Body: d.Signed.Body, Signature: s.Signature, Countersignatures: s.Countersignatures}
		deedKey, _ := l.store.Get(key(unsignedPrefix, d.ID.Number))
		l.store.Set(deedKey, msg.Encode(d.Signed))
		l.publish(&msg.Notice{About: &msg.Notice_Deed{Deed: d.Signed}})
		l.acquit(d.Slot())
	}
	l.dropPending(func(d *escrow.Deed) bool { return !d.Pending() })
	l.takeFromAside(published)
}

func (l *Ledger) dropPending(gone func(*escrow.Deed) bool) {
	l.unsigned = slices.DeleteFunc(l.unsigned, func(d *escrow.Deed) bool {
		if !gone(d) {
			return false
		}
		l.store.Delete(key(unsignedPrefix, d.ID.Number))
		if l.isStalled(d) {
			delete(l.stalled, d.ID.Number)
			l.store.Delete(key(stalledPrefix, d.ID.Number))
		}
		return true
	})
}

// forgetDeeds deletes all that is kept of the deeds of hours before the given one. One that is still pending is never
// published: its hour is long past, and partners allow for a gap in the numbers.
func (l *Ledger) forgetDeeds(beforeHour uint64) {
	for _, prefix := range []byte{deedPrefix, hearsayPrefix, keptPrefix, pastPrefix, awaitedPrefix} {
		l.store.DeleteRange(key(prefix), key(prefix, beforeHour))
	}
	witness.Forget(l.store, beforeHour)
	l.dropPending(func(d *escrow.Deed) bool { return uint64(d.Hour) < beforeHour })
}
