package node

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// deliver sends a witness's countersignatures to the nations that a plea names. It doesn't wait, or try again.
// A nation that seems down is called too: it has just asked the giver for a loan, so its cut is probably ending.
func (n *Node) deliver(panel *escrow.Panel, plea *msg.Signed, signatures [][]byte) {
	for to, delivery := range control.Deliveries(len(n.charter.Nations), plea, signatures) {
		if delivery == nil {
			continue
		}
		if to == n.Nation() {
			n.driver.events.put(control.Delivered{Witness: to, Panel: panel, Deeds: delivery.Deeds})
		} else {
			partner := n.Partners()[to]
			go func() { // the call ends when the node closes its connections
				ctx, cancel := context.WithTimeout(context.Background(), health.CallTimeout(partner.RoundTrip))
				defer cancel()
				_, _ = wire.NewPartnerClient(n.peers.Leader(to)).Deliver(ctx, delivery)
			}()
		}
	}
}

// Deliver brings a witness's countersignatures to the controller. It has a limit of its own, since any giver can
// make an honest witness call it.
func (s *partnerService) Deliver(ctx context.Context, delivery *msg.Delivery) (*wire.Delivered, error) {
	n := s.node
	caller, ok := wire.Caller(ctx)
	switch {
	case !ok || caller.Role != wire.Replica || caller.Nation == n.Nation():
		return nil, status.Error(codes.PermissionDenied, "only a partner's replica may deliver")
	case !s.deliveries[caller.Nation].AllowN(time.Now(), deedsPerCall+max(len(delivery.Deeds), delivery.SizeVT()/deedBytes)):
		return nil, status.Error(codes.ResourceExhausted, "too many deeds")
	case delivery.Giver < 0 || int(delivery.Giver) >= len(n.charter.Nations):
		return nil, status.Error(codes.InvalidArgument, "the giver is no nation of the charter")
	}
	n.timings.Heard(control.ForWitnesses, int(delivery.Giver))
	if mandates := n.machine.mandates.Load(); mandates != nil {
		n.driver.events.put(control.OpenDelivery(mandates.Panel(int(delivery.Giver)), caller.Nation, delivery))
	}
	return new(wire.Delivered), nil
}
