package workload

import (
	"errors"
	"fmt"
	"strings"
)

// ErrUnknown refuses a name that no built-in workload has.
var ErrUnknown = errors.New("no such built-in workload")

// Builtin is a workload that Generate can make.
type Builtin struct {
	Name, About string
	make        func(seed uint64) *script
}

// Builtins lists the built-in workloads, the everyday ones first.
func Builtins() []Builtin {
	return append([]Builtin{
		{"smoke", "a small Accord with borrowing, a cut and a kill", smoke},
		{"calm", "7 nations, 240 satellites and 40,000 orders an hour", calm},
		{"crisis", "80% of orders on 12 satellites, a hunger that moves, one nation cut off", crisis{}.script},
		{"crisis-tight", "a crisis whose demand about equals the hot satellites' capacity", crisis{perHour: tightPerHour}.script},
		{"exact", "6,000 orders for nearly exact seconds on a nearly empty fleet", exact},
		{"plans", "whole plans that each fill a satellite's hour with exact windows", plans},
		{"region", "a crisis whose orders name places in one region", region},
		{"random", "traffic whose whole character the seed draws (see --describe)", anyKind},
		{"physical", "region on the physical fleet, with limits on sensor, sun and angle", physical},
		{"physical-smoke", "smoke on the physical fleet, mostly by place", func(seed uint64) *script { return smoke(seed).madePhysical(0.6) }},
		{"physical-chaos", "chaos on the physical fleet, with a fifth of the images ordered by place", func(seed uint64) *script { return chaos(seed).madePhysical(0.2) }},
		{"flight-chaos", "physical-chaos with burns, blackouts and station outages", func(seed uint64) *script { return chaos(seed).madePhysical(0.2).offCourse() }},
		{"fortnight", "14 days of images on drifting orbits, with fresh elements each day", fortnight},
		{"cutoff", "every station sealing while partners are slow, paused or gone", cutoff},
		{"return", "a nation is away six hours, is revoked, and returns into a crisis", comeBack},
		{"chaos", "every kind of fault, overlapping, in a crisis", chaos},
		{"leaders", "a crisis in which a leader is killed or frozen every ten wall seconds", leaders},
		{"split", "a crisis in which three nations are split from four, and rejoin them", split},
		{"slow-partner", "a crisis with one partner a round trip of 3 s away", slowPartner},
		{"turns", "four nations and six satellites, each nation hungry for an hour", turns},
		{"burst", "20,000 orders a wall second for 10 s at one nation, all within its share", burst},
		{"overload", "six of nine nations send more than a small machine can answer, as another returns", overload},
		{"large", "32 nations, 5,000 satellites and a million orders an hour, in a crisis", Large.script},
		{"world", "36 unequal nations an ocean apart: 5 million bookings, three crises, faults and two returns", Worlds["world"].script},
		{"world-small", "world with 12 nations and 360 satellites, for one machine of 32 cores", Worlds["world-small"].script},
		{"crisis-10x", "a crisis with ten times the orders", crisis{perHour: 10 * accordPerHour}.script},
		{"crisis-kill", "a crisis with the hungry nation's leader killed at the peak", crisis{killLeader: true}.script},
		{"crisis-many", "a crisis with three hungry nations at once", crisis{hungry: 3}.script},
		{"crisis-turn", "a crisis in which the lenders turn hungry for the same satellites", crisis{lendersTurn: true}.script},
		{"crisis-unequal", "a crisis among unequal shares: the smallest is hungry, then the largest", crisis{shares: []int{1, 1, 2, 2, 3, 5, 8}}.script},
		{"crisis-narrow", "a crisis in which only a few minutes of each orbit will do", crisis{perHour: accordPerHour / 8, overflights: true}.script},
		{"crisis-long", "a crisis of orders so long that each needs several lenders", crisis{perHour: accordPerHour / 8, image: size{30, 90, 200, 100}}.script},
		{"crisis-energy", "a crisis in which energy runs out first", crisis{perHour: accordPerHour / 4, image: size{2, 8, 500, 20}}.script},
		{"crisis-storage", "a crisis in which storage runs out first", crisis{perHour: accordPerHour / 4, image: size{2, 8, 40, 250}}.script},
	}, hardKinds...)
}

// Names lists the names of the built-in workloads.
func Names() []string {
	var names []string
	for _, builtin := range Builtins() {
		names = append(names, builtin.Name)
	}
	return names
}

func find(name string) (Builtin, error) {
	for _, builtin := range Builtins() {
		if builtin.Name == name {
			return builtin, nil
		}
	}
	return Builtin{}, fmt.Errorf("%w: %q (there are %s)", ErrUnknown, name, strings.Join(Names(), ", "))
}

// Generate makes a built-in workload. The same name and seed give the same one.
func Generate(name string, seed uint64) (*Workload, error) {
	builtin, err := find(name)
	if err != nil {
		return nil, err
	}
	return builtin.make(seed).finish(), nil
}

// Describe says in one line what Generate would make.
func Describe(name string, seed uint64) (string, error) {
	drawn, isHard := randomKind(seed)
	if name == "random" && !isHard {
		return drawMix(seed).String(), nil
	}
	for _, hard := range hardKinds {
		if name == hard.Name || name == "random" && drawn.Name == hard.Name {
			return hard.Name + ": " + hard.make(seed).about, nil
		}
	}
	if world, ok := Worlds[name]; ok {
		return world.describe(seed), nil
	}
	builtin, err := find(name)
	return builtin.About, err
}

const accordPerHour = 40_000

// accord is the Boreal Accord at its real size.
func accord(ends float64) Header {
	return Header{Nations: 7, Satellites: 240, Stations: 60, Speed: 60, RTTMs: 80, MbitS: 100, Ends: ends}
}

// scoredUntil is the Accord for a workload whose orders stop early, so that most of
// their windows pass before it ends.
func scoredUntil(lastOrder, ends float64) Header {
	header := accord(ends)
	header.Score = []float64{0, lastOrder}
	return header
}

// smoke runs its clock fast, because a satellite is heard only twice an orbit
// and its orders should run within the 22 wall seconds.
func smoke(seed uint64) *script {
	s := newScript(Header{Nations: 3, Satellites: 6, Stations: 6, Speed: 300, RTTMs: 20, MbitS: 100, Ends: 110 * minute}, seed)
	routine := s.routine(200)
	routine.queuePart = 0.05
	s.send(routine)
	s.send(stream{
		to: s.lastSend(), perHour: 900, habits: urgentHabits,
		nations: only(3, 0), satellites: only(6, 0, 1),
	})
	s.fault(20*minute, Fault{Do: Cut, Nations: []int{2}, For: 20 * minute})
	s.fault(45*minute, Fault{Do: Kill, Nation: new(1), Replica: new(Leader), For: 10 * minute})
	return s
}

func calm(seed uint64) *script {
	s := newScript(accord(4*hour), seed)
	routine := s.routine(accordPerHour)
	routine.queuePart = 0.02
	s.send(routine)
	return s
}

// cutoff adds many orders for which the next pass is the last chance. Its links
// are so slow that four round trips would overrun the 90 s before a pass.
func cutoff(seed uint64) *script {
	header := accord(4 * hour)
	header.RTTMs, header.MbitS = 400, 20
	s := newScript(header, seed)
	routine := s.routine(accordPerHour * 0.6)
	s.send(routine)
	routine.perHour, routine.habits = accordPerHour*0.4, []habit{{1, Now, span{0, 0}, span{20 * minute, 75 * minute}}}
	s.send(routine)

	nations := s.random.Perm(header.Nations)
	paused, dead, away, stalling := nations[0], nations[1], nations[2], nations[3]
	s.fault(30*minute, Fault{Do: Pause, Nation: &paused, Replica: new(All), For: 50 * minute})
	s.fault(60*minute, Fault{Do: Kill, Nation: &dead, Replica: new(All), For: 60 * minute})
	s.fault(100*minute, Fault{Do: Cut, Nations: []int{away}, For: 70 * minute})
	s.fault(150*minute, Fault{Do: CutLink, Nations: nations[4:6], OneWay: true, For: 40 * minute})
	for at := 20.0 * minute; at < 200*minute; at += 25 * minute {
		s.fault(at, Fault{Do: Pause, Nation: &stalling, Replica: new(Leader), For: 3 * minute})
	}
	return s
}

// comeBack has the nation that is away send enough for 5,000 grants from its own
// share, with a margin for refusals, while its partners send some 200,000 orders.
func comeBack(seed uint64) *script {
	const leaves, returns = 10 * minute, 10*minute + 6*hour
	const flares = returns - 40*minute
	s := newScript(accord(returns+70*minute), seed)
	nations := s.random.Perm(s.Header.Nations)
	away, hungry := nations[0], nations[1:2]

	alone := s.routine(1000)
	alone.nations = only(s.Header.Nations, away)
	s.send(alone)

	partners := alone
	partners.nations = only(s.Header.Nations, nations[1:]...)
	partners.to, partners.perHour = flares, 34_000
	s.send(partners)
	partners.from, partners.to, partners.perHour = flares, s.lastSend(), accordPerHour*(1-hotPart)-alone.perHour
	s.send(partners)
	s.send(s.hunger(flares, s.lastSend(), accordPerHour*hotPart, hungry, s.regions()[0]))

	s.fault(leaves, Fault{Do: Cut, Nations: []int{away}, For: returns - leaves})
	s.fault(returns-10*minute, Fault{Do: Revoke, Nation: &away, For: 40 * minute})
	return s
}

// burst is a nation loading three days of plans at once. An imager's share holds about 36
// orders an hour, so the `now` orders fill the first day and a half. The orders with narrow
// ranges lie beyond that, so that none of them is refused for being behind the lane's end.
func burst(seed uint64) *script {
	const begins, orders = 5 * minute, 200_000
	s := newScript(accord(45*minute), seed)
	nation := s.random.IntN(s.Header.Nations)
	plans := s.routine(0)
	plans.targetPart = 0
	relays := plans
	relays.satellites = only(s.Header.Satellites, sequence(s.Header.Imagers(), s.Header.Satellites)...)
	plans.satellites = plans.satellites[:s.Header.Imagers()]
	var (
		soon   = habit{acknowledge: Now, width: span{44 * hour, 46 * hour}}
		narrow = habit{acknowledge: InTurn, lead: span{47 * hour, 71 * hour}, width: span{5 * minute, 20 * minute}}
	)
	for range orders {
		at := begins + s.draw(span{0, 10 * s.Header.Speed})
		switch {
		case s.chance(0.03):
			s.order(relays, at, nation, soon)
		case s.chance(0.15):
			s.order(plans, at, nation, narrow)
		default:
			s.order(plans, at, nation, soon)
		}
	}
	return s
}

func sequence(from, to int) []int {
	var numbers []int
	for n := from; n < to; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}
