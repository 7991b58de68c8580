package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/threads"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// While manyWaiting orders wait, the leader takes all its threads. With few, the workers that search the sky and check
// signatures would keep the controller from its turn, and commits wait while that holds the ledger.
const manyWaiting = 8

// A driver runs the replica's controller. One goroutine passes it the events, and each action is carried out by a worker,
// whose result is another event. It decides nothing itself.
type driver struct {
	node    *Node
	events  mailbox[control.Event]
	signing mailbox[control.Action] // the actions that need the nation's keys
	workers sync.WaitGroup

	terms, term atomic.Uint64 // how often the replica has led, and the same while it does
	asksSent    atomic.Uint64
	borrowedAt  atomic.Pointer[time.Time] // when it last asked for an order that waited
	calls       atomic.Uint64
	answers     sync.Map // by call: a chan control.Answer, with room for one
}

func newDriver(n *Node) *driver {
	d := &driver{node: n}
	d.events.bell, d.signing.bell = clock.NewBell(), clock.NewBell()
	return d
}

// view is what the controller sees, for a ledger lent by Read or Peek.
func (d *driver) view(l *ledger.Ledger) control.View {
	return control.View{Ledger: l, Mirror: d.node.feed, Partners: d.node.Partners(), Term: d.term.Load()}
}

func (d *driver) run(ctx context.Context) {
	defer d.workers.Wait()
	controller, began := control.New(), time.Now()
	for rest := time.Duration(0); d.events.await(ctx, rest); {
		var actions []control.Action
		due := map[control.ID]inspections{}
		round := timing.Round{Zero: began, Woke: time.Now()}
		rest = tickInterval // if a snapshot is replacing the ledger
		d.node.look(func(l *ledger.Ledger) {
			if d.term.Load() != 0 && l.Waitlist().Len() >= manyWaiting {
				threads.Hurry()
			}
			now, view := time.Since(began), d.view(l)
			for _, event := range append(d.events.take(), control.Tick{}) {
				actions = append(actions, controller.Step(now, event, view)...)
			}
			round.Term, round.Stages = view.Term, controller.Stages(view)
			for _, action := range actions {
				if a, ok := action.(control.Propose); ok { // now, or it would wait for the ledger once more
					due[a.ID] = inspector{d.node}.drawUp(l, a.Commands...)
				}
			}
		})
		d.node.timings.Note(round)
		for _, action := range actions {
			switch a := action.(type) {
			case control.Wake:
				rest = a.At - time.Since(began)
			case control.Answer:
				if caller, waits := d.answers.LoadAndDelete(a.Call); waits {
					caller.(chan control.Answer) <- a
				}
			case control.Propose:
				d.work(func() control.Event {
					due[a.ID].complete()
					return d.propose(ctx, a.ID, a.Commands...)
				})
			case control.Ask:
				d.work(func() control.Event { return d.ask(ctx, a) })
				d.workers.Go(func() { inspector{d.node}.foresee(ctx, a.Ask) })
			case control.Sight:
				d.work(func() control.Event { return a.Find(d.node.Fleet()) })
			case control.Plead, control.Publish:
				d.signing.put(a)
			}
		}
		d.node.watchdog.cameRound(deciding)
	}
}

// announce tells the controller of an order that has just been proposed, if that is new and lacks quota. To find out costs
// a placing, so it is done only while orders are borrowing.
func (d *driver) announce(r *ledger.Request) {
	const lately = 10 * time.Second
	if at := d.borrowedAt.Load(); r.Target != nil || d.term.Load() == 0 || at == nil || time.Since(*at) > lately {
		return
	}
	short := false
	if d.node.look(func(l *ledger.Ledger) { short = l.Place(r, nil).Short() }); short {
		d.node.machine.view(func(disk store.Reader) {
			if (ledger.Archive{Reader: disk}).Find(r.Id) == nil {
				d.events.put(control.Coming{Request: r})
			}
		})
	}
}

func (d *driver) work(do func() control.Event) { d.workers.Go(func() { d.events.put(do()) }) }

// lead has the controller lead for one term, and signs for it. Finding a key may hang on a disk, which
// must hold up no order, but which the watchdog must see.
func (d *driver) lead(ctx context.Context) {
	n, term := d.node, d.terms.Add(1)
	d.term.Store(term)
	context.AfterFunc(ctx, func() { d.term.CompareAndSwap(term, 0) })
	d.events.bell.Ring()
	var calls sync.WaitGroup
	defer calls.Wait()
	for next := n.hold(); d.signing.await(ctx, watchdogEvery/2); {
		awaitSafe := next // from before these actions were decided
		next = n.hold()
		call := func(id control.ID, partner func() control.Event) {
			calls.Go(func() {
				if awaitSafe(ctx) != nil {
					d.events.put(control.Failed{ID: id})
				} else {
					d.events.put(partner())
				}
			})
		}
		n.watchdog.cameRound(signing)
		var last control.Plead
		var signed *msg.Signed // its plea
		var answers *quorum    // to that
		for _, action := range d.signing.take() {
			switch a := action.(type) {
			case control.Plead:
				if a.Plea != last.Plea || !a.Key.Equal(last.Key) || !a.Panel.Agrees(last.Panel) {
					key, err := n.keys.find(a.Key)
					if err != nil { // the next tick tells the ledger that the key is missing
						d.events.put(a.Open(nil))
						continue
					}
					last, signed, answers = a, n.accord.Sign(key, a.Plea), newQuorum(n.charter.Quorum(), a.Plea)
				}
				plea, answers := signed, answers
				call(a.ID, func() control.Event { return d.plead(ctx, a, plea, answers) })
			case control.Publish:
				if command, err := a.Sign(n.accord, n.keys.find); err != nil {
					n.log.Warn("deeds wait to be published", "error", err)
					d.events.put(control.Failed{ID: a.ID})
				} else {
					calls.Go(func() { d.events.put(d.propose(ctx, a.ID, command)) })
				}
			}
		}
	}
}

func (d *driver) propose(ctx context.Context, id control.ID, commands ...*ledger.Command) control.Event {
	ctx, cancel := context.WithTimeout(ctx, submitWithin)
	defer cancel()
	results, err := d.node.propose(ctx, commands...)
	if err != nil {
		return control.Failed{ID: id}
	}
	return control.Committed{ID: id, Results: results}
}

func (d *driver) ask(ctx context.Context, a control.Ask) control.Event {
	n := d.node
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if d.asksSent.Add(1); !a.Ask.Wants[0].Ahead {
		d.borrowedAt.Store(new(time.Now()))
	}
	taken, err := wire.NewPartnerClient(n.peers.Leader(a.Lender)).Borrow(ctx, a.Ask)
	n.timings.Heard(control.ForLender, a.Lender)
	mandates := n.machine.mandates.Load()
	if err != nil || mandates == nil {
		return control.Failed{ID: a.ID}
	}
	return a.Open(n.Edition(), mandates, taken.Answer)
}

func (d *driver) plead(ctx context.Context, a control.Plead, plea *msg.Signed, answers *quorum) control.Event {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	answer, err := wire.NewPartnerClient(d.node.peers.Leader(a.Witness)).Countersign(ctx, plea)
	if err != nil && status.Code(err) != codes.InvalidArgument { // which means that it has yet to hear of the plea's mandate
		return control.Failed{ID: a.ID}
	}
	return a.OpenBy(answer.GetSignatures(), answers.admit)
}

// answer has the controller answer a partner's ask, and does some other work meanwhile.
func (d *driver) answer(ctx context.Context, borrower int, ask *msg.Ask, meanwhile func()) (control.Answer, error) {
	call, answered := d.calls.Add(1), make(chan control.Answer, 1)
	d.answers.Store(call, answered)
	defer d.answers.Delete(call)
	d.events.put(control.Asked{Call: call, Borrower: borrower, Ask: ask})
	meanwhile()
	select {
	case answer := <-answered:
		return answer, nil
	case <-ctx.Done():
		d.events.put(control.HungUp{Call: call})
		return control.Answer{}, ctx.Err()
	}
}

// A mailbox is a queue whose writers never wait.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
	bell  clock.Bell
}

func (m *mailbox[T]) put(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
	m.bell.Ring()
}

func (m *mailbox[T]) take() (items []T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	items, m.items = m.items, nil
	return items
}

// await waits until there may be items, or for some time at most. It reports false once ctx has ended.
func (m *mailbox[T]) await(ctx context.Context, most time.Duration) bool {
	if most > 0 {
		select {
		case <-m.bell:
		case <-time.After(most):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
