package offsite

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

func TestSparesWithUnequalBacklogsFallIntoStepAndMissNoOrder(t *testing.T) {
	withRig(t, func(r *rig) {
		const spares, orders = 20, 2000
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(orders)
		cache, made, byFirst := &pieceCache{copy: c, overlaps: true}, map[*wire.Piece]bool{}, 0
		for spare := range uint64(spares) {
			has, position := map[uint64]bool{}, 3*spare
			for more := true; more; {
				var next madePiece
				next, more = cache.after(position, 0, leastPieceBytes, false)
				text, err := c.open(next.Piece)
				r.must(err)
				records := new(ledger.Records)
				r.must(records.UnmarshalVT(text))
				for _, o := range records.Orders {
					has[o.Serial] = true
				}
				made[next.Piece], position = true, next.through
			}
			for serial := 3*spare + 1; serial <= orders; serial++ { // each order has an entry of its own
				if !has[serial] {
					r.Fatalf("spare %d was not sent order %d", spare, serial)
				}
			}
			if spare == 0 {
				byFirst = len(made)
			}
		}
		if len(made) > 2*byFirst {
			r.Errorf("%d pieces were made, though one spare needs only %d", len(made), byFirst)
		}
	})
}
