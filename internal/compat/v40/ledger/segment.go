// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/compat/v40/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// enquireAfterS is how long after its window an order that still shows as on board is sent
	// again. That makes the satellite repeat the outcome, in case we confirmed its receipt but
	// never saved it.
	enquireAfterS = escrow.HourS
	// envelopeBytes covers a segment's signature and the encryption of its targets.
	envelopeBytes = 160
)

// certificates returns those that apply on a lane's satellite, except the ones whose ids are in
// held.
func (l *Ledger) certificates(ln *lane, held [][]byte) (lacking []*msg.Certificate) {
	for _, ruling := range l.mandates.Rulings(ln.satellite) {
		if !hasRuling(held, ruling.ID[:]) {
			lacking = append(lacking, ruling.Certificate)
		}
	}
	return lacking
}

func hasRuling(held [][]byte, id []byte) bool {
	return slices.ContainsFunc(held, func(other []byte) bool { return bytes.Equal(other, id) })
}

// overdue reports whether a booking's window is so long past that a segment should ask after it.
func (l *Ledger) overdue(b booking) bool { return b.End+enquireAfterS < l.Now() }

func (l *Ledger) anyOverdue(ln *lane) bool {
	for b := range ln.from(0) {
		if !l.overdue(b) || !b.state.Ended() {
			return l.overdue(b)
		}
	}
	return false
}

// mayRun reports whether a booking is sent to be run, and not just for an answer.
func (l *Ledger) mayRun(b booking) bool { return !b.cancelling && b.Start > l.Now() }
