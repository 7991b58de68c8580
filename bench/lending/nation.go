package main

import (
	"math"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
)

// A nation does what a control node's leader does about lending, at the same intervals.
type nation struct {
	*accord
	index     int
	ledger    *ledger.Ledger
	store     *store.Memory
	view      lending.View
	allowance *lending.Allowance

	claimsSent uint64
	shortfalls [][]ledger.Demand
	waiting    []func()
}

func newNation(a *accord, index int) *nation {
	n := &nation{accord: a, index: index, store: store.NewMemory(), allowance: lending.NewAllowance(a.charter)}
	n.ledger = must(ledger.Load(a.charter, index, n.store))
	n.view = lending.View{
		Ledger: n.ledger, Mirror: a.mirror, Memory: lending.NewMemory(a.charter),
		Reachable: func(partner int) bool { return a.linked(index, partner) },
	}
	n.schedule()
	a.after(int64(13*index), func() {
		a.every(50, n.publishClaims)
		a.every(100, n.lookAhead)
		a.every(5000, func() {
			var gifts []*ledger.Give
			for _, slot := range n.ledger.Book().Loans() {
				gifts = append(gifts, n.view.Returns(slot)...)
			}
			n.give(gifts)
		})
	})
	return n
}

func (n *nation) schedule() {
	const hours = 14
	planner := antenna.NewPlanner(n.charter, n.index)
	var earlier []antenna.Contact
	for i := range int64(hours) {
		hour := n.now()/escrow.HourS + i
		contacts := planner.Hour(hour, earlier)
		timetable := antenna.Timetable(hour, contacts)
		earlier = append(earlier, contacts...)
		n.apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
	}
}

func (n *nation) apply(commands ...*ledger.Command) ledger.Result {
	outcome := n.ledger.Apply(n.store, &ledger.Batch{Now: n.now(), Commands: commands})
	n.view.Memory.Observe(outcome.Now, outcome.Demand)
	return outcome.Results[0]
}

func (n *nation) submit(s *ledger.Submit, answer func(*ledger.Order)) {
	s.Patient = !s.Again
	switch result := n.apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: s}}); {
	case result.Order != nil:
		answer(result.Order)
	case result.Short:
		s.Again = true
		shortfalls := n.ledger.Shortfalls(s.Request, s.Sightings)
		if !n.view.WorthWaiting(shortfalls) {
			n.submit(s, answer)
			return
		}
		if len(n.waiting) == 0 {
			n.after(1, n.round)
		}
		n.shortfalls, n.waiting = append(n.shortfalls, shortfalls), append(n.waiting, func() { n.submit(s, answer) })
	}
}

func (n *nation) round() {
	round := lending.NewRound(n.view)
	for i, shortfalls := range n.shortfalls {
		round.Add(shortfalls)
		n.after(2*n.oneWayMs()+5, n.waiting[i])
	}
	n.shortfalls, n.waiting = nil, nil
	n.ask(round.Asks())
}

func (n *nation) lookAhead() {
	view, plenty := n.allowance.Ahead(n.nowMs, n.view)
	due := false
	for satellite := range n.view.Memory.Stirred() {
		n.give(n.view.TopUps(satellite))
		due = due || view.Need(satellite).Worth(plenty)
	}
	if due {
		asks := map[int]*msg.Ask{}
		for _, satellite := range n.view.Memory.Busy(n.ledger.Now()) {
			view.AskAhead(satellite, asks)
		}
		n.ask(asks)
	}
}

func (n *nation) ask(asks map[int]*msg.Ask) {
	for _, lender := range n.nations {
		ask := asks[lender.index]
		if ask == nil {
			continue
		}
		if asking := n.ledger.Asking(lender.index, ask); asking != nil {
			n.apply(asking)
		}
		n.asks++
		if ask.Ahead {
			n.allowance.Sent(n.nowMs, lender.index)
		}
		n.after(n.oneWayMs(), func() {
			left := math.MaxInt32
			if ask.Ahead {
				left = int(math.Floor(lender.allowance.Heard(n.nowMs, n.index)))
			}
			gifts, spent := lender.view.Answer(n.index, ask)
			lender.give(gifts)
			n.after(n.oneWayMs(), func() {
				n.view.Memory.NoteSpent(n.now(), lender.index, ask, spent)
				n.allowance.Told(n.nowMs, lender.index, int32(left))
			})
		})
	}
}

// give signs nothing, since partners take the deeds as checked.
func (n *nation) give(gifts []*ledger.Give) {
	if len(gifts) == 0 {
		return
	}
	for _, gift := range gifts {
		n.apply(&ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	}
	publish := new(ledger.Publish)
	for _, deed := range n.ledger.Unsigned() {
		n.deeds++
		publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: make([]byte, 64), Countersignatures: make([]byte, 65*n.ledger.Charter().Quorum())})
	}
	n.apply(&ledger.Command{Does: &ledger.Command_Publish{Publish: publish}})
	n.after(n.oneWayMs()+3, func() {
		for _, partner := range n.nations {
			partner.hear(n)
		}
	})
}

func (n *nation) hear(from *nation) {
	log := chain.Log{Nation: from.index, Kind: msg.Log_AUTHORITY}
	for end, _ := log.End(from.store); n.linked(n.index, from.index); {
		heard, _ := log.End(n.store)
		if heard >= end {
			return
		}
		hear := &ledger.Hear{Nation: int32(from.index), Chunk: log.Publish(from.store, n.charter, n.keys.Nations[from.index], heard, 0), Checked: true}
		must(0, n.apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}).Err)
	}
}

func (n *nation) publishClaims() {
	log := chain.Log{Nation: n.index, Kind: msg.Log_CLAIMS}
	if end, _ := log.End(n.store); end > n.claimsSent {
		chunk := log.Publish(n.store, n.charter, n.keys.Nations[n.index], n.claimsSent, 0)
		n.claimsSent = chunk.After + uint64(len(chunk.Entries))
		n.after(n.oneWayMs(), func() {
			_, _, err := n.mirror.Accept(n.index, chunk)
			must(0, err)
		})
	}
}
