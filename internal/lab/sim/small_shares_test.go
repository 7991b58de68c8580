package sim

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestPromisesHoldWhenSharesAreDealtInPieces(t *testing.T) {
	seeds := 4
	if long() {
		seeds = 24
	}
	if smallShareSeeds.play(t, seeds)["orders executed on borrowed quota"] == 0 {
		t.Error("nothing was borrowed")
	}
}

// Its desk knows nothing of the deal. It sends everyday orders for satellites at random, which may run at any time in
// four hours, and asks for about three times its share.
func TestACutOffNationWithAQuarterOfAPercentRunsNineTenthsOfItsShare(t *testing.T) {
	shares := []int64{1, 200, 120, 79}
	c, err := charter.Draft(charter.Size{Nations: len(shares), Shares: shares, Replicas: 1, Stations: len(shares), Satellites: 48, Antennas: 4, Physical: true})
	must(err)
	w := newWorld(0, nil)
	w.start(c, shares)

	const cutHour, firstHour, hours = 2, 4, 4
	smallest, from := w.nations[0], (w.hour()+1+firstHour)*escrow.HourS
	w.closing = w.wall(from + hours*escrow.HourS - w.mission())
	w.after(cutHour*hour, func() { w.sever([]int{0}, []int{1, 2, 3}, w.closing-w.now) })
	var shareJ, ranJ int64
	for satellite, model := range c.Satellites {
		shareJ += hours * c.Share(satellite, 0).EnergyJ
		for range 24 {
			durationS := w.number(2, 8)
			if model.Kind == charter.Relay {
				durationS = w.number(10, 60)
			}
			cost := model.Kind.Draw(durationS)
			r := &ledger.Request{
				Id: w.newID(), Satellite: int32(satellite), NotBefore: from, NotAfter: from + hours*escrow.HourS,
				DurationS: durationS, EnergyJ: cost.EnergyJ, StorageMb: cost.StorageMB,
			}
			w.after(cutHour*hour+w.between(5*time.Second, hour/2), func() {
				smallest.call(record.Exchange{Verb: record.Submit, ID: r.Id, Request: requestOf(r)}, func(answer func(ledger.Result)) {
					smallest.submit(&ledger.Admit{Request: r}, answer)
				})
			})
		}
	}
	for w.runUntil(w.closing + settling); !w.atRest() && w.now < w.closing+patience; {
		w.runUntil(w.now + settling)
	}
	w.runUntil(w.now + settling)
	w.judge()
	for _, failure := range w.Failures {
		t.Errorf("%s: %s", failure.Check, failure.What)
	}
	for _, o := range slices.Collect(smallest.archive().Orders(ledger.Listing{})) {
		if o.State == msg.State_EXECUTED {
			ranJ += o.Request.EnergyJ
		} else if o.Start != 0 {
			t.Errorf("order %d was granted, and is %s %s", o.Serial, o.State.Word(), o.Reason.Word())
		}
	}
	if t.Logf("it ran %d J of a share of %d", ranJ, shareJ); 10*ranJ < 9*shareJ {
		t.Fail()
	}
}
