package wire

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/spool"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// copyRoomBytes is how much of its nation's copy a station holds at least. A partner holds a quarter of that at least.
	copyRoomBytes = 1 << 30
	// MostPartnerBytes is the most that a partner holds, if its disk has room. That is twice what the reference load needs.
	MostPartnerBytes = 16 << 30
	// A keeper keeps every piece for the horizon and this long. It can't read the policy, so that is the default retention and a week.
	// A nation with a longer retention sends its ended orders again in time.
	stationKeeps = (30 + 7) * 24 * time.Hour
	// copyBytesS is how much one nation may have a keeper write and read in a second.
	copyBytesS = 8 << 20
	// keptBytes is when an answer to Kept is full.
	keptBytes = 256 << 10

	keepingPartners = 2
)

// Keepers returns who is sent a nation's copy: all its stations, and one replica each of the nations after it in the charter.
// Package keeperset says which of the stations count.
func Keepers(c *charter.Charter, nation int) (stations, partners []Identity) {
	for i, station := range c.Sites() {
		if station.Nation == nation {
			stations = append(stations, Identity{Role: Station, Nation: nation, Index: i})
		}
	}
	for step := 1; step <= min(keepingPartners, len(c.Nations)-1); step++ {
		partner := (nation + step) % len(c.Nations)
		partners = append(partners, Identity{Role: Replica, Nation: partner, Index: step % len(c.Nations[partner].Replicas)})
	}
	return stations, partners
}

// A KeeperClient is the part that a station and a partner have in common.
type KeeperClient interface {
	Keep(context.Context, *KeepRequest, ...grpc.CallOption) (*Newest, error)
	Kept(context.Context, *KeptRequest, ...grpc.CallOption) (*KeptPieces, error)
	KeptAll(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[KeptRequest, KeptBytes], error)
}

// NewKeeperClient returns the client for a connection to a keeper.
func NewKeeperClient(keeper Identity, conn grpc.ClientConnInterface) KeeperClient {
	if keeper.Role == Station {
		return NewStationClient(conn)
	}
	return NewPartnerClient(conn)
}

// A Keeper holds nations' copies for a station or a replica. It can neither read nor forge them.
type Keeper struct {
	endpoint  *Endpoint
	dir       string
	roomBytes int
	// Log, if set before the first call, holds the log of the one nation that a station keeps a copy for.
	Log LogShelf

	mu      sync.Mutex
	shelves map[int]*shelf // by nation

	streams sync.Map // by the caller's Identity, what ends its last stream
}

type shelf struct {
	limit      *rate.Limiter
	complaints rate.Sometimes
	mu         sync.Mutex
	dir        string
	spool      *spool.Spool // nil until it has been opened
	claim      *msg.Signed
}

// NewKeeper keeps copies under a process's data folder.
func NewKeeper(endpoint *Endpoint, dataDir string) *Keeper {
	return &Keeper{endpoint: endpoint, dir: filepath.Join(dataDir, "copies"), roomBytes: copyRoomBytes, shelves: map[int]*shelf{}}
}

// with lends the caller's shelf, once the caller may move some more bytes. A failure of the spool has the code DataLoss.
func (k *Keeper) with(ctx context.Context, costBytes int, use func(*shelf) error) (err error) {
	const callBytes = 8 << 10
	caller, ok := Caller(ctx)
	c, self := k.endpoint.Charter(), k.endpoint.Self()
	if !ok || caller.Role != Replica || !slices.Contains(slices.Concat(Keepers(c, caller.Nation)), self) {
		return status.Errorf(codes.PermissionDenied, "%v keeps no copy for %v", self, caller)
	}
	k.mu.Lock()
	if k.shelves[caller.Nation] == nil {
		k.shelves[caller.Nation] = &shelf{limit: rate.NewLimiter(copyBytesS, copyBytesS), complaints: rate.Sometimes{Interval: time.Minute}}
	}
	s := k.shelves[caller.Nation]
	k.mu.Unlock()
	if err := s.limit.WaitN(ctx, callBytes+costBytes); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spool == nil { // stations may share a data folder
		roomBytes, keep := k.roomBytes, stationKeeps+time.Duration(c.HorizonS)*time.Second
		if self.Role != Station {
			roomBytes /= 4
		}
		s.dir = filepath.Join(k.dir, fmt.Sprintf("nation-%d-at-%d", caller.Nation, self.Index))
		if err = s.loadClaim(); err == nil {
			s.spool, err = spool.Open(s.dir, roomBytes, keep)
		}
		if err == nil && self.Role != Station { // another nation must not fill its disk, and to refuse would lose the newest pieces, since nobody waits for it
			s.spool.Confine(MostPartnerBytes)
		}
	}
	if err == nil {
		err = use(s)
	}
	if err != nil {
		s.complaints.Do(func() {
			slog.Error("a nation's copy can't be kept or read here", "nation", caller.Nation, "error", err)
		})
		return status.Error(codes.DataLoss, err.Error())
	}
	return nil
}

// Close must come after the last call has returned.
func (k *Keeper) Close() (err error) {
	for _, s := range k.shelves {
		if s.spool != nil {
			err = errors.Join(err, s.spool.Close())
		}
	}
	return err
}
