package sim

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
)

// change has some orders replace recent ones, whatever has become of those, and sends others with some as all-or-nothing batches.
func (n *nation) change(r *ledger.Request) {
	batch, sightings := []*ledger.Request{r}, [][]*ledger.Sighting{nil}
	for len(batch) < 4 && n.chance(0.2) {
		other, seen := n.drawRequest(n.newID(), n.habit)
		n.hurry(other)
		batch, sightings = append(batch, other), append(sightings, seen)
	}
	recent := slices.Clone(n.drawn[max(len(n.drawn)-6, 0):])
	for _, r := range batch {
		for len(recent) > 0 && n.chance(0.3) {
			i := n.random.IntN(len(recent))
			if old := recent[i]; r.Target == nil && old.Target == nil && old.NotAfter > n.mission() && n.chance(0.5) {
				r.Satellite, r.NotBefore, r.NotAfter = old.Satellite, old.NotBefore, old.NotAfter
				r.DurationS, r.EnergyJ, r.StorageMb = old.DurationS, old.EnergyJ, old.StorageMb
			}
			r.Replaces = append(r.Replaces, recent[i].Id)
			recent = slices.Delete(recent, i, i+1)
		}
		r.Queue = r.Queue && r.Replaces == nil && len(batch) == 1
	}
	if n.drawn = append(n.drawn, batch...); len(batch) > 1 {
		ledger.Bind(batch)
	}
	for i := 1; i < len(batch); i++ {
		n.pursue(batch[i], sightings[i])
	}
}

// submitTogether sends an order's whole batch. Each of its orders does that, so the batch comes several times.
func (n *nation) submitTogether(r *ledger.Request, answer func(ledger.Result)) {
	together, place := new(ledger.Together), 0
	for _, other := range n.drawn {
		if other == r {
			place = len(together.Orders)
		}
		if other.Batch == r.Batch {
			together.Orders = append(together.Orders, n.admitOf(other, n.sightings[other.Id]))
		}
	}
	n.decide(&ledger.Command{Does: &ledger.Command_Together{Together: together}}, func(result ledger.Result) {
		if result.Orders != nil {
			result.Order = result.Orders[place]
		}
		answer(result)
	})
}

func (n *nation) tallyChange(o *ledger.Order) {
	if o.ReplacedBy != "" {
		n.Tally["replaced orders "+o.State.Word()]++
	}
	if o.Request.Batch != 0 && o.Borrowed {
		n.Tally["orders of all-or-nothing batches on borrowed quota"]++
	}
}
