package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/msg"
)

const (
	// leastRoomBytes is each of six partners' part of the disk that docs/deploy.md provides.
	leastRoomBytes = 20 << 30 / 5 / 6
	// weighEveryBytes is how much of a partner's log is taken between two looks at the disk.
	weighEveryBytes = 1 << 20
	// fullRest keeps a follower from fetching the same chunk over and over.
	fullRest = 5 * time.Second

	// A partner's authority log goes through our Raft and onto our disks, so it has
	// an allowance: some 600 deeds a second, and a store of 300,000 for catching up.
	authorityBytesS     = 128 << 10
	authorityStoreBytes = 64 << 20

	// Skipping to a checkpoint empties our copy of a log, which costs far more than its bytes. It takes a week away to need one.
	skipEvery, skipsAtOnce = 10 * time.Second, 8
)

var (
	errNoRoom        = errors.New("its claims have filled their room in the mirror, and no more are taken")
	errTooFast       = errors.New("its authority log grows faster than it is allowed to, and is read slowly")
	errSkipsTooOften = errors.New("it sends one checkpoint after another, and is read slowly")
)

// defaultRoomBytes shares a fifth of the disk among the partners. With seven nations on the least
// disk, that is three times what the claims of each fill in a month at the reference load. More
// nations don't make it less, since the ledger lets each give as many deeds as before.
func defaultRoomBytes(config Config) uint64 {
	disk, _ := vfs.Default.GetDiskUsage(config.Dir) // if it can't be measured, it is taken for the least
	return max(disk.TotalBytes/5/uint64(max(len(config.Charter.Nations)-1, 1)), leastRoomBytes)
}

// checkLedgersRoom refuses a partner's authority while what the ledger has of it fills its room.
func (f *Feed) checkLedgersRoom(ctx context.Context, nation int) error {
	if f.config.Room == nil {
		return nil
	}
	err := f.config.Room(nation, f.config.RoomBytes)
	if f.tracks[nation][msg.Log_AUTHORITY].setFull(err != nil); err != nil {
		f.report(nation, err, nil)
		clock.Pause(ctx, fullRest)
	}
	return err
}

// pace holds a chunk of a partner's authority log back until its allowance covers it.
func (f *Feed) pace(ctx context.Context, nation int, chunk *msg.Chunk) error {
	if f.paces[nation].AllowN(time.Now(), chunk.SizeVT()) {
		return nil
	}
	f.report(nation, errTooFast, nil)
	return f.paces[nation].WaitN(ctx, chunk.SizeVT())
}

// checkRoom refuses a partner's claims while those that we have fill its room.
// No rule about a single claim would do: a nation can sign any number of orders
// that it then cancels. Only that partner's claims follower calls this.
func (f *Feed) checkRoom(ctx context.Context, nation int, chunk *msg.Chunk) error {
	if f.unweighedBytes[nation] += chunk.SizeVT(); f.unweighedBytes[nation] < weighEveryBytes {
		return nil
	}
	takenBytes, err := f.keeper.weigh(nation)
	if err != nil {
		return fmt.Errorf("weighing the mirror: %w", err)
	}
	full := takenBytes >= f.config.RoomBytes
	f.tracks[nation][msg.Log_CLAIMS].setFull(full)
	if !full {
		f.unweighedBytes[nation] = 0
		return nil
	}
	f.report(nation, errNoRoom, nil)
	clock.Pause(ctx, fullRest)
	return errNoRoom
}
