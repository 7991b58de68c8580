package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/wire"
)

const (
	compareEvery = 250 * time.Millisecond
	// A reading that took longer than this says little about when it was made.
	readingTimeout = 250 * time.Millisecond
)

// A timekeeper tells the time that a majority of the replicas' clocks have
// reached. The ledger goes by that, so that one wrong clock, even the leader's,
// can neither expire orders nor hold up their sealing.
type timekeeper struct {
	clock *clock.Clock
	self  int

	mu sync.Mutex
	// A reading is carried forward by the monotonic clock, so it stays good while
	// its replica is down.
	readings []reading // by replica
}

type reading struct {
	*wire.Reading
	at time.Time
}

func newTimekeeper(c *clock.Clock, self, replicas int) *timekeeper {
	return &timekeeper{clock: c, self: self, readings: make([]reading, replicas)}
}

// agreed returns the latest time that a majority of the clocks have reached, or 0 until a
// majority has been heard. While a replica is unheard, that may be the reading of a slow clock.
// We accept this, because a ledger that runs late is safer than one that runs early, and doubtS
// says how much later the true time may be.
func (t *timekeeper) agreed() (now, doubtS int64) {
	times := append(make([]int64, 0, 5), t.clock.NowMilli())
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.readings {
		if r.Reading != nil {
			times = append(times, r.MissionMs+int64(r.Speed*time.Since(r.at).Seconds()*1000))
		}
	}
	majority := len(t.readings)/2 + 1
	if len(times) < majority {
		return 0, 0
	}
	slices.Sort(times)
	now = times[len(times)-majority] / 1000
	return now, times[majority-1]/1000 - now
}

func (t *timekeeper) run(ctx context.Context, dial func(member int) (*grpc.ClientConn, error)) error {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	for member := range len(t.readings) {
		if member == t.self {
			continue
		}
		conn, err := dial(member)
		if err != nil {
			return err
		}
		comparing.Go(func() {
			defer conn.Close()
			clock.Every(ctx, compareEvery, func() { t.compare(ctx, member, wire.NewSiblingClient(conn)) })
		})
	}
	return nil
}

func (t *timekeeper) compare(ctx context.Context, member int, sibling wire.SiblingClient) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	asked := time.Now()
	r, err := sibling.Time(ctx, new(wire.TimeRequest))
	if err != nil || time.Since(asked) > readingTimeout {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readings[member] = reading{r, time.Now()}
}

// Now is the mission time that the replicas agree on, or failing that this one's.
func (n *Node) Now() int64 {
	if now, _ := n.time.agreed(); now != 0 {
		return now
	}
	return n.config.Clock.Now()
}

// Speed is how many mission seconds pass in a wall second.
func (n *Node) Speed() float64 { return n.config.Clock.Speed() }
