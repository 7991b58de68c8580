package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// possessionTimeout allows for handshakes and calls on slow links. It is waited out only if too few replicas answer.
	possessionTimeout = 4 * time.Second
	// relayPossessionAfter is how long a replica may stay silent before it is also asked through the other nations.
	relayPossessionAfter = possessionTimeout / 4
)

// newKeyChecks returns one caller's limits, by the nation that it asks for. What it relays for a partner
// must use up neither its own limit nor a third nation's, or that partner could stop every grant of a key.
func newKeyChecks(nations int) (limits []*rate.Limiter) {
	for range nations {
		limits = append(limits, rate.NewLimiter(pollsPerSecond, 2*pollsPerSecond))
	}
	return limits
}

// HoldsKey gives a replica's word that it has a key: this one's, or one that it asks for the caller.
// It needs no ledger, so a nation that has halted can still get a new key.
func (s *partnerService) HoldsKey(ctx context.Context, q *wire.KeyQuestion) (*wire.KeySignatures, error) {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica {
		return nil, status.Error(codes.PermissionDenied, "only control nodes may ask about keys")
	}
	n, asked := s.node, wire.Identity{Role: wire.Replica, Nation: int(q.Held.GetNation()), Index: int(q.Replica)}
	relays := asked.Nation != n.Nation() || asked.Index != n.config.Replica
	limits, origin := s.keyChecks[caller.Nation], int(q.GetRelayedFor())
	if q.RelayedFor != nil && (relays || origin < 0 || origin >= len(limits)) {
		return nil, status.Error(codes.InvalidArgument, "a question is relayed once, for a nation of the charter")
	}
	// Each reads the folder, or dials. A relayed one doesn't wait, since it would hold one of its relay's connections.
	if q.RelayedFor != nil && !limits[origin].Allow() || q.RelayedFor == nil && limits[caller.Nation].Wait(ctx) != nil {
		return nil, status.Error(codes.ResourceExhausted, "too many calls")
	}
	if relays {
		ctx, cancel := context.WithTimeout(ctx, possessionTimeout)
		defer cancel()
		return n.askAboutKey(ctx, asked, &wire.KeyQuestion{Held: q.Held, Replica: q.Replica, RelayedFor: new(int32(caller.Nation))})
	}
	key := n.keys.findAfresh(q.Held.GetKey())
	if key == nil {
		return new(wire.KeySignatures), nil
	}
	held := &msg.KeyHeld{Nation: q.Held.Nation, Key: q.Held.Key, Follows: q.Held.Follows} // without any padding
	return &wire.KeySignatures{ByKey: n.accord.Sign(key, held).Signature, ByReplica: n.accord.Sign(n.config.Key, held).Signature}, nil
}

func (n *Node) askAboutKey(ctx context.Context, whom wire.Identity, q *wire.KeyQuestion) (*wire.KeySignatures, error) {
	conn, err := n.endpoint.Dial(whom)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return wire.NewPartnerClient(conn).HoldsKey(ctx, q)
}

// gatherPossession asks the replicas of a grant's nation whether they hold its key, until most have said so or all have answered.
func (n *Node) gatherPossession(ctx context.Context, grant *msg.Motion) *msg.Possession {
	ctx, stop := context.WithTimeout(ctx, possessionTimeout)
	defer stop()
	gathered := &msg.Possession{ByReplicas: make([][]byte, len(n.charter.Nations[grant.Nation].Replicas))}
	keys := n.Rosters().ReplicaKeys(int(grant.Nation))
	var mu sync.Mutex
	question := func(replica int) *wire.KeyQuestion {
		return &wire.KeyQuestion{Held: escrow.KeyHeld(grant), Replica: int32(replica)}
	}
	hear := func(replica int, said *wire.KeySignatures) {
		alone := &msg.Possession{ByKey: said.GetByKey(), ByReplicas: append(make([][]byte, replica), said.GetByReplica())}
		if escrow.Holders(n.charter, keys, grant, alone) > 0 {
			mu.Lock()
			defer mu.Unlock()
			if gathered.ByKey, gathered.ByReplicas[replica] = said.ByKey, said.ByReplica; escrow.Possessed(n.charter, keys, grant, gathered) {
				stop()
			}
		}
	}
	ask := func(ctx context.Context, replica, through int) error {
		whom := wire.Identity{Role: wire.Replica, Nation: through, Index: replica % len(n.charter.Nations[through].Replicas)}
		said, err := n.askAboutKey(ctx, whom, question(replica))
		hear(replica, said)
		return err
	}
	var asking sync.WaitGroup
	for replica := range gathered.ByReplicas {
		// A thief may have taken the true replica off the roster, so it is also sought wherever it has been.
		history := n.Rosters().History(int(grant.Nation), replica)
		for _, was := range history[:len(history)-1] {
			if conn, err := n.endpoint.DialFormer(wire.Identity{Role: wire.Replica, Nation: int(grant.Nation), Index: replica}, was); err == nil {
				asking.Go(func() {
					defer conn.Close()
					said, _ := wire.NewPartnerClient(conn).HoldsKey(ctx, question(replica), grpc.WaitForReady(true))
					hear(replica, said)
				})
			}
		}
		unanswered, answered := context.WithCancel(ctx)
		defer answered()
		for nation := range n.charter.Nations {
			asking.Go(func() {
				if nation == int(grant.Nation) {
					if ask(ctx, replica, nation) == nil {
						answered()
					}
				} else if nation != n.Nation() && clock.Pause(unanswered, relayPossessionAfter) {
					_ = ask(unanswered, replica, nation) // a relay's no isn't signed, so it settles nothing
				}
			})
		}
	}
	asking.Wait()
	return gathered
}
