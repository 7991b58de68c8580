package mirror_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A fleetMirror is a mirror of nation 1's claims on more satellites than have lists of their own.
type fleetMirror struct {
	*mirror.Mirror
	charter       *charter.Charter
	keys          *charter.Keyring
	owners, saved *store.Memory
	writes        int
}

type countedWrites struct {
	store.Store
	writes *int
}

func (c countedWrites) Set(key, value []byte) { *c.writes++; c.Store.Set(key, value) }

func newFleetMirror(t *testing.T, satellites int) *fleetMirror {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 9, Satellites: satellites})
	if err != nil {
		t.Fatal(err)
	}
	m := &fleetMirror{charter: c, keys: keys, owners: store.NewMemory(), saved: store.NewMemory()}
	m.restart()
	return m
}

func (m *fleetMirror) restart() {
	m.Mirror = mirror.New(m.charter, m.saved, func(write func(store.Store)) { write(countedWrites{m.saved, &m.writes}) })
}

// take has the claims come in one chunk.
func (m *fleetMirror) take(t *testing.T, claims []*msg.Claim) {
	at, _ := logOf(1).End(m.saved)
	logOf(1).AppendClaims(m.owners, claims)
	if _, refused, err := m.Accept(1, logOf(1).Publish(m.owners, m.charter, m.keys.Nations[1], at, 1)); refused != nil || err != nil {
		t.Fatal(refused, err)
	}
}

func TestABacklogInALargeFleetCostsFewRecords(t *testing.T) {
	m, random := newFleetMirror(t, 5000), rand.New(rand.NewPCG(1, 2))
	claims := make([]*msg.Claim, 8000)
	for i := range claims {
		claims[i] = &msg.Claim{Order: uint64(i), Satellite: random.Int32N(5000), Start: hourS + random.Int64N(72*hourS), DurationS: 5, State: msg.State_HELD}
	}
	if m.take(t, claims); m.writes > len(claims)/7 {
		t.Errorf("%d claims cost %d records", len(claims), m.writes)
	}
}

// Claims that come a few at a time go straight into sums, and into their satellites' own lists.
func TestAMirrorIsTheSameHoweverItsClaimsWereCutIntoChunks(t *testing.T) {
	const satellites, hours = 600, 2
	for name, sizes := range map[string][]int{"long chunks": {1, 6000, 6000, 3, 6000}, "many short ones": {1, 40, 40, 40, 300}} {
		t.Run(name, func(t *testing.T) {
			slow, quick, random := newFleetMirror(t, satellites), newFleetMirror(t, satellites), rand.New(rand.NewPCG(3, 4))
			var open []*msg.Claim
			serial := uint64(0)
			next := func() *msg.Claim {
				if len(open) > 500 { // so that seconds are claimed again, and the order of edits matters
					i := random.IntN(len(open))
					cancelled := proto.CloneOf(open[i])
					cancelled.Was, cancelled.State = msg.State_HELD, msg.State_CANCELLED
					open = slices.Delete(open, i, i+1)
					return cancelled
				}
				serial++
				open = append(open, &msg.Claim{
					Order: serial, Satellite: 7 + 256*random.Int32N(3) + random.Int32N(2), Start: hourS + 3000 + random.Int64N(650),
					DurationS: 1 + random.Int64N(9), EnergyJ: random.Int64N(9), StorageMb: 1, State: msg.State_HELD,
				})
				return open[len(open)-1]
			}
			compare := func(satellite int) {
				for hour := int64(1); hour <= hours; hour++ {
					if got, want := quick.Used(1, satellite, hour), slow.Used(1, satellite, hour); got != want || quick.Total(1, &satellite, hour, hour+1) != want {
						t.Fatalf("after %d orders, %v is used of satellite %d in hour %d, or in total; want %v", serial, got, satellite, hour, want)
					}
					if got, want := quick.Claimed(1, satellite, hour), slow.Claimed(1, satellite, hour); !slices.Equal(got, want) {
						t.Fatalf("after %d orders, %v are claimed of satellite %d; want %v", serial, got, satellite, want)
					}
				}
			}
			for chunk, taken := 0, 0; taken < 75_000; chunk++ { // enough for deltas to be folded
				claims := make([]*msg.Claim, sizes[chunk%len(sizes)])
				for i := range claims {
					claims[i] = next()
				}
				for few := range slices.Chunk(claims, 16) {
					slow.take(t, few)
				}
				if quick.take(t, claims); random.IntN(3) == 0 {
					quick.Warm(1)
				}
				if taken += len(claims); random.IntN(len(claims)+2000) > 1990 {
					quick.restart()
				}
				if random.IntN(3) == 0 {
					compare(7 + 256*random.IntN(3))
				}
			}
			for _, satellite := range []int{7, 263, 519} {
				compare(satellite)
				q := mirror.Query{Satellite: &satellite, Limit: 1000}
				if got, want := (&rig{Mirror: quick.Mirror}).all(q), (&rig{Mirror: slow.Mirror}).all(q); !slices.Equal(got, want) || len(want) == 0 {
					t.Errorf("satellite %d has %d claims, and want %d, or they differ", satellite, len(got), len(want))
				}
			}
			records := 0
			for range quick.saved.Scan([]byte("m\x00\x01i"), []byte("m\x00\x01j")) {
				records++
			}
			if records > 600 {
				t.Errorf("two hours have %d records", records)
			}
			quick.Retain(100*hourS, hourS)
			for key := range quick.saved.Scan([]byte("m\x00\x01a"), []byte("m\x00\x01z")) {
				t.Fatalf("all is forgotten, but %q is left", key)
			}
		})
	}
}
