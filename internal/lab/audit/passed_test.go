package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// passing has two routine orders, and an urgent one that is granted before them at 5 s. It leaves them with their first lane numbers.
func (sc *scene) passing() (urgent, first, second *actor) {
	first, second, urgent = sc.own(4000, sec), sc.own(5000, 2*sec), sc.own(3000, 5*sec)
	urgent.request.Priority = "urgent"
	return urgent, first, second
}

func (a *actor) passes(others ...*actor) {
	for _, other := range others {
		a.sc.lanes[a.Nation]++
		other.LaneNumber, other.PassedBy = a.sc.lanes[a.Nation], a.ID
		other.becomes(other.State, other.Reason)
	}
}

func TestOrdersMayRunInTheOrderOfTheAcknowledgmentsThatStand(t *testing.T) {
	sc := newScene(t)
	urgent, first, second := sc.passing()
	urgent.passes(first, second)
	for i, a := range []*actor{urgent, first, second} {
		a.exchange(record.Read, time.Duration(6+i)*sec).run()
	}
	for _, f := range sc.audit(t).Findings {
		if f.Violations > 0 {
			t.Errorf("%s: %v", f.Check, f.Examples)
		}
	}
}

var plantedPassings = []violation{
	{"acknowledgment_order", "an urgent order goes ahead of acknowledgments that stand", "acknowledged first", func(sc *scene) { sc.passing() }},
	{"acknowledgment_order", "one of the passed orders is forgotten", "acknowledged first", func(sc *scene) {
		urgent, first, _ := sc.passing()
		urgent.passes(first)
	}},
	{"acknowledgment_order", "a routine order passes", "no urgent order", func(sc *scene) {
		urgent, first, second := sc.passing()
		urgent.request.Priority = ""
		urgent.passes(first, second)
	}},
	{"acknowledgment_order", "an order before the urgent one is passed", "no urgent order", func(sc *scene) {
		earlier := sc.own(2500, sec/2)
		urgent, first, second := sc.passing()
		urgent.passes(earlier, first, second)
	}},
	{"acknowledgment_order", "the passed orders change places", "against their lane numbers", func(sc *scene) {
		urgent, first, second := sc.passing()
		urgent.passes(second, first)
	}},
	{"acknowledgment_order", "they are acknowledged again in a later commit", "at the moment", func(sc *scene) {
		urgent, first, second := sc.passing()
		first.exchange(record.Read, 6*sec)
		urgent.passes(first, second)
	}},
	{"acknowledgment_order", "passing hides that a routine order went ahead", "acknowledged first", func(sc *scene) {
		urgent, first, second := sc.passing()
		urgent.passes(sc.own(3500, 3*sec), first, second)
	}},
	{"acknowledgment_order", "the satellite goes by the first acknowledgments", "runs after", func(sc *scene) {
		urgent, first, second := sc.passing()
		urgent.passes(first, second)
		first.run()
		urgent.logs("executed", "", 90*sec).becomes(record.Executed, "")
	}},
	{"saved_orders_survive", "a passed order loses its window", "grant changed", func(sc *scene) {
		urgent, first, second := sc.passing()
		first.Start += 4
		urgent.passes(first, second)
	}},
	{"saved_orders_survive", "a lane number rises for no reason", "lane number changed", func(sc *scene) {
		sc.own(4000, sec).with(func(a *actor) { a.LaneNumber++ }).becomes(record.Accepted, "")
	}},
}
