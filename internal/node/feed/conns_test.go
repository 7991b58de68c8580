package feed

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestALieInACarriedCallIsBlamedOnItsOwner(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.carried = func(from *wire.Endpoint, nation int) (grpc.ClientConnInterface, *wire.Inflow) {
			to, inflow := wire.Identity{Role: wire.Replica, Nation: nation}, new(wire.Inflow)
			conn, err := from.DialOver(from.Path(to), to, inflow)
			check(t, err)
			t.Cleanup(func() { conn.Close() })
			return conn, inflow
		}
		liar := r.leader(1)
		lie := func(cursor *wire.Cursor, stream chunkStream) error {
			return liar.Feed.Follow(cursor, tampering{stream, func(c *msg.Chunk) { c.Previous = nil }})
		}
		liar.lie.Store(&lie)
		r.startAll().announce(1, "news")
		time.Sleep(20 * time.Second) // every route gets its turn
		r.blames(0, 1, "malformed")
	})
}
