package trials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// farPort is a port in the far north.
var farPort = &msg.Point{LonDeg: 20, LatDeg: 69.5}

// A loneNation is nation 0 of the reference Accord, cut off, with its own stations. It runs in this process.
type loneNation struct {
	*node.Node
	t    *testing.T
	keys *charter.Keyring
}

func startAlone(t *testing.T) loneNation {
	long(t)
	t.Parallel()
	c, keys, err := charter.Reference(charter.Size{Replicas: 1})
	mustNotFail(t, err)
	listeners := map[int]net.Listener{}
	for i := range c.Stations {
		if c.Stations[i].Nation == 0 {
			listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
			mustNotFail(t, err)
			c.Stations[i].Address = listeners[i].Addr().String()
		} else {
			c.Stations[i].Address = "127.0.0.1:1"
		}
	}
	for i := range c.Nations {
		c.Nations[i].Replicas[0].Address = "127.0.0.1:1"
	}
	for i := range c.Satellites {
		c.Satellites[i].Address = "127.0.0.1:1"
	}
	mustNotFail(t, keys.SignAll(c))

	mission := clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now()})
	dirs := []string{t.TempDir(), t.TempDir()}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, listener := range listeners {
		s, err := station.Open(station.Config{Charter: c, Station: i, Key: keys.Stations[i], Clock: mission, DataDir: dirs[0]})
		mustNotFail(t, err)
		running.Go(func() { _ = s.Run(t.Context(), listener) })
	}
	mustNotFail(t, replica.Found(dirs[1]))
	n, err := node.Open(node.Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dirs[1], Listen: "127.0.0.1:0",
		Clock: mission, Log: slog.New(slog.DiscardHandler),
	})
	mustNotFail(t, err)
	running.Go(func() { _ = n.Run(t.Context()) })
	a := loneNation{n, t, keys}
	a.await(60*time.Second, "has its timetables", func(l *ledger.Ledger) bool {
		return l.Now() > 0 && l.ScheduledTo() > l.Now()/escrow.HourS+ledger.ScheduleHours && l.Reachable(0)
	})
	return a
}

func mustNotFail(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (a loneNation) holds(limit time.Duration, test func(*ledger.Ledger) bool) (holds bool) {
	for watch := host.Start(); !holds && watch.Elapsed() < limit; time.Sleep(20 * time.Millisecond) {
		_ = a.Peek(func(l *ledger.Ledger) error { holds = test(l); return nil })
	}
	return holds
}

func (a loneNation) await(limit time.Duration, what string, test func(*ledger.Ledger) bool) {
	a.t.Helper()
	defer hosttest.Start().Over(a.t, limit)
	if !a.holds(limit, test) {
		a.t.Fatalf("the nation never %s", what)
	}
}

func (a loneNation) submit(r *ledger.Request) *ledger.Order {
	a.t.Helper()
	o, err := a.insist(r)
	mustNotFail(a.t, err)
	return o
}

// outOfTime reports whether an order's five seconds ended in its search, or, in a stall of the host, while it waited for the leader's.
func outOfTime(err error, sent time.Time) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ledger.ErrUndecided) && stalls.HeldUp(sent)
}

// insist sends an order again if it had no answer in time, as a desk would.
func (a loneNation) insist(r *ledger.Request) (o *ledger.Order, err error) {
	for range 5 {
		sent := time.Now()
		if o, err = a.Submit(context.Background(), r, ""); !outOfTime(err, sent) {
			break
		}
	}
	return o, err
}

func ofThePort(id string) *ledger.Request {
	return &ledger.Request{Id: id, Target: farPort, DurationS: 10, EnergyJ: 2000, StorageMb: 1000}
}

// Each order of a batch gets what it would have got alone, and a cut-off nation grants all that its
// own quota covers.
func TestOrdersForOnePlaceThatComeTogetherAreGrantedIfQuotaIsFree(t *testing.T) {
	long(t)
	t.Parallel()
	const count = 100
	ways := map[string]func(loneNation, []*ledger.Request) []*ledger.Order{
		"one by one": func(a loneNation, requests []*ledger.Request) (orders []*ledger.Order) {
			for _, r := range requests {
				orders = append(orders, a.submit(r))
			}
			return orders
		},
		"in a batch": func(a loneNation, requests []*ledger.Request) []*ledger.Order {
			sent := time.Now()
			orders, errs := a.SubmitAll(context.Background(), requests, "")
			for try := 1; try < 5 && outOfTime(errors.Join(errs...), sent); try++ {
				sent = time.Now()
				orders, errs = a.SubmitAll(context.Background(), requests, "")
			}
			for _, err := range errs {
				mustNotFail(a.t, err)
			}
			return orders
		},
		"from many desks": func(a loneNation, requests []*ledger.Request) []*ledger.Order {
			orders, errs := make([]*ledger.Order, len(requests)), make([]error, len(requests))
			var desks sync.WaitGroup
			for i, r := range requests {
				desks.Go(func() { orders[i], errs[i] = a.insist(r) })
			}
			desks.Wait()
			for _, err := range errs {
				mustNotFail(a.t, err)
			}
			return orders
		},
	}
	for name, send := range ways {
		t.Run(name, func(t *testing.T) {
			a := startAlone(t)
			var requests []*ledger.Request
			for i := range count {
				requests = append(requests, ofThePort(fmt.Sprint("o", i)))
			}
			refused, orders := map[msg.Reason]int{}, send(a, requests)
			for _, o := range orders {
				if o.Start == 0 {
					refused[o.Reason]++
				}
			}
			if name == "in a batch" && !slices.IsSortedFunc(orders, func(a, b *ledger.Order) int { return cmp.Compare(a.Serial, b.Serial) }) {
				t.Error("those that needed a further search were not decided in turn")
			}
			if next := a.submit(ofThePort("next")); len(refused) > 0 && next.Start != 0 {
				t.Errorf("of %d orders these were refused for good: %v; yet the same order is granted straight afterwards", count, refused)
			}
		})
	}
}

// The place is seen over 2,000 times within the horizon.
func TestAnOrderForAPlaceIsGrantedInAnyOfItsSightings(t *testing.T) {
	a := startAlone(t)
	for i := range 800 {
		r := ofThePort(fmt.Sprint("o", i))
		r.DurationS = 20
		o := a.submit(r)
		if o.Start != 0 {
			continue
		}
		narrower := ofThePort("narrower")
		narrower.DurationS, narrower.NotBefore = 20, a.Now()+24*escrow.HourS
		if a.submit(narrower).Start != 0 {
			t.Errorf("order %d, which may run at any time, is refused %s; the same order for tomorrow or later is granted", i, o.Reason.Word())
		}
		return
	}
}

// An order that lacks only quota is queued if it asks for that.
func TestAnOrderForAPlaceThatLacksOnlyQuotaIsQueued(t *testing.T) {
	a := startAlone(t)
	longest := func(limit int) (seconds int64) {
		for _, o := range a.Sky().Opportunities(farPort.LonDeg, farPort.LatDeg, a.Now(), a.Now()+a.Charter().HorizonS, limit) {
			seconds = max(seconds, o.End-o.Start)
		}
		return seconds
	}
	long := ofThePort("longer than the first sightings")
	if long.DurationS = longest(256); long.DurationS <= longest(20) {
		t.Fatal("the first sightings are among the longest")
	}
	svalbard := ofThePort("seen first by imagers that have no contact before")
	svalbard.Target, svalbard.DurationS = &msg.Point{LonDeg: 15, LatDeg: 78}, 30
	for _, r := range []*ledger.Request{long, svalbard} {
		r.Queue = true
		if o := a.submit(r); o.State != msg.State_QUEUED {
			t.Errorf("the order %q is %s %s", r.Id, o.State.Word(), o.Reason.Word())
		}
	}
}

// A queued order "is granted if quota comes in time".
func TestAQueuedOrderForAPlaceIsGrantedWhenQuotaComes(t *testing.T) {
	a := startAlone(t)
	c := a.Charter()
	request := func(id string) *ledger.Request {
		r := ofThePort(id)
		r.EnergyJ, r.Queue = c.Share(0, 0).EnergyJ+1, true
		return r
	}
	if o := a.submit(request("queued")); o.State != msg.State_QUEUED {
		t.Fatalf("it is %v", o)
	}

	// A partner gives energy for the imagers that see the place three hours from now.
	disk := store.NewMemory()
	partner, err := ledger.Load(c, 1, disk)
	mustNotFail(t, err)
	gifts, publish := &ledger.Batch{Now: a.Now()}, new(ledger.Publish)
	for _, o := range a.Sky().Opportunities(farPort.LonDeg, farPort.LatDeg, a.Now()+3*escrow.HourS, a.Now()+4*escrow.HourS, 16) {
		give := &ledger.Give{Satellite: int32(o.Satellite), Hour: o.Start / escrow.HourS, EnergyJ: 1000}
		gifts.Commands = append(gifts.Commands, &ledger.Command{Does: &ledger.Command_Give{Give: give}})
	}
	partner.Apply(disk, gifts)
	for _, deed := range partner.Unsigned() {
		signed := escrow.SignAsAll(c, a.keys, 1, a.keys.Nations[1], deed.Body)
		publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures})
	}
	partner.Apply(disk, &ledger.Batch{Now: a.Now(), Commands: []*ledger.Command{{Does: &ledger.Command_Publish{Publish: publish}}}})
	chunk := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}.Publish(disk, c, a.keys.Nations[1], 0, 0)
	_, err = a.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: chunk}}})
	mustNotFail(t, err)

	granted := a.holds(15*time.Second, func(l *ledger.Ledger) bool { _, _, queued := l.Counts(); return queued == 0 })
	if fresh := a.submit(request("fresh")); !granted {
		t.Errorf("15 s after the quota came the order is still queued; the same order sent anew is %s", fresh.State.Word())
	}
}
