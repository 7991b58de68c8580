package feed

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// After a cut, all lines shake hands at once. On a thin link each round trip then takes seconds, and starting again only adds to that.
func TestASlowHandshakeIsNotGivenUpWhileItMoves(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{RTT: 1800 * time.Millisecond})
		r.start(1, 0)
		line, err := r.endpoint(0, 0).Dial(wire.Identity{Role: wire.Replica, Nation: 1})
		check(t, err)
		defer line.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err = wire.NewPartnerClient(line).Certificates(ctx, new(wire.CertificatesRequest), grpc.WaitForReady(true))
		check(t, err)
	})
}
