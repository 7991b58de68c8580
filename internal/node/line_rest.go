package node

import (
	"time"

	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// If every leader exchanged heartbeats with every station, their cost would grow with the square of the Accord. So a line to a partner's
// station rests while that partner says that it hears the station, and nothing else crosses the line. It then has one heartbeat in health.Rest.
// It wakes when the partner's word ends, when its stream breaks, and when either end sends anything. So only a fault of this one path,
// while the path is not in use, is found later than on a line that never rests. spec/rest.pml is the model.

// A lineBeat is when a line's heartbeats are due. It is guarded by the mu of stations.
type lineBeat struct {
	sentAt  time.Time
	vouched bool   // by the station's own nation, at the detector's last tick
	asks    uint64 // how many heartbeats have asked for a rest
	asking  bool   // the last did, and nothing has been sent since
	rest    time.Duration
	resting bool // the station has agreed, and has said nothing since
}

// turn numbers the spans of a period, in each of which a line sends one heartbeat. Stations take turns, since sending all at once holds
// orders up. The spans go by the time of day, so that a station hears all its owners in one waking, as far as their clocks agree.
func (ln *line) turn(at time.Time, period time.Duration) int64 {
	return (at.UnixNano() + int64(ln.station)*int64(health.TickEvery)) / int64(period)
}

// watch rings for a heartbeat if one is due, and counts the word of the station's nation as one while the line rests. It needs the mu of stations.
func (ln *line) watch(at time.Time, word peers.StationWord, rest time.Duration) {
	s, b, period := ln.stations, &ln.beats, health.StationBeat
	b.vouched = word.OnTime.Has(ln.station)
	if b.resting && b.vouched {
		// The station counts as silent for as long as leaves it the usual time to answer, should the line wake now.
		s.detector.Heard(at.Sub(s.began), ln.station, max(at.Sub(word.At), health.StationBeat-s.detector.RoundTrip(ln.station)))
		period = min(b.rest, rest) // a trial's clock may have been sped up since
	}
	if b.resting && !b.vouched || ln.turn(at, period) != ln.turn(b.sentAt, period) {
		ln.due.Ring()
	}
}

// sending is told of each message as it leaves. It has a heartbeat ask for a rest, if the line may.
func (ln *line) sending(message *wire.ToStation) {
	s, b, rest := ln.stations, &ln.beats, health.Rest(ln.node.Speed())
	s.mu.Lock()
	defer s.mu.Unlock()
	_, beat := message.About.(*wire.ToStation_Heartbeat)
	if b.asking, b.resting = beat && b.vouched && rest > health.StationBeat, false; b.asking {
		b.asks, b.rest = b.asks+1, rest
		message.RestNumber, message.RestMs = b.asks, uint32(rest.Milliseconds())
	}
	if beat {
		b.sentAt = time.Now()
	}
}

// hear is told of each message from the station.
func (b *lineBeat) hear(message *wire.FromStation) {
	b.resting = b.asking && message.RestNumber == b.asks
}
