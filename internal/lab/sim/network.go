package sim

import "time"

// A link is one direction between two nations, or the wires inside one. Its
// fields count the faults that are on it.
type link struct{ cut, rough int }

const (
	// longestDelay is long enough for a satellite to restart twice.
	longestDelay = hour
	// timeout is how long a sender takes to find that a message was lost.
	timeout = time.Second
)

// send carries a message from a process of one nation to a process of another.
// Even a sound link reorders, and repeats some messages long after. If the
// message does not arrive soon, lost is called, though it may yet arrive late.
func (w *world) send(from, to int, arrive, lost func()) {
	l := &w.links[from][to]
	late := func() {
		w.Tally["messages late or repeated"]++
		w.after(w.between(0, pick(w, timeout, longestDelay/6, longestDelay)), func() {
			if l.cut == 0 {
				arrive()
			}
		})
	}
	lose := func() {
		w.Tally["messages lost"]++
		if lost != nil {
			w.after(timeout, lost)
		}
	}
	switch {
	case l.cut > 0:
		lose()
	case l.rough > 0 && w.chance(0.4):
		if lose(); w.chance(0.6) {
			late()
		}
	default:
		if w.chance(0.04) {
			late()
		}
		w.after(w.between(time.Millisecond, w.roundTrip(from, to)), func() {
			if l.cut == 0 {
				arrive()
			} else {
				lose()
			}
		})
	}
}

// connected reports whether two nations could get a word to each other and back.
func (w *world) connected(a, b int) bool { return w.links[a][b].cut+w.links[b][a].cut == 0 }

// A process can crash, and has a clock that can be wrong.
type process struct {
	*world
	index int
	down  bool
	life  int // counts its crashes
	skewS int64
}

func (p *process) clock() int64 { return p.mission() + p.skewS }

// alive wraps work that a crash would take with it.
func (p *process) alive(do func()) func() {
	life := p.life
	return func() {
		if !p.down && p.life == life {
			do()
		}
	}
}

// whileUp wraps work that any life of the process would do.
func (p *process) whileUp(do func()) func() {
	return func() {
		if !p.down {
			do()
		}
	}
}

func (p *process) crash() {
	p.down = true
	p.life++
}
