package sim

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/onboard"
)

// planFaults gives each run its own mix of faults. If every run had every kind, some kinds
// would always prevent the situations that others can lead to.
func (w *world) planFaults() {
	for _, strike := range []func(length time.Duration){
		w.cutOff, w.cutOneWay, w.flap, w.roughen, w.jam, w.crashNation, w.crashStation, w.crashSatellite,
	} {
		w.plan(strike, opening)
	}
	// One clock is wrong at a time, so these two wait for the last skew, or they would crowd it out.
	lastSkew := w.plan(w.skew, opening)
	w.plan(w.rush, lastSkew)
	w.plan(w.haunt, lastSkew)
	if w.chance(0.24) || w.marked {
		w.after(w.between(opening, w.closing/2), func() { w.restoreNation(w.between(5*time.Second, hour), w.chance(0.5)) })
	}
	if w.chance(0.5) {
		w.after(w.between(w.closing-hour/3, w.closing-2*time.Second), w.hoodwink)
	}
	nations, victims := w.random.Perm(len(w.nations)), pick(w, 0, 1, 1, 2)
	if victims < len(nations) && nations[victims]%2 == 0 {
		w.after((opening+w.closing)/3, func() { w.changeKey(w.nations[nations[victims]], 1) })
	}
	for _, victim := range nations[:victims] {
		w.after(w.between(opening, w.closing*2/3), func() { w.revoke(w.nations[victim], 1, w.someSatellites()) })
	}
}

// plan arranges for one kind of fault to strike from some time on, and returns when it last will.
func (w *world) plan(strike func(length time.Duration), earliest time.Duration) (last time.Duration) {
	last = earliest
	for range pick(w, 0, 0, 1, 3, 8) {
		from := w.between(earliest, w.closing-3*time.Second)
		length := min(w.between(3*time.Second, pick(w, 5*time.Second, hour/3, 3*hour/2)), w.closing-from)
		w.after(from, func() { strike(length) })
		last = max(last, from)
	}
	return last
}

// note puts a fault on the record, in the nearest of the auditor's words, and
// arranges its end.
func (w *world) note(what string, f record.Fault, length time.Duration, mend func()) {
	f.From, f.To = w.now, w.now+length
	w.record.Faults = append(w.record.Faults, f)
	w.Tally[what]++
	w.tell("%s until %.3fs: nations %v, stations %v, satellites %v", what, f.To.Seconds(), f.Nations, f.Stations, f.Satellites)
	w.after(length, mend)
}

func (w *world) twoNations() (a, b int) {
	order := w.random.Perm(len(w.nations))
	return order[0], order[1]
}

// cutOff parts some nations from the rest.
func (w *world) cutOff(length time.Duration) {
	order := w.random.Perm(len(w.nations))
	parted := w.number(1, int64(len(order)/2))
	w.sever(order[:parted], order[parted:], length)
}

func (w *world) sever(side, rest []int, length time.Duration) {
	change := func(by int) {
		for _, a := range side {
			for _, b := range rest {
				w.links[a][b].cut += by
				w.links[b][a].cut += by
			}
		}
	}
	change(1)
	w.note("cuts", record.Fault{Do: record.Cut, Nations: side}, length, func() { change(-1) })
}

func (w *world) cutOneWay(length time.Duration) {
	a, b := w.twoNations()
	w.links[a][b].cut++
	w.note("one-way cuts", record.Fault{Do: record.CutLink, Nations: []int{a, b}}, length, func() { w.links[a][b].cut-- })
}

func (w *world) flap(length time.Duration) {
	a, b := w.twoNations()
	period := pick(w, 300*time.Millisecond, 2*time.Second, 8*time.Second)
	for _, l := range []*link{&w.links[a][b], &w.links[b][a]} {
		for at := time.Duration(0); at < length; at += w.between(0, period) {
			w.after(at, func() { l.cut++ })
			at = min(at+w.between(time.Millisecond, period), length)
			w.after(at, func() { l.cut-- })
		}
	}
	w.note("flapping links", record.Fault{Do: record.CutLink, Nations: []int{a, b}}, length, func() {})
}

func (w *world) roughen(length time.Duration) {
	a, b := w.twoNations()
	change := func(by int) {
		w.links[a][b].rough += by
		w.links[b][a].rough += by
	}
	change(1)
	w.note("lossy links", record.Fault{Do: record.CutLink, Nations: []int{a, b}}, length, func() { change(-1) })
}

func (w *world) jam(length time.Duration) {
	for _, s := range w.stations {
		if w.chance(0.6) {
			s.static++
			w.note("lossy radios", record.Fault{Do: record.Pause, Stations: []int{s.index}}, length, func() { s.static-- })
		}
	}
}

// crashNation crashes a nation in the middle of its next batch, if one comes soon, since that
// is the worst moment. The ledger's disk survives, as Raft would see to. The mirror's may be
// lost.
func (w *world) crashNation(length time.Duration) {
	n := pick(w, w.nations...)
	if n.down || n.atNextWork != nil {
		return
	}
	length = min(length, hour/3)
	n.atNextWork = n.crash
	w.after(length*2/3, n.alive(n.crash))
	f := record.Fault{Do: record.Kill, Nations: []int{n.index}, Replicas: []int{0}, MirrorLost: w.chance(0.3)}
	w.note("nations crashed", f, length, func() {
		if f.MirrorLost {
			n.mirrorDisk = store.NewMemory()
		}
		n.compareWithTwin()
		n.start()
	})
}

func (w *world) crashStation(length time.Duration) {
	s := pick(w, w.stations...)
	w.crashWithDisk("stations", &s.process, &s.disk, record.Fault{Stations: []int{s.index}}, length, s.crash, s.start)
}

func (w *world) someSatellite() *satellite { return pick(w, w.satellites[0], pick(w, w.satellites...)) }

func (w *world) crashSatellite(length time.Duration) { w.restart(w.someSatellite(), length) }

func (w *world) restart(s *satellite, length time.Duration) {
	crash := func() {
		s.advance() // a real one is punctual, and doesn't wait for a beat
		s.crash()
	}
	start := func() {
		s.start(w.random.Uint64() | 1)
		if left := w.closing - w.now; w.chance(0.3) && left > 0 { // safe mode has most to lose from a bad station
			w.jam(min(hour, left))
		}
	}
	w.crashWithDisk("satellites", &s.process, &s.disk, record.Fault{Satellites: []int{s.index}}, length, crash, start)
}

// hoodwink tries to make a satellite leave safe mode without a ruling that it once had. The
// satellite loses its disk. Stations then keep back each owner's first replies, and show the
// owner the satellite's last report from before the loss, so that the owner may leave the
// ruling out.
func (w *world) hoodwink() {
	const lies = 3
	s := w.someSatellite()
	if s.down || len(w.nations[0].twin.Mandates().Rulings(s.index)) == 0 {
		return
	}
	s.advance()
	s.crash()
	s.disk, s.decoys = onboard.Disk{}, map[int][]onboard.Report{}
	for _, report := range s.reports {
		s.decoys[report.Nation] = slices.Repeat([]onboard.Report{report}, lies)
	}
	f := record.Fault{Do: record.Wipe, Satellites: []int{s.index}, DiskFrom: w.now}
	w.note("satellites hoodwinked", f, time.Second, func() { s.start(w.random.Uint64() | 1) })
}

// crashWithDisk lets a process run on for most of the time, and then brings it
// back with its disk as it is, as it was at first, or empty.
func (w *world) crashWithDisk(kind string, p *process, disk *onboard.Disk, f record.Fault, length time.Duration, crash, start func()) {
	old, outage := maps.Clone(*disk), min(length, w.between(time.Second, pick(w, 2*time.Second, hour/3)))
	f.DiskFrom = w.now
	w.after(length-outage, p.whileUp(func() {
		crash()
		var what string
		switch f.Do = pick(w, record.Kill, record.Rollback, record.Wipe); f.Do {
		case record.Kill:
			what = " back with a good disk"
		case record.Rollback:
			what, *disk = " back with an old disk", old
		case record.Wipe:
			what, *disk = " back with an empty disk", onboard.Disk{}
		}
		w.note(kind+what, f, outage, start)
	}))
}
