package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A station that has been silent for unreachableAfter counts as unreachable, and no grant relies on its contacts.
	unreachableAfter = 1200 * time.Millisecond
	// stallTicks is how long a leader that has stalled gets to reach a station again.
	stallTicks = int(3 * time.Second / tickEvery)
	// maxSealings bounds the sealed plans that wait for the next tick to record them.
	maxSealings = 4096
)

// stationStreams is what a leader knows of its streams to the stations.
type stationStreams struct {
	mu        sync.Mutex      // guards all; the ledger may be held when it is taken
	to        []stationStream // by station
	redialled bool            // a stream has begun, so its station may have lost what it was sent
	sealings  []*ledger.Sealing
}

type stationStream struct {
	heardUntil time.Duration
	ticksLeft  int            // for how many more ticks the station counts as reachable
	expected   *msg.Timetable // the contacts that it last said it had, of any hours; nil until then

	// What has been sent on the present stream.
	booked map[bookingKey]booked // nil while there is no stream
	toldTo int64                 // the first hour whose timetable is not sent
}

type bookingKey struct {
	satellite int
	start     int64
}

type booked struct {
	revision  uint64
	refreshAt time.Duration
	end       int64
	slackS    int64 // from sending it until the cutoff
	cutShort  bool
}

// Attached says that a new stream to a station has begun. It will be sent all that it should have.
func (ld *Leader) Attached(station int) {
	ld.streams.makeRoom(station + 1)
	ld.streams.reset(station, map[bookingKey]booked{})
}

func (ls *stationStreams) makeRoom(stations int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.to = grown(ls.to, stations)
}

// Detached says that the stream to a station has ended.
func (ld *Leader) Detached(station int) { ld.streams.reset(station, nil) }

func (ls *stationStreams) reset(station int, to map[bookingKey]booked) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.to[station].booked, ls.to[station].toldTo = to, 0
	ls.redialled = ls.redialled || to != nil
}

// Heard says that a station has sent something.
func (ld *Leader) Heard(now time.Duration, station int) {
	ld.streams.mu.Lock()
	defer ld.streams.mu.Unlock()
	ld.streams.to[station].heardUntil = now + unreachableAfter
}

// Sealed takes a station's report of whose segments are in a plan, which the next tick saves for the record. The
// station may lie, so the plan counts only if it is for a contact that we booked, and names real nations. slackS is
// how long before the cutoff our last booking was sent.
func (ld *Leader) Sealed(plan *ledger.Sealing) (slackS int64, counts bool) {
	ls, nations := ld.streams, len(ld.charter().Nations)
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if int(plan.Station) >= len(ls.to) {
		return 0, false // it is new, and only an earlier leader has booked there
	}
	b, ours := ls.to[plan.Station].booked[bookingKey{int(plan.Satellite), plan.Start}]
	unknown := func(nation int32) bool { return nation < 0 || int(nation) >= nations }
	if !ours || len(plan.Nations) > nations || slices.ContainsFunc(plan.Nations, unknown) {
		return 0, false
	}
	if len(ls.sealings) < maxSealings {
		ls.sealings = append(ls.sealings, plan)
	}
	return b.slackS, true
}

// newTick returns a tick with the stations that can't be reached, and the plans that stations have sealed since the
// last one. If the leader itself has stalled, a station's silence may be the leader's fault. A station that was
// reachable before the stall then gets stallTicks to be heard again.
func (ls *stationStreams) newTick(now time.Duration, stalled bool, stations []charter.Station) *ledger.Tick {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	tick := new(ledger.Tick)
	for station := range stations {
		ln := &ls.to[station]
		switch {
		case now < ln.heardUntil:
			ln.ticksLeft = stallTicks
		case stalled:
			ln.ticksLeft = max(ln.ticksLeft-1, 0)
		default:
			ln.ticksLeft = 0
		}
		if ln.ticksLeft == 0 && stations[station].InService() {
			tick.Unreachable = append(tick.Unreachable, int32(station))
		}
	}
	// A new leader needs time to call every station. Until then the ledger keeps the last leader's list.
	tick.Surveyed = len(tick.Unreachable) == 0 || now > 2*unreachableAfter
	tick.Sealings, ls.sealings = ls.sealings, nil
	return tick
}

// lacks reports whether the station has yet to be sent a revision of the segment for a contact, and whether to send
// it now. A changed segment waits for its refresh time, unless the cutoff, which is leftS away, is close. After the
// cutoff it is sent only on a new stream, in case the station has lost its plan.
//
// leftBehind is a revision of which some orders didn't fit an earlier contact. If the station's segment is older than
// that, the new one is sent at once: this contact may be those orders' only way up, and the link may be cut at any
// time.
func (ln *stationStream) lacks(now time.Duration, key bookingKey, revision, leftBehind uint64, leftS, noticeS int64) (lacks, due bool) {
	was, ever := ln.booked[key]
	if !ever {
		return true, ln.booked != nil
	}
	lacks = was.revision != revision && leftS >= 0
	return lacks, lacks && (leftS <= 2*noticeS || now > was.refreshAt || was.revision < leftBehind)
}

// book notes what is about to be sent, and reports whether there is still a stream for it.
func (ls *stationStreams) book(station int, key bookingKey, b booked) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.to[station].booked == nil {
		return false
	}
	ls.to[station].booked[key] = b
	return true
}

// takeRedialled reports whether any stream has begun since the last call.
func (ls *stationStreams) takeRedialled() (redialled bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	redialled, ls.redialled = ls.redialled, false
	return redialled
}

// forget drops the bookings of contacts that are long over.
func (ls *stationStreams) forget(mission int64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, ln := range ls.to {
		maps.DeleteFunc(ln.booked, func(_ bookingKey, b booked) bool { return b.end+escrow.HourS < mission })
	}
}

// markTimetablesSent counts the hours [from, to) as sent to a station, and returns the first that had not been.
func (ls *stationStreams) markTimetablesSent(station int, from, to int64) (lackedFrom int64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ln := &ls.to[station]
	if ln.booked == nil {
		return to
	}
	lackedFrom, ln.toldTo = max(from, ln.toldTo), max(to, ln.toldTo)
	return lackedFrom
}

// resendTimetables marks all timetables as not sent.
func (ls *stationStreams) resendTimetables() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for station := range ls.to {
		ls.to[station].toldTo = 0
	}
}
