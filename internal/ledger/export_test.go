package ledger

// TakeTokensRoom leaves the tokens only some bytes of their room, until the ledger is loaded again.
func TakeTokensRoom(l *Ledger, leftBytes int64) {
	l.usage.add(refusedTo+"others", tokensRoomBytes-leftBytes)
}
