package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/wire"
)

const (
	// Siblings' clocks are read every compareEvery. Partners' are read every partnersEvery, or as often
	// as siblings' while the time is in dispute.
	compareEvery  = 250 * time.Millisecond
	partnersEvery = 5 * time.Second
	// A reading that took longer than this says little about when it was made.
	siblingTimeout = 250 * time.Millisecond
	partnerTimeout = time.Second
)

var errNoTime = fmt.Errorf("%w: it has yet to learn the time from its siblings and partners", ErrUnavailable)

// A timekeeper reads this machine's, siblings' and partners' clocks, and passes the readings to package
// timekeeping, which decides what time it is.
type timekeeper struct {
	node    *Node
	clock   *clock.Steered // never corrected; used only to tell a jump from elapsed time
	started time.Time

	mu     sync.Mutex
	keeper *timekeeping.Keeper
}

func newTimekeeper(n *Node) *timekeeper {
	nations := n.Charter().Nations
	return &timekeeper{
		node: n, clock: clock.Steer(n.config.Clock), started: time.Now(),
		keeper: timekeeping.New(len(nations[n.Nation()].Replicas), len(nations)),
	}
}

// A ledgerTime is a ledger's time and era, to be read without its lock.
type ledgerTime struct {
	now int64
	era uint64
}

// with calls use with the locked keeper and the present moment.
func (t *timekeeper) with(use func(*timekeeping.Keeper, timekeeping.Moment)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, r := t.node, t.clock.Read()
	m := timekeeping.Moment{
		UptimeMs: r.Wall.Sub(t.started).Milliseconds(), ClockMs: r.OwnMs, SteadyMs: r.MissionMs - r.SetMs, Speed: n.Speed(),
	}
	if d := n.machine.time.Load(); d != nil {
		m.LedgerS, m.Era = d.now, d.era
	}
	if m.LedgerS == 0 {
		m.LedgerS = min(n.Charter().Start.Unix(), r.OwnMs/1000)
	}
	t.keeper.Admit(len(n.Charter().Nations))
	use(t.keeper, m)
}

func (t *timekeeper) tell() (told timekeeping.Time) {
	t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) { told = k.Tell(m) })
	return told
}

// run reads partners' clocks over the connections that borrowing keeps open.
func (t *timekeeper) run(ctx context.Context) error {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	n := t.node
	for member := range n.Charter().Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		conn, err := n.dialSibling(member)
		if err != nil {
			return err
		}
		comparing.Go(func() {
			defer conn.Close()
			t.readSibling(ctx, member, wire.NewSiblingClient(conn))
		})
	}
	n.machine.charter.EachPartner(ctx, n.Nation(), func(nation int) {
		comparing.Go(func() { t.readPartner(ctx, nation, n.broker.lenders[nation].replicas) })
	})
	return nil
}

type timeClient interface {
	Time(context.Context, *wire.TimeRequest, ...grpc.CallOption) (*wire.Reading, error)
}

// readClock returns nil unless the reading came in time.
func readClock(ctx context.Context, from timeClient, timeout time.Duration) *wire.Reading {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if r, err := from.Time(ctx, new(wire.TimeRequest)); err == nil && time.Since(asked) <= timeout {
		return r
	}
	return nil
}

func (t *timekeeper) readSibling(ctx context.Context, index int, sibling timeClient) {
	clock.Every(ctx, compareEvery, func() {
		if r := readClock(ctx, sibling, siblingTimeout); r != nil {
			t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
				k.HearSibling(m, index, timekeeping.Reading{ClockMs: r.ClockMs, KeptMs: r.KeptMs, Era: r.Era})
			})
		}
	})
}

// readPartner keeps to one of a partner's replicas for as long as that answers.
func (t *timekeeper) readPartner(ctx context.Context, nation int, replicas []*grpc.ClientConn) {
	next := t.node.config.Replica
	for wait := time.Duration(0); clock.Pause(ctx, wait); {
		r := readClock(ctx, wire.NewPartnerClient(replicas[next%len(replicas)]), partnerTimeout)
		if r.GetKeptMs() == 0 {
			next++
		}
		t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
			k.HearPartner(m, nation, r.GetKeptMs()/1000)
			if wait = partnersEvery; k.Tell(m).Disputed {
				wait = compareEvery
			}
		})
	}
}

func (s siblingService) Time(context.Context, *wire.TimeRequest) (reading *wire.Reading, _ error) {
	s.node.time.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		r := k.Read(m)
		reading = &wire.Reading{ClockMs: r.ClockMs, KeptMs: r.KeptMs, Era: r.Era}
	})
	return reading, nil
}

func (s *partnerService) Time(context.Context, *wire.TimeRequest) (*wire.Reading, error) {
	return &wire.Reading{KeptMs: s.node.time.tell().Now * 1000}, nil
}

// awaitLeadership waits until this replica leads and knows the time. The context that it returns ends
// with the term. It also ends when an administrator sets the time, since all of a leader's state in
// memory depends on the old time.
func (n *Node) awaitLeadership(ctx context.Context) (context.Context, error) {
	for n.time.tell().Now == 0 && clock.Pause(ctx, compareEvery/10) {
	}
	term, err := n.replica.Lead(ctx)
	if err != nil {
		return nil, err
	}
	era := n.time.tell().Era
	term, end := context.WithCancel(term)
	go func() {
		defer end()
		clock.Every(term, compareEvery, func() {
			if n.time.tell().Era != era {
				end()
			}
		})
	}()
	return term, nil
}

// SetTime makes the nation go by its machines' clocks, however far ahead or behind they are.
// The administrator must say what the time is too, so that no wrong clocks are taken unseen.
func (n *Node) SetTime(ctx context.Context, stated int64, why, by string) error {
	const typingTakes = 30 * time.Second
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	told := n.time.tell()
	slackS := max(300, int64(typingTakes.Seconds()*n.Speed()))
	switch offS := told.Clocks - stated; {
	case told.Clocks == 0:
		return fmt.Errorf("%w: no majority of the replicas' clocks agrees; mend them first", ledger.ErrCannotSetTime)
	case max(offS, -offS) > slackS:
		return fmt.Errorf("%w: the replicas' clocks show %s; mend them first, if that is wrong",
			ledger.ErrCannotSetTime, time.Unix(told.Clocks, 0).UTC().Format(time.RFC3339))
	case !told.Disputed:
		return fmt.Errorf("%w: the nation goes by its replicas' clocks already", ledger.ErrCannotSetTime)
	}
	set := &ledger.SetTime{To: told.Clocks, Era: told.Era, Why: why}
	_, err := n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_SetTime{SetTime: set}})
	return err
}

// ClockLeads returns how many seconds this machine's clock, and each partner's time, is ahead of
// Now. One that agrees with it, or is unheard, has 0.
func (n *Node) ClockLeads() (ownS int64, nationsS []int64) {
	n.time.with(func(k *timekeeping.Keeper, m timekeeping.Moment) { ownS, nationsS = k.Offsets(m) })
	return ownS, nationsS
}

// Now is the mission time that the nation goes by, or failing that this machine's.
func (n *Node) Now() int64 {
	if now := n.time.tell().Now; now != 0 {
		return now
	}
	return n.config.Clock.Now()
}

// Speed is how many mission seconds pass in a wall second.
func (n *Node) Speed() float64 { return n.config.Clock.Speed() }
