// Package health is the failure detector. It says of each partner and station whether it is Up, Down,
// or not yet known to be either, and holds the timeouts of the links to them.
//
// It is pure. Every call is given the time, as a reading of a monotonic clock with any origin.
// Nothing here is safe for concurrent use.
package health

import "time"

// A State is what is known of a peer.
type State uint8

const (
	// Unknown means that the peer is silent, but will soon be Up or Down. Don't count on it, and don't give it up.
	Unknown State = iota
	// Up means that the peer hears us, and we hear it.
	Up
	// Down means that waiting for the peer is of no use. It is Up again as soon as it is heard.
	Down
)

func (s State) String() string { return [...]string{Unknown: "unknown", Up: "up", Down: "down"}[s] }

// A Partner is how one replica stands with another nation at one moment.
type Partner struct {
	// State says whether a call reaches the partner's leader, by any route.
	State State
	// RoundTrip is that route's, or 0 until one has been measured.
	RoundTrip time.Duration
	// Mirror is Up while this replica's copy of the partner's logs is current. It is Unknown while the copy
	// is catching up, or this replica's own disk holds it back, and Down while no news is coming in.
	Mirror State
	// Unwitnessed says that too many of the partner's witnesses are Down for it to lend, both by its word and as this replica sees them.
	Unwitnessed bool
	// Unread says that its authority log may have terms or deeds that the ledger lacks. Only a leader knows.
	Unread bool
	// NewsAge is how long ago that log last had nothing that the ledger lacks, as far as is sure. Only a leader knows.
	NewsAge time.Duration
}

// A Detector judges some peers, which are numbered from 0, by how long they have been silent.
// Time for which this process was itself paused is nobody's silence.
type Detector struct {
	beat  time.Duration
	clock Stopwatch
	peers []peer
	// The present spell of pauses, with too little time between them to call anybody.
	starvedFrom, starvedTo time.Duration
	wakingUntil            time.Duration // on the Stopwatch
}

// A peer's times are readings of the detector's Stopwatch.
type peer struct {
	heard         bool
	heardAt       time.Duration // or the start
	expectedUntil time.Duration // it is not Down before then
	roundTrip     time.Duration
}

// NewDetector returns a detector of peers that each send a heartbeat every beat. All are Unknown at first.
func NewDetector(now time.Duration, peers int, beat time.Duration) *Detector {
	d := &Detector{beat: beat, clock: NewStopwatch(now), peers: make([]peer, peers), starvedFrom: now, starvedTo: now}
	for i := range d.peers {
		d.peers[i].expectedUntil = UnknownAtMost
	}
	return d
}

// Tick tells the detector that this process is running. Every other method does so too, so a pause is allowed
// for from the instant of waking. A driver that has not called any for PauseAfter counts as paused.
func (d *Detector) Tick(now time.Duration) { d.read(now) }

// read returns the running time. After a pause it gives peers time to be heard again, since their
// connections may have ended. After a long one, even a peer that was Down may have come back unnoticed.
func (d *Detector) read(now time.Duration) (running time.Duration) {
	before := d.clock.running
	running, pause := d.clock.Read(now)
	if pause == 0 {
		return running
	}
	if pause > longPause {
		d.wakingUntil = running + wakingFor
	}
	if now-pause-d.starvedTo > DownAfter {
		d.starvedFrom = now - pause
	}
	d.starvedTo = now
	starved := now - d.starvedFrom
	for i := range d.peers {
		if p := &d.peers[i]; starved >= RedialWithin || d.judge(p, before) != Down {
			p.expect(running + min(max(starved, DownAfter), RedialWithin))
		}
	}
	return running
}

func (p *peer) expect(until time.Duration) { p.expectedUntil = max(p.expectedUntil, until) }

func (d *Detector) judge(p *peer, running time.Duration) State {
	switch silence := running - p.heardAt; {
	case p.heard && silence < suspectAfter(d.beat, p.roundTrip):
		return Up
	case p.heard && silence < downAfter(p.roundTrip), running < p.expectedUntil:
		return Unknown
	}
	return Down
}

// Resuming reports whether this process has just come out of a long pause, so that what it reads now may be old.
func (d *Detector) Resuming(now time.Duration) bool {
	d.read(now)
	return d.starvedTo-d.starvedFrom >= RedialWithin && now-d.starvedTo < RedialWithin
}

// After a pause of over longPause, what has waited in the sockets is taken in within wakingFor.
const longPause, wakingFor = time.Second, 500 * time.Millisecond

// Waking reports whether news that came during a pause of this process may still be unread.
func (d *Detector) Waking(now time.Duration) bool { return d.read(now) < d.wakingUntil }

// State judges a peer.
func (d *Detector) State(now time.Duration, peer int) State {
	return d.judge(&d.peers[peer], d.read(now))
}

// OnTime reports whether a peer's next heartbeat is not yet overdue.
func (d *Detector) OnTime(now time.Duration, peer int) bool {
	p := &d.peers[peer]
	return p.heard && d.read(now)-p.heardAt < d.beat+jitter
}

// Heard notes bytes from a peer which show that the link worked both ways, age ago.
func (d *Detector) Heard(now time.Duration, peer int, age time.Duration) {
	at, p := d.read(now)-max(age, 0), &d.peers[peer]
	if !p.heard {
		p.heard, p.heardAt, p.expectedUntil = true, at, 0
	}
	p.heardAt = max(p.heardAt, at)
}

// Measured notes a round trip to a peer. A slower link is believed at once and a faster one by
// degrees, since a timeout that is too short costs more than one that is too long.
func (d *Detector) Measured(peer int, roundTrip time.Duration) {
	p := &d.peers[peer]
	roundTrip = min(max(roundTrip, 0), LongestRoundTrip)
	p.roundTrip = max(roundTrip, (p.roundTrip+roundTrip)/2)
}

// RoundTrip is the estimate for a peer, or 0 if none has been measured.
func (d *Detector) RoundTrip(peer int) time.Duration { return d.peers[peer].roundTrip }

// Expect notes a sign that a silent peer is about to be heard: it is electing a leader, or somebody else reaches it.
// That puts off Down while the signs keep coming. They may be lies, so they count only for UnknownAtMost of a silence.
func (d *Detector) Expect(now time.Duration, peer int) {
	running, p := d.read(now), &d.peers[peer]
	p.expect(min(running+d.beat+jitter, p.heardAt+UnknownAtMost))
}

// Reconnecting notes that a cut of this process's own has just ended. Links come back one by one, so
// for a moment the silence of the others proves nothing.
func (d *Detector) Reconnecting(now time.Duration) {
	running := d.read(now)
	for i := range d.peers {
		d.peers[i].expect(running + DownAfter)
	}
}

// Called notes that a peer has just opened a connection to this process. That took a link both ways, so a cut is ending.
func (d *Detector) Called(now time.Duration, peer int) {
	if running, p := d.read(now), &d.peers[peer]; d.judge(p, running) == Down {
		p.expect(running + DownAfter)
	}
}

// GiveUp makes a peer Down until it is heard, for one that is already known to be of no use.
func (d *Detector) GiveUp(peer int) {
	d.peers[peer].heard, d.peers[peer].expectedUntil = false, 0
}
