package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

const (
	// defaultPartnerLimitBytes is some forty times what a nation fills in a month at the
	// reference load.
	defaultPartnerLimitBytes = 8 << 30
	// checkDiskEveryBytes is how much of a partner's log is taken between two looks at the disk.
	checkDiskEveryBytes = 1 << 20
	// retryFullAfter keeps a follower from fetching the same chunk over and over.
	retryFullAfter = 5 * time.Second

	// A partner's authority log goes through our Raft and onto our disks, so it has a rate limit. The
	// rate is hundreds of times what timetables take, and the burst allows for catching up or a vote's
	// inventory. The seconds are the mission clock's, since that says for how long the log is kept.
	authorityBytesS     = 128 << 10
	authorityBurstBytes = 64 << 20
	// A checkpoint of its claims is small, but costs the mirror much, so it counts against that limit
	// too.
	checkpointBytes = 128 << 10
)

var errNoRoom = errors.New("its claims and deeds have filled their room in the mirror, and no more are taken")

// limitAuthority holds a chunk of a partner's authority log back until the rate limit allows it.
func (f *Feed) limitAuthority(ctx context.Context, nation int, chunk *msg.Chunk) error {
	f.authorityLimiters[nation].SetLimit(rate.Limit(authorityBytesS * max(f.config.Speed(), 1)))
	if f.authorityLimiters[nation].AllowN(time.Now(), chunk.SizeVT()) {
		return nil
	}
	f.limitWarning.Do(func() {
		f.config.Log.Warn("a partner's authority log has outgrown its allowance, and is read slowly", "nation", f.charter.Get().Nations[nation].Name)
	})
	return f.authorityLimiters[nation].WaitN(ctx, chunk.SizeVT())
}

// checkDiskLimit refuses a partner's claims while those that we have take all of PartnerLimitBytes. No
// rule about a single claim would do: a nation can sign any number of orders that it then cancels. Only
// that partner's claims follower calls this.
func (f *Feed) checkDiskLimit(ctx context.Context, nation int, chunk *msg.Chunk) error {
	if f.uncheckedBytes[nation] += chunk.SizeVT(); f.uncheckedBytes[nation] < checkDiskEveryBytes {
		return nil
	}
	takenBytes, err := f.mirror.diskUsage(nation)
	if err != nil {
		return fmt.Errorf("measuring the mirror: %w", err)
	}
	full := takenBytes >= f.config.PartnerLimitBytes
	f.state(chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}).setFull(full)
	if !full {
		f.uncheckedBytes[nation] = 0
		return nil
	}
	f.report(nation, errNoRoom, nil)
	clock.Pause(ctx, retryFullAfter)
	return errNoRoom
}
