package node

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A stubWitness is nation 1 of two, and does nothing but answer pleas.
type stubWitness struct {
	wire.UnimplementedPartnerServer
	accord msg.Accord
	key    ed25519.PrivateKey
	spoils atomic.Uint64 // the number of a deed for which its signature is no good
	signed atomic.Uint64 // the highest number that it has signed
}

func startWitness(t *testing.T, c *charter.Charter, keys *charter.Keyring) *stubWitness {
	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := endpoint.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	w, server := &stubWitness{accord: c.Fingerprint(), key: keys.Nations[1]}, endpoint.NewServer()
	wire.RegisterPartnerServer(server, w)
	routes, err := peers.New(peers.Config{Charter: c, Endpoint: endpoint, Leader: func() int { return 0 }})
	if err != nil {
		t.Fatal(err)
	}
	routes.Register(server)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return w
}

func startWitnessedGroup(t *testing.T) ([]*Node, *stubWitness) {
	group, keys := startGroup(t)
	return group, startWitness(t, group[0].charter, keys)
}

func (w *stubWitness) Countersign(_ context.Context, signed *msg.Signed) (*wire.Countersignatures, error) {
	plea, answer := new(msg.Plea), new(wire.Countersignatures)
	err := plea.UnmarshalVT(signed.Body)
	for _, body := range plea.Deeds {
		d, signature := new(msg.Deed), escrow.Countersign(w.accord, w.key, body)
		if _ = d.UnmarshalVT(body); d.GetId().GetNumber() == w.spoils.Load() {
			signature[0]++
		} else {
			w.signed.Store(max(w.signed.Load(), d.Id.Number))
		}
		answer.Signatures = append(answer.Signatures, signature)
	}
	return answer, err
}

// debit commits gifts, whether or not any witness is heard.
func debit(ctx context.Context, n *Node, gifts ...*ledger.Give) ([]ledger.Result, error) {
	var commands []*ledger.Command
	for _, gift := range gifts {
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	}
	return n.propose(ctx, commands...)
}

func TestAnotherSlotsDeedPassesOneWhosePleaFailedAndNoBadCountersignatureIsUsed(t *testing.T) {
	t.Parallel()
	group, witness := startWitnessedGroup(t)
	witness.spoils.Store(1)
	leader, began := leaderOf(t, group), time.Now()
	for hour := range int64(2) {
		gift := &ledger.Give{Id: string(rune('a' + hour)), Receiver: 1, Hour: leader.Now()/escrow.HourS + 10 + hour, EnergyJ: 1}
		until(t, "a gift is committed", func() bool {
			results, err := debit(t.Context(), leader, gift)
			return err == nil && results[0].Deed != nil
		})
	}
	until(t, "the later one is countersigned", func() bool { return witness.signed.Load() == 2 })
	pending := func() (count int) {
		leader.look(func(l *ledger.Ledger) { count = len(l.Pending()) })
		return count
	}
	until(t, "the later one is published", func() bool { return pending() < 2 })
	until(t, "the first is stalled", func() (stalled bool) {
		leader.look(func(l *ledger.Ledger) { stalled = len(l.Unsigned()) == 0 || l.Unsigned()[0].Stalled })
		return stalled
	})
	if waited := time.Since(began); waited < control.StalledAfter || pending() != 1 {
		t.Errorf("after %v, %d deeds are pending", waited, pending())
	}
	witness.spoils.Store(0)
	until(t, "the first is published too", func() bool { return pending() == 0 })
}
