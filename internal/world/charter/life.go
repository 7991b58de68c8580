package charter

// NumbersPerKey is the size of the range that each of a nation's charter keys has for the positions in its logs and
// the numbers of its deeds. So a new key never reuses a number that a thief or a lost ledger has used, and numbers
// still rise. A new life's serials begin at the start of its key's range too.
const NumbersPerKey = 1_000_000_000_000

// GenerationOf says in which key's range a number lies.
func GenerationOf(number uint64) uint64 { return number / NumbersPerKey }

// FirstNumber is where the range of the nation's present key begins.
func (n *Nation) FirstNumber() uint64 { return uint64(n.Generation()) * NumbersPerKey }

// OfFormerLife reports whether a number was given by a ledger that the nation has lost.
func (n *Nation) OfFormerLife(number uint64) bool { return GenerationOf(number) < uint64(n.Life) }
