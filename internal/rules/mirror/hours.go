package mirror

// This file saves what a nation's claims take of each hour.
//
// An hour has a head, and a record of sums for each satellite. In a large fleet nearly every claim of a backlog
// falls on another satellite or hour than the rest of its chunk, and so would cost a record. So many edits to an hour
// are appended to it as one delta, which whoever reads the hour applies. Deltas are folded into the sums once
// they would make that slow. An hour in the cache also leaves them unapplied until Warm, or until somebody asks.

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
)

const (
	// firstDelta numbers an hour's deltas after all satellites, so that one scan sees both as of one moment.
	firstDelta = 1 << 32
	// Up to fewEdits go straight into the sums.
	fewEdits = 16
	// An hour with this many deltas, or edits in them, takes some milliseconds to read.
	mostDeltas, mostDeltaEdits = 512, 1 << 16
)

type hour struct {
	number             int64
	serials            serials
	open               int64 // claims that start in it and have not ended
	deltas, deltaEdits int64
	taken              map[int32]taken // by satellite; nil if only the head was read
	unapplied          [][]byte        // deltas that taken lacks
}

type taken struct {
	use  Use
	runs escrow.Runs
}

func (h *hour) apply(c *change) {
	if h.serials, h.open = h.serials.with(c.serials), h.open+c.open; !h.takesDirectly(c) {
		h.unapplied = append(h.unapplied, c.delta)
		return
	}
	for e := range editsIn(c.delta, h.number) {
		h.edit(e)
	}
}

// applyDelta applies the oldest that is unapplied, and returns its size, or 0 if there is none.
func (h *hour) applyDelta() (bytes int) {
	if len(h.unapplied) == 0 {
		h.unapplied = nil
		return 0
	}
	for e := range editsIn(h.unapplied[0], h.number) {
		h.edit(e)
	}
	bytes, h.unapplied = len(h.unapplied[0]), h.unapplied[1:]
	return bytes
}

// on returns what is taken of a satellite.
func (h *hour) on(satellite int) taken {
	for h.applyDelta() > 0 {
	}
	return h.taken[int32(satellite)]
}

// applyDeltas brings an hour up to date, and returns their size. It lets readers in after each.
func (sh *shelf) applyDeltas(h *hour) (bytes int) {
	for more := 1; more > 0; bytes += more {
		sh.mu.Lock()
		more = h.applyDelta()
		sh.mu.Unlock()
	}
	return bytes
}

// Warm applies some of a nation's cached deltas, the earliest hours' first, so that no order has to. It changes no answer.
func (m *Mirror) Warm(nation int) {
	const mostBytes = 2 << 20 // some 50 ms
	sh := m.shelves[nation]
	sh.writing.Lock()
	defer sh.writing.Unlock()
	if !sh.cold {
		return
	}
	sh.mu.Lock()
	hours := slices.SortedFunc(maps.Values(sh.hours), func(a, b *hour) int { return cmp.Compare(a.number, b.number) })
	sh.mu.Unlock()
	for bytes := 0; len(hours) > 0 && bytes < mostBytes; hours = hours[1:] {
		bytes += sh.applyDeltas(hours[0])
	}
	sh.cold = len(hours) > 0
}

func (h *hour) edit(e edit) {
	taken := h.taken[e.satellite]
	if taken.use = taken.use.plus(e.use); e.use.Seconds > 0 {
		taken.runs.Add(e.run)
	} else {
		taken.runs.Remove(e.run)
	}
	h.taken[e.satellite] = taken
}

// overflows reports whether a change leaves the hour with too much in deltas.
func (h *hour) overflows(c *change) bool {
	return c.edits > 0 && (h.deltas >= mostDeltas || h.deltaEdits+c.edits > mostDeltaEdits)
}

// takesDirectly reports whether a change goes straight into the sums. It must not overtake a delta.
func (h *hour) takesDirectly(c *change) bool {
	return c.edits == 0 || h.deltas == 0 && c.edits <= fewEdits
}

// hourFor reads no more of an hour than is needed to save a change to it.
func (n nation) hourFor(r store.Reader, number int64, c *change) *hour {
	h := &hour{number: number}
	for _, head := range n.hourHeads(r, number, number+1) {
		*h = head
	}
	switch {
	case h.overflows(c):
		return n.hour(r, number)
	case h.takesDirectly(c):
		h.taken = map[int32]taken{}
		for _, satellite := range c.satellites(number) {
			value, _ := r.Get(n.key(partUse, uint64(number), uint64(satellite)))
			h.taken[satellite] = unpackTaken(value, number)
		}
	}
	return h
}

// saveHour saves a change that has been applied to h. If it overflows, so must all deltas have been.
func (n nation) saveHour(s store.Store, number int64, h *hour, c *change) {
	switch {
	case h.overflows(c):
		n.setSums(s, number, h, slices.Sorted(maps.Keys(h.taken)))
		for i := range h.deltas {
			s.Delete(n.key(partUse, uint64(number), uint64(firstDelta+i)))
		}
		h.deltas, h.deltaEdits = 0, 0
	case h.takesDirectly(c):
		n.setSums(s, number, h, c.satellites(number))
	default:
		s.Set(n.key(partUse, uint64(number), uint64(firstDelta+h.deltas)), c.delta)
		h.deltas, h.deltaEdits = h.deltas+1, h.deltaEdits+c.edits
	}
	s.Set(n.key(partHour, uint64(number)), pack(nil, int64(h.serials.first), int64(h.serials.end), h.open, h.deltas, h.deltaEdits))
}

func (n nation) setSums(s store.Store, number int64, h *hour, satellites []int32) {
	var value []byte
	for _, satellite := range satellites {
		t := h.taken[satellite]
		value = pack(value[:0], t.use.Seconds, t.use.EnergyJ, t.use.StorageMB)
		for _, run := range t.runs {
			value = pack(value, run.Start-number*hourS, run.Len())
		}
		s.Set(n.key(partUse, uint64(number), uint64(satellite)), value)
	}
}

// hour reads all of an hour.
func (n nation) hour(r store.Reader, number int64) *hour {
	h := &hour{number: number}
	for _, head := range n.hourHeads(r, number, number+1) {
		*h = head
	}
	h.taken = map[int32]taken{}
	for key, value := range r.Scan(n.key(partUse, uint64(number)), n.key(partUse, uint64(number+1))) {
		if lastNumber(key) < firstDelta {
			h.taken[int32(lastNumber(key))] = unpackTaken(value, number)
			continue
		}
		for e := range editsIn(value, number) {
			h.edit(e)
		}
	}
	return h
}

func editsIn(delta []byte, hour int64) iter.Seq[edit] {
	return func(yield func(edit) bool) {
		for len(delta) > 0 {
			var satellite, offsetS int64
			var use Use
			delta = unpack(delta, &satellite, &offsetS, &use.Seconds, &use.EnergyJ, &use.StorageMB)
			start := hour*hourS + offsetS
			if !yield(edit{int32(satellite), escrow.Run{Start: start, End: start + max(use.Seconds, -use.Seconds)}, use}) {
				return
			}
		}
	}
}

func unpackTaken(value []byte, hour int64) (t taken) {
	for value = unpack(value, &t.use.Seconds, &t.use.EnergyJ, &t.use.StorageMB); len(value) > 0; {
		var offsetS, lengthS int64
		value = unpack(value, &offsetS, &lengthS)
		t.runs.Add(escrow.Run{Start: hour*hourS + offsetS, End: hour*hourS + offsetS + lengthS})
	}
	return t
}

// hourHeads yields the heads of those of the hours [fromHour, toHour) that have claims.
func (n nation) hourHeads(r store.Reader, fromHour, toHour int64) iter.Seq2[int64, hour] {
	return func(yield func(int64, hour) bool) {
		for key, value := range r.Scan(n.key(partHour, uint64(fromHour)), n.key(partHour, uint64(toHour))) {
			var first, end int64
			h := hour{number: int64(lastNumber(key))}
			unpack(value, &first, &end, &h.open, &h.deltas, &h.deltaEdits)
			if h.serials = (serials{uint64(first), uint64(end)}); !yield(h.number, h) {
				return
			}
		}
	}
}
