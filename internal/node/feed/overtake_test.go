package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Certificates has one vote, which never changes.
func (r *replica) Certificates(_ context.Context, request *wire.CertificatesRequest) (*wire.Carried, error) {
	if r.certificateCalls.Add(1); len(request.Known) > 0 {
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

func TestVotesAreFetchedOnlyWhileHeartbeatsDoNotShowThatWeHaveThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual)
		var digest atomic.Value
		digest.Store([]byte("one vote"))
		r.overtake = func(context.Context, *wire.Carried) error { return nil }
		r.advertised = func() []byte { return digest.Load().([]byte) }
		r.startAll()
		calls := &r.leader(1).certificateCalls
		if time.Sleep(10 * time.Second); calls.Load() != 1 {
			t.Errorf("%d calls were made for what never changed", calls.Load())
		}
		for _, other := range [][]byte{[]byte("two votes"), nil} { // a partner of wire 13 gives none
			calls.Store(0)
			digest.Store(other)
			if time.Sleep(3 * overtakeEvery); calls.Load() < 2 {
				t.Errorf("with the digest %q, %d calls were made", other, calls.Load())
			}
		}
	})
}
