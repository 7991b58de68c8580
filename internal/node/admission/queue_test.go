package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// A machine does one order at a time, in the order that they come, and then takes a while to commit it.
type machine struct {
	*Queue
	each, commit time.Duration
	syncs        []time.Duration // if set, commits take two of each in turn, for a tenth of a second

	mu        sync.Mutex
	busyUntil time.Time
	slowest   time.Duration // of the work, since this was last zeroed
}

func (m *machine) work(orders int) {
	began := time.Now()
	m.mu.Lock()
	if m.busyUntil.Before(began) {
		m.busyUntil = began
	}
	m.busyUntil = m.busyUntil.Add(m.each * time.Duration(orders))
	commit := m.commit
	if m.syncs != nil {
		commit = 2 * m.syncs[int(began.UnixMilli()/100)%len(m.syncs)]
	}
	took := m.busyUntil.Sub(began) + commit
	m.slowest = max(m.slowest, took)
	m.mu.Unlock()
	<-time.After(took)
	m.Synced(commit / 2)
	m.Committed(time.Now(), commit)
}

// An outcome is what a desk saw.
type outcome struct {
	waits      []time.Duration // of the orders that were served, sorted
	turnedAway int
	lateNoes   int // of those, the ones that had to wait for it
}

func (o outcome) longest() time.Duration { return o.waits[len(o.waits)-1] }

// send sends orders at a steady rate, whatever became of earlier ones.
func (m *machine) send(token string, perSecond int, length time.Duration) (o outcome) {
	var mu sync.Mutex
	var orders sync.WaitGroup
	for range perSecond * int(length.Seconds()) {
		orders.Go(func() {
			began := time.Now()
			err := m.Do(context.Background(), token, func(bool) { m.work(1) })
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				o.waits = append(o.waits, time.Since(began))
			} else if o.turnedAway++; time.Since(began) > 0 {
				o.lateNoes++
			}
		})
		<-time.After(time.Second / time.Duration(perSecond))
	}
	orders.Wait()
	slices.Sort(o.waits)
	return o
}

func newMachine() *machine {
	return &machine{Queue: New(), each: time.Millisecond, commit: 2 * time.Millisecond}
}

func TestThreeTimesTheLoadIsTurnedAwayEarlyAndOnlyAtItsSource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine()
		var greedy, modest outcome
		var desks sync.WaitGroup
		desks.Go(func() { greedy = m.send("greedy", 3000, 20*time.Second) })
		<-time.After(5 * time.Second) // for the limit to be found
		m.mu.Lock()
		m.slowest = 0
		m.mu.Unlock()
		desks.Go(func() { modest = m.send("modest", 100, 15*time.Second) })
		desks.Wait()

		if modest.turnedAway > 0 || modest.longest() > 2*targetDelay {
			t.Errorf("of a modest token's orders %d were turned away, and one waited %v", modest.turnedAway, modest.longest())
		}
		if m.slowest > 2*targetDelay {
			t.Errorf("the machine's own work would have waited %v", m.slowest)
		}
		if served := len(greedy.waits) + len(modest.waits); served < 20_000 {
			t.Errorf("the machine served %d orders in 20 s, and could have done 1,000 a second", served)
		}
		if greedy.lateNoes > greedy.turnedAway/50 || greedy.waits[len(greedy.waits)/2] > MaxWait+2*targetDelay {
			t.Errorf("%d of %d noes were late, and the median yes took %v", greedy.lateNoes, greedy.turnedAway, greedy.waits[len(greedy.waits)/2])
		}
		if after := m.send("greedy", 500, 5*time.Second); after.turnedAway > 0 || m.State() != (State{Limit: maxLimit, TurnedAway: uint64(greedy.turnedAway)}) {
			t.Errorf("once it was over, %d were turned away, and the queue is %+v", after.turnedAway, m.State())
		}
	})
}

func TestTwoGreedyDesksGetEqualSharesThoughOneSendsBatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine()
		m.send("singles", 2000, 4*time.Second)
		ctx, stop := context.WithCancel(t.Context())
		var batches sync.WaitGroup
		parts := make(chan int, 1e4)
		for range 8 {
			batches.Go(func() {
				for ; ctx.Err() == nil; <-time.After(10 * time.Millisecond) {
					if r, err := m.Open("batches", 500); err == nil {
						for i := 0; i < 20 && ctx.Err() == nil && r.Do(ctx, 25, func() int { m.work(25); return 25 }) == nil; i++ {
							parts <- 25
						}
						r.Close()
					}
				}
			})
		}
		singles := len(m.send("singles", 5000, 20*time.Second).waits)
		stop()
		batches.Wait()
		if batched := 25 * len(parts); batched < singles*9/10 || singles < batched*9/10 {
			t.Errorf("%d single orders were served, and %d in batches", singles, batched)
		}
	})
}

func TestNothingIsTurnedAwayThatCouldBeServed(t *testing.T) {
	for name, try := range map[string]func(*machine) outcome{
		"nearly full":  func(m *machine) outcome { return m.send("", 950, 10*time.Second) },
		"a short rush": func(m *machine) outcome { return m.send("", 1400, time.Second) },
		"an election": func(m *machine) outcome {
			time.AfterFunc(2*time.Second, func() { m.work(3000) })
			return m.send("", 200, 10*time.Second)
		},
		"a disk that is slow but for moments": func(m *machine) outcome {
			m.syncs = []time.Duration{time.Millisecond, time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, 200 * time.Millisecond}
			return m.send("", 700, 30*time.Second)
		},
		"a slow disk": func(m *machine) outcome {
			m.commit = 500 * time.Millisecond
			return m.send("", 900, 30*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				if o := try(newMachine()); o.turnedAway > 0 {
					t.Errorf("%d were turned away", o.turnedAway)
				}
			})
		})
	}
}

func TestOnlyATokenWhoseLoansFallBehindIsTurnedAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var b Backlog
		var ends []func(bool)
		for range 1000 {
			ends = append(ends, b.Add("greedy"))
		}
		b.Add("modest")
		lags := func(token string, excused time.Duration) bool {
			return b.Lags(token, func() time.Duration { return excused })
		}
		for i, end := range ends {
			if want, judged := map[int]bool{0: false, 300: true, 800: false}[i]; judged && lags("greedy", 0) != want {
				t.Errorf("after %d decisions it should lag: %v", i, want)
			}
			if lags("modest", 0) || lags("greedy", 6*time.Second) {
				t.Fatalf("after %d decisions, a modest token lags, or one whose lender is far away", i)
			}
			<-time.After(2 * time.Millisecond)
			end(true)
		}
	})
}
