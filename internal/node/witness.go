package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// deedsPerSecond is how much one partner may make a replica work by pleading and fetching.
	deedsPerSecond = 4096
	// A call costs as much as deedsPerCall, and deedBytes of a plea as much as one deed.
	deedsPerCall, deedBytes = 16, 512
)

// spend holds a partner's call up until that nation may have some more work done.
func (s *partnerService) spend(ctx context.Context, deeds int) error {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica || caller.Nation == s.node.Nation() {
		return status.Error(codes.PermissionDenied, "only a partner's replica may call that")
	}
	turn, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	if s.deeds[caller.Nation].WaitN(turn, deeds) != nil {
		return status.Error(codes.ResourceExhausted, "too many deeds")
	}
	if !s.node.current() {
		return status.Error(codes.Unavailable, "this replica is out of touch with its group")
	}
	return nil
}

// Countersign signs only what the nation has committed to its record. Repeats and refusals cost no commit.
func (s *partnerService) Countersign(ctx context.Context, plea *msg.Signed) (*wire.Countersignatures, error) {
	n, paid := s.node, len(plea.Body)/deedBytes
	if err := s.spend(ctx, deedsPerCall+paid); err != nil {
		return nil, err
	}
	mandates := n.machine.mandates.Load()
	if mandates == nil {
		return nil, status.Error(codes.Unavailable, errCatchingUp.Error())
	}
	pleaded, bodies, err := witness.OpenPlea(n.Edition(), mandates, plea)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if caller, _ := wire.Caller(ctx); caller.Nation != int(pleaded.Giver) {
		return nil, status.Error(codes.PermissionDenied, "only its giver's replicas may bring a plea")
	}
	if err := s.spend(ctx, max(len(bodies)-paid, 0)); err != nil {
		return nil, err
	}
	panel := mandates.Panel(int(pleaded.Giver))
	key, err := n.keys.findAny(panel.Keys(n.Nation()))
	if err != nil { // a sibling may have it
		return nil, status.Error(codes.Unavailable, "this replica lacks its nation's newest key")
	}
	var recorded []bool
	if err := n.Confirm(ctx, func() (err error) { recorded, err = n.record(ctx, pleaded); return err }); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	answer := &wire.Countersignatures{Signatures: make([][]byte, len(bodies))}
	for i, body := range bodies {
		if recorded[i] {
			answer.Signatures[i] = panel.Countersign(key, body)
		}
	}
	n.deliver(panel, plea, answer.Signatures)
	return answer, nil
}

// record commits what is new in a plea, and says which of its deeds are in the nation's record.
func (n *Node) record(ctx context.Context, pleaded *witness.Witness) (recorded []bool, err error) {
	news := false
	err = n.Peek(func(l *ledger.Ledger) error {
		recorded, news = l.Witnessed(disk.Reader(n.machine.db), pleaded) // the disk changes only with the ledger
		return nil
	})
	if err != nil || !news {
		return recorded, err
	}
	if err := n.CheckCorroborated(); err != nil { // its record may lack a rival
		return nil, err
	}
	result := n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}})
	return result.Witnessed, result.Err
}

// Deeds gives a partner the deeds that this nation has given or received, the partner's own, and what those rest on.
func (s *partnerService) Deeds(ctx context.Context, request *wire.DeedsRequest) (*wire.Fetched, error) {
	return safely(ctx, s.node, s.fetched, request)
}

func (s *partnerService) fetched(ctx context.Context, request *wire.DeedsRequest) (*wire.Fetched, error) {
	if err := s.spend(ctx, 4*deedsPerCall); err != nil {
		return nil, err
	}
	caller, _ := wire.Caller(ctx)
	fetched := new(wire.Fetched)
	if err := s.node.Peek(func(l *ledger.Ledger) error {
		fetched.Deeds = l.AnswerFetch(disk.Reader(s.node.machine.db), caller.Nation, int(request.Satellite), request.Held)
		return nil
	}); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return fetched, s.spend(ctx, max(len(fetched.Deeds), fetched.SizeVT()/deedBytes))
}
