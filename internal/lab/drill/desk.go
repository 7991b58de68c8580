package drill

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
)

// A desk is one nation's clients.
type desk struct {
	nation   int
	client   *client.Client   // goes to the leader, and fails over
	replicas []*client.Client // each makes one attempt at one replica
	limiter  callLimiter

	pulses     []atomic.Pointer[record.Pulse] // the latest, by replica
	working    atomic.Int64                   // when a replica last said that it takes orders
	halted     atomic.Bool                    // by the latest pulse of a replica that was ready
	answerer   atomic.Int32                   // the replica that last answered a request
	newestSeen atomic.Uint64                  // the serial of the latest grant
}

func (d *drill) newDesk(access client.Access) (*desk, error) {
	k := &desk{nation: access.Nation, pulses: make([]atomic.Pointer[record.Pulse], len(access.Endpoints))}
	config := access.Config()
	config.Observe = func(ctx context.Context, a client.Attempt) { d.observe(ctx, k, a.Endpoint, a) }
	var err error
	if k.client, err = client.New(config); err != nil {
		return nil, err
	}
	for i, endpoint := range access.Endpoints {
		config.Endpoints, config.NoRetry = []string{endpoint}, true
		config.Observe = func(ctx context.Context, a client.Attempt) { d.observe(ctx, k, i, a) }
		replica, err := client.New(config)
		if err != nil {
			return nil, err
		}
		k.replicas = append(k.replicas, replica)
	}
	return k, nil
}

const abandoned = "still unanswered when the drill ended"

// purpose is the context key of a half-filled Exchange, which observe completes for each
// attempt of the call. A call without one stays out of the record.
type purpose struct{}

func (d *drill) observe(ctx context.Context, k *desk, replica int, a client.Attempt) {
	begun, ok := ctx.Value(purpose{}).(*record.Exchange)
	if !ok {
		return
	}
	x := *begun
	x.Replica, x.Sent, x.Answered, x.Status = replica, a.Sent.Sub(d.began), a.Finished.Sub(d.began), a.Status
	var order client.Order
	var problem client.Problem
	switch {
	case d.reading.Load(): // it could be newer than the final lists, which would then seem to have lost it
		x.Status, x.Error = 0, abandoned
	case a.Err != nil:
		x.Error = a.Err.Error()
	case (a.Status < 300 || a.Status == http.StatusConflict) && json.Unmarshal(a.Response, &order) == nil && order.State != "":
		x.Order, x.Timing = new(recordedOrder(&order)), recordedTiming(order.Timing)
		if x.Verb != record.Read {
			k.answerer.Store(int32(replica))
		}
	case json.Unmarshal(a.Response, &problem) == nil && problem.Code != "":
		x.Error = problem.Code + ": " + problem.Detail
	default:
		x.Error = "an answer that is neither an order nor a problem"
	}
	d.note(func(r *record.Record) { r.Exchanges = append(r.Exchanges, x) })
}

func recordedOrder(o *client.Order) record.Order {
	order := record.Order{
		Nation: o.Nation, ID: o.ID, Serial: o.Serial, State: record.State(o.State), Reason: o.Reason, Spoiled: o.Spoiled,
		Mandate: o.Mandate, LaneNumber: o.LaneNumber, ReplacedBy: o.ReplacedBy,
	}
	if order.Ran = string(o.Ran); o.Started != nil {
		order.Started = [2]int64{o.Started.Earliest.Unix(), o.Started.Latest.Unix()}
	}
	if order.AwaitsLoansFrom = o.AwaitsLoansFrom; o.Passed != nil {
		order.PassedBy = o.Passed.By
	}
	if d := o.Data; d != nil && o.State.Ended() {
		if order.Data = (record.Data{State: string(d.State), Reason: d.Reason}); d.Came != nil {
			order.Data.Station, order.Data.At = d.Came.Station, d.Came.At.Unix()
		}
	}
	if order.Retryable = o.Retryable; o.Missing != nil {
		order.Missing = record.Missing(*o.Missing)
	}
	if o.Window != nil && o.Satellite != nil {
		order.Grant = record.Grant{
			Satellite: *o.Satellite, Start: o.Window.Start.Unix(), DurationS: o.Window.End.Unix() - o.Window.Start.Unix(),
			EnergyJ: o.EnergyJ, StorageMB: o.StorageMB,
		}
	}
	for _, event := range o.History {
		order.Note(record.State(event.State), record.Turn(event.Turn))
		order.Dates.Note(event.At.Unix(), record.State(event.State), event.Acknowledged)
	}
	return order
}

// insist makes a call until it has an answer or ctx ends.
//
// The client retries every 50 ms. With all the orders that pile up at a dead nation, that would
// swamp the machine. So once a nation's pulses show it down, its calls give up, and start again
// when it is back. A call to a nation that is merely slow is never given up, since dialling
// again would slow the nation more.
func (d *drill) insist(ctx context.Context, k *desk, begun record.Exchange, call func(context.Context) (client.Order, error)) (client.Order, error) {
	// The attempts themselves may outlive the record.
	abandon := func(sent time.Duration) (client.Order, error) {
		x := begun
		x.Replica, x.Sent, x.Answered, x.Error = -1, sent, d.now(), abandoned
		d.note(func(r *record.Record) { r.Exchanges = append(r.Exchanges, x) })
		return client.Order{}, ctx.Err()
	}
	if ctx.Err() != nil {
		return abandon(d.now())
	}
	const look = time.Second / 2
	sent := d.now()
	for ctx = context.WithValue(ctx, purpose{}, &begun); ; {
		round, giveUp := context.WithCancel(ctx)
		watchdog := time.AfterFunc(look, func() {
			poll(round, look, func() bool { return d.down(k) })
			giveUp()
		})
		order, err := call(round)
		watchdog.Stop()
		giveUp()
		if _, final := errors.AsType[*client.Problem](err); err == nil || final {
			return order, err
		}
		if poll(ctx, look/5, func() bool { return !d.down(k) }); ctx.Err() != nil {
			return abandon(sent)
		}
	}
}

// inFlightFor is how many requests a nation may have unanswered before others wait
// their turn: as many as it is sent in its busiest wall second. Without a limit,
// an Accord that falls behind is buried under connections and never recovers.
func (d *drill) inFlightFor(nation int) int {
	const least, most = 256, 4096
	busiest, sent, second := least, 0, time.Duration(0)
	for _, event := range d.live() {
		if event.Order == nil || event.Order.Nation != nation {
			continue
		}
		if now := d.wall(event.At).Truncate(time.Second); now != second {
			second, sent = now, 0
		}
		sent++
		busiest = max(busiest, sent)
	}
	return min(busiest, most)
}

// down reports whether no replica of a nation has lately said that it takes orders.
func (d *drill) down(k *desk) bool { return d.silence(k) > glance+time.Second }

func (d *drill) silence(k *desk) time.Duration { return d.now() - time.Duration(k.working.Load()) }

// caughtUp reports whether every replica has been ready since a given time,
// with each nation's claims up to a position.
func (k *desk) caughtUp(since time.Duration, published []uint64) bool {
	for i := range k.pulses {
		p := k.pulses[i].Load()
		if p == nil || p.Sent < since || !p.Ready {
			return false
		}
		for nation, position := range published {
			if p.Claims[nation] < position {
				return false
			}
		}
	}
	return true
}
