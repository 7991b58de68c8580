package node

import (
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// If every leader exchanged heartbeats with every station, their cost would grow with the square of the Accord. So a line to a partner's
// station rests while that partner says that it hears the station, and nothing else crosses the line. It then has one heartbeat in health.Rest.
// It wakes when the partner's word ends, when its stream breaks, and when either end sends anything. So only a fault of this one path,
// while the path is not in use, is found later than on a line that never rests. spec/rest.pml is the model.

// mostLively is how many lines to partners' stations may have every heartbeat. A leader that has no word of more is most likely starved,
// or on a slow link, and their heartbeats would keep it so. They then rest without a word, for as long as keeps to that many heartbeats.
const mostLively = 128

// restWithoutWord is the time between heartbeats, given how many stations are neither vouched for nor Down.
func restWithoutWord(stations int) time.Duration {
	return time.Duration(1+max(stations-1, 0)/mostLively) * health.StationBeat
}

// A streamBeat is when a line's heartbeats are due. It is guarded by the mu of stations.
type streamBeat struct {
	sentAt  time.Time
	mayRest time.Duration // as of the detector's last tick
	asks    uint64        // how many rests have been asked for
	rest    time.Duration // the last of them
	asking  bool          // only heartbeats that ask for it have been sent since
	resting bool          // the station has agreed, and has said nothing since
	// excusedTo is when a station's silence begins to count. After a rest, a far one needs more than the usual time to answer.
	excusedTo time.Time
}

// turn numbers the spans of a period, in each of which a line sends one heartbeat. Stations take turns, since sending all at once holds
// orders up. The spans go by the time of day, so that a station hears all its owners in one waking, as far as their clocks agree.
func (ln *stationStream) turn(at time.Time, period time.Duration) int64 {
	return (at.UnixNano() + int64(ln.station)*int64(health.TickEvery)) / int64(period)
}

// watch rings for a heartbeat if one is due, and keeps the station Up while the line rests. It is given how long a rest may be now,
// and the age of the word that allows it, if any. It needs the mu of stations.
func (ln *stationStream) watch(at time.Time, mayRest, wordsAge time.Duration) {
	s, b, period := ln.stations, &ln.beats, health.StationBeat
	b.mayRest = mayRest
	roundTrip, cutShort := s.detector.RoundTrip(ln.station), b.resting && b.rest > mayRest
	if b.resting && !cutShort {
		period, b.excusedTo = b.rest, at.Add(max(roundTrip-health.StationBeat, 0))
	}
	if !at.After(b.excusedTo) { // a near station counts as silent for as long as leaves it the usual time to answer, should the line wake now
		s.detector.Heard(at.Sub(s.began), ln.station, max(wordsAge, health.StationBeat-roundTrip))
	}
	awaited := b.asking && !b.resting && at.Before(b.excusedTo.Add(health.StationBeat)) // the answer to the heartbeat that ended a rest
	if cutShort || !awaited && ln.turn(at, period) != ln.turn(b.sentAt, period) {
		ln.due.Ring()
	}
}

// sending is told of each message as it leaves. It has a heartbeat ask for a rest, if the line may.
func (ln *stationStream) sending(message *wire.ToStation) {
	s, b := ln.stations, &ln.beats
	s.mu.Lock()
	defer s.mu.Unlock()
	_, beat := message.About.(*wire.ToStation_Heartbeat)
	asks := beat && b.mayRest > health.StationBeat
	if asks && (!b.asking || b.resting || b.rest > b.mayRest) { // or else it repeats its wish, since the answer may take longer than a beat
		b.asks, b.rest = b.asks+1, b.mayRest
	}
	if b.asking, b.resting = asks, false; asks {
		message.RestNumber, message.RestMs = b.asks, uint32(b.rest.Milliseconds())
	}
	if beat {
		b.sentAt = time.Now()
	}
}

// hear is told of each message from the station.
func (b *streamBeat) hear(message *wire.FromStation) {
	b.resting = b.asking && message.RestNumber == b.asks
}
