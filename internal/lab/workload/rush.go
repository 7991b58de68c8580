package workload

// Rush makes a crisis with no faults for an Accord of any size that is already
// running: until header.Ends, most orders are for the hot satellites, and most of
// those come from the hungry nation. The load is the brief's for each satellite,
// but no more in a wall second than it is at 60 times real speed.
func Rush(header Header, hungry int, seed uint64) (w *Workload, hot []int) {
	s := newScript(header, seed)
	perHour := accordPerHour * float64(header.Satellites) / 240 * min(1, 60/header.Speed)
	hot = s.random.Perm(max(1, header.Imagers()))[:max(1, header.Satellites/20)]
	s.send(s.routine(perHour * (1 - hotPart)))
	s.send(s.hunger(0, s.lastSend(), perHour*hotPart, []int{hungry}, hot))
	return s.finish(), hot
}
