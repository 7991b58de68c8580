package trials

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A withholder shows one nation its log as it was, under fresh heartbeats, and the others
// all of it. It signs only one history.
type withholder struct {
	*impostor
	from  int
	stale *impostor
}

func (w withholder) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	if caller, _ := wire.Caller(stream.Context()); caller.Nation == w.from {
		return w.stale.Follow(cursor, stream)
	}
	return w.impostor.Follow(cursor, stream)
}

// The liar lends nation 0 a second unasked, which nation 0 gives back by itself. All its later deeds
// for that hour come after that one. Nation 1 is never shown the loan, and asks no relay for it,
// since it hears the liar directly. The liar countersigns nothing for the others.
func TestAPartnerThatWithholdsItsLogStopsNoTransferBetweenOthers(t *testing.T) {
	long(t)
	const liar = 2
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: 10})
	tr.awaitPartners()
	im, hour := tr.impersonate(liar, false), tr.hour(30)
	heal := tr.fault(tr.accord.Cut([]int{liar}, links.Reset))
	im.leave()
	tr.kill(launch.AllReplicas(liar))
	endpoint := tr.endpoint(liar, 0)
	listener, err := endpoint.Listen("")
	tr.must(err)
	server := endpoint.NewServer()
	stale := &impostor{charter: im.charter, nation: liar, key: im.key, logs: im.logs.Clone()}
	wire.RegisterPartnerServer(server, withholder{im, 1, stale})
	tr.echo(im, endpoint, server)
	go server.Serve(listener)
	defer server.Stop()
	heal()
	tr.awaitStatus(1, "the liar", func(s client.Status) bool { return s.Partners[1].Link == "direct" })
	time.Sleep(3 * time.Second) // until it has left the relays

	loan := deed(liar, 1, 0, hour, 1)
	for block := range im.charter.Dealt(0, liar, hour.Unix(), hour.Unix()+3600) {
		loan.Loan, loan.Time = true, []*msg.Seconds{{OffsetS: uint32(block.Start - hour.Unix()), LengthS: 1, Epoch: 1}}
	}
	im.publish(deedNotice(tr.plead(loan)))
	watch := hosttest.Start()
	for len(tr.deeds(0, hour)) < 2 && watch.Elapsed() < 15*time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	watch.Over(t, 15*time.Second) // lists the test if only the wall clock is past it

	if deeds := tr.deeds(0, hour); len(deeds) != 2 {
		t.Fatalf("nation 0 has not had the loan and given it back: %+v", deeds)
	}

	tr.give(0, client.Gift{ID: "gift", Receiver: 1, Hour: hour, EnergyJ: 1000})
	watch = hosttest.Start()
	defer watch.Over(t, 30*time.Second)
	for ; tr.held(1, 1, hour).EnergyJ != tr.shareJ()+1000; time.Sleep(200 * time.Millisecond) {
		if watch.Elapsed() > 30*time.Second {
			status, err := tr.desks[1].Status(tr.ctx())
			tr.must(err)
			deeds := tr.deeds(0, hour)
			t.Fatalf("after 30 s, nation 0 is %d J short and nation 1 has gained %d J; the deed is in transit: %t; incidents: %v",
				tr.shareJ()-tr.held(0, 0, hour).EnergyJ, tr.held(1, 1, hour).EnergyJ-tr.shareJ(), deeds[len(deeds)-1].InTransit, status.Incidents)
		}
	}
}
