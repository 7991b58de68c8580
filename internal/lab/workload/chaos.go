package workload

import "math"

// chaos deals three shuffled decks of faults into a crisis. A deck has every kind
// of fault on every kind of process, and several are in force at any time. The
// last is undone most of an hour before the end, so that everything can settle.
//
// No nation loses more than one replica's disk, since no group can survive
// losing a majority of them. No process is struck twice at once, since the format
// doesn't say what undoing the first fault would then mean.
func chaos(seed uint64) *script { return dealChaos(seed).script }

func dealChaos(seed uint64) *dealer {
	const decks, begins, ends = 3, 20 * minute, 170 * minute
	s, nations, hot := crisis{}.withCast(seed)
	d := &dealer{
		script: s, nations: nations, hot: hot,
		stations: s.random.Perm(s.Header.Stations),
		busyTo:   make([]float64, s.Header.Nations),
		lostDisk: make([]bool, s.Header.Nations),
	}
	var cards []card
	for deck := range decks {
		fresh := d.deck(nations[deck])
		s.random.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
		cards = append(cards, fresh...)
	}
	gapS := float64(ends-begins) / float64(len(cards))
	for i, card := range cards {
		card(math.Round(begins + gapS*(float64(i)+s.random.Float64())))
	}
	return d
}

// A card adds its fault to the script at a time.
type card func(at float64)

// A dealer chooses whom each fault strikes.
type dealer struct {
	*script
	nations       []int     // the hungry ones first
	hot, stations []int     // not yet struck
	busyTo        []float64 // by nation: when the last fault on its replicas is undone
	lostDisk      []bool    // by nation
}

func (d *dealer) deck(revoked int) []card {
	deck := []card{
		d.cut(Cut, 1, false), d.cut(Cut, 3, false), d.cut(CutLink, 2, false), d.cut(CutLink, 2, true),
		d.onReplica(Kill, Leader), d.onReplica(Kill, All), d.onReplica(Kill, d.anyReplica()),
		d.onReplica(Pause, Leader), d.onReplica(Pause, All),
		d.onReplica(Skew, Leader), d.onReplica(Skew, d.anyReplica()),
		d.onReplica(Wipe, d.anyReplica()), d.onReplica(Rollback, Leader),
		d.loseQuorum,
		func(at float64) { d.fault(at, Fault{Do: Revoke, Nation: &revoked, For: 10 * minute}) },
	}
	for _, do := range []string{Kill, Pause, Skew, Wipe, Rollback} {
		deck = append(deck, d.onStation(do), d.onSatellite(do))
	}
	return deck
}

func (d *dealer) anyReplica() Replica { return Replica(d.random.IntN(d.Header.Replicas)) }

// newFault lasts from one to fifteen minutes.
func (d *dealer) newFault(do string) Fault {
	fault := Fault{Do: do, For: math.Round(d.draw(span{minute, 15 * minute}))}
	switch do {
	case Rollback:
		fault.Age = math.Round(d.draw(span{minute, 15 * minute}))
	case Skew:
		fault.By = math.Round(d.draw(span{5, 10 * minute})) * float64(1-2*d.random.IntN(2))
	}
	return fault
}

func (d *dealer) cut(do string, nations int, oneWay bool) card {
	return func(at float64) {
		fault := d.newFault(do)
		fault.Nations, fault.OneWay = d.random.Perm(d.Header.Nations)[:nations], oneWay
		d.fault(at, fault)
	}
}

func (d *dealer) onStation(do string) card {
	return func(at float64) {
		fault := d.newFault(do)
		fault.Station, d.stations = &d.stations[0], d.stations[1:]
		d.fault(at, fault)
	}
}

func (d *dealer) onSatellite(do string) card {
	return func(at float64) {
		fault := d.newFault(do)
		fault.Satellite, d.hot = &d.hot[0], d.hot[1:]
		d.fault(at, fault)
	}
}

func (d *dealer) onReplica(do string, replica Replica) card {
	return func(at float64) {
		fault := d.newFault(do)
		nation, at := d.strike(at, fault.For, do == Wipe || do == Rollback)
		fault.Nation, fault.Replica = &nation, &replica
		d.fault(at, fault)
	}
}

// loseQuorum kills one replica, and pauses a second while the first is down.
func (d *dealer) loseQuorum(at float64) {
	const downS = 10 * minute
	nation, at := d.strike(at, downS, false)
	replicas := d.random.Perm(d.Header.Replicas)
	d.fault(at, Fault{Do: Kill, Nation: &nation, Replica: new(Replica(replicas[0])), For: downS})
	d.fault(at+downS/4, Fault{Do: Pause, Nation: &nation, Replica: new(Replica(replicas[1])), For: downS / 2})
}

// strike chooses the nation whose replicas have been left alone longest. It puts
// the fault off if even those are still down.
func (d *dealer) strike(at, forS float64, losesDisk bool) (nation int, when float64) {
	nation = -1
	for _, candidate := range d.nations {
		if losesDisk && d.lostDisk[candidate] {
			continue
		}
		if nation < 0 || d.busyTo[candidate] < d.busyTo[nation] {
			nation = candidate
		}
	}
	when = max(at, d.busyTo[nation]+1)
	d.busyTo[nation] = when + forS
	d.lostDisk[nation] = d.lostDisk[nation] || losesDisk
	return nation, when
}
