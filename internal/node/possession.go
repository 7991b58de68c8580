package node

import (
	"context"
	"sync"
	"time"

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

// HoldsKey gives a replica's word that it has a key: this one's, or one that it asks for the caller.
// It needs no ledger, so a nation that has halted can still get a new key.
func (s *partnerService) HoldsKey(ctx context.Context, q *wire.KeyQuestion) (*wire.KeySignatures, error) {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica {
		return nil, status.Error(codes.PermissionDenied, "only control nodes may ask about keys")
	}
	if s.keyChecks[caller.Nation].Wait(ctx) != nil { // each reads the folder, or dials
		return nil, status.Error(codes.ResourceExhausted, "too many calls")
	}
	n, asked := s.node, wire.Identity{Role: wire.Replica, Nation: int(q.Held.GetNation()), Index: int(q.Replica)}
	if asked.Nation != n.Nation() || asked.Index != n.config.Replica {
		ctx, cancel := context.WithTimeout(ctx, possessionTimeout)
		defer cancel()
		return n.askAboutKey(ctx, asked, q)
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
	var mu sync.Mutex
	ask := func(ctx context.Context, replica, through int) error {
		whom := wire.Identity{Role: wire.Replica, Nation: through, Index: replica % len(n.charter.Nations[through].Replicas)}
		said, err := n.askAboutKey(ctx, whom, &wire.KeyQuestion{Held: escrow.KeyHeld(grant), Replica: int32(replica)})
		alone := &msg.Possession{ByKey: said.GetByKey(), ByReplicas: append(make([][]byte, replica), said.GetByReplica())}
		if escrow.Holders(n.charter, grant, alone) > 0 {
			mu.Lock()
			defer mu.Unlock()
			if gathered.ByKey, gathered.ByReplicas[replica] = said.ByKey, said.ByReplica; escrow.Possessed(n.charter, grant, gathered) {
				stop()
			}
		}
		return err
	}
	var asking sync.WaitGroup
	for replica := range gathered.ByReplicas {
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
