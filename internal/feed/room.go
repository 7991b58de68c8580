package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

const (
	// defaultRoomBytes is some forty times what a nation fills in a month at the
	// reference load.
	defaultRoomBytes = 8 << 30
	// weighEveryBytes is how much of a partner's log is taken between two looks at the disk.
	weighEveryBytes = 1 << 20
	// fullRest keeps a follower from fetching the same chunk over and over.
	fullRest = 5 * time.Second
)

var errNoRoom = errors.New("its claims have filled their room in the mirror, and no more are taken")

// checkRoom refuses a partner's claims while those that we have fill its room.
// No rule about a single claim would do: a nation can sign any number of orders
// that it then cancels. Only that partner's claims follower calls this.
func (f *Feed) checkRoom(ctx context.Context, nation int, chunk *msg.Chunk) error {
	if f.unweighedBytes[nation] += chunk.SizeVT(); f.unweighedBytes[nation] < weighEveryBytes {
		return nil
	}
	var takenBytes uint64
	for _, prefix := range f.mirror.Prefixes(nation) {
		bytes, err := f.db.EstimateDiskUsage(prefix, store.PrefixEnd(prefix))
		if err != nil {
			return fmt.Errorf("weighing the mirror: %w", err)
		}
		takenBytes += bytes
	}
	if takenBytes < f.config.RoomBytes {
		f.unweighedBytes[nation] = 0
		return nil
	}
	f.report(nation, errNoRoom, nil)
	_ = await(ctx, nil, fullRest)
	return errNoRoom
}
