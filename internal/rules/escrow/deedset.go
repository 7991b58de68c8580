package escrow

// A deedSet is a bitmap of a page's applied deeds, by their index. A giver can make each of its deeds name hundreds
// of others, and a bitmap keeps Proof fast even then.
type deedSet []uint64

func (s deedSet) has(d *Deed) bool {
	return d.index/64 < len(s) && s[d.index/64]&(1<<(d.index%64)) != 0
}

func (s *deedSet) add(d *Deed) {
	s.grow(d.index/64 + 1)
	(*s)[d.index/64] |= 1 << (d.index % 64)
}

func (s *deedSet) join(other deedSet) {
	s.grow(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

func (s *deedSet) grow(words int) {
	if words > len(*s) {
		*s = append(*s, make(deedSet, words-len(*s))...)
	}
}
