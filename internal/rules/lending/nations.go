package lending

// Nations is a set of nations' numbers. It has room for as many as a charter may have.
type Nations [2]uint64

// Everyone has every nation.
var Everyone = Nations{^uint64(0), ^uint64(0)}

// Has reports whether a nation is in the set.
func (s Nations) Has(nation int) bool { return s[nation/64]&(1<<(nation%64)) != 0 }

// Add puts a nation into the set.
func (s *Nations) Add(nation int) { s[nation/64] |= 1 << (nation % 64) }

// Plus returns the nations that are in either set.
func (s Nations) Plus(other Nations) Nations { return Nations{s[0] | other[0], s[1] | other[1]} }

// Minus returns the nations of s that are not in other.
func (s Nations) Minus(other Nations) Nations { return Nations{s[0] &^ other[0], s[1] &^ other[1]} }

// Remove takes a nation out of the set.
func (s *Nations) Remove(nation int) { s[nation/64] &^= 1 << (nation % 64) }
