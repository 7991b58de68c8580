package ledger

// TakeTokensRoom leaves the tokens only some bytes of their room, until the ledger is loaded again.
func TakeTokensRoom(l *Ledger, leftBytes int64) {
	l.usage.add(refusedTo+"others", tokensRoomBytes-leftBytes)
}

// TakeWitnessRoom leaves room for one more of a giver's deeds in today's record, until the ledger is loaded again.
func TakeWitnessRoom(l *Ledger, giver int) { l.usage.add(witnessedFor.of(giver), loanBytesADay-1) }
