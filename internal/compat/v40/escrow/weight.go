// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package escrow

// Weight is about how many bytes of memory the book's deeds from one nation to another take, waiting ones too.
func (b *Book) Weight(giver, receiver int) int64 { return b.weights[[2]int{giver, receiver}] }

func (b *Book) weigh(d *Deed, sign int64) {
	const deedBytes, runBytes, creditBytes = 440, 128, 32
	b.weights[[2]int{d.ID.Giver, d.Receiver}] += sign * int64(deedBytes+d.uplinkBytes+runBytes*len(d.Time)+creditBytes*len(d.FundedBy))
}
