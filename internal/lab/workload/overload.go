package workload

// overload has six of nine nations plan the coming day all at once, half of it to the second: 6,000
// orders a wall second for 15 s, on top of everyone's routine. At its height a nation returns from a
// cut, and one of the six loses its leader. Then the desks are quiet, so that a backlog can clear.
func overload(seed uint64) *script {
	const begins, ends, lastOrder, perHour = 20 * minute, 35 * minute, 50 * minute, 360_000
	header := scoredUntil(lastOrder, 150*minute)
	header.Nations = 9
	s := newScript(header, seed)
	nations := s.random.Perm(header.Nations)
	routine := s.routine(accordPerHour / 2)
	routine.to = lastOrder
	s.send(routine)

	flood := routine
	flood.from, flood.to, flood.perHour, flood.nations = begins, ends, perHour, only(header.Nations, nations[:6]...)
	flood.habits = []habit{
		{1, InTurn, span{2 * hour, 24 * hour}, span{0, 3 * minute}},
		{1, InTurn, span{1 * hour, 20 * hour}, span{30 * minute, 4 * hour}},
	}
	s.send(flood)

	s.fault(5*minute, Fault{Do: Cut, Nations: nations[6:7], For: ends - 7*minute})
	s.fault(ends-5*minute, Fault{Do: Kill, Nation: &nations[0], Replica: new(Leader), For: 5 * minute})
	return s
}
