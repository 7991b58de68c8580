package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Certificates has one vote, which never changes.
func (r *replica) Certificates(_ context.Context, request *wire.CertificatesRequest) (*wire.Carried, error) {
	if len(request.Known) > 0 {
		return &wire.Carried{Digest: request.Known}, nil
	}
	return &wire.Carried{Votes: []*msg.Signed{{}}, Digest: []byte("one vote")}, nil
}

func TestVotesAreFetchedAgainOnceTheTimeHasBeenSet(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual)
		var fetched atomic.Int32
		r.overtake = func(context.Context, *wire.Carried) error { fetched.Add(1); return nil }
		r.startAll().until("each nation has the other's vote", func() bool { return fetched.Load() == 2 })
		r.era.Add(1)
		r.until("each has it again", func() bool { return fetched.Load() == 4 })
	})
}
