// Package reference is the yardstick for fill: one first-come-first-served
// scheduler that pools all quota and places each order as early as it can.
//
// It has the Accord's contacts, cutoff and lane rule, and during a cut it gives
// each side only its own shares and stations. Nothing else slows it: it has no
// links to wait for, no uplink to fill and no process to lose. It shares no logic
// with the ledger or with escrow, so a mistake there can't hide in the yardstick.
package reference

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// Mode says whose quota an order may use.
type Mode int

const (
	// Pooled uses the shares of every nation that the owner can reach. It defines fill.
	Pooled Mode = iota
	// NeverBorrow uses the owner's charter share alone. It shows how much a workload needs lending.
	NeverBorrow
)

// Plan is what the reference did with a workload.
type Plan struct {
	Outcomes  map[workload.Key]Outcome
	Hot       []bool // by satellite: among the 5% most asked for
	HotOrders int    // scored orders for those satellites, retries aside

	header workload.Header
	orders []workload.Event      // the first sending of each
	alone  map[workload.Key]bool // the scored orders whose nation could reach no partner
}

// Schedule plays a workload whose time 0 is the charter's start. Events after
// the header's Ends are not played.
func Schedule(c *charter.Charter, w *workload.Workload, mode Mode) (*Plan, error) {
	h := w.Header
	if h.Nations != len(c.Nations) || h.Satellites != len(c.Satellites) || h.Stations != c.CountStations() {
		return nil, fmt.Errorf("the workload is for %d nations, %d satellites and %d stations, and the charter has %d, %d and %d",
			h.Nations, h.Satellites, h.Stations, len(c.Nations), len(c.Satellites), c.CountStations())
	}
	s := newScheduler(c, h, mode)
	for _, event := range w.Events {
		if h.Ends > 0 && event.At > h.Ends {
			break
		}
		s.advance(event.At)
		switch {
		case event.Order != nil:
			s.submit(event)
		case event.Cancel != nil:
			s.cancel(event.Cancel.Key())
		default:
			s.begin(event.At, event.Fault)
		}
	}
	if h.Ends > 0 {
		s.advance(h.Ends)
	} else if n := len(s.faults); n > 0 {
		s.advance(s.faults[n-1].until)
	}
	s.plan.findHot()
	return s.plan, nil
}

type scheduler struct {
	charter    *charter.Charter
	mode       Mode
	sky        *orbit.Sky
	contacts   *contacts
	satellites []*calendar
	plan       *Plan

	now    int64
	faults []fault    // in force, the first to be undone first
	sides  []side     // by nation: whom it reaches
	alone  []side     // by nation: only itself
	queues [][]waiter // by satellite; the last is for orders that name a target
}

// A waiter is a queued order.
type waiter struct {
	order *workload.Order
	turn  int
}

func newScheduler(c *charter.Charter, h workload.Header, mode Mode) *scheduler {
	s := &scheduler{
		charter: c, mode: mode, sky: c.NewSky(), contacts: newContacts(c),
		plan:   &Plan{header: h, Outcomes: map[workload.Key]Outcome{}, alone: map[workload.Key]bool{}},
		sides:  divide(h.Nations, nil),
		queues: make([][]waiter, h.Satellites+1),
	}
	for satellite := range c.Satellites {
		s.satellites = append(s.satellites, newCalendar(c, satellite))
	}
	for nation := range c.Nations {
		s.alone = append(s.alone, make(side, h.Nations))
		s.alone[nation][nation] = true
	}
	return s
}

func (s *scheduler) submit(event workload.Event) {
	order := event.Order
	if _, retry := s.plan.Outcomes[order.Key()]; retry {
		return
	}
	s.plan.orders = append(s.plan.orders, event)
	if len(s.faults) > 0 && s.plan.header.Scored(event.At) && slices.Equal(s.sides[order.Nation], s.alone[order.Nation]) {
		s.plan.alone[order.Key()] = true
	}
	revoked := s.revoked(order.Nation)
	s.plan.Outcomes[order.Key()] = Outcome{Withdrawn: revoked}
	if !revoked && !s.grant(order) && order.IfShort == workload.Queue {
		queue := len(s.satellites)
		if order.Satellite != nil {
			queue = *order.Satellite
		}
		s.queues[queue] = append(s.queues[queue], waiter{order, len(s.plan.orders)})
	}
}

// grant books the earliest window that the order can have, if there is one.
func (s *scheduler) grant(order *workload.Order) bool {
	origin := s.charter.Start.Unix()
	from, to := max(origin+order.NotBefore, s.now), min(origin+order.NotAfter, s.now+s.charter.HorizonS)
	var satellite int
	var start int64
	if order.Satellite != nil {
		satellite = *order.Satellite
		start = s.earliest(order, satellite, from, to)
	} else {
		satellite, start = s.earliestOverTarget(order, from, to)
	}
	if start == never {
		return false
	}
	s.satellites[satellite].book(order, start)
	s.plan.Outcomes[order.Key()] = Outcome{Served: true, Satellite: satellite, Start: start}
	return true
}

// never is the start of an order that can't be placed.
const never = math.MaxInt64

func (s *scheduler) earliest(order *workload.Order, satellite int, from, to int64) int64 {
	reached := s.sides[order.Nation]
	quota := reached
	if s.mode == NeverBorrow {
		quota = s.alone[order.Nation]
	}
	loaded := s.contacts.soonestEnd(satellite, reached, s.now, to)
	return s.satellites[satellite].earliest(order, quota, max(from, min(loaded, to)+s.satellites[satellite].slewS()), to)
}

// earliestOverTarget looks at ever more chances to see the point, until the next
// would open after the best start so far. Of equal starts, the first chance wins.
func (s *scheduler) earliestOverTarget(order *workload.Order, from, to int64) (satellite int, start int64) {
	start = never
	for seen, limit := 0, 8; ; seen, limit = limit, 4*limit {
		chances := s.sky.Opportunities(order.Target[0], order.Target[1], from, to, limit)
		for _, chance := range chances[seen:] {
			if chance.Start >= start {
				return satellite, start
			}
			chance = Useful(s.charter, s.sky, order, chance)
			if at := s.earliest(order, chance.Satellite, chance.Start, chance.End); at < start {
				satellite, start = chance.Satellite, at
			}
		}
		if len(chances) < limit {
			return satellite, start
		}
	}
}

// cancel withdraws an order, unless no contact is left to tell its satellite.
func (s *scheduler) cancel(key workload.Key) {
	outcome, known := s.plan.Outcomes[key]
	if !known || outcome.Served && s.pastLastCutoff(outcome.Satellite, key.Nation, outcome.Start) {
		return
	}
	s.plan.Outcomes[key] = Outcome{Withdrawn: true}
	if outcome.Served {
		s.satellites[outcome.Satellite].release(outcome.Start)
		s.serveQueues(outcome.Satellite, outcome.Satellite+1)
	}
}

func (s *scheduler) pastLastCutoff(satellite, nation int, start int64) bool {
	return s.contacts.soonestEnd(satellite, s.sides[nation], s.now, start) > start-s.satellites[satellite].slewS()
}

// serveQueues gives the waiters of queues [from, to) another try: the urgent ones first, and then in the order of their arrival.
func (s *scheduler) serveQueues(from, to int) {
	waiters := slices.Concat(s.queues[from:to]...)
	slices.SortFunc(waiters, func(a, b waiter) int { return cmp.Compare(a.turn, b.turn) })
	for _, urgent := range []bool{true, false} {
		for _, w := range waiters {
			if (w.order.Priority == workload.Urgent) == urgent && !s.plan.Outcomes[w.order.Key()].Withdrawn {
				s.grant(w.order)
			}
		}
	}
	for queue := from; queue < to; queue++ {
		s.queues[queue] = slices.DeleteFunc(s.queues[queue], func(w waiter) bool {
			return s.plan.Outcomes[w.order.Key()] != Outcome{} || s.lapsed(w.order)
		})
	}
}

func (s *scheduler) lapsed(order *workload.Order) bool {
	return s.charter.Start.Unix()+order.NotAfter <= s.now
}
