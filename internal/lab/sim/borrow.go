package sim

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

const (
	roundEvery = 200 * time.Millisecond
	// roundTakes is how long orders wait for what a round asked for.
	roundTakes = 600 * time.Millisecond
)

// borrowing is what waits for a nation's next round of asks.
type borrowing struct {
	shortfalls [][]ledger.Demand
	waiting    []func()
	memory     *lending.Memory
}

func (n *nation) resetBorrowing() { n.borrowing = borrowing{memory: lending.NewMemory(n.charter)} }

func (n *nation) lending() lending.View {
	reachable := func(partner int) bool { return n.connected(n.index, partner) && !n.nations[partner].down }
	return lending.View{Ledger: n.ledger, Mirror: n.mirror, Memory: n.borrowing.memory, Reachable: reachable}
}

// borrow calls then once partners have had time to lend what an order lacks. It
// returns false, and never calls it, if none of them could.
func (n *nation) borrow(shortfalls []ledger.Demand, then func()) bool {
	if !n.lending().WorthWaiting(shortfalls) {
		return false
	}
	if len(n.borrowing.waiting) == 0 {
		n.after(roundEvery, n.alive(n.round))
	}
	n.borrowing.shortfalls, n.borrowing.waiting = append(n.borrowing.shortfalls, shortfalls), append(n.borrowing.waiting, then)
	return true
}

func (n *nation) borrowForQueue() {
	if n.now < n.closing {
		for _, shortfalls := range n.ledger.Queued(0) {
			n.borrow(shortfalls, func() {})
		}
	}
}

func (n *nation) round() {
	round := lending.NewRound(n.lending())
	for i, shortfalls := range n.borrowing.shortfalls {
		round.Add(shortfalls)
		n.after(roundTakes, n.alive(n.borrowing.waiting[i]))
	}
	n.borrowing.shortfalls, n.borrowing.waiting = nil, nil
	n.ask(round.Asks())
}

// lookAhead asks for what the forecast lacks, and gives back the loans that lie unused.
func (n *nation) lookAhead() {
	asks := map[int]*msg.Ask{}
	for satellite := range n.charter.Satellites {
		if n.lending().Need(satellite) > lending.NoNeed {
			n.lending().AskAhead(satellite, asks)
		}
		for _, gift := range n.lending().TopUps(satellite) {
			n.give(gift)
		}
	}
	n.ask(asks)
	for _, slot := range n.ledger.Book().Loans() {
		for _, gift := range n.lending().Returns(slot) {
			n.give(gift)
		}
	}
}

func (n *nation) ask(asks map[int]*msg.Ask) {
	for _, index := range slices.Sorted(maps.Keys(asks)) {
		lender := n.nations[index]
		if asking := n.ledger.Asking(index, asks[index]); asking != nil {
			n.propose(asking, nil)
		}
		n.send(n.index, index, lender.whileUp(func() {
			gifts, _ := lender.lending().Answer(n.index, asks[index])
			for _, gift := range gifts {
				lender.give(gift)
			}
		}), nil)
	}
}

// give makes no deed after closing, so that holdings can be read at rest. Nor does it make a loan without a quorum
// of witnesses in reach, except now and then, since a real node takes a while to miss them.
func (n *nation) give(gift *ledger.Give) {
	inReach := func(witness *nation) bool { return n.connected(n.index, witness.index) && !witness.down }
	if n.now < n.closing && (gift.Id != "" || n.hasQuorum(inReach) || n.chance(0.2)) {
		n.propose(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}, nil)
	}
}
