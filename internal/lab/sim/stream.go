package sim

import (
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// These are the timings of package feed.
const (
	heartbeatEvery = 200 * time.Millisecond
	// silentAfter is how long after its last heartbeat a partner still counts as heard.
	silentAfter = time.Second
	// redialTrips is about how many round trips after a link's return its streams flow again.
	redialTrips = 4
)

// A stream is how a nation gets a feed in a lifelike world. Authority comes as soon as it is
// published, and claims with each heartbeat.
type stream struct {
	sentTo      uint64
	brokenUntil time.Duration
	// relayedUntil is when the last heartbeat that came through a third nation goes stale.
	relayedUntil time.Duration
}

// hears reports whether a partner's heartbeats are coming in. Like a real node, the nation
// learns of a cut only from the silence.
func (n *nation) hears(partner int) bool {
	return partner != n.index && n.now < n.heardAt[partner]+silentAfter
}

// hearsRelayed reports whether they are coming in only through a third nation.
func (n *nation) hearsRelayed(partner int) bool {
	return !n.hears(partner) && n.now < n.streams[partner][msg.Log_CLAIMS].relayedUntil
}

func (n *nation) heartbeat() {
	n.push(msg.Log_AUTHORITY)
	n.push(msg.Log_CLAIMS)
	for _, reader := range n.partners() {
		if n.now >= reader.streams[n.index][msg.Log_CLAIMS].brokenUntil {
			n.send(n.index, reader.index, reader.whileUp(func() { reader.heardAt[n.index] = n.now }), nil)
		} else if !reader.hears(n.index) {
			n.relayHeartbeat(reader)
		}
	}
}

func (n *nation) relayHeartbeat(reader *nation) {
	stale := n.now + silentAfter
	for _, via := range n.partners() {
		if via != reader && n.reaches(via) && via.reaches(reader) {
			n.send(n.index, via.index, func() {
				n.send(via.index, reader.index, reader.whileUp(func() { reader.streams[n.index][msg.Log_CLAIMS].relayedUntil = stale }), nil)
			}, nil)
			return
		}
	}
}

// push sends each partner what it lacks of one of the nation's logs. A partner that has found
// the nation silent gets it through a third.
func (n *nation) push(kind msg.Log) {
	f := feed{n.index, kind}
	end, chunks := n.position(f), map[uint64]*msg.Chunk{}
	for _, reader := range n.partners() {
		s := &reader.streams[n.index][kind]
		if reader.down {
			continue
		}
		if n.links[n.index][reader.index].cut > 0 {
			s.brokenUntil = n.now + time.Millisecond + redialTrips*n.record.Run.RoundTrip
		}
		if n.now < s.brokenUntil {
			reader.detour(f)
			continue
		}
		for s.sentTo < end {
			if chunks[s.sentTo] == nil {
				chunks[s.sentTo] = chain.Log(f).Publish(n.disk, n.charter, n.key, s.sentTo, 0)
			}
			reader.stream(f, n, chunks[s.sentTo])
		}
	}
}

func (n *nation) detour(f feed) {
	if n.hears(f.Nation) {
		return
	}
	s := &n.streams[f.Nation][f.Kind]
	for _, relay := range n.partners() {
		for relay.index != f.Nation && !relay.down && n.connected(n.index, relay.index) && relay.position(f) > s.sentTo {
			chunk, err := chain.Log(f).Relay(relay.copyOf(f), n.charter, s.sentTo)
			must(err)
			n.stream(f, relay, chunk)
		}
	}
}

// stream has the nation sent a chunk. If that is lost, or does not follow on from its copy, the
// stream starts again from the copy's end.
func (n *nation) stream(f feed, source *nation, chunk *msg.Chunk) {
	n.streams[f.Nation][f.Kind].sentTo = chunk.After + uint64(len(chunk.Entries))
	n.fetch(f, source, chunk, func() { n.rewind(f) })
}

func (n *nation) rewind(f feed) { n.streams[f.Nation][f.Kind].sentTo = n.position(f) }
