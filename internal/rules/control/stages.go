package control

// This file says what each waiting order waits for, so that a driver can time it. No decision rests on it.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// A Wait is what an order can be waiting for.
type Wait uint8

const (
	ForController Wait = iota + 1
	ForSearch
	ForOtherOrders
	ForPace // its ask has yet to leave
	ForLender
	ForSilentLender // to be Up or Down
	ForWitnesses
	ForNews // of the nation's stations and their timetables, or of whether a partner has lifted what bars the order
	ForCommit
)

// A Stage is what one order waits for now.
type Stage struct {
	Turn      uint64 // as its desk knows it. The orders of an all-or-nothing batch wait one after another, under the same
	Inherited bool   // it came under an earlier leader
	For       Wait
	Lender    int
	// Asked is when the ask left, for ForLender and ForWitnesses, and Answered when its promise came.
	Asked, Answered time.Duration
	Decide          *ledger.Decide // for ForCommit, once its outcome is proposed
}

// staging is what a waiter keeps for Stages.
type staging struct {
	deskTurn  uint64
	stage     Stage // as last told
	parkedFor Wait
	loans     []*loan // that it may still wait for
	proposed  *ledger.Decide
}

// Stages returns the stages that have changed since the last call, in no order. Call it after a Tick, with the same view.
func (c *Controller) Stages(view View) (changed []Stage) {
	b := c.broker
	if b == nil || len(b.byTurn) == 0 {
		return nil
	}
	note := func(w *waiter, stage Stage) {
		if stage.Turn, stage.Inherited = w.deskTurn, w.turn <= b.inherited; w.turn != 0 && !w.gone && stage != w.stage {
			w.stage, changed = stage, append(changed, stage)
		}
	}
	loans := openLoans{asks: &b.asks, nation: view.Ledger.Nation()}
	b.noteLine(&loans, note)
	for _, w := range b.parked {
		note(w, loans.ofParked(w, view.Partners))
	}
	for _, w := range b.todo {
		note(w, Stage{For: ForController})
	}
	for _, w := range b.searches.waiting {
		note(w, Stage{For: ForSearch})
	}
	for _, s := range b.searches.active {
		note(s.waiter, Stage{For: ForSearch})
	}
	for _, w := range b.byTurn {
		if w.state == behind {
			note(w, Stage{For: ForOtherOrders})
		}
	}
	return changed
}

func (b *broker) noteLine(loans *openLoans, note func(*waiter, Stage)) {
	var due map[*waiter]bool // for the next settlement; nil until it is needed
	for _, w := range b.line {
		switch {
		case w.proposed != nil:
			note(w, Stage{For: ForCommit, Decide: w.proposed})
		case w.state == booked && !w.ready:
			note(w, loans.ofBooked(w))
		default:
			if due == nil {
				due = map[*waiter]bool{}
				for _, w := range b.due() {
					due[w] = true
				}
			}
			if due[w] {
				note(w, Stage{For: ForCommit})
			} else {
				note(w, Stage{For: ForOtherOrders})
			}
		}
	}
}

// openLoans finds the loan that an order waits for. If that is several, any will do: the last to end is the last to be named.
type openLoans struct {
	asks     *asks
	nation   int
	promised map[lending.Source]bool // nil until it is needed
}

func (o *openLoans) stage(ln *loan) Stage {
	switch {
	case ln.ask == nil:
		return Stage{For: ForPace, Lender: ln.Lender}
	case !ln.ended:
		return Stage{For: ForLender, Lender: ln.Lender, Asked: ln.ask.asked}
	}
	return Stage{For: ForWitnesses, Lender: ln.Lender, Asked: ln.ask.asked, Answered: ln.ask.answered}
}

// own returns an order's first loan of one kind that is unanswered, or else one whose deed is promised.
func (o *openLoans) own(w *waiter, kind loanKind) (found *loan) {
	w.loans = slices.DeleteFunc(w.loans, func(ln *loan) bool { return ln.ended && (ln.ask.answered == 0 || !o.isPromised(ln.Source)) })
	for _, ln := range w.loans {
		if ln.kind == kind && (found == nil || found.ended && !ln.ended) {
			found = ln
		}
	}
	return found
}

func (o *openLoans) isPromised(from lending.Source) bool {
	if o.promised == nil {
		o.promised = map[lending.Source]bool{}
		for _, p := range o.asks.promises {
			if p.Receiver == o.nation {
				o.promised[p.source()] = true
			}
		}
	}
	return o.promised[from]
}

func (o *openLoans) ofBooked(w *waiter) Stage {
	for _, kind := range []loanKind{awaited, survey} {
		if ln := o.own(w, kind); ln != nil {
			return o.stage(ln)
		}
	}
	// It counts on what was asked for another order.
	slots := w.booking.Slots()
	for _, ln := range o.asks.loans[w.booking.Satellite] {
		if ln.kind == awaited && slices.Contains(slots, ln.Slot) {
			return o.stage(ln)
		}
	}
	for _, p := range o.asks.promises {
		if p.Receiver == o.nation && slices.Contains(slots, p.Slot()) {
			return o.stage(p.loan)
		}
	}
	return w.stillWithLender()
}

func (o *openLoans) ofParked(w *waiter, partners []health.Partner) Stage {
	switch w.parkedFor {
	case ForLender:
		if ln := o.own(w, survey); ln != nil {
			return o.stage(ln)
		}
		return w.stillWithLender()
	case ForSilentLender:
		if w.stage.namesLender() && partners[w.stage.Lender].State == health.Unknown {
			return Stage{For: ForSilentLender, Lender: w.stage.Lender}
		} else if silent := slices.IndexFunc(partners, func(p health.Partner) bool { return p.State == health.Unknown }); silent >= 0 {
			return Stage{For: ForSilentLender, Lender: silent}
		}
		return Stage{For: ForController}
	}
	return Stage{For: w.parkedFor}
}

func (s Stage) namesLender() bool { return s.For >= ForPace && s.For <= ForWitnesses }

// stillWithLender is the stage of an order whose last lender has answered, but not for good: its deed comes by its log, or its quote is provisional.
func (w *waiter) stillWithLender() Stage {
	if w.stage.namesLender() {
		return w.stage
	}
	return Stage{For: ForOtherOrders}
}
