package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/wire"
)

const (
	// Siblings' clocks are read every compareEvery. Partners' are read every partnersEvery, or as
	// often as siblings' while the time is in dispute.
	compareEvery  = 250 * time.Millisecond
	partnersEvery = 5 * time.Second
	// readingTimeout is longer than any round trip on which Raft can work.
	readingTimeout = 10 * time.Second
	// timeWithin is how long a proposal waits for the time to be known.
	timeWithin = 2 * time.Second
)

var errNoTime = fmt.Errorf("%w: it has yet to learn the time from its siblings, stations or partners", ErrUnavailable)

// A timekeeper reads the clocks of this machine, its siblings, stations and partners. Package timekeeping
// decides from them what time it is.
type timekeeper struct {
	node    *Node
	steady  *clock.Steered // hears no witness, and only tells a leap from the time that has passed
	started time.Time
	askAll  clock.Bell // has every station asked at once
	unsaved sync.Once  // warns that a file could not be saved

	stations []int // the nation's own, in the keeper's order. Only followStations uses it

	keepersClocks clockBoard

	mu     sync.Mutex
	keeper *timekeeping.Keeper
	// told is the keeper's answer at toldAt. That is zeroed whenever it may have heard something.
	told   timekeeping.Time
	toldAt timekeeping.Moment
}

// A ledgerTime is a ledger's time and era, and how far it has planned, to be read without its lock.
type ledgerTime struct {
	now         int64
	era         uint64
	scheduledTo int64
}

func newTimekeeper(n *Node) *timekeeper {
	t := &timekeeper{node: n, steady: clock.Steer(n.config.Clock), started: time.Now(), askAll: clock.NewBell(), stations: n.ownStations()}
	t.keeper = timekeeping.New(len(n.charter.Nations[n.Nation()].Replicas), len(n.charter.Nations), len(t.stations))
	t.resume()
	return t
}

// with calls use with the locked keeper and the present moment.
func (t *timekeeper) with(use func(*timekeeping.Keeper, timekeeping.Moment)) {
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		t.toldAt = timekeeping.Moment{}
		use(k, m)
	})
}

// locked is with, for a use that can change the keeper's answer only by beginning a hold.
func (t *timekeeper) locked(use func(*timekeeping.Keeper, timekeeping.Moment)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dated, pace, steady := t.node.machine.dated.Load(), t.node.config.Clock.Pace(), t.steady.Read()
	m := timekeeping.Moment{
		UptimeMs: time.Since(t.started).Milliseconds(), ClockMs: t.node.config.Clock.NowMilli(), SteadyMs: steady.MissionMs - steady.SetMs,
		Speed: pace, LedgerS: dated.now, Era: dated.era, CharterS: t.node.charter.Start.Unix(),
	}
	held := t.keeper.AwaitsStations(m)
	if use(t.keeper, m); !held && t.keeper.AwaitsStations(m) {
		t.toldAt = timekeeping.Moment{}
		t.askAll.Ring()
	}
}

// tell is called for every answer. The keeper goes through all the nation's stations, so it is asked only once in a millisecond.
func (t *timekeeper) tell() (told timekeeping.Time) {
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		if !sameMillisecond(m, t.toldAt) {
			t.told, t.toldAt = k.Tell(m), m
		}
		told = t.told
	})
	return told
}

// sameMillisecond reports whether two moments differ by no more than clocks that run fast move in a millisecond of uptime.
func sameMillisecond(m, earlier timekeeping.Moment) bool {
	ran := func(fromMs, toMs int64) bool { return fromMs <= toMs && float64(toMs-fromMs) <= m.Speed }
	if ran(earlier.ClockMs, m.ClockMs) && ran(earlier.SteadyMs, m.SteadyMs) {
		m.ClockMs, m.SteadyMs = earlier.ClockMs, earlier.SteadyMs
	}
	return m == earlier
}

// await returns the time once it is known. A batch without one would be decided by the ledger's last
// time, which may be hours old.
func (t *timekeeper) await(ctx context.Context) (timekeeping.Time, error) {
	for until := time.Now().Add(timeWithin); ; {
		if told := t.tell(); told.Now != 0 && !told.Premature {
			return told, nil
		} else if time.Now().After(until) || !clock.Pause(ctx, compareEvery/25) {
			return told, errNoTime
		}
	}
}

var errTimeInDoubt = errors.New("it is too far ahead to judge while its nation may be ahead of this one")

// awaitHour returns once an hour has come, or a partner has said afresh that its own hour is no later than ours.
func (t *timekeeper) awaitHour(ctx context.Context, hour int64, partner int) error {
	ctx, cancel := context.WithTimeout(ctx, partnersEvery+timeWithin)
	defer cancel()
	for sinceMs, known := time.Since(t.started).Milliseconds(), false; ; {
		t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
			ours := max(m.LedgerS, k.Tell(m).Now) / escrow.HourS
			theirsS, said := k.PartnersTime(m, partner, sinceMs)
			known = hour <= ours || said && theirsS/escrow.HourS <= ours
		})
		if known {
			return nil
		}
		if !clock.Pause(ctx, compareEvery/5) {
			return errTimeInDoubt
		}
	}
}

func (t *timekeeper) reading() *wire.Reading {
	var r timekeeping.Reading
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) { r = k.Read(m) })
	return &wire.Reading{ClockMs: r.ClockMs, KeptMs: r.KeptMs, Speed: r.Speed, Era: r.Era, CountedFromMs: r.CountedFromMs, BridgedMs: r.BridgedMs}
}

func (t *timekeeper) run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	n := t.node
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		conn, err := n.dialSibling(member)
		if err != nil {
			return err
		}
		tasks.Go(func() {
			defer conn.Close()
			clock.Every(ctx, compareEvery, func() { t.readSibling(ctx, member, wire.NewSiblingClient(conn)) })
		})
	}
	tasks.Go(func() { t.followPartners(ctx) })
	tasks.Go(func() { t.followStations(ctx) })
	tasks.Go(func() { t.keepMark(ctx) })
	tasks.Go(func() { t.keepAnchors(ctx) })
	tasks.Go(func() { t.warn(ctx) })
	return nil
}

// fetchTime passes on an answer with the time that it took, and returns it, or nil.
func fetchTime[Answer any](ctx context.Context, t *timekeeper, ask func(context.Context, *wire.TimeRequest, ...grpc.CallOption) (*Answer, error),
	hear func(timekeeping.Moment, *Answer, int64)) *Answer {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	askedMs := time.Since(t.started).Milliseconds()
	r, err := ask(ctx, new(wire.TimeRequest))
	if err != nil {
		return nil
	}
	t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		// A reading may also have waited here, while this process was paused.
		if tookMs := m.UptimeMs - askedMs; tookMs <= readingTimeout.Milliseconds() {
			hear(m, r, tookMs)
			k.Tell(m) // which sets the kept clock, if this reading was the one that it lacked
		}
	})
	return r
}

func (t *timekeeper) readSibling(ctx context.Context, member int, sibling wire.SiblingClient) {
	fetchTime(ctx, t, sibling.Time, func(m timekeeping.Moment, r *wire.Reading, tookMs int64) {
		t.keeper.HearSibling(m, member, timekeeping.Reading{
			ClockMs: r.ClockMs, KeptMs: r.KeptMs, Speed: r.Speed, Era: r.Era, CountedFromMs: r.CountedFromMs, BridgedMs: r.BridgedMs,
		}, tookMs)
	})
}

// followPartners has each partner asked for the time every partnersEvery, or at every beat while the time is in dispute.
func (t *timekeeper) followPartners(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var bells []clock.Bell
	for nation := range t.node.charter.Nations {
		if bell := clock.NewBell(); nation != t.node.Nation() {
			bells = append(bells, bell)
			tasks.Go(func() { t.followPartner(ctx, nation, bell) })
		}
	}
	var askedAt time.Time
	clock.Every(ctx, compareEvery, func() {
		if time.Since(askedAt) >= partnersEvery || t.tell().Disputed {
			askedAt = time.Now()
			for _, bell := range bells {
				bell.Ring()
			}
		}
	})
}

// followPartner keeps to one of a partner's replicas for as long as that gives the time. When that fails, it tries each of the others once without waiting for the bell.
func (t *timekeeper) followPartner(ctx context.Context, nation int, due clock.Bell) {
	replicas := t.node.peers.Replicas(nation)
	hear := func(m timekeeping.Moment, r *wire.Reading, tookMs int64) {
		t.keeper.HearPartner(m, nation, r.KeptMs, r.ClockMs, tookMs)
	}
	for next, misses := t.node.config.Replica, 0; ctx.Err() == nil; {
		if misses > 0 && misses < len(replicas) {
			clock.Pause(ctx, clock.UntilBeat(compareEvery, 0))
		} else {
			select {
			case <-due:
			case <-ctx.Done():
			}
		}
		if fetchTime(ctx, t, wire.NewPartnerClient(replicas[next%len(replicas)]).Time, hear).GetKeptMs() != 0 {
			misses = 0
		} else {
			next, misses = next+1, misses+1
		}
	}
}

func (s *partnerService) Time(ctx context.Context, _ *wire.TimeRequest) (*wire.Reading, error) {
	if caller, ok := wire.Caller(ctx); !ok || caller.Role != wire.Replica {
		return nil, status.Error(codes.PermissionDenied, "only control nodes may ask for the time")
	}
	told := s.node.time.tell()
	return &wire.Reading{KeptMs: told.Now * 1000, ClockMs: told.LatestS * 1000}, nil
}

// warn logs when this machine's clock and the nation's time part, and when they meet again.
func (t *timekeeper) warn(ctx context.Context) {
	apart := false
	clock.Every(ctx, time.Second, func() {
		switch leadS := t.node.ClockLeadS(); {
		case leadS != 0 && !apart:
			t.node.log.Warn("this machine's clock disagrees with the nation's time", "ahead_s", leadS)
		case leadS == 0 && apart:
			t.node.log.Info("this machine's clock agrees with the nation's time again")
		default:
			return
		}
		apart = !apart
	})
}

// SetTime makes the nation go by its machines' clocks, however far ahead or behind they are. The
// administrator must say what the time is too, so that no wrong clocks are taken unseen.
func (n *Node) SetTime(ctx context.Context, stated int64, why, by string) error {
	const typingTakes = 30 * time.Second
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	told, err := n.time.await(ctx)
	switch offS := told.Clocks - stated; {
	case err != nil:
		return err
	case told.Clocks == 0:
		return fmt.Errorf("%w: no majority of the replicas' clocks is heard to agree", ErrUnavailable)
	case max(offS, -offS) > max(300, int64(typingTakes.Seconds()*n.Speed())):
		return fmt.Errorf("%w: the replicas' clocks show %s; mend them first, if that is wrong",
			ledger.ErrCannotSetTime, time.Unix(told.Clocks, 0).UTC().Format(time.RFC3339))
	case !told.Disputed:
		return nil // it goes by them already
	}
	set := &ledger.SetTime{To: told.Clocks, Era: told.Era, Why: why}
	_, err = n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_SetTime{SetTime: set}})
	return err
}

// ClockLeadS is how far this machine's clock is ahead of Now, or 0 if they agree.
func (n *Node) ClockLeadS() int64 { return n.time.tell().LeadS }

// AwaitNow is the mission time that the nation goes by. Whatever is searched or decided by the time must use this.
func (n *Node) AwaitNow(ctx context.Context) (int64, error) {
	told, err := n.time.await(ctx)
	return told.Now, err
}

// Now is a mission time that has come: the one that the nation goes by, or failing that its ledger's last.
func (n *Node) Now() int64 { return cmp.Or(n.time.tell().Now, n.machine.dated.Load().now) }

// GuessNow is the mission time that the nation goes by, if that is known, and otherwise this machine's.
func (n *Node) GuessNow() (now int64, known bool) {
	if now := n.time.tell().Now; now != 0 {
		return now, true
	}
	return n.config.Clock.Now(), false
}

// Speed is how many mission seconds pass in a wall second.
func (n *Node) Speed() float64 { return n.config.Clock.Speed() }
