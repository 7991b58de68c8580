package audit

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/record"
)

// withRevocationsOnAdded spells out what a record implies: revocations that together cover every founding satellite
// revoke on the added ones too. That counts as one more motion, with the votes and the holder of the one that completed it.
func withRevocationsOnAdded(r *record.Record) *record.Record {
	var added []int
	for satellite := r.Charter.Founders(); satellite < len(r.Charter.Satellites); satellite++ {
		added = append(added, satellite)
	}
	if added == nil {
		return r
	}
	full := *r
	full.Votes, full.Certificates = slices.Clone(r.Votes), slices.Clone(r.Certificates)
	revoked := map[[2]int][]uint32{} // by holder and nation: the highest mandate on each founder
	for _, c := range slices.SortedStableFunc(slices.Values(r.Certificates), func(a, b record.Certificate) int { return cmp.Compare(a.Seen, b.Seen) }) {
		pair := [2]int{c.Holder, c.Nation}
		if revoked[pair] == nil {
			revoked[pair] = make([]uint32, r.Charter.Founders())
		}
		before := slices.Min(revoked[pair])
		for founder, mandate := range revoked[pair] {
			if c.Revokes && covers(c.Motion, founder) {
				revoked[pair][founder] = max(mandate, c.Mandate)
			}
		}
		implied := record.Motion{Revokes: true, Nation: c.Nation, Mandate: slices.Min(revoked[pair]), Satellites: added}
		if implied.Mandate == before || len(c.Satellites) == 0 {
			continue
		}
		for _, v := range r.Votes {
			if v.Revokes && v.Nation == c.Nation && v.Mandate == c.Mandate && slices.Equal(v.Satellites, c.Satellites) {
				v.Motion = implied
				full.Votes = append(full.Votes, v)
			}
		}
		c.Motion = implied
		full.Certificates = append(full.Certificates, c)
	}
	return &full
}
