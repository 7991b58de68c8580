package feed

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/encoding"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// One copy of the backlog takes 4 s of the link, so three would take 12.
func TestALongBacklogShowsWithinTenSecondsWhateverBecomesOfItsFetcher(t *testing.T) {
	t.Parallel()
	const orders, copyTakesS = 100_000, 4
	for name, fail := range map[string]func(*replica){
		"nothing":    func(*replica) {},
		"it dies":    func(rep *replica) { rep.stop() },
		"it freezes": func(rep *replica) { rep.paused.Store(true) },
	} {
		for _, after := range []time.Duration{time.Second, leanAfter + time.Second} {
			t.Run(name+" after "+after.String(), func(t *testing.T) {
				memnet.Test(t, func(t *testing.T) {
					backlog, packedBytes := scatteredClaims(orders)
					r := newRig(t, charter.Size{Nations: 2, Replicas: 3, Satellites: 240}, links.Conditions{RTT: usual.RTT, MbitS: float64(packedBytes) * 8e-6 / copyTakesS})
					fetcher, crossed := r.nations[0].replicas[1], new(atomic.Int64)
					for _, owner := range r.nations[1].replicas {
						owner.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
							caller, _ := wire.Caller(stream.Context())
							return owner.Feed.Follow(cursor, tampering{stream, func(chunk *msg.Chunk) {
								if caller.Nation == 0 && caller.Index == 1 && fetcher.paused.Load() { // a frozen process reads nothing
									<-stream.Context().Done()
								}
								crossed.Add(int64(len(chunk.Entries)))
							}})
						}))
					}
					r.startAll().hears(0, 1, "directly", directly)
					time.Sleep(time.Second)
					r.write(1, func(s store.Store) {
						for _, entry := range backlog {
							claims(1).Append(s, entry)
						}
					})
					time.AfterFunc(after, func() { fail(fetcher) })
					took := r.until("the fetcher's siblings have it all", func() bool {
						return r.nations[0].replicas[0].Partner(1).Orders == orders && r.leader(0).Partner(1).Orders == orders
					})
					t.Logf("it took %v, and %.1f copies were sent", took, float64(crossed.Load())/float64(len(backlog)))
					r.hears(0, 1, "directly again", directly)
				})
			})
		}
	}
}

func TestAReplicaStopsLeaningOnAFetcherThatIsSlowerThanItsOwnStream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		backlog, _ := scatteredClaims(100_000)
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3, Satellites: 240}, usual)
		r.write(1, func(s store.Store) {
			for _, entry := range backlog {
				claims(1).Append(s, entry)
			}
		})
		fetcher := r.nations[0].replicas[1]
		fetcher.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			return fetcher.Feed.Follow(cursor, tampering{stream, func(*msg.Chunk) { time.Sleep(leanSlack / 2) }})
		}))
		r.start(1, 1)
		r.start(0, 1)
		r.until("the fetcher has it all", func() bool { return fetcher.end(claims(1)) == uint64(len(backlog)) })
		reader, began := r.open(0, 0), time.Now()
		defer reader.Close()
		own := crossing{took: leanAfter, chunks: 100, bytes: 100 << 18}
		if kept := reader.newFollower(claims(1), reader.takeClaims).lean(t.Context(), reader.siblings[0], own); kept || reader.end(claims(1)) == 0 || time.Since(began) > 2*leanSlack {
			t.Errorf("it leant for %v, and got %d entries of %d", time.Since(began), reader.end(claims(1)), len(backlog))
		}
	})
}

// scatteredClaims returns a log's entries, and about what they take of a link.
func scatteredClaims(orders uint64) (entries [][]byte, packedBytes int) {
	random, entry := rand.New(rand.NewPCG(1, 2)), new(msg.Claims)
	var all []byte
	for serial := range orders {
		entry.Claims = append(entry.Claims, &msg.Claim{
			Order: serial + 1, Satellite: random.Int32N(240), Start: 1e9 + random.Int64N(1e5), DurationS: 5, EnergyJ: random.Int64N(1600), State: msg.State_HELD,
		})
		if len(entry.Claims) == 100 {
			entries, all = append(entries, msg.Encode(entry)), append(all, msg.Encode(entry)...)
			entry.Claims = nil
		}
	}
	return entries, len(encoding.GetCompressor(packingName).(packing).encode(all))
}
