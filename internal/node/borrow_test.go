package node

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An emptyLender gives nothing.
type emptyLender struct {
	wire.UnimplementedPartnerServer
	unwitnessed bool
	takes       time.Duration
}

func (e emptyLender) Borrow(context.Context, *msg.Ask) (*wire.Taken, error) {
	time.Sleep(e.takes)
	return &wire.Taken{Unwitnessed: e.unwitnessed}, nil
}

func dialLender(t *testing.T, lender emptyLender) *partner {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	wire.RegisterPartnerServer(server, lender)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:lender", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	return &partner{replicas: []*grpc.ClientConn{conn}, unanswered: clock.NewBell()}
}

// firstOfThreeNations is a replica with a ledger and an empty mirror, which has no group and runs nothing.
func firstOfThreeNations(t *testing.T) (n *Node, apply func(*ledger.Command) ledger.Result) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Replicas: 3, Stations: 3, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, nation := range c.Nations {
		for i := range nation.Replicas {
			nation.Replicas[i].Address = "127.0.0.1:1" // never called
		}
	}
	n = &Node{charter: c, machine: newMachine(c, 0, nil)}
	if n.endpoint, err = wire.NewEndpoint(c, wire.Identity{Role: wire.Replica}, keys.Replicas[0][0], ""); err != nil {
		t.Fatal(err)
	}
	if n.feed, err = feed.Open(feed.Config{Charter: c, Endpoint: n.endpoint, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.feed.Close() })
	saved, now := store.NewMemory(), c.Start.Unix()
	l, err := ledger.Load(c, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	n.machine.replace(nil, l)
	apply = func(command *ledger.Command) ledger.Result {
		return l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command}}).Results[0]
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Start: now + 600, End: now + 1200}}}}})
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS}}})
	// The ledger knows whom it has asked, so that a round has nothing to commit.
	ask := new(msg.Ask)
	for hour := range c.HorizonS/escrow.HourS + 1 {
		ask.Wants = append(ask.Wants, &msg.Want{Hour: now/escrow.HourS + hour})
	}
	apply(l.Asking(1, ask))
	apply(l.Asking(2, ask))
	return n, apply
}

// The link between the other two nations is cut, so both answer and neither can lend. Only the leader borrows for the queue.
func TestAQueuedOrderHoldsUpNoOtherWhileNobodyCanLend(t *testing.T) {
	waitBehindTheQueue(t, emptyLender{unwitnessed: true})
}

// A lender may also say a plain no, as when its deeds are stalled. Each round then takes many asks.
func TestAQueuedOrderHoldsUpNoOtherWhileLendersSayNo(t *testing.T) {
	waitBehindTheQueue(t, emptyLender{})
}

func TestALenderThatLacksItsWitnessesIsAskedOnlyOnceInARound(t *testing.T) {
	if asks := waitBehindTheQueue(t, emptyLender{unwitnessed: true}); asks > 2 {
		t.Errorf("two lenders were asked %d times", asks)
	}
}

func TestALenderSaysThatItLacksItsWitnesses(t *testing.T) {
	t.Parallel()
	group, keys := startGroup(t) // its only witness has no node
	leader := leaderOf(t, group)
	endpoint, err := wire.NewEndpoint(leader.charter, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := endpoint.Dial(leader.endpoint.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	until(t, "it says so", func() bool {
		taken, _ := wire.NewPartnerClient(conn).Borrow(t.Context(), &msg.Ask{Ahead: true})
		return taken.GetUnwitnessed()
	})
}

// waitBehindTheQueue times an order's round, alone and then behind a queued order. It returns how many asks the first took.
func waitBehindTheQueue(t *testing.T, lender emptyLender) (asks uint64) {
	n, apply := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
		n.time, n.ration, n.vigil = newTimekeeper(n), newRation(), newVigil(3, 0, func(int) bool { return true })
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		n.borrower, b.partners = b, []*partner{nil, dialLender(t, lender), dialLender(t, lender)}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { b.run(ctx) })

		short := func(id string) *ledger.Request {
			return &ledger.Request{Id: id, DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
		}
		wait := func() time.Duration {
			s := &submission{node: n, request: short("live"), began: time.Now()}
			b.awaitRound(ctx, s)
			return time.Since(s.began)
		}
		const most = 2 * time.Second
		if alone := wait(); alone == 0 || alone > most {
			t.Fatalf("with nothing queued, an order's round takes %v", alone)
		}
		asks = b.asksSent.Load()

		queued := short("queued")
		queued.Queue = true
		if result := apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: queued}}}); result.Order.GetState() != msg.State_QUEUED {
			t.Fatalf("the order is not queued: %+v", result)
		}
		running.Go(func() { b.borrowForQueue(ctx) })
		time.Sleep(20 * time.Second)
		if behind := wait(); behind > most {
			t.Errorf("with one order queued, another waits %v for its lenders' no", behind)
		}
	})
	return asks
}

// An ask that is given up before its answer can come is sent again, and the lender gives again.
func TestOneAskIsEnoughOnASlowLink(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
		n.time, n.vigil = newTimekeeper(n), newVigil(3, 0, func(int) bool { return true })
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		b.partners = []*partner{nil, dialLender(t, emptyLender{takes: 2 * askTimeout})}
		defer b.close()
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(longestCall) // for the lender's last answer
		defer stop()
		go b.partners[1].timeLink(ctx)
		time.Sleep(4 * timeLinkEvery)
		if taken := b.ask(t.Context(), 1, new(msg.Ask)); taken == nil || b.asksSent.Load() != 1 {
			t.Errorf("after %d asks, the answer is %v", b.asksSent.Load(), taken)
		}
	})
}

// The lender's deed has come, but not the third nation's that it rests on. To weigh its answer now would be to take it for a no.
func TestAnAskIsNotSettledWhileItsLoanWaitsForAnotherDeed(t *testing.T) {
	n, apply := firstOfThreeNations(t)
	_, key := charter.NewKey()
	hour := n.charter.Start.Unix()/escrow.HourS + 2
	take := func(d *msg.Deed) {
		fetched := &ledger.Fetched{Checked: true, Deeds: []*msg.Signed{msg.Accord(n.charter.Fingerprint()).Sign(key, d)}}
		apply(&ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}})
	}
	gift := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 1, Hour: hour, EnergyJ: 1000}
	take(&msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 1}, Hour: hour, EnergyJ: 1000, PassedOnJ: 1000, FundedBy: []*msg.DeedID{gift.Id}})
	synctest.Test(t, func(t *testing.T) {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
		n.time, n.vigil = newTimekeeper(n), newVigil(3, 0, func(int) bool { return true })
		n.machine.changed = make(chan struct{}) // one from outside would stop virtual time
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		b.partners = []*partner{nil, dialLender(t, emptyLender{})}
		defer b.close()
		began, ask := time.Now(), &msg.Ask{Wants: []*msg.Want{{Hour: hour, EnergyJ: 1000}}}
		if b.ask(t.Context(), 1, ask) != nil || n.vigil.doubted(began) == nil {
			t.Error("the lender's answer is final, though its loan is on its way")
		}
		if take(gift); b.ask(t.Context(), 1, ask) == nil {
			t.Error("the loan has come, and the ask is not settled")
		}
	})
}
