package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// saysNo reports whether an answer is a firm no to the last want of an ask.
func saysNo(taken *wire.Taken) bool {
	spare := taken.GetAnswer().GetSpare()
	return len(spare) > 0 && !spare[len(spare)-1].Later && spare[len(spare)-1].LastDeed == 0
}

// The borrower refuses an order for good on a no, so a follower must not say one that its nation has taken back.
func TestALenderCatchesUpBeforeItSaysNo(t *testing.T) {
	t.Parallel()
	group, keys := startGroup(t)
	leader := leaderOf(t, group)
	behind := group[(leader.config.Replica+1)%len(group)]
	startWitness(t, leader.charter, keys)
	refuse := func(partners ...int32) {
		until(t, "the policy is set", func() bool {
			policy := &ledger.Policy{RefusedPartners: partners, RetentionS: 48 * escrow.HourS}
			_, err := leader.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}})
			return err == nil
		})
	}
	refuse(1)

	// It can still be read, but applies nothing after the next order.
	behind.machine.watchers.mu.Lock()
	release := sync.OnceFunc(behind.machine.watchers.mu.Unlock)
	defer release()
	until(t, "an order is saved", func() bool {
		_, err := leader.Submit(t.Context(), &ledger.Request{Id: "last", DurationS: 1, Queue: true}, "")
		return err == nil
	})
	until(t, "it is stuck behind that order", func() bool { return !behind.current() })
	refuse()

	endpoint, err := wire.NewEndpoint(leader.charter, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := endpoint.Dial(behind.endpoint.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	lends := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ask := &msg.Ask{Wants: []*msg.Want{{Hour: leader.Now()/escrow.HourS + 10, EnergyJ: 1}}}
		taken, err := wire.NewPartnerClient(conn).Borrow(ctx, ask, grpc.WaitForReady(true))
		if saysNo(taken) {
			t.Fatal("it said no by a policy that no longer holds")
		}
		return err == nil && len(taken.Answer.Deeds) > 0
	}
	lends()
	release()
	until(t, "it lends", lends)
}

// Every replica has the new key, but no tick can say so while the keyrings are locked.
func TestALenderDoesNotSayNoWhileItLooksForItsKey(t *testing.T) {
	t.Parallel()
	group, keys := startGroup(t)
	lender := leaderOf(t, group)
	startWitness(t, lender.charter, keys)
	endpoint, err := wire.NewEndpoint(lender.charter, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := endpoint.Dial(lender.endpoint.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	hour := lender.charter.Start.Unix()/escrow.HourS + 10
	lends := func(want *msg.Want) bool {
		taken, err := wire.NewPartnerClient(conn).Borrow(t.Context(), &msg.Ask{Wants: []*msg.Want{{Satellite: -1}, want}}, grpc.WaitForReady(true))
		if saysNo(taken) {
			t.Fatal("it said no, though it has both the energy and the key")
		}
		return err == nil && len(taken.Answer.Deeds) > 0
	}
	until(t, "it is ready", func() bool { return lender.Status().Ready })

	public, private := charter.NewKey()
	grant, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: public, Continues: []uint32{1}}, new(msg.Certificate)
	for voter, key := range keys.Nations {
		certificate.Votes = append(certificate.Votes, lender.accord.Sign(key, &msg.Vote{Motion: grant, Voter: int32(voter)}))
	}
	for _, n := range group {
		n.keys.mu.Lock()
		n.keys.add(private)
	}
	release := sync.OnceFunc(func() {
		for _, n := range group {
			n.keys.mu.Unlock()
		}
	})
	defer release()
	until(t, "the key is granted", func() bool {
		_, err := lender.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
		return err == nil
	})
	if results, err := debit(t.Context(), lender, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}); err == nil && !errors.Is(results[0].Err, ledger.ErrNotReady) {
		t.Error("a loan that was planned before the grant comes to a plain no")
	}
	want := &msg.Want{Hour: hour, EnergyJ: 1}
	lends(want)
	release()
	until(t, "it lends", func() bool { return lends(want) })
}
