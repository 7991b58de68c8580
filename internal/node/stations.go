package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/control/booking"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// stations is the leader's lines to all stations, for one term. It remembers nothing that the next leader can't work out.
type stations struct {
	node   *Node
	lines  []*stationStream // for every number that a station can have
	began  time.Time
	awake  clock.Bell // a tick has been applied, or a stream has opened
	passes passOutcomes
	// missingKeys are those that the leader lacked when it last found that no sibling would take over for them.
	missingKeys atomic.Pointer[[][]byte]

	mu       sync.Mutex // guards all below, and each line's news
	detector *health.Detector
	wordless int // partners' stations that were neither vouched for nor Down, at the detector's last tick
	sealings []*ledger.Sealing
}

func newStations(n *Node) *stations {
	s := &stations{node: n, began: time.Now(), awake: clock.NewBell(), detector: health.NewDetector(0, n.charter.StationNumbers(), health.StationBeat)}
	for station := range n.charter.StationNumbers() {
		s.lines = append(s.lines, newLine(s, station))
	}
	return s
}

func (s *stations) now() time.Duration { return time.Since(s.began) }

// inherit keeps what the last leader knew: which stations are Down, and the last contacts that they had named.
// An election is no reason to doubt that, but after an outage it may be days old.
func (s *stations) inherit(l *ledger.Ledger) {
	if gapS := s.node.config.Clock.Now() - l.Now(); max(gapS, -gapS) > s.node.freshS() {
		return
	}
	for station, line := range s.lines {
		if line.news.lastStart = l.LastStart(station); l.Lost(station) {
			s.detector.GiveUp(station)
		}
	}
}

func (s *stations) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.runStreams(ctx) })
	running.Go(func() { clock.Every(ctx, health.TickEvery, s.watch) })
	s.supply(ctx)
}

// runStreams keeps a line running to each station that is in service, until ctx ends.
func (s *stations) runStreams(ctx context.Context) {
	stops := map[int]func(){}
	var followed *charter.Charter
	clock.Every(ctx, tickInterval, func() {
		c := s.node.Rosters().Charter()
		if c == followed {
			return
		}
		rosterKeeper{node: s.node}.publish() // a line dials through the endpoint
		for station, line := range s.lines {
			if stop, out := stops[station], !s.node.calls(c.Station(station)); out && stop != nil {
				stop()
				delete(stops, station)
			} else if !out && stop == nil {
				if followed != nil {
					line.expect()
				}
				var running sync.WaitGroup
				ctx, cancel := context.WithCancel(ctx)
				running.Go(func() { line.run(ctx) })
				stops[station] = func() { cancel(); running.Wait() }
			}
		}
		followed = c
	})
	for _, stop := range stops {
		stop()
	}
}

// watch ticks the detector, and tells it of reports that are still crossing. A station's link is taken to be as slow as its nation's.
// It also has the lines send their heartbeats, and partners told which of the nation's own stations are on time.
func (s *stations) watch() {
	n := s.node
	partners, words, rest, onTime := n.peers.Partners(), n.peers.StationWords(), health.Rest(n.Speed()), peers.StationSet{}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := time.Now()
	now := at.Sub(s.began)
	s.detector.Tick(now)
	shortRest := min(restWithoutWord(s.wordless), rest)
	s.wordless = 0
	for station, listed := range n.Rosters().Charter().Sites() {
		line := s.lines[station]
		s.detector.Measured(station, partners[listed.Nation].RoundTrip)
		if news := &line.news; news.inflow != nil {
			if heardAt := news.inflow.HeardAt(news.at); heardAt.After(news.at) {
				s.detector.Heard(now, station, at.Sub(heardAt)+news.unheard)
			}
		}
		if word := words[listed.Nation]; listed.Nation == n.Nation() || !listed.HasAntenna() {
			line.watch(at, 0, 0)
		} else if word.OnTime.Has(station) {
			line.watch(at, rest, at.Sub(word.At))
		} else if line.watch(at, shortRest, 0); s.detector.State(now, station) != health.Down {
			s.wordless++
		}
		if s.detector.State(now, station) != health.Up {
			line.overdue.Ring()
		} else if listed.Nation == n.Nation() && line.news.inflow != nil && s.detector.OnTime(now, station) {
			onTime = onTime.With(station)
		}
	}
	n.peers.Vouch(onTime)
}

// supply drives the booker until ctx ends. Orders get the ledger between its turns.
func (s *stations) supply(ctx context.Context) {
	n, booker := s.node, new(booking.Booker)
	view := booking.View{Streams: make([]uint64, len(s.lines)), Held: make([]map[booking.Holding]bool, len(s.lines))}
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		for station, line := range s.lines {
			view.Streams[station], view.Held[station] = line.openedWith()
		}
		for event := booking.Event(booking.Tick{}); event != nil && ctx.Err() == nil; {
			n.watchdog.cameRound(supplying)
			var actions []booking.Action
			var err error
			asked := time.Now()
			n.look(func(l *ledger.Ledger) {
				view.Ledger = l
				// In a flood each turn waits for a batch of orders. At one step a turn, a round would outlast a grant's notice.
				got := time.Now()
				actions, err = s.turn(booker, event, view, got.Add(min(got.Sub(asked), batchTakes)))
			})
			var failed error
			if event, failed = s.carryOut(actions); err != nil || failed != nil {
				warnings.Do(func() { n.log.Error("no segment can be sent", "error", cmp.Or(err, failed)) })
			}
		}
		select {
		case <-s.awake:
		case <-time.After(2 * tickInterval): // the tick is slow, and grants may have been sealed without it
		case <-ctx.Done():
		}
	}
}

// turn takes one of the booker's steps, and further ones until a deadline. It needs the ledger, and returns the actions that are left to carry out.
func (s *stations) turn(booker *booking.Booker, event booking.Event, view booking.View, deadline time.Time) (actions []booking.Action, err error) {
	for event != nil {
		actions = append(actions, booker.Step(s.now(), event, view)...)
		if len(actions) == 0 || err != nil || !time.Now().Before(deadline) {
			break
		}
		last := len(actions) - 1
		switch actions[last].(type) {
		case booking.Sign, booking.Again:
			event, err = s.carryOut(actions[last:])
			actions = actions[:last]
		default:
			event = nil
		}
	}
	return actions, err
}

func (s *stations) carryOut(actions []booking.Action) (next booking.Event, err error) {
	for _, action := range actions {
		switch a := action.(type) {
		case booking.Book:
			s.lines[a.Contact.Station].book(a)
		case booking.Found:
			s.lines[a.Contact.Station].noteBooked(a.Holding)
		case booking.Sign:
			next, err = a.Do(s.node.sign)
		case booking.Again:
			next = booking.Tick{}
		}
	}
	return next, err
}

// newTick starts a tick, with the stations that are not Up, and what stations have reported since the last one.
func (s *stations) newTick() *ledger.Tick {
	s.mu.Lock()
	defer s.mu.Unlock()
	tick, now := &ledger.Tick{Sealings: s.sealings, Passes: s.passes.take()}, s.now()
	s.sealings = nil
	for station := range s.node.Rosters().Charter().StationsInService() {
		line := s.lines[station]
		state, last := s.detector.State(now, station), line.news.lastStart
		if line.news.blank && state != health.Down { // it flies nothing, until its own nation calls
			if state = health.Unknown; time.Since(line.news.blankFrom) >= health.DownAfter {
				state = health.Down
			}
		}
		// A heartbeat that is read just after a long pause has waited in the socket. The station may have been told its contacts since.
		if (last != 0 || line.news.blank) && s.detector.Resuming(now) {
			state, last = health.Unknown, 0
		}
		if state != health.Up {
			tick.Unreachable = append(tick.Unreachable, int32(station))
		}
		if state == health.Unknown {
			tick.UnknownStations = append(tick.UnknownStations, int32(station))
		}
		if last != 0 {
			tick.LastStarts = append(tick.LastStarts, make([]int64, station+1-len(tick.LastStarts))...)
			tick.LastStarts[station] = last
		}
	}
	// A new leader has yet to call them all, and keeps its predecessor's view till then.
	tick.Probed = len(tick.UnknownStations) == 0 || now > freshFor
	return tick
}

// waking reports whether this process has just come out of a pause.
func (s *stations) waking() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.detector.Waking(s.now())
}

// sealed keeps a station's plan for the next tick to save. It is only for the record, so one that
// finds no room is dropped.
func (s *stations) sealed(station int, plan *wire.Plan) {
	const most = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sealings) < most && len(plan.Nations) <= len(s.node.charter.Nations) {
		s.sealings = append(s.sealings, &ledger.Sealing{
			Station: int32(station), Satellite: plan.Satellite, Start: plan.ContactStart, Nations: plan.Nations,
		})
	}
}
