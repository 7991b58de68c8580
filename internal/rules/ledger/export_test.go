package ledger

import (
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// TakeTokensRoom leaves the tokens only some bytes of their room, until the ledger is loaded again.
func TakeTokensRoom(l *Ledger, leftBytes int64) {
	l.usage.add(refusedTo+"others", tokensRoomBytes-leftBytes)
}

// TakeWitnessRoom leaves room for one more of a giver's deeds in today's record, until the ledger is loaded again.
func TakeWitnessRoom(l *Ledger, giver int) { l.usage.add(witnessedFor.of(giver), loanBytesADay-1) }

// HasRoomForALoan reports whether the last contact before a start could take a request up, with the smallest deed on top of its energy's.
func HasRoomForALoan(l *Ledger, r *Request, start int64) bool {
	ln := &l.lanes[r.Satellite]
	last, until := l.lastContact(ln, start)
	return !l.crowded(ln, last, until) && l.provable(ln, last, until, escrow.Run{Start: start, End: start}, r.Budget(), l.leastDeedBytes(), new(effort))
}

// PutOrder writes an open order straight to a store.
func PutOrder(s store.Store, o *Order) { s.Set(key(livePrefix, o.Serial), msg.Encode(o)) }

// StripClosures leaves of each stored list what ledger 42 kept, which includes the version only of the nation's own.
func StripClosures(s *store.Memory, self int) {
	for nation, list := range flight.StoredClosures(s.Clone()) {
		if nation != self {
			list.Version = 0
		}
		flight.PutClosures(s, nation, &msg.Closures{Kind: list.Kind, Subject: list.Subject, Version: list.Version, Closures: list.Closures})
	}
}

// PutVersion writes straight to a store which ledger's it is.
func PutVersion(s store.Store, version uint32) {
	totals := ReadTotals(s)
	totals.Version = version
	s.Set(totalsKey, msg.Encode(totals))
}

// StripMemos leaves a store as if its satellites were of wire 13 or earlier, which sign none.
func StripMemos(s *store.Memory) {
	for k, value := range scan(s.Clone(), lanePrefix) {
		state := decode(value, new(LaneState))
		for _, list := range append(state.BlackoutsAboard, state.NewestAboard...) {
			list.Memo = nil
		}
		s.Set(k, msg.Encode(state))
	}
}
