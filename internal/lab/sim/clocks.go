package sim

import (
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// skew sets one clock wrong for a while. A real satellite's process ignores a jump of its clock
// (see clock.Steered), but here the rules see it.
func (w *world) skew(length time.Duration) {
	mostS := pick[int64](w, 120, 3000, 3000)
	byS := w.number(-mostS, mostS)
	switch w.random.IntN(3) {
	case 0:
		p := &pick(w, w.nations...).process
		w.setWrong(p, record.Fault{Nations: []int{p.index}, Replicas: []int{0}}, byS, length)
	case 1:
		p := &pick(w, w.stations...).process
		w.setWrong(p, record.Fault{Stations: []int{p.index}}, byS, length)
	default:
		if s := pick(w, w.satellites...); (byS < 0 && byS%2 == 0 || byS%4 == 0) && byS != 0 && !s.down {
			w.freezeBeforeRun(s, min(max(byS, -byS), int64(length.Seconds()*speed/2)), length)
		} else {
			w.setWrong(&s.process, record.Fault{Satellites: []int{s.index}}, byS, length)
		}
	}
}

// freezeBeforeRun freezes the satellite that has the soonest work, just before that is due, since a freeze is
// hardest to notice if no contact comes between it and a run. If none has any in time, it freezes the given one now.
func (w *world) freezeBeforeRun(chosen *satellite, forS int64, length time.Duration) {
	soonest, delay := w.closing-length-w.now, time.Duration(0)
	for _, s := range w.satellites {
		if s.down {
			continue
		}
		if at, ok := s.computer.Next(); ok && w.wall(max(at-s.clock()-1, 0)) < soonest {
			delay = w.wall(max(at-s.clock()-1, 0))
			chosen, soonest = s, delay
		}
	}
	w.after(delay, func() {
		if !chosen.down {
			w.freeze(chosen, forS, length)
		}
	})
}

// freeze stops a satellite and all of its clocks, as a hypervisor can. Its uptime never makes that up.
func (w *world) freeze(s *satellite, forS int64, length time.Duration) {
	s.advance()
	if w.setWrong(&s.process, record.Fault{Satellites: []int{s.index}, Frozen: w.wall(forS)}, -forS, length) {
		s.down, s.bootSkewS = true, s.bootSkewS-forS
		w.after(w.wall(forS), func() { s.down = false })
	}
}

// rush tries to make a satellite run an order twice. Its clock is put ahead, in flight or from
// a boot on, and is set right just as it restarts.
func (w *world) rush(length time.Duration) {
	s := w.someSatellite()
	if !w.setWrong(&s.process, record.Fault{Satellites: []int{s.index}}, w.number(30, pick[int64](w, 200, 6000)), length) {
		return
	}
	if w.chance(0.5) {
		w.restart(s, time.Second)
	}
	w.after(length-time.Second, func() { w.restart(s, time.Second+time.Millisecond) })
}

// A formerDisk is one that a satellite lost.
type formerDisk struct {
	disk onboard.Disk
	at   time.Duration
}

// haunt tries to have an order reported expired although it ran. A leap of the clock makes one
// boot miss its waiting orders, and that boot's disk is lost before it can report them. As soon
// as a later boot has run something, the lost disk comes back.
func (w *world) haunt(time.Duration) {
	const outage = time.Second
	s := w.someSatellite()
	if s.down || !w.setWrong(&s.process, record.Fault{Satellites: []int{s.index}}, w.number(600, 6000), outage/2) {
		return
	}
	swap := func(do string, disk formerDisk) formerDisk {
		s.advance()
		s.crash()
		last := formerDisk{s.disk, w.now}
		s.disk = disk.disk
		f := record.Fault{Do: do, Satellites: []int{s.index}, DiskFrom: disk.at}
		w.note("satellites with their disks swapped", f, outage, func() { s.start(w.random.Uint64() | 1) })
		return last
	}
	first := swap(record.Wipe, formerDisk{onboard.Disk{}, w.now})
	s.afterNextRun = s.whileUp(func() {
		if w.now < w.closing-outage {
			swap(record.Rollback, first)
		}
	})
}

func (w *world) setWrong(p *process, f record.Fault, byS int64, length time.Duration) bool {
	if w.now <= w.skewedTo {
		return false
	}
	var lingers time.Duration
	if len(f.Satellites) == 0 { // time in a ledger never goes back, so it stays ahead until the truth has caught up
		lingers = w.wall(max(byS, 0))
	}
	f.Do, f.AheadS, p.skewS, w.skewedTo = record.Skew, max(byS, 0), byS, w.now+length+lingers
	w.after(length, func() { p.skewS = 0 })
	w.note("wrong clocks", f, length+lingers, func() {})
	w.tell("that clock is off by %d s", byS)
	return true
}
