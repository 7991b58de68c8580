package node

import (
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/orbit"
)

// Opportunities lists the first times, between from and to, when an imager that a request allows sees its target.
func (n *Node) Opportunities(r *ledger.Request, from, to int64, limit int) []orbit.Opportunity {
	return n.sky.OpportunitiesOf(r.Imager(), r.Target.LonDeg, r.Target.LatDeg, from, to, limit)
}
