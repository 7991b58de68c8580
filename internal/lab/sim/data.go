package sim

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// checkData compares what each ledger says of its orders' data with the satellites' own logs.
func (w *world) checkData() {
	type order struct {
		nation int
		serial uint64
	}
	cameDown := map[order][]*onboard.LoggedData{}
	for _, e := range w.record.SatelliteLog {
		if e.Event == onboard.Downlinked {
			o := order{e.Nation, e.Data.Order}
			cameDown[o] = append(cameDown[o], e.Data)
		}
	}
	for _, n := range w.nations {
		for o := range n.archive().Orders(ledger.Listing{}) {
			if o.Data == nil || !w.intact(n.index) {
				continue
			}
			w.Tally["data "+o.Data.Fate.String()]++
			logged := cameDown[order{n.index, o.Serial}]
			asSaid := slices.ContainsFunc(logged, func(d *onboard.LoggedData) bool { return d.At == o.Data.At && *d.Station == int(o.Data.Station) })
			if o.Data.Fate == msg.Data_DOWN && !asSaid || o.Data.Fate == msg.Data_ERASED && len(logged) > 0 {
				w.fail("data_is_true", "nation %d says of order %d's data {%v}, which came down %d times", n.index, o.Serial, o.Data, len(logged))
			}
		}
	}
}
