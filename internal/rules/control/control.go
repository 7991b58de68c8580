// Package control decides what a replica does about quota: whom it asks for the orders that wait in the
// ledger, when those are granted or refused, what it lends, and how it gets its deeds countersigned.
//
// A Controller is a synchronous machine, like etcd/raft's RawNode. Its driver passes in events and the time, and
// carries out the actions that come back (events.go). It has no clock, goroutine, lock or callback, so the node
// and the simulator run the very same code. It keeps nothing that must survive: a new leader finds its work in the
// ledger. It can break no promise, since it only proposes, and the ledger checks each proposal.
//
// An order that waits passes through these files:
//   - foresee.go may ask for its loans while it is still being committed.
//   - broker.go reads it from the ledger. If it names a place, search.go has its sightings found,
//     and pick.go picks among those that pass screen.go.
//   - plan.go books it against all that the nation and its partners have free, and shortage.go judges it if that fails.
//     latecomers.go says whose bookings it then waits for.
//   - patience.go says how long it waits for a lender.
//   - asks.go merges what the bookings lack into one ask for each lender.
//   - lender.go answers at the other end, and pleader.go has the deeds countersigned.
//   - promises.go waits for those deeds, and collector.go gathers their countersignatures from the witnesses.
//   - settle.go proposes the deeds and the outcome, in one commit.
//
// Other files only save time: distance.go and tardiness.go prefer quick lenders, rush.go and surge.go ask for many orders at once,
// and repeats.go shares a search among orders that are alike. dry_run.go plans orders that are only tried.
// stages.go says what each order waits for, so that a driver can time it.
// background.go has the work that no desk waits for.
package control

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// longestRest is the most time between two ticks. No event tells that a partner has gone from Unknown to Up or Down, so
// while one is Unknown the most is restWhileUnknown.
const longestRest, restWhileUnknown = 250 * time.Millisecond, 50 * time.Millisecond

// A View is what a replica knows at one moment. It must not change during a step.
type View struct {
	Ledger   *ledger.Ledger
	Mirror   lending.Mirror
	Partners []health.Partner // by nation
	// Term names the spell for which the replica has been leading. It is 0 on a follower.
	Term uint64
}

// Witnesses is Up if a quorum of the nation's witnesses is, and Down if that is not to be expected.
func (v View) Witnesses() health.State {
	c := v.Ledger.Charter()
	return Quorum(v.Partners, c.Witnesses(v.Ledger.Nation()), c.Quorum())
}

// Quorum says whether so many of some partners are Up.
func Quorum(partners []health.Partner, among []int, needed int) health.State {
	var count [health.Down + 1]int
	for _, partner := range among {
		count[partners[partner].State]++
	}
	switch {
	case count[health.Up] >= needed:
		return health.Up
	case count[health.Up]+count[health.Unknown] >= needed:
		return health.Unknown
	}
	return health.Down
}

func (v View) lending(memory *lending.Memory) lending.View {
	return lending.View{Ledger: v.Ledger, Mirror: v.Mirror, Memory: memory, Partners: v.Partners}
}

// A Controller decides for one replica. It is not safe for concurrent use.
type Controller struct {
	memory *lending.Memory // kept on followers too, so that a new leader starts with a forecast
	past   past
	lender lender
	lastID ID

	// These last for one term, and are nil on a follower.
	term    uint64
	broker  *broker
	pleader *pleader
}

// New returns the controller of a replica that has just started.
func New() *Controller { return new(Controller) }

// Step takes in one event, and returns what to do. The last action is always a Wake.
//
// Only a Tick makes decisions, and it does a bounded amount of work. So a driver that passes in all
// the events that it has before it ticks gets fewer and larger messages and commits.
func (c *Controller) Step(now time.Duration, event Event, view View) []Action {
	if c.memory == nil {
		c.memory = lending.NewMemory(view.Ledger.Charter())
	}
	c.memory.Follow(view.Ledger.Charter())
	if view.Term != c.term {
		if c.term, c.broker, c.pleader = view.Term, nil, nil; view.Term != 0 {
			c.broker, c.pleader = newBroker(len(view.Partners), view.Ledger.Waitlist().LastTurn()), newPleader(len(view.Partners))
			c.broker.searches.credits.Add(view.Ledger.Now(), view.Ledger.Book().Loans())
		}
	}
	s := &step{View: view, rules: view.lending(c.memory), now: now, wake: now, past: &c.past, lastID: &c.lastID}
	switch e := event.(type) {
	case Tick:
		s.wake += longestRest
		c.past.tick(s)
		if slices.ContainsFunc(view.Partners, func(p health.Partner) bool { return p.State == health.Unknown }) {
			s.due(now + restWhileUnknown)
		}
		if c.pleader != nil {
			c.pleader.tick(s, &c.lender) // first, while the lender still has the asks that new deeds are for
		}
		if c.lender.tick(s, c.broker); c.broker != nil {
			c.broker.tick(s)
		}
		return append(s.actions, Wake{s.wake})
	case Applied:
		c.memory.Observe(e.Outcome.Now, e.Outcome.Demand)
	}
	if c.lender.note(s, event); c.broker != nil {
		c.pleader.note(s, event)
		c.broker.note(s, event)
	}
	return append(s.actions, Wake{s.wake})
}

// A step is one call of Step: its inputs, and the actions so far.
type step struct {
	View
	rules   lending.View
	now     time.Duration
	wake    time.Duration
	past    *past
	lastID  *ID
	actions []Action

	distances []time.Duration // by lender, as far as distance has worked them out
}

func (s *step) newID() ID {
	*s.lastID++
	return *s.lastID
}

func (s *step) do(action Action) { s.actions = append(s.actions, action) }

func (s *step) propose(commands ...*ledger.Command) ID {
	id := s.newID()
	s.do(Propose{id, commands})
	return id
}

// due reports whether a time has come. If not, there will be a tick then.
func (s *step) due(at time.Duration) bool {
	if s.now < at {
		s.wake = min(s.wake, at)
	}
	return s.now >= at
}

// again asks for another tick at once.
func (s *step) again() { s.wake = s.now }

func giving(gifts ...*ledger.Give) (commands []*ledger.Command) {
	for _, gift := range gifts {
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	}
	return commands
}
