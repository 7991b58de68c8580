package workload

// Rush makes a crisis with no faults for an Accord of any size that is already
// running: until header.Ends, most orders are for the hot satellites, and most of
// those come from the hungry nation. The load is the reference one for each satellite,
// but on average at most perWallS orders in a wall second.
func Rush(header Header, hungry int, perWallS float64, seed uint64) (w *Workload, hot []int) {
	s := newScript(header, seed)
	perHour := min(accordPerHour*float64(header.Satellites)/240, perWallS*hour/header.Speed)
	hot = s.random.Perm(max(1, header.Imagers()))[:max(1, header.Satellites/20)]
	s.send(s.routine(perHour * (1 - hotPart)))
	s.send(s.hunger(0, s.lastSend(), perHour*hotPart, []int{hungry}, hot))
	return s.finish(), hot
}

// Routine makes everyday traffic with no faults, until header.Ends.
func Routine(header Header, perHour float64, seed uint64) *Workload {
	s := newScript(header, seed)
	s.send(s.routine(perHour))
	return s.finish()
}
