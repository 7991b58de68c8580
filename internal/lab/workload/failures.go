package workload

// peak is a crisis at its height, with no faults yet. A tenth of its orders are for nearly exact seconds, and come from
// every nation, so each is a borrower, a lender and a witness all the time. It also returns the nations, the hungry one first.
func peak(seed uint64, ends float64) (*script, []int) {
	const exactPart = 0.1
	s := newScript(accord(ends), seed)
	nations := s.random.Perm(s.Header.Nations)
	s.send(s.routine(accordPerHour * (1 - hotPart - exactPart)))
	narrow := s.routine(accordPerHour * exactPart)
	narrow.habits = []habit{{1, InTurn, span{hour, 2 * hour}, span{0, exactSlackS}}}
	s.send(narrow)
	s.send(s.hunger(2*minute, s.lastSend(), accordPerHour*hotPart, nations[:1], s.regions()[0]))
	return s, nations
}

// leaders strikes a leader every ten wall seconds, for five. Two faults in six are the hungry nation's.
func leaders(seed uint64) *script {
	s, nations := peak(seed, 135*minute)
	for i, at := 0, 8.0*minute; at+5*minute <= s.lastSend(); i, at = i+1, at+10*minute {
		nation := nations[1+s.random.IntN(len(nations)-1)]
		if i%3 == 0 {
			nation = nations[0]
		}
		s.fault(at+s.draw(span{0, minute}), Fault{Do: []string{Kill, Pause}[i%2], Nation: &nation, Replica: new(Leader), For: 5 * minute})
	}
	return s
}

// split leaves the hungry nation on the side of three, where nobody can lend.
func split(seed uint64) *script {
	s, nations := peak(seed, 130*minute)
	s.fault(5*minute, Fault{Do: Cut, Nations: nations[:3], For: 100 * minute})
	return s
}

func slowPartner(seed uint64) *script {
	s, nations := peak(seed, 70*minute)
	s.fault(5*minute, Fault{Do: Slow, Nations: nations[1:2], RTTMs: 3000, For: 55 * minute})
	return s
}
