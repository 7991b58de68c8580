package sim

import (
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// changesFleet picks one seed in five. Like physical, it leaves alone the low seeds that tests count on.
func (w *world) changesFleet() bool { return w.Seed >= 1_000_000 && w.Seed%5 == 0 }

// withSpare sometimes puts one more satellite into the sky, which the nations have yet to add.
func (w *world) withSpare(c *charter.Charter, keys *charter.Keyring) *charter.Charter {
	if !w.changesFleet() || w.chance(0.3) {
		return c
	}
	spare, key := c.Satellites[0], w.newKey()
	spare.Name, spare.Pilot, spare.Orbit.AnomalyDeg = "Spare", new(0), float64(w.number(20, 340))
	spare.Key, spare.SealKey = public(key), charter.SealKey(key).PublicKey().Bytes()
	keys.Satellites = append(keys.Satellites, key)
	return c.WithFleet([]charter.Satellite{spare}, nil, 0)
}

// planFleet has the spare added early on, and sometimes a satellite retired. The two proposals may cross.
func (w *world) planFleet() {
	if spares := w.charter.Satellites[w.charter.Founders():]; len(spares) > 0 {
		w.record.AdditionHeard = map[int]time.Duration{}
		w.after(w.between(opening, w.closing/4), func() { w.changeFleet(&msg.FleetChange{Add: []*msg.AddedSatellite{fleet.Listing(spares[0])}}) })
	}
	if w.changesFleet() && w.chance(0.7) {
		w.after(w.between(opening, w.closing*2/3), func() {
			r := record.Retirement{
				Satellite: w.random.IntN(w.charter.Founders()), At: w.mission() + w.number(0, 2*escrow.HourS), Proposed: w.now, Heard: map[int]time.Duration{},
			}
			w.record.Retirements = append(w.record.Retirements, r)
			w.changeFleet(&msg.FleetChange{Retire: []int32{int32(r.Satellite)}, RetireAt: r.At})
		})
	}
}

// changeFleet has each nation that is up vote for a change soon.
func (w *world) changeFleet(change *msg.FleetChange) {
	change.Number = pick(w, w.nations...).twin.Rosters().Fleet().Next()
	for _, n := range w.nations {
		w.after(w.between(0, 3*time.Second), n.whileUp(func() {
			n.propose(&ledger.Command{Does: &ledger.Command_FleetVote{FleetVote: change}}, nil)
		}))
	}
}

// known returns the satellites that the nation has heard of.
func (n *nation) known() []charter.Satellite { return n.twin.Charter().Satellites }

// followFleet comes after each batch.
func (n *nation) followFleet() {
	n.mirror.Follow(n.ledger.Charter())
	if _, heard := n.record.AdditionHeard[n.index]; !heard && len(n.known()) > n.charter.Founders() {
		n.record.AdditionHeard[n.index] = n.now
	}
	for _, r := range n.record.Retirements {
		if _, heard := r.Heard[n.index]; !heard && n.known()[r.Satellite].RetiredAt != 0 {
			r.Heard[n.index] = n.now
			n.Tally["retirements heard of"]++
		}
	}
}
