package workload

// turns has no faults of its own. The drills of upgrades add theirs.
func turns(seed uint64) *script {
	s := newScript(Header{Nations: 4, Satellites: 6, Stations: 8, Speed: 300, RTTMs: 20, MbitS: 100, Ends: 5 * hour}, seed)
	routine := s.routine(200)
	routine.queuePart = 0.05
	s.send(routine)
	for nation := range s.Header.Nations {
		s.send(stream{
			from: float64(nation * hour), to: float64((nation + 1) * hour), perHour: 500, habits: urgentHabits, queuePart: 0.3,
			nations: only(s.Header.Nations, nation), satellites: only(s.Header.Satellites, nation, nation+1),
		})
	}
	return s
}
