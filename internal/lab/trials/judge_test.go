package trials

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/onboard"
)

// logged returns the lines of a satellite's own log that tell of one kind of event.
func (tr trial) logged(satellite int, event onboard.Event) (entries []onboard.Entry) {
	tr.Helper()
	text, err := os.ReadFile(tr.accord.SatelliteLog(satellite))
	tr.must(err)
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var entry onboard.Entry
		if tr.must(json.Unmarshal(line, &entry)); entry.Event == event {
			entries = append(entries, entry)
		}
	}
	return entries
}

type orderKey struct {
	nation int
	serial uint64
}

func (tr trial) allOrders(ctx context.Context) (map[orderKey]client.Order, error) {
	orders := map[orderKey]client.Order{}
	for nation, desk := range tr.desks {
		for order, err := range client.EvenIfIncomplete(desk.AllOrders(ctx, client.OrderFilter{})) {
			if err != nil {
				return nil, err
			}
			orders[orderKey{nation, order.Serial}] = order
		}
	}
	return orders, nil
}

// checkSaved fails unless every answer that a desk was given still stands, and no
// two orders claim one second.
func (tr trial) checkSaved() {
	tr.Helper()
	orders, err := tr.allOrders(tr.ctx())
	tr.must(err)
	for _, told := range tr.told.orders {
		now := orders[orderKey{told.Nation, told.Serial}]
		moved := told.Window != nil && (now.Window == nil || *now.Window != *told.Window)
		if now.ID != told.ID || moved || told.LaneNumber != 0 && now.LaneNumber != told.LaneNumber || told.State.Ended() && now.State != told.State {
			tr.Errorf("a desk was told %+v, and the ledger now has %+v", told, now)
		}
	}
	claims := map[int][]client.Order{}
	for _, o := range orders {
		if o.Window != nil && o.State != client.Expired && o.State != client.Cancelled {
			claims[*o.Satellite] = append(claims[*o.Satellite], o)
		}
	}
	for _, claims := range claims {
		slices.SortFunc(claims, func(a, b client.Order) int { return a.Window.Start.Compare(b.Window.Start) })
		for i := 1; i < len(claims); i++ {
			if claims[i].Window.Start.Before(claims[i-1].Window.End) {
				tr.Errorf("%+v overlaps %+v", claims[i], claims[i-1])
			}
		}
	}
}

// judge waits for every order to end, and holds the API against the satellites'
// own logs. It returns how many orders were granted, and how many ran.
func (tr trial) judge() (granted, ran int) {
	tr.Helper()
	var orders map[orderKey]client.Order
	launchtest.Await(tr, passPatience, func(ctx context.Context) (err error) {
		orders, err = tr.allOrders(ctx)
		for _, o := range orders {
			err = unless(o.State.Ended(), err, "it is %v, and this has not ended: %+v, %+v", tr.now(), o, o.Window)
		}
		return err
	})
	tr.checkSaved()

	runs, finishes := map[orderKey]int{}, map[orderKey]int{}
	for satellite := range tr.accord.Charter.Satellites {
		for _, e := range tr.logged(satellite, onboard.Finished) {
			if e.Reason == "" {
				finishes[orderKey{e.Nation, e.Command.Order}]++
			}
		}
		lastNumber := map[int]uint64{}
		for _, e := range tr.logged(satellite, onboard.Executed) {
			key := orderKey{e.Nation, e.Command.Order}
			runs[key]++
			switch o := orders[key]; {
			case o.Window == nil || *o.Satellite != satellite || o.Window.Start.Unix() != e.Command.Start || o.DurationS != e.Command.DurationS:
				tr.Errorf("satellite %d ran %+v for %+v", satellite, e.Command, o)
			case o.LaneNumber <= lastNumber[e.Nation]:
				tr.Errorf("satellite %d ran %+v after lane number %d", satellite, o, lastNumber[e.Nation])
			default:
				lastNumber[e.Nation] = o.LaneNumber
			}
		}
	}
	endings := map[string]int{}
	for key, o := range orders {
		endings[strings.TrimSpace(string(o.State)+" "+o.Reason)]++
		// No trial loses a satellite's disk, so even no_record means that it did not run.
		want := map[client.State]int{client.Executed: 1}[o.State]
		if finishes[key] != want {
			tr.Errorf("this ran to its end %d times: %+v", finishes[key], o)
		}
		if o.Reason == "cut_short" {
			want = 1
			if _, stopped := tr.stopped.Load(launch.Satellite(*o.Satellite).Identity()); !stopped {
				tr.Errorf("this was cut short, though nothing stopped its satellite: %+v", o)
			}
		}
		if runs[key] != want {
			tr.Errorf("this ran %d times: %+v", runs[key], o)
		}
		if o.Window != nil {
			granted++
		}
	}
	tr.Log(endings)
	return granted, len(runs)
}
