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
	// nearby is how long a message takes inside a nation, in a lifelike world.
	nearby = 150 * time.Microsecond
)

// send carries a message from a process of one nation to a process of another.
// In a lifelike world it takes half a round trip, and links keep order. Otherwise
// even a sound link reorders, and repeats some messages long after. If the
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
	land := func() {
		if l.cut == 0 {
			arrive()
		} else {
			lose()
		}
	}
	switch {
	case l.cut > 0 || w.strangers(from, to):
		lose()
	case w.lifelike && from == to:
		w.after(nearby, land)
	case w.lifelike:
		w.after(nearby+w.record.Run.RoundTrip/2, land)
	case l.rough > 0 && w.chance(0.4):
		if lose(); w.chance(0.6) {
			late()
		}
	default:
		if w.chance(0.04) {
			late()
		}
		w.after(w.between(time.Millisecond, 150*time.Millisecond), land)
	}
}

// connected reports whether two nations could get a word to each other and back.
func (w *world) connected(a, b int) bool {
	return w.links[a][b].cut+w.links[b][a].cut == 0 && !w.strangers(a, b)
}

// A process can crash, and has a clock that can be wrong.
type process struct {
	*world
	index int
	down  bool
	life  int // counts its crashes
	skewS int64
	// downTo is the end of the last of a workload's faults that have stopped it.
	downTo time.Duration
}

func (p *process) clock() int64 { return p.mission() + p.skewS }

// alive wraps work that is dropped if the process crashes first.
func (p *process) alive(do func()) func() {
	life := p.life
	return func() {
		if !p.down && p.life == life {
			do()
		}
	}
}

// whileUp wraps work that is done if the process is up, even after a restart.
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
