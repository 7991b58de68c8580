package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

func (s *script) change(at float64, change Change) { s.add(Event{At: at, Change: &change}) }

// grow admits a nation with a station of its own, and then adds an imager in which it has a share.
// From a little later on both have their part of the orders, whether or not they are ready.
func (s *script) grow(at, perHour float64, busy []int) (newcomer, added int) {
	h := s.Header
	newcomer, added = h.Nations, h.Satellites
	s.change(at, Change{Do: AdmitNation})
	s.change(at+2*s.rollS(), Change{Do: AddStation, Nation: &newcomer, Like: new(s.random.IntN(min(h.Nations, h.Stations)))})
	s.change(at+2*s.rollS(), Change{Do: AddSatellite, Nation: new(s.random.IntN(h.Nations)), Like: new(s.random.IntN(h.Imagers())), Shares: append(slices.Clone(h.Shares), 1)})

	s.sent = append(s.sent, 0)
	orders := stream{from: at + 2*s.rollS() + 1, to: s.lastSend(), perHour: perHour, styles: routineStyles}
	orders.nations, orders.satellites = only(newcomer+1, newcomer), only(added+1, append(slices.Clip(busy), added)...)
	s.send(orders)
	orders.perHour = min(perHour, 150)
	orders.nations, orders.satellites = only(newcomer+1, sequence(0, newcomer+1)...), only(added+1, added)
	s.send(orders)
	return newcomer, added
}

// roll restarts a nation's replicas one by one, and returns when the last is due to be back.
func (s *script) roll(at float64, do string, nation int, replicas ...int) (over float64) {
	if replicas == nil {
		replicas = sequence(0, s.Header.Replicas)
	}
	for _, replica := range replicas {
		s.change(at, Change{Do: do, Nation: &nation, Replica: &replica})
		at += s.rollS()
	}
	return at
}

// rollS leaves each replica four wall seconds to come back, or less in a short run.
func (s *script) rollS() float64 { return min(4*s.Header.Speed, s.Header.Ends/30) }

const deadS = 14 // of wall time

// restartBesideTheDead stops one replica cleanly while another is dead, and leaves that one dead
// for longer than the first may take.
func (s *script) restartBesideTheDead(at float64, nation int) {
	second := s.Header.Speed
	s.fault(at, Fault{Do: Kill, Nation: &nation, Replica: new(Replica(0)), For: deadS * second})
	s.roll(at+2*second, Restart, nation, 1)
}

// change makes every kind of change in a crisis, at the Accord's real size.
func change(seed uint64) *script {
	header := accord(6 * hour)
	s := newScript(header, seed)
	nations, hot := s.random.Perm(header.Nations), s.regions()[0]
	s.send(s.routine(accordPerHour * (1 - hotPart)))
	s.send(s.hunger(crisisBegins, s.lastSend(), accordPerHour*hotPart, nations[:1], hot))
	s.changeAll(nations, hot, 600)
	return s
}

// changeSmoke does the same to a small Accord, in under a minute.
func changeSmoke(seed uint64) *script {
	s := newScript(Header{Nations: 4, Satellites: 6, Stations: 8, Speed: 300, RTTMs: 20, MbitS: 100, Ends: 210 * minute}, seed)
	s.send(s.routine(300))
	s.changeAll([]int{0, 1, 2, 3}, []int{0, 1}, 40)
	return s
}

// changeAll spreads the changes over the run. The first nation is the hungry one.
func (s *script) changeAll(nations, hot []int, newcomersPerHour float64) {
	h := s.Header
	part := func(percent float64) float64 { return h.Ends * percent / 100 }
	hungry, away, robbed, giver := nations[0], nations[1], nations[2], nations[3]
	newcomer, added := s.grow(part(3), newcomersPerHour, hot)
	s.change(part(4), Change{Do: AddStation, Nation: &robbed, Like: &robbed})
	s.change(part(8), Change{Do: RetireStation, Station: &robbed})
	s.change(part(6), Change{Do: ReplaceKey, Nation: &hungry, Replica: new(0)})
	s.restartBesideTheDead(part(5), away)

	s.fault(part(25), Fault{Do: Cut, Nations: []int{away}, For: part(20)})
	s.giveSoon(part(26), giver, newcomer, hot)
	s.change(part(27), Change{Do: ReplaceKey, Station: &away})
	s.change(part(28), Change{Do: RetireSatellite, Satellite: new(h.Imagers())})
	s.change(part(30), Change{Do: AppointPilot, Nation: &newcomer, Satellite: &hot[0]})
	s.change(part(36), Change{Do: ReplaceKey, Nation: &robbed})
	// Its backup knows nothing of its gift.
	s.change(part(44), Change{Do: Recover, Nation: &giver, BackupAge: int64(part(20))})

	inTurn := slices.Concat(nations[:3], nations[4:], []int{newcomer, giver})
	s.upgradeAll(part(56), min(part(84), s.lastSend()), inTurn, added+1)
}

// giveSoon gives half of a share from an hour that the run's orders will use. A giver must have granted
// and lent nothing of those hours, so until the gift has had time to carry, no desk asks for them.
func (s *script) giveSoon(at float64, giver, receiver int, satellites []int) {
	carried := at + 3*s.rollS()
	from, withheld := int64(carried/hour+2)*hour, map[Key]bool{}
	s.Events = slices.DeleteFunc(s.finish().Events, func(e Event) bool {
		if o := e.Order; o != nil && e.At < carried && o.NotAfter > from-guessS && (o.Satellite == nil || slices.Contains(satellites, *o.Satellite)) {
			withheld[o.Key()] = true
		}
		return e.Order != nil && withheld[e.Order.Key()] || e.Cancel != nil && withheld[e.Cancel.Key()]
	})
	s.change(at, Change{Do: GiveShare, Nation: &giver, To: &receiver, Percent: 50, Satellites: slices.Sorted(slices.Values(satellites)), From: from})
}

// guessS is how far beyond its orders a nation may have borrowed, on a guess.
const guessS = 30 * minute

// giveWhenFree withholds no order. It gives half of a share of the relays whose orders end soonest, from when they have.
func (s *script) giveWhenFree(at float64, giver, receiver int) {
	const mayTakeS, relays = hour, 4
	busyTo := make([]int64, s.Header.Satellites+1)
	for _, e := range s.Events {
		if o := e.Order; o != nil && o.Satellite != nil && e.At < at+mayTakeS {
			busyTo[*o.Satellite] = max(busyTo[*o.Satellite], o.NotAfter)
		}
	}
	idle := sequence(s.Header.Imagers(), s.Header.Satellites)
	slices.SortStableFunc(idle, func(a, b int) int { return cmp.Compare(busyTo[a], busyTo[b]) })
	from := ((busyTo[idle[relays-1]]+guessS)/hour + 1) * hour
	s.change(at, Change{Do: GiveShare, Nation: &giver, To: &receiver, Percent: 50, Satellites: slices.Sorted(slices.Values(idle[:relays])), From: from})
}

// upgradeAll has the first nation go halfway and back before it follows the others. Stations and
// satellites come last.
func (s *script) upgradeAll(from, to float64, nations []int, satellites int) {
	stations := sequence(0, s.Header.Stations)
	for _, step := range s.finish().Steps() {
		switch step.Do {
		case AddStation:
			stations = append(stations, *step.Station)
		case RetireStation:
			stations = slices.DeleteFunc(stations, func(station int) bool { return station == *step.Station })
		}
	}
	spread := func(i, count int, from, to float64) float64 { return from + (to-from)*float64(i)/float64(count) }
	middle := (from + to) / 2
	s.roll(s.roll(from-2*s.rollS(), Upgrade, nations[0], s.Header.Replicas-1), RollBack, nations[0], s.Header.Replicas-1)
	for i, nation := range nations {
		over := s.roll(spread(i, len(nations), from, middle-2*s.rollS()), Upgrade, nation)
		s.change(over, Change{Do: FinishUpgrade, Nation: &nation})
	}
	for i, station := range stations {
		s.change(spread(i, len(stations), middle, to), Change{Do: Upgrade, Station: &station})
	}
	for satellite := range satellites {
		s.change(spread(satellite, satellites, middle, to), Change{Do: Upgrade, Satellite: &satellite})
	}
}

// changingChaos adds changes to chaos. They have a stream of random numbers to themselves, so a seed
// has the same orders and faults with and without them. They avoid the processes that a fault has
// struck just then, but not the cuts, nor each other's nations.
func changingChaos(seed uint64) *script {
	d := dealChaos(seed)
	s, h := d.script, d.Header
	s.random = rand.New(rand.NewPCG(seed, 0xc4a96e))
	nations, cold := s.random.Perm(h.Nations), slices.DeleteFunc(s.random.Perm(h.Imagers()), d.strikes)
	soon := func(from, to float64) float64 { return float64(int(s.draw(span{from * minute, to * minute}))) }

	grown := d.betweenVotes(soon(20, 40))
	newcomer, _ := s.grow(grown, 600, d.hot[:4])
	s.giveWhenFree(grown+soon(10, 30), d.nations[h.Nations-2], newcomer)
	s.change(soon(30, 90), Change{Do: AddStation, Nation: &nations[0], Like: &d.stations[0]})
	s.change(soon(30, 150), Change{Do: RetireStation, Station: &d.stations[1]})
	s.change(soon(30, 150), Change{Do: ReplaceKey, Station: &d.stations[2]})
	s.change(soon(30, 150), Change{Do: Upgrade, Station: &d.stations[3]})
	s.change(soon(60, 150), Change{Do: RetireSatellite, Satellite: &cold[0]})
	s.change(grown+soon(10, 60), Change{Do: AppointPilot, Nation: &newcomer, Satellite: &cold[1]})
	s.change(soon(30, 150), Change{Do: Upgrade, Satellite: &cold[2]})
	s.change(d.betweenVotes(soon(100, 150)), Change{Do: ReplaceKey, Nation: &d.nations[h.Nations-1]})

	s.change(d.lull(soon(20, 120), s.rollS(), nations[1]), Change{Do: ReplaceKey, Nation: &nations[1], Replica: new(s.random.IntN(h.Replicas))})
	s.restartBesideTheDead(d.lull(soon(20, 150), deadS*h.Speed, nations[3]), nations[3])
	at, upgraded := soon(20, 60), nations[2]
	for i, do := range []string{Upgrade, RollBack, Upgrade, Upgrade, Upgrade} {
		at = s.roll(d.lull(at, s.rollS(), upgraded), do, upgraded, max(0, i-2))
	}
	s.change(at, Change{Do: FinishUpgrade, Nation: &upgraded})
	d.destroy(soon(70, 130), int64(s.random.IntN(2))*int64(soon(5, 60)), nations[:4])
	return s
}

// destroy has a nation recover, at the first time from at on that suits one of those that are never revoked.
// It prefers one whose operators have nothing else to do. Any fault may come during the vote, but no loss of a
// second disk: the restored one is the only copy at first, and a rollback must not go back to the former life.
func (d *dealer) destroy(at float64, backupAge int64, busy []int) {
	const restoredS = 15 * minute
	candidates := d.nations[3 : d.Header.Nations-1]
	lost := candidates[max(0, slices.IndexFunc(candidates, func(nation int) bool { return !slices.Contains(busy, nation) }))]
	for before := -1.0; at != before; {
		before, at = at, d.betweenVotes(at)
		for _, e := range d.finish().Events {
			if f := e.Fault; f != nil && f.Replica != nil && *f.Nation == lost && at < e.At+f.For+d.rollS() &&
				(e.At < at+d.rollS() || (f.Do == Wipe || f.Do == Rollback) && e.At-f.Age < at+restoredS) {
				at = e.At + f.For + d.rollS()
			}
		}
	}
	d.change(at, Change{Do: Recover, Nation: &lost, BackupAge: backupAge})
}

// strikes reports whether some fault is about a satellite.
func (s *script) strikes(satellite int) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Fault != nil && e.Fault.Satellite != nil && *e.Fault.Satellite == satellite
	})
}

// lull is the first time from at on when a nation's replicas are left alone for so long.
func (s *script) lull(at, lengthS float64, nation int) float64 {
	return s.clearOf(at, lengthS, func(f *Fault) bool { return f.Replica != nil && *f.Nation == nation })
}

// betweenVotes is the first time from at on when no revocation is under way. A change of who votes
// would make its votes lapse, and so spare the Accord that fault.
func (s *script) betweenVotes(at float64) float64 {
	return s.clearOf(at, 15*minute, func(f *Fault) bool { return f.Do == Revoke })
}

func (s *script) clearOf(at, lengthS float64, matters func(*Fault) bool) float64 {
	for _, e := range s.finish().Events {
		if f := e.Fault; f != nil && matters(f) && e.At < at+lengthS && at < e.At+f.For+s.rollS() {
			at = e.At + f.For + s.rollS()
		}
	}
	return at
}
