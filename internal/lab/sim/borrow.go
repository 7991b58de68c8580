package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// borrowing carries out what a control.Broker decides, for one life of a nation.
type borrowing struct {
	broker  *control.Broker
	answers map[string][]func(ledger.Result) // for the orders that wait, by id
	wakeAt  time.Duration                    // of the next step, if it is after now

	holdings *lending.Holdings
	market   *lending.Market // for choosing sightings
	marketAt time.Duration
}

func (n *nation) startBorrowing() {
	n.borrowing = borrowing{broker: control.NewBroker(n.ledger.Charter()), answers: map[string][]func(ledger.Result){}, wakeAt: n.now, holdings: new(lending.Holdings)}
	n.wakeBroker(time.Millisecond)
}

func (n *nation) lending() lending.View {
	direct, relayed := n.hears, n.hearsRelayed
	if !n.lifelike {
		direct = func(partner int) bool { return n.reaches(n.nations[partner]) }
		relayed = func(partner int) bool {
			return !direct(partner) && slices.ContainsFunc(n.partners(), func(via *nation) bool { return n.reaches(via) && via.reaches(n.nations[partner]) })
		}
	}
	return lending.View{Ledger: n.ledger, Mirror: n.mirror, Holdings: n.borrowing.holdings, Hears: func(partner int) bool { return direct(partner) || relayed(partner) }, Relayed: relayed}
}

func (n *nation) reaches(partner *nation) bool {
	return n.connected(n.index, partner.index) && !partner.down && !n.isOldSite && !partner.ledger.Dormant()
}

// submit proposes an order, and answers once the ledger has.
func (n *nation) submit(s *ledger.Submit, answer func(ledger.Result)) {
	n.propose(&ledger.Command{Does: &ledger.Command_Submit{Submit: s}}, func(r ledger.Result) {
		if r.Waits == "" {
			answer(r)
		} else {
			n.borrowing.answers[r.Waits] = append(n.borrowing.answers[r.Waits], answer)
		}
	})
}

// submitAimed is submit for an order that names a place in the true sky.
func (n *nation) submitAimed(r *ledger.Request, tries int, answer func(ledger.Result)) {
	b, v := &n.borrowing, n.lending()
	if b.market == nil || n.now > b.marketAt+lending.SurveyMs*time.Millisecond {
		b.market, b.marketAt = v.Market(v.Offered), n.now
	}
	s := lending.Sight(n.ledger.Charter(), n.ledger.Sky(), r, n.clock(), tries, func(read func(lending.View, *lending.Market)) { read(v, b.market) })
	n.submit(s, func(result ledger.Result) {
		if errors.Is(result.Err, ledger.ErrLookFurther) {
			n.submitAimed(r, tries+1, answer)
		} else {
			answer(result)
		}
	})
}

// release answers the orders that a batch has released from waiting, and tells the broker of the batch.
func (n *nation) release(outcome *ledger.Outcome) {
	b := &n.borrowing
	for _, id := range slices.Sorted(maps.Keys(outcome.Released)) {
		answers := b.answers[id]
		delete(b.answers, id)
		for _, answer := range answers {
			answer(outcome.Released[id])
		}
	}
	if control.Concerns(outcome) {
		b.broker.Applied(outcome)
		n.wakeBroker(0)
	}
}

func (n *nation) wakeBroker(wait time.Duration) {
	b, at := &n.borrowing, n.now+wait
	if !n.lifelike && wait > 0 {
		at = max(at, n.now+beat/2)
	}
	b.wakeAt = at
	n.after(at-n.now, n.alive(func() {
		if b.wakeAt == at {
			n.stepBroker()
		}
	}))
}

func (n *nation) stepBroker() {
	broker := n.borrowing.broker
	for {
		step := broker.Step(n.now, n.lending())
		for _, command := range step.Propose {
			n.proposeLoan(command, func(ledger.Result) {
				broker.Proposed(command)
				n.wakeBroker(0)
			})
		}
		for _, letter := range step.Send {
			if n.asks[letter.Lender]++; letter.Relayed != nil {
				n.askThrough(n.nations[letter.Relayed.Via], n.nations[letter.Lender], letter.Relayed)
			} else {
				n.ask(n.nations[letter.Lender], letter.Ask)
			}
		}
		if step.Rest > 0 {
			n.wakeBroker(step.Rest)
			return
		}
	}
}

// answered takes an answer, unless the nation has crashed since it asked.
func (n *nation) answered(life int, lender *nation, answer *msg.Answer) {
	if !n.down && n.life == life {
		n.borrowing.broker.Answered(n.now, lender.index, answer, control.OpenDeeds(n.ledger.Charter(), n.ledger.Mandates(), answer))
		n.wakeBroker(0)
	}
}

func (n *nation) ask(lender *nation, ask *msg.Ask) {
	life := n.life
	n.send(n.index, lender.index, lender.whileUp(func() {
		lender.after(lender.borrowing.broker.Admit(n.now, n.index, ask), lender.alive(func() {
			lender.lend(n.index, ask, func(answer *msg.Answer) {
				n.send(lender.index, n.index, func() { n.answered(life, lender, answer) }, nil)
			})
		}))
	}), nil)
}

// askThrough sends an ask by way of a third nation. If either turns it away, the borrower finds it overdue.
func (n *nation) askThrough(via, lender *nation, relayed *msg.RelayedAsk) {
	n.Tally["asks relayed"]++
	life, signed := n.life, n.accord.Sign(n.key, relayed)
	goBack := func(answer *msg.Answer) {
		reply := control.SignAnswer(n.accord, lender.key, signed, answer)
		n.send(lender.index, via.index, via.whileUp(func() {
			n.send(via.index, n.index, func() {
				answer, err := control.OpenAnswer(n.ledger.Charter(), lender.index, signed, reply)
				if errors.Is(err, msg.ErrForged) && n.amends() {
					return // one of the two has not heard of a new key, and the ask becomes overdue
				}
				must(err)
				n.answered(life, lender, answer)
			}, nil)
		}), nil)
	}
	arrive := lender.whileUp(func() {
		peek := func(read func(*ledger.Ledger) error) error { return read(lender.ledger) }
		if r, err := lender.borrowing.broker.AdmitRelayed(n.now, via.index, signed, peek); err == nil {
			lender.lend(int(r.Borrower), r.Ask, goBack)
		}
	})
	n.send(n.index, via.index, via.whileUp(func() {
		if via.borrowing.broker.PassesOn(n.now, n.index, lender.index) {
			n.send(via.index, lender.index, arrive, nil)
		}
	}), nil)
}

func (n *nation) lend(borrower int, ask *msg.Ask, send func(*msg.Answer)) {
	broker := n.borrowing.broker
	commands, err := broker.Lend(n.lending(), borrower, ask)
	if err != nil {
		return
	}
	results, left := make([]ledger.Result, len(commands)), 1
	done := func() {
		if left--; left > 0 {
			return
		}
		if answer, err := broker.Answer(n.lending(), borrower, ask, results).Sign(n.accord, n.privateKey, 0); err == nil {
			send(answer)
		}
	}
	for i, command := range commands {
		if command != nil {
			left++
			n.proposeLoan(command, func(r ledger.Result) { results[i] = r; done() })
		}
	}
	done()
}

// proposeLoan makes no deed after closing, so that holdings can be read at rest.
func (n *nation) proposeLoan(command *ledger.Command, then func(ledger.Result)) {
	if command.GetGive() == nil || n.now < n.closing {
		n.propose(command, then)
	} else if then != nil {
		then(ledger.Result{Err: ledger.ErrNotFree})
	}
}

func (n *nation) give(gift *ledger.Give) {
	n.proposeLoan(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}, nil)
}
