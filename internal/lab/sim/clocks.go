package sim

import (
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// skew sets one clock wrong for a while, or all of one nation's. A real satellite's process ignores a jump of its clock
// (see clock.Steered), but here the rules see it.
func (w *world) skew(length time.Duration) {
	mostS := pick[int64](w, 120, 3000, 3000)
	byS := w.number(-mostS, mostS)
	switch w.random.IntN(3) {
	case 0:
		n := pick(w, w.nations...)
		// Replicas that all start at once have only their partners to tell them better.
		if w.setWrong(&n.process, n.skewed(), byS, length) && w.chance(0.6) && !n.down && n.atNextWork == nil {
			n.stop(beat)
		}
	case 1:
		p := &pick(w, w.stations...).process
		w.setWrong(p, record.Fault{Stations: []int{p.index}}, byS, length)
	default:
		p := &pick(w, w.satellites...).process
		w.setWrong(p, record.Fault{Satellites: []int{p.index}}, byS, length)
	}
}

// skewed is the record's entry for a wrong clock on any replica. It names replica 0, since the charter lists only
// one.
func (n *nation) skewed() record.Fault {
	return record.Fault{Nations: []int{n.index}, Replicas: []int{0}}
}

// skewInTurn tries to make a majority of two clocks that are never wrong together: one replica dies with a wrong
// clock, and then another's goes wrong in the same way. If they are behind, a satellite then loses its disk and
// starts with that time too, so that the orders which it ran seem still to come.
func (w *world) skewInTurn(time.Duration) {
	const step, length = time.Second, 40 * time.Second
	n, s, byS := pick(w, w.desks.greedy, pick(w, w.nations...)), w.someSatellite(), pick[int64](w, -3000, -3000, 3000)
	if w.now <= w.skewedTo || w.now+length > w.closing {
		return
	}
	order := w.random.Perm(len(n.replicas))
	first, second := &n.replicas[order[0]], &n.replicas[order[1]]
	misset := func(r *replica) {
		if r.skewS = byS; w.chance(0.5) {
			n.startReplica(r)
			n.compareClocks()
		}
	}
	misset(first)
	w.after(step, func() { first.keeper, first.skewS = nil, 0 })
	w.after(2*step, func() { misset(second) })
	f := n.skewed()
	f.Do, f.ByS, w.skewedTo = record.Skew, float64(byS), w.now+length
	w.note("clocks wrong in turn", f, length, func() {
		second.skewS = 0
		n.startReplica(first)
		n.compareClocks()
	})
	if byS > 0 {
		return
	}
	wait := w.between(3*step, length/2)
	w.after(wait, s.whileUp(func() {
		s.advance()
		s.crash()
		s.disk, s.skewS = onboard.Disk{}, byS
		w.note("satellites wiped and behind", record.Fault{Do: record.Wipe, Satellites: []int{s.index}, DiskFrom: w.now}, step, func() { s.start(w.random.Uint64() | 1) })
		w.note("wrong clocks", record.Fault{Do: record.Skew, Satellites: []int{s.index}, ByS: float64(byS)}, length-wait, func() { s.skewS = 0 })
	}))
}

// runEarlyAndRestart tries to make a satellite run an order twice. Its clock is put ahead, in flight or from a boot
// on, and is set right just as it restarts.
func (w *world) runEarlyAndRestart(length time.Duration) {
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

// bringBackLostDisk tries to have an order reported expired although it ran. A leap of the clock makes one boot miss
// its waiting orders, and that boot's disk is lost before it can report them. As soon as a later boot has run
// something, the lost disk comes back.
func (w *world) bringBackLostDisk(time.Duration) {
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
	// Time on board never goes back, so it stays ahead until the truth has caught up.
	lingers := w.wall(max(byS, 0))
	f.Do, f.ByS, p.skewS, w.skewedTo = record.Skew, float64(byS), byS, w.now+length+lingers
	w.after(length, func() { p.skewS = 0 })
	w.note("wrong clocks", f, length+lingers, func() {})
	w.tell("that clock is off by %d s", byS)
	return true
}
