package sim

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

// FirstRosterSeed is the first seed whose nations also add and retire stations, and replace their processes' keys.
// There is no TLS here, so those keys only have to reach every ledger.
const FirstRosterSeed = 1 << 51

func (w *world) planRosters() {
	if w.Seed < FirstRosterSeed || !w.amends() {
		return
	}
	for _, n := range w.nations {
		w.every(time.Second, n.whileUp(n.takeBriefs))
	}
	for range w.number(1, 5) {
		n := pick(w, w.nations...)
		w.after(w.between(opening, w.closing*2/3), n.whileUp(n.changeStations))
	}
}

func (w *world) station(number int) *groundStation {
	if number < len(w.charter.Stations) {
		return w.stations[number]
	}
	return w.stations[slices.IndexFunc(w.stations, func(s *groundStation) bool { return s.index == number })]
}

// changeStations adds a station where another stands, may retire one of the nation's own, and replaces keys.
func (n *nation) changeStations() {
	if n.restored != nil || n.ledger.Dormant() {
		return // an old ledger would give a number twice
	}
	c := n.ledger.Charter()
	draft, station := chartersync.NewDraft(c, n.index), pick(n.world, n.charter.Stations...)
	station.Name, station.Address, station.Key = fmt.Sprint("Added-", n.random.Uint32()), "simulated:1", public(n.newKey())
	added, err := draft.AddStation(station)
	must(err)
	retired := pick(n.world, n.stations...)
	if retired.nation != n.index || retired.index >= len(c.Stations) || !c.Stations[retired.index].InService() {
		retired = nil
	} else {
		must(draft.RetireStation(retired.index))
	}
	next := public(ed25519.NewKeyFromSeed(station.Key))
	must(draft.ChangeReplica(0, charter.Replica{Key: next}))
	for number, s := range c.Stations {
		if s.Nation == n.index && s.InService() && (retired == nil || retired.index != number) {
			next = public(ed25519.NewKeyFromSeed(next))
			must(draft.ChangeStation(number, next, ""))
		}
	}
	n.signRoster(draft)
	n.tell("nation %d adds station %d, and retires another: %t", n.index, added, retired != nil)
}

func (n *nation) signRoster(draft *chartersync.Draft) {
	roster, err := draft.Sign(n.key)
	if must(err); roster != nil {
		n.propose(&ledger.Command{Does: &ledger.Command_Roster{Roster: roster}}, nil)
	}
}

// buildStations makes the world and the record agree with the nation's own roster, once that is committed.
func (n *nation) buildStations() {
	const heardWithin = 3 * time.Second
	c := n.ledger.Charter()
	if c.Nations[n.index].Roster.Rank <= chartersync.RankIn(chartersync.MarkOf(n.record.Charter), n.index) {
		return
	}
	was := n.record.Charter
	var err error
	n.record.Charter, err = chartersync.Follow(was, chartersync.All(c), nil)
	must(err)
	n.Tally["replicas' keys replaced"] += count(!c.Nations[n.index].Replicas[0].Key.Equal(was.Nations[n.index].Replicas[0].Key))
	for number, s := range c.Stations {
		out := record.Fault{Do: record.Pause, Stations: []int{number}}
		switch isNew := number >= len(was.Stations) || was.Stations[number].Vacant(); {
		case s.Nation != n.index || s.Vacant():
			continue
		case isNew:
			n.stations = append(n.stations, n.newStation(number))
			n.Tally["stations added"]++
			out.To = n.now + heardWithin
		case s.Retired && !was.Stations[number].Retired:
			n.Tally["stations retired"]++
			out.From, out.To = n.now, 100*n.closing
		default:
			continue
		}
		n.record.Faults = append(n.record.Faults, out)
	}
}

// takeBriefs has partners tell the nation what it lacks, and signs its roster again under a new key.
func (n *nation) takeBriefs() {
	c := n.ledger.Charter()
	if c.Nations[n.index].RosterIsStale() && n.restored != n && !n.ledger.Dormant() {
		n.signRoster(chartersync.NewDraft(c, n.index))
	}
	for _, partner := range n.partners() {
		if changes := chartersync.Since(partner.ledger.Charter(), chartersync.MarkOf(c), math.MaxInt); changes != nil && !partner.down {
			take := n.alive(func() { n.propose(&ledger.Command{Does: &ledger.Command_Changes{Changes: changes}}, nil) })
			if n.strangers(n.index, partner.index) && n.links[partner.index][n.index].cut == 0 {
				take() // a brief needs no key that the hearer knows
			}
			n.send(partner.index, n.index, take, nil)
		}
	}
}

// checkRosters checks that every nation has heard of every station and key.
func (n *nation) checkRosters() {
	same := func(a, b charter.Station) bool {
		return a.Name == b.Name && a.Retired == b.Retired && a.Key.Equal(b.Key)
	}
	sameKey := func(a, b charter.Nation) bool { return a.Replicas[0].Key.Equal(b.Replicas[0].Key) }
	c, all := n.ledger.Charter(), n.record.Charter
	if n.restored == nil && !(slices.EqualFunc(c.Stations, all.Stations, same) && slices.EqualFunc(c.Nations, all.Nations, sameKey)) {
		n.fail("one_charter", "nation %d lacks a roster, hours after all was mended", n.index)
	}
}
