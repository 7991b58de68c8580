package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// Only the leader talks to the stations and hears the partners' authority. So one that has lost its
// way to them, but not to its siblings, must make way for a sibling that hasn't. So must one that
// lacks the key of a mandate, since only the leader signs. Three things keep
// the lead from going round and round:
//
//   - It goes only to a replica that is strictly better placed, by one order that all of them share. So
//     while the network stays as it is, the lead never comes back, and a nation that is cut off as a
//     whole keeps its leader.
//   - That order is coarse. While most of the others answer, a station or a partner that answers only
//     followers changes nothing.
//   - A replica that has made way does not offer to lead for a while, and for longer each time. That
//     bounds what can be done by a liar that is all there is to reach.
const (
	reachEvery = 250 * time.Millisecond
	// probeWithin allows for a handshake on a slow link.
	probeWithin = 2 * time.Second
	// makeWayWithin is what a hand-over takes once the stations are missed, if calls to them time out.
	makeWayWithin = 2 * probeWithin
	// answeredWithin outlasts two rounds of asking the siblings. None are asked while stations are only slow to speak.
	answeredWithin = 4 * makeWayWithin
	// probeEvery is how often the siblings are asked while nothing changes.
	probeEvery = 3 * time.Second

	leastHoldOff, mostHoldOff = time.Minute, time.Hour
)

// A portion is how many of the stations, or of the partners, a replica reaches.
type portion int

const (
	none portion = iota
	some
	enough // half or more
)

func portionOf(reached, all int) portion {
	switch {
	case 2*reached >= all:
		return enough
	case reached > 0:
		return some
	}
	return none
}

// A reach is how well a replica is placed to lead.
type reach struct {
	stations, partners portion
	keyless            int32 // satellites; 0 if it reaches no station, since a key is then of no use
	mostlyKeyless      bool  // those are half of the fleet or more
}

var fullReach = reach{stations: enough, partners: enough}

// beats puts first what costs most passes: reaching no station, lacking the key for half of the fleet, reaching
// under half of the stations, and then lacking the key for fewer satellites.
func (r reach) beats(other reach) bool {
	return cmp.Or(cmp.Compare(min(r.stations, some), min(other.stations, some)), cmp.Compare(other.greatLack(), r.greatLack()),
		cmp.Compare(r.stations, other.stations), cmp.Compare(other.keyless, r.keyless), cmp.Compare(r.partners, other.partners)) > 0
}

func (r reach) greatLack() (keyless int32) {
	if r.mostlyKeyless {
		return r.keyless
	}
	return 0
}

func (n *Node) reachOf(r *wire.Reached) reach {
	partners := len(n.charter.Nations) - 1
	if partners > 0 {
		partners++ // exactly half is not enough, since a deed needs more than half of its witnesses
	}
	placed := reach{stations: portionOf(int(r.GetStations()), len(n.charter.Stations)), partners: portionOf(int(r.GetPartners()), partners)}
	if placed.stations != none {
		placed.keyless = r.GetKeyless()
		placed.mostlyKeyless = portionOf(int(placed.keyless), len(n.charter.Satellites)) == enough
	}
	return placed
}

// heard counts those that the leader hears anyway, which costs nothing.
func (n *Node) heard(courier *courier) *wire.Reached {
	keyless, _ := n.keyless()
	heard := &wire.Reached{Stations: int32(courier.heardWithin(unreachableAfter)), Keyless: int32(keyless)}
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.feed.Direct(nation) && !n.feed.Hangs() {
			heard.Partners++
		}
	}
	return heard
}

// makeWayIfCutOff runs for one term.
func (n *Node) makeWayIfCutOff(ctx context.Context, courier *courier) {
	asked, askedAt := fullReach, time.Now()
	for wait := unreachableAfter; clock.Pause(ctx, wait); wait = reachEvery {
		keyless, missing := n.keyless() // first, so that the siblings are asked about all of these
		own := n.reachOf(n.heard(courier))
		if own.stations == enough {
			courier.unbeaten.Store(nil)
		}
		if len(missing) == 0 {
			courier.missingKeys.Store(nil)
		}
		if own == fullReach || !asked.beats(own) && time.Since(askedAt) < probeEvery {
			continue
		}
		sibling, theirs := n.betterPlaced(ctx, own)
		// After a cut has healed, new calls get through before the old lines are back. So the
		// leader makes the same calls as its sibling did, and makes them later.
		beaten := sibling >= 0 && theirs.beats(n.reachOf(n.probe(ctx))) && theirs.beats(n.reachOf(n.heard(courier)))
		if beaten && ctx.Err() == nil {
			n.log.Warn("a sibling reaches stations or partners that this leader can't, or has a key that it lacks, so it makes way", "sibling", sibling, "missing_keys", len(missing))
			n.replica.HandOverTo(ctx, sibling)
			if !clock.Pause(ctx, probeEvery) {
				n.holdOff.begin(time.Now())
			}
		}
		asked, askedAt = own, time.Now()
		if ctx.Err() != nil {
			return
		}
		// A hand-over that has failed is tried again. Meanwhile no order is refused for what that sibling has.
		if !beaten || theirs.stations <= own.stations {
			courier.unbeaten.Store(&own.stations)
		}
		if beaten && int(theirs.keyless) < keyless {
			courier.missingKeys.Store(nil)
		} else {
			courier.missingKeys.Store(&missing)
		}
	}
}

// betterPlaced returns the first sibling to say that it beats a reach, or -1.
func (n *Node) betterPlaced(ctx context.Context, than reach) (sibling int, theirs reach) {
	ctx, stop := context.WithTimeout(ctx, 2*probeWithin)
	defer stop()
	var asking sync.WaitGroup
	var first sync.Once
	sibling = -1
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			conn, err := n.dialSibling(member)
			if err != nil {
				return
			}
			defer conn.Close()
			if reached, err := wire.NewSiblingClient(conn).Probe(ctx, &wire.ProbeRequest{Keyless: than.keyless}); err == nil && n.reachOf(reached).beats(than) {
				first.Do(func() { sibling, theirs = member, n.reachOf(reached); stop() })
			}
		})
	}
	asking.Wait()
	return sibling, theirs
}

func (s siblingService) Probe(ctx context.Context, leader *wire.ProbeRequest) (*wire.Reached, error) {
	n := s.node
	if _, err := n.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	if leader.Keyless > 0 && n.replica.Barrier(ctx) != nil { // it must know of the same grants
		return new(wire.Reached), nil
	}
	keyless, _ := n.keyless()
	holdsOff := n.holdOff.lasts(time.Now()) && int32(keyless) >= leader.Keyless // no liar can take a key away
	if _, stuck := n.watchdog.stuck(); stuck || !n.current() || holdsOff {
		return new(wire.Reached), nil
	}
	return n.probe(ctx), nil
}

// probe counts the stations and partners that complete a new handshake. It opens no stream, since
// at a station that would replace the leader's. It stops once more answers would change nothing.
func (n *Node) probe(ctx context.Context) *wire.Reached {
	ctx, stop := context.WithTimeout(ctx, probeWithin)
	defer stop()
	var stations, partners atomic.Int32
	counted := func() *wire.Reached { return &wire.Reached{Stations: stations.Load(), Partners: partners.Load()} }
	var calling sync.WaitGroup
	call := func(whom wire.Identity, count func()) {
		calling.Go(func() {
			if n.answers(ctx, whom) {
				if count(); n.reachOf(counted()) == fullReach {
					stop()
				}
			}
		})
	}
	for station := range n.charter.Stations {
		call(wire.Identity{Role: wire.Station, Index: station}, func() { stations.Add(1) })
	}
	for nation, partner := range n.charter.Nations {
		count := sync.OnceFunc(func() { partners.Add(1) })
		for index := range partner.Replicas {
			if nation != n.Nation() && !n.feed.Blind(nation) { // without a mirror it borrows from nobody
				call(wire.Identity{Role: wire.Replica, Nation: nation, Index: index}, count)
			}
		}
	}
	calling.Wait()
	reached := counted()
	keyless, _ := n.keyless()
	reached.Keyless = int32(keyless)
	return reached
}

// answers reports whether one try at a new connection succeeds before ctx ends.
func (n *Node) answers(ctx context.Context, whom wire.Identity) bool {
	conn, err := n.endpoint.Dial(whom)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.Connect()
	for {
		state := conn.GetState()
		if state == connectivity.Ready || state == connectivity.TransientFailure || !conn.WaitForStateChange(ctx, state) {
			return state == connectivity.Ready
		}
	}
}

func (n *Node) lendersHeard() (lenders []int32) {
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.feed.Abreast(nation) {
			lenders = append(lenders, int32(nation))
		}
	}
	return lenders
}

// blind reports whether the replica might ask more partners if its mirror were whole.
func (n *Node) blind() bool {
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.feed.Blind(nation) {
			return true
		}
	}
	return false
}

// expects reports whether an order should count on a partner as a lender, though it may not be heard just now.
func (n *Node) expects(nation int) bool {
	return n.vigil.expected(nation) || n.feed.Blind(nation) || n.onlySiblingHears(nation)
}

func (n *Node) missesLenders() bool { return len(n.lendersHeard()) < len(n.charter.Nations)-1 }

// compareLenders has a follower that misses some partners ask its leader which it hears. A replica that
// has made way is such a follower, and must not refuse orders as if its nation were cut off.
func (n *Node) compareLenders(ctx context.Context) {
	siblings := map[int]wire.SiblingClient{}
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		if conn, err := n.dialSibling(member); err == nil {
			defer conn.Close()
			siblings[member] = wire.NewSiblingClient(conn)
		}
	}
	clock.Every(ctx, confirmEvery, func() {
		var health *wire.Health
		var err error
		status := n.replica.Status()
		if leader := siblings[status.Leader]; leader != nil && n.missesLenders() {
			ctx, cancel := context.WithTimeout(ctx, healthTimeout)
			defer cancel()
			health, err = leader.Serving(ctx, new(wire.ServingRequest))
		}
		if err == nil && status.Leader >= 0 {
			n.vigil.noteLeaderHears(health.GetLenders())
			n.comparedIn.Store(status.Term)
		}
	})
}

// leaderHearsMore reports whether the leader can ask a partner that this replica can't. After an
// election it first waits for the new leader's word.
func (n *Node) leaderHearsMore(ctx context.Context) bool {
	for {
		status := n.replica.Status()
		if status.Leader == n.config.Replica || !n.missesLenders() {
			return false
		}
		if status.Term == n.comparedIn.Load() || !clock.Pause(ctx, confirmEvery/10) {
			return n.vigil.leaderHearsMore()
		}
	}
}

// A holdOff is the time for which a replica that has made way does not offer to lead. Raft may
// still elect it, so a nation is never without a leader for this.
type holdOff struct {
	mu     sync.Mutex
	length time.Duration
	until  time.Time
}

// begin doubles the length, unless the last one ended long ago.
func (h *holdOff) begin(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Sub(h.until) > mostHoldOff {
		h.length = 0
	}
	h.length = min(max(2*h.length, leastHoldOff), mostHoldOff)
	h.until = now.Add(h.length)
}

func (h *holdOff) lasts(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Before(h.until)
}
