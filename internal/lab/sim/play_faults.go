package sim

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// election is about how long a nation is without a leader after it has lost one.
const election = 350 * time.Millisecond

// planFault arranges one of a workload's faults, and reports whether it could.
//
// A nation is one machine here. The loss of its leader stops it for an election, and a fault at
// all its replicas for the fault's length. What strikes a numbered replica is left out, as are
// wrong clocks and the loss of all of a nation's disks. A paused process is treated as killed.
func (w *world) planFault(f *workload.Fault, from, to time.Duration) bool {
	length, losesDisk := to-from, f.Do == workload.Wipe || f.Do == workload.Rollback
	var strike func()
	switch {
	case f.Do == workload.Cut:
		rest := slices.DeleteFunc(w.random.Perm(len(w.nations)), func(i int) bool { return slices.Contains(f.Nations, i) })
		strike = func() { w.sever(f.Nations, rest, length) }
	case f.Do == workload.CutLink:
		strike = func() { w.cutLink(f.Nations[0], f.Nations[1], f.OneWay, length) }
	case f.Do == workload.Revoke:
		strike = func() { w.nations[*f.Nation].suspend(length) }
	case !losesDisk && f.Do != workload.Kill && f.Do != workload.Pause:
		return false
	case f.Station != nil:
		s := w.stations[*f.Station]
		strike = w.stopper(f, from, length, &s.process, &s.disk, record.Fault{Stations: []int{s.index}}, s.start)
	case f.Satellite != nil:
		s := w.satellites[*f.Satellite]
		stop := w.stopper(f, from, length, &s.process, &s.disk, record.Fault{Satellites: []int{s.index}}, func() { s.start(w.random.Uint64() | 1) })
		strike = func() {
			s.whileUp(s.advance)() // a real one is punctual, and doesn't wait for a beat
			stop()
		}
	case *f.Replica == workload.Leader:
		strike = func() { w.nations[*f.Nation].stop(min(length, election)) }
	case *f.Replica == workload.All && !losesDisk:
		strike = func() { w.nations[*f.Nation].stop(length) }
	default:
		return false
	}
	w.after(from-w.now, strike)
	return true
}

func describe(f *workload.Fault) string {
	switch {
	case f.Replica == nil || f.Do == workload.Skew:
		return f.Do
	case *f.Replica == workload.All:
		return f.Do + " of all replicas"
	}
	return f.Do + " of a numbered replica"
}

// outage stops a process for a time. Outages may overlap, and it starts again after the last.
func (w *world) outage(p *process, f record.Fault, length time.Duration, start func()) {
	p.crash()
	life := p.life
	p.downTo = max(p.downTo, w.now+length)
	w.note("outages", f, p.downTo-w.now, func() {
		if p.life == life {
			start()
		}
	})
}

// stopper returns what strikes a station or a satellite, and its disk, at the time from.
func (w *world) stopper(f *workload.Fault, from, length time.Duration, p *process, disk *onboard.Disk, noted record.Fault, start func()) func() {
	if noted.Do = f.Do; f.Do == workload.Pause {
		noted.Do = record.Kill
	}
	old := onboard.Disk{}
	if f.Do == workload.Rollback {
		noted.DiskFrom = max(from-w.due(f.Age), 0)
		w.after(noted.DiskFrom-w.now, func() { old = maps.Clone(*disk) })
	}
	return func() {
		if noted.Do != record.Kill {
			*disk = old
		}
		w.outage(p, noted, length, start)
	}
}

func (n *nation) stop(length time.Duration) {
	n.outage(&n.process, record.Fault{Do: record.Kill, Nations: []int{n.index}, Replicas: []int{0}}, length, func() {
		n.start()
		for _, c := range n.unanswered {
			n.after(n.between(0, retryAfter), n.alive(func() { n.attempt(c) }))
		}
	})
}

// suspend has a nation's partners revoke its mandate, and after a time give it the next one.
// Suspensions that overlap nest: the first revokes, and the last reinstates.
func (n *nation) suspend(length time.Duration) {
	if n.suspensions++; n.suspensions == 1 {
		n.mandate = max(n.mandate, escrow.FirstMandate)
		for _, voter := range n.partners() {
			voter.cast(&msg.Motion{Kind: msg.Motion_REVOKE, Nation: int32(n.index), Mandate: n.mandate})
		}
	}
	n.note("revocations", record.Fault{Do: record.Revoke, Nations: []int{n.index}}, length, func() {
		if n.suspensions--; n.suspensions > 0 {
			return
		}
		n.mandate++
		grant := &msg.Motion{Kind: msg.Motion_GRANT, Nation: int32(n.index), Mandate: n.mandate, Key: public(n.key)}
		for _, voter := range n.partners() {
			grant.DebitsStandTo = max(grant.DebitsStandTo, voter.lastDeedOf(n))
		}
		for _, voter := range n.partners() {
			voter.cast(grant)
		}
	})
}

func (n *nation) partners() []*nation {
	return slices.Delete(slices.Clone(n.nations), n.index, n.index+1)
}
