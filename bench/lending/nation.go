package main

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
)

const commitMs, starvedCommitMs = 2, 500

// A nation drives a control node's controller, as its leader does.
type nation struct {
	*accord
	index      int
	ledger     *ledger.Ledger
	store      *store.Memory
	controller *control.Controller
	partners   []health.Partner
	wakeAtMs   int64
	processor

	claimsSent, noticesSent uint64
	waiting                 map[uint64]func(*ledger.Order) // by turn
	timelines               map[uint64]*timeline           // likewise
}

func newNation(a *accord, index int) *nation {
	n := &nation{
		accord: a, index: index, store: store.NewMemory(), controller: control.New(), wakeAtMs: math.MaxInt64,
		partners: make([]health.Partner, len(a.charter.Nations)), waiting: map[uint64]func(*ledger.Order){}, timelines: map[uint64]*timeline{},
	}
	n.ledger = must(ledger.Load(a.charter, index, n.store))
	n.watchPartners()
	n.schedule()
	a.after(int64(13*index), func() { a.every(50, n.publishClaims) })
	return n
}

func (n *nation) schedule() {
	hours := int64(26) // which reach the end of a day's range
	if n.header.Satellites > 1000 {
		hours = 14
	}
	planner := antenna.NewPlanner(n.charter, n.index)
	var earlier []antenna.Contact
	for i := range hours {
		hour := n.now()/escrow.HourS + i
		contacts := planner.Hour(hour, earlier)
		timetable := antenna.Timetable(hour, contacts)
		earlier = append(earlier, contacts...)
		n.apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
	}
}

func (n *nation) apply(commands ...*ledger.Command) []ledger.Result {
	defer n.charge()()
	outcome := n.ledger.Apply(n.store, &ledger.Batch{Now: n.now(), Commands: commands})
	if n.nowMs == 0 { // a drill sends a history in large batches, which no forecast expects again
		outcome.Demand = nil
	}
	for _, released := range outcome.Released {
		n.waiting[released.Turn](released.Order)
		delete(n.waiting, released.Turn)
		delete(n.timelines, released.Turn)
	}
	if control.Concerns(outcome) {
		n.step(control.Applied{Outcome: outcome})
	}
	return outcome.Results
}

func (n *nation) submit(admit *ledger.Admit, waited *timeline, answer func(*ledger.Order)) {
	n.inTurn(func() {
		if result := n.apply(&ledger.Command{Does: &ledger.Command_Admit{Admit: admit}})[0]; result.Waits != 0 {
			n.waiting[result.Waits], n.timelines[result.Waits] = answer, waited
			waited.turnTo(control.ForController, n.nowMs)
		} else if result.Order != nil {
			answer(result.Order)
		}
	})
}

// step carries out the controller's actions. It checks no signature, and witnesses keep no record.
func (n *nation) step(event control.Event) {
	defer n.charge()()
	view := control.View{Ledger: n.ledger, Mirror: n.mirror, Partners: n.partners, Term: 1}
	actions := n.controller.Step(time.Duration(n.nowMs)*time.Millisecond, event, view)
	if event == (control.Tick{}) {
		for _, stage := range n.controller.Stages(view) {
			n.timelines[stage.Turn].turnTo(stage.For, n.nowMs)
		}
	}
	for _, action := range actions {
		switch a := action.(type) {
		case control.Wake:
			n.wake((a.At + time.Millisecond - 1).Milliseconds())
		case control.Propose:
			n.after(n.commitMs(), func() {
				n.inTurn(func() { n.step(control.Committed{ID: a.ID, Results: n.apply(a.Commands...)}) })
			})
		case control.Sight:
			n.after(0, func() { // on another core
				began := computed()
				sighted := a.Find(n.charter, n.sky)
				n.after((computed() - began).Round(time.Millisecond).Milliseconds(), func() { n.step(sighted) })
			})
		case control.Ask:
			n.asks = append(n.asks, ask{n, a.ID})
			asked := control.Asked{Call: uint64(len(n.asks) - 1), Borrower: n.index, Ask: a.Ask}
			n.call(a.Lender, a.ID, a.Timeout, 0, func() { n.nations[a.Lender].step(asked) })
		case control.Answer:
			from := n.asks[a.Call]
			answered := control.Answered{ID: from.id, Answer: a.Answer}
			for _, deed := range a.Answer.Deeds {
				answered.Deeds = append(answered.Deeds, must(n.ledger.Book().Parse(deed)))
			}
			for _, deed := range a.Promised {
				signed := &msg.Signed{Body: deed.Body, Signature: make([]byte, ed25519.SignatureSize)}
				answered.Promised = append(answered.Promised, must(n.ledger.Book().Parse(signed)))
			}
			n.after(n.oneWayMs(n.index, from.index), func() { from.step(answered) })
		case control.Plead:
			n.call(a.Witness, a.ID, a.Timeout, n.nations[a.Witness].commitMs(), func() { n.countersign(a) })
		case control.Publish:
			n.after(n.commitMs(), func() { n.publish(a) })
		}
	}
}

func (n *nation) commitMs() int64 {
	if n.index == *starved {
		return starvedCommitMs
	}
	return commitMs
}

// countersign has a witness sign all of a plea.
func (n *nation) countersign(a control.Plead) {
	pleaded := control.Pleaded{ID: a.ID, Signatures: slices.Repeat([][]byte{make([]byte, ed25519.SignatureSize)}, len(a.Plea.Deeds))}
	n.after(n.oneWayMs(a.Witness, n.index), func() { n.step(pleaded) })
	n.deliver(a, pleaded.Signatures)
}

func (n *nation) deliver(a control.Plead, signatures [][]byte) {
	for to, delivery := range control.Deliveries(len(n.nations), &msg.Signed{Body: msg.Encode(a.Plea)}, signatures) {
		if delivery != nil && n.linked(a.Witness, to) {
			delivered := control.Delivered{Witness: a.Witness, Panel: a.Panel, Deeds: delivery.Deeds}
			n.after(n.oneWayMs(a.Witness, to), func() { n.nations[to].step(delivered) })
		}
	}
}

// An ask is the way back to a borrower.
type ask struct {
	*nation
	id control.ID
}

func (n *nation) wake(atMs int64) {
	if atMs < n.wakeAtMs {
		n.wakeAtMs = atMs
		n.after(atMs-n.nowMs, func() {
			if n.wakeAtMs == atMs {
				n.inTurn(func() {
					n.wakeAtMs = math.MaxInt64
					n.step(control.Tick{})
				})
			}
		})
	}
}

func (n *nation) call(partner int, id control.ID, timeout time.Duration, workMs int64, arrive func()) {
	if n.linked(n.index, partner) {
		n.after(n.oneWayMs(n.index, partner)+workMs, arrive)
	} else {
		n.after(timeout.Milliseconds(), func() { n.step(control.Failed{ID: id}) })
	}
}

func (n *nation) publish(a control.Publish) {
	key := func(ed25519.PublicKey) (ed25519.PrivateKey, error) { return n.keys.Nations[n.index], nil }
	n.deeds += len(a.Deeds)
	n.step(control.Committed{ID: a.ID, Results: n.apply(must(a.Sign(n.charter.Fingerprint(), key)))})
	log := chain.Log{Nation: n.index, Kind: msg.Log_AUTHORITY}
	for end, _ := log.End(n.store); n.noticesSent < end; {
		chunk := log.Publish(n.store, n.charter, n.keys.Nations[n.index], n.noticesSent, 0)
		n.noticesSent = chunk.After + uint64(len(chunk.Entries))
		for _, partner := range n.nations {
			n.after(n.oneWayMs(n.index, partner.index)+commitMs, func() { partner.take(log, chunk) })
		}
	}
}

// take passes over a chunk that a cut has stopped, or that the nation has already.
func (n *nation) take(log chain.Log, chunk *msg.Chunk) {
	if heard, _ := log.End(n.store); n.linked(n.index, log.Nation) && heard < chunk.After {
		n.hear(n.nations[log.Nation])
	} else if n.linked(n.index, log.Nation) && heard < chunk.After+uint64(len(chunk.Entries)) {
		hear := &ledger.Hear{Nation: int32(log.Nation), Chunk: chunk, Checked: true}
		must(0, n.apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: hear}})[0].Err)
	}
}

func (n *nation) hear(from *nation) {
	log := chain.Log{Nation: from.index, Kind: msg.Log_AUTHORITY}
	for end, _ := log.End(from.store); n.linked(n.index, from.index); {
		heard, _ := log.End(n.store)
		if heard >= end {
			return
		}
		n.take(log, log.Publish(from.store, n.charter, n.keys.Nations[from.index], heard, 0))
	}
}

func (n *nation) publishClaims() {
	log := chain.Log{Nation: n.index, Kind: msg.Log_CLAIMS}
	if end, _ := log.End(n.store); end > n.claimsSent {
		chunk := log.Publish(n.store, n.charter, n.keys.Nations[n.index], n.claimsSent, 0)
		n.claimsSent = chunk.After + uint64(len(chunk.Entries))
		n.after(n.usualOneWayMs(n.index), func() {
			_, _, err := n.mirror.Accept(n.index, chunk)
			must(0, err)
		})
	}
}
