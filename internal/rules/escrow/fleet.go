package escrow

// A certificate must mean the same to all who read it, whichever changes of the fleet they have heard of. So a motion names
// only founding satellites, and its lists have entries only for those. An added satellite is covered by the motions on all.

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Follow has a book and its mandates go by a later edition of their charter.
func (b *Book) Follow(c *charter.Charter) { b.charter, b.mandates.charter = c, c }

// strictestEntry returns the place in a grant's lists by which an added satellite goes: the one that lifts the fewest revocations.
func strictestEntry(grant *msg.Motion) int {
	if len(grant.Continues) > 1 {
		return slices.Index(grant.Continues, slices.Min(grant.Continues))
	}
	return slices.Index(grant.Awaits, slices.Min(grant.Awaits))
}
