package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

const (
	never = time.Duration(math.MaxInt64 / 2)

	// promised is how long news may take once it can travel.
	promised = 10 * time.Second
	// restart is what a process is given, once its fault is undone, to count as up.
	restart = 3 * time.Second
)

type span struct{ from, to time.Duration }

// spans are the times at which something was out of order. They are sorted,
// and don't touch.
type spans []span

func union(parts ...spans) spans {
	all := slices.Concat(parts...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var merged spans
	for _, s := range all {
		if n := len(merged); n > 0 && s.from <= merged[n-1].to {
			merged[n-1].to = max(merged[n-1].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

func intersect(a, b spans) spans {
	var both spans
	for _, x := range a {
		for _, y := range b {
			if s := (span{max(x.from, y.from), min(x.to, y.to)}); s.from < s.to {
				both = append(both, s)
			}
		}
	}
	return both
}

func (s spans) after(t time.Duration) spans {
	return s[sort.Search(len(s), func(i int) bool { return s[i].to > t }):]
}

func (s spans) touch(from, to time.Duration) bool {
	rest := s.after(from)
	return len(rest) > 0 && rest[0].from <= to
}

// deadline is the first moment, counting from the given time, by which nothing has been out of
// order for a whole length.
func (s spans) deadline(from, length time.Duration) time.Duration {
	for _, bad := range s.after(from) {
		if bad.from >= from+length {
			break
		}
		from = bad.to
	}
	return min(never, from+length)
}

// outages say when each part of the Accord was out of order because of a fault. The checks
// excuse what happened then.
type outages struct {
	replicaOut   map[[2]int]spans // by nation and replica
	nationOut    []spans          // too few replicas to serve
	nationUpset  []spans          // any fault on any replica
	nationShaken []spans          // the same, but for the time in which a majority should be serving without a stopped one
	cutOff       []spans          // by nation
	stationOut   []spans
	stationUpset []spans   // out, or on a wrong clock
	satelliteOut []spans   // out, or on a wrong clock
	diskLost     []spans   // by satellite
	unlinked     [][]spans // two nations can't talk directly, or one is out
	apart        [][]spans // nor through a third
	stalled      spans     // the host held the whole machine up
	paused       spans     // and did so for a second in ten

	lostLedger []bool
	losses     []loss
}

// A loss is a time when all of a nation's replicas came back old or empty.
type loss struct {
	nation int
	span
	keptTo time.Duration // no disk knows of anything after this
	backAt time.Duration // the last of them was back by this, and may have published anew since
}

func newOutages(r *record.Record, stalls ...record.Stall) *outages {
	nations, stations, satellites := len(r.Charter.Nations), len(r.Charter.Stations), len(r.Charter.Satellites)
	o := &outages{
		replicaOut: map[[2]int]spans{}, lostLedger: make([]bool, nations),
		nationOut: make([]spans, nations), nationUpset: make([]spans, nations), cutOff: make([]spans, nations),
		nationShaken: make([]spans, nations),
		stationOut:   make([]spans, stations), stationUpset: make([]spans, stations),
		satelliteOut: make([]spans, satellites), diskLost: make([]spans, satellites),
	}
	stopped := make([][]record.Fault, nations)
	for _, f := range r.Faults {
		during := spans{{f.From, f.To + restart}}
		for _, i := range f.Nations {
			if f.Do == record.Cut {
				o.cutOff[i] = union(o.cutOff[i], spans{{f.From, f.To}})
			}
		}
		for _, i := range f.Stations {
			o.stationUpset[i] = union(o.stationUpset[i], during)
			if f.Do != record.Skew {
				o.stationOut[i] = union(o.stationOut[i], during)
			}
		}
		for _, i := range f.Satellites {
			o.satelliteOut[i] = union(o.satelliteOut[i], during)
			if losesDisk(f) {
				o.diskLost[i] = union(o.diskLost[i], during)
			}
		}
		if len(f.Replicas) == 0 {
			continue
		}
		nation := f.Nations[0]
		o.nationUpset[nation] = union(o.nationUpset[nation], during)
		if f.Do == record.Kill || f.Do == record.Pause || losesDisk(f) {
			o.nationShaken[nation] = union(o.nationShaken[nation], spans{{f.From, f.From + restart}, {f.To, f.To + restart}})
		} else {
			o.nationShaken[nation] = union(o.nationShaken[nation], during)
		}
		if f.Do != record.Skew {
			stopped[nation] = append(stopped[nation], f)
			for _, i := range f.Replicas {
				o.replicaOut[[2]int{nation, i}] = union(o.replicaOut[[2]int{nation, i}], during)
			}
		}
	}
	for nation, faults := range stopped {
		o.weighNation(nation, len(r.Charter.Nations[nation].Replicas), faults)
		o.nationShaken[nation] = union(o.nationShaken[nation], o.nationOut[nation])
	}
	o.pauseAll(stalls)
	o.weighLinks(r.Faults)
	return o
}

func losesDisk(f record.Fault) bool { return f.Do == record.Wipe || f.Do == record.Rollback }

// weighNation looks at each chain of overlapping faults as a whole, because a
// replica that restarts waits for the others: it may be out until the last is back.
// One that was only paused waits for nobody. The nation is out while half of them are.
func (o *outages) weighNation(nation, replicas int, faults []record.Fault) {
	slices.SortFunc(faults, func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	for len(faults) > 0 {
		n, end := 0, faults[0].From
		for ; n < len(faults) && faults[n].From <= end; n++ {
			end = max(end, faults[n].To+restart)
		}
		struck, lost := make([]spans, replicas), map[int]bool{}
		var keptTo, backAt time.Duration
		for _, f := range faults[:n] {
			away := span{f.From, end}
			if f.Do == record.Pause {
				away.to = f.To + restart
			}
			for _, i := range f.Replicas {
				struck[i] = union(struck[i], spans{away})
				if losesDisk(f) {
					lost[i], keptTo, backAt = true, max(keptTo, f.DiskFrom), max(backAt, f.To)
				}
			}
		}
		out := atLeast((replicas+1)/2, struck)
		if len(lost) >= replicas {
			o.lostLedger[nation] = true
			o.losses = append(o.losses, loss{nation, span{out[0].from, end}, keptTo, backAt})
			out = spans{{out[0].from, never}}
		}
		o.nationOut[nation], faults = union(o.nationOut[nation], out), faults[n:]
	}
}

// atLeast is when so many of some parts were out together.
func atLeast(count int, parts []spans) spans {
	switch {
	case count > len(parts):
		return nil
	case count == 1:
		return union(parts...)
	}
	return union(intersect(parts[0], atLeast(count-1, parts[1:])), atLeast(count, parts[1:]))
}

// cutBetween is when the network between two nations was broken. A link that
// fails one way carries no connection either way.
func cutBetween(faults []record.Fault, a, b int) spans {
	var cut spans
	for _, f := range faults {
		hasA, hasB := slices.Contains(f.Nations, a), slices.Contains(f.Nations, b)
		if a != b && (f.Do == record.Cut && hasA != hasB || f.Do == record.CutLink && hasA && hasB) {
			cut = append(cut, span{f.From, f.To})
		}
	}
	return union(cut)
}

func (o *outages) weighLinks(faults []record.Fault) {
	nations := len(o.nationOut)
	o.unlinked, o.apart = make([][]spans, nations), make([][]spans, nations)
	for a := range nations {
		for b := range nations {
			o.unlinked[a] = append(o.unlinked[a], union(cutBetween(faults, a, b), o.nationOut[a], o.nationOut[b]))
		}
	}
	for a := range nations {
		for b := range nations {
			apart := o.unlinked[a][b]
			for via := range nations {
				apart = intersect(apart, union(o.unlinked[a][via], o.unlinked[via][b]))
			}
			o.apart[a] = append(o.apart[a], apart)
		}
	}
}

// reaches reports whether a nation and a station were up and connected all the
// way from one time to another. A station needs no replica of its own nation
// for that, but is given the benefit of the doubt.
func (e *evidence) reaches(nation, station int, from, to time.Duration) bool {
	return !e.stationOut[station].touch(from, to) && !e.unlinked[nation][e.Charter.Stations[station].Nation].touch(from, to)
}
