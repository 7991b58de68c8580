package wire

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/knownbug"
)

// After a cut, no partner's order can show before the first answer on a new connection.
func TestANewConnectionOnAVerySlowLinkAnswersWithinTenSeconds(t *testing.T) {
	a := newTestAccord(t)
	if knownbug.Open(t, 242, `no answer within 10 s`) {
		return
	}
	a.serve(a.endpoint(server, ""))
	network, err := links.Start(a.charter, links.Conditions{RTT: 3500 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	abroad := a.dial(a.endpoint(partner, network.Proxy(1)))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := NewSiblingClient(abroad).Time(ctx, new(TimeRequest), grpc.WaitForReady(true)); err != nil {
		t.Errorf("no answer within 10 s: %v", err)
	}
}
