package charter

import (
	"fmt"
	"slices"
)

// SmallShares says how a charter deals a share whose part of one satellite-hour would not pay for an everyday order.
type SmallShares string

// The ways to deal a small share. A charter that names neither is dealt as Spread.
const (
	Spread SmallShares = "spread" // like any other: a little of every hour of every satellite
	Pieces SmallShares = "pieces" // a usable piece of some satellite-hours in rotation, and nothing of the rest
)

// Check accepts the ways, and the empty word.
func (s SmallShares) Check() error {
	if s != "" && s != Spread && s != Pieces {
		return fmt.Errorf("small_shares is %.64q; it must be %s or %s", string(s), Pieces, Spread)
	}
	return nil
}

// smallParts says what is small on each kind of satellite: a share of less than one part in so many. On the
// reference fleet, that part of an hour pays for 12 s of imaging, or for the longest everyday order of a relay.
// A higher limit would take away hours that a nation can use as they are. See journal/small-shares.md.
var smallParts = [...]int64{Imaging: 100, Relay: 48}

func small(kind Kind, share, totalShares int64) bool { return share*smallParts[kind] < totalShares }

// InPieces reports whether a nation is dealt pieces of one kind of satellite. If it is of imagers, it is of relays too.
func (c *Charter) InPieces(kind Kind, nation int) bool {
	return c.SmallShares == Pieces && small(kind, c.Nations[nation].Share, c.dealt().totalShares)
}

// DefaultToPieces sets SmallShares to Pieces in a draft that has a small share and doesn't say how to deal it, and
// reports whether it did. It leaves alone a charter that any nation has signed.
func (c *Charter) DefaultToPieces() bool {
	var totalShares int64
	for _, n := range c.Nations {
		totalShares += n.Share
	}
	anySmall := slices.ContainsFunc(c.Nations, func(n Nation) bool { return small(Relay, n.Share, totalShares) })
	if c.SmallShares != "" || !anySmall || c.HasSignatures() {
		return false
	}
	c.SmallShares = Pieces
	c.forgetDerived()
	return true
}

// uplinkWeights returns what each nation's part of a contact goes by. A signature or a proof is as long for a small
// nation as for a large one. So with Pieces, about three quarters are dealt equally.
func uplinkWeights(way SmallShares, shares []int64, totalShares int64) (weights []int64, total int64) {
	var equal int64
	if way == Pieces {
		equal = ceilDiv(3*totalShares, int64(max(len(shares), 1)))
	}
	for _, share := range shares {
		weights = append(weights, share+equal)
		total += share + equal
	}
	return weights, total
}
