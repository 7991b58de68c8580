package node

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// possessionTimeout allows for a handshake and a call on a slow link. It is waited out only if too few replicas answer.
const possessionTimeout = 4 * time.Second

// HoldsKey gives this replica's word that it has a key. It needs no ledger, so a nation that has halted can still get a new key.
func (s *partnerService) HoldsKey(ctx context.Context, asked *msg.KeyHeld) (*wire.KeySignatures, error) {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica {
		return nil, status.Error(codes.PermissionDenied, "only control nodes may ask about keys")
	}
	if s.keyChecks[caller.Nation].Wait(ctx) != nil { // each may read the folder
		return nil, status.Error(codes.ResourceExhausted, "too many calls")
	}
	n := s.node
	key := n.keys.findAfresh(asked.Key)
	if key == nil {
		return new(wire.KeySignatures), nil
	}
	held := &msg.KeyHeld{Nation: int32(n.Nation()), Key: asked.Key, Follows: asked.Follows}
	return &wire.KeySignatures{ByKey: n.accord.Sign(key, held).Signature, ByReplica: n.accord.Sign(n.config.Key, held).Signature}, nil
}

// gatherPossession asks the replicas of a grant's nation whether they hold its key, until most have said so or all have answered.
func (n *Node) gatherPossession(ctx context.Context, grant *msg.Motion) *msg.Possession {
	ctx, stop := context.WithTimeout(ctx, possessionTimeout)
	defer stop()
	gathered := &msg.Possession{ByReplicas: make([][]byte, len(n.charter.Nations[grant.Nation].Replicas))}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for replica := range gathered.ByReplicas {
		asking.Go(func() {
			conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: int(grant.Nation), Index: replica})
			if err != nil {
				return
			}
			defer conn.Close()
			said, _ := wire.NewPartnerClient(conn).HoldsKey(ctx, escrow.KeyHeld(grant))
			alone := &msg.Possession{ByKey: said.GetByKey(), ByReplicas: append(make([][]byte, replica), said.GetByReplica())}
			if escrow.Holders(n.charter, grant, alone) == 0 {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if gathered.ByKey, gathered.ByReplicas[replica] = said.ByKey, said.ByReplica; escrow.Possessed(n.charter, grant, gathered) {
				stop()
			}
		})
	}
	asking.Wait()
	return gathered
}
