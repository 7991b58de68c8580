package feed

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// Only a leader borrows by its mirror. Other replicas just show theirs, and have ten seconds for that. So the stream
// of our claims to such a reader rests: it sends one chunk for every few heartbeats, and each chunk says so.
//
// The source alone decides that, and its reader only waits longer for the next chunk. So neither need know who leads.

const (
	restFor = 4 * heartbeatEvery
	// A rest ends early once this much has gathered: of our own claims, or of the reader's that we have yet to confirm.
	// Either nation would otherwise throttle its desks in a burst, for want of confirmations.
	restChanges, restBytes = 500, 16 << 10
)

// restLease is how much longer than usual the chunk after this one may take.
func restLease(chunk *msg.Chunk) time.Duration {
	if chunk.Rests {
		return restFor - heartbeatEvery
	}
	return 0
}

// relayers are the readers that have lately passed a challenge on to us, and so relay our claims, perhaps to a leader.
type relayers struct{ challengedAt sync.Map }

func (r *relayers) note(reader wire.Identity) { r.challengedAt.Store(reader, time.Now()) }

func (r *relayers) has(reader wire.Identity) bool {
	at, ok := r.challengedAt.Load(reader)
	return ok && time.Since(at.(time.Time)) < staleAfter
}

func (f *Feed) mayRest(reader wire.Identity) bool {
	return f.config.Follows != nil && f.config.Follows(reader) && !f.relayers.has(reader)
}

// rest waits for the beat at which all resting streams send, so that they share a signature. It returns at an earlier one if the next chunk should not wait.
func (f *Feed) rest(ctx context.Context, reader wire.Identity) error {
	taken := &f.tracks[reader.Nation][msg.Log_CLAIMS].takenBytes
	due, changes, bytes := time.Now().Add(clock.UntilBeat(restFor, 0)), f.config.Changes(), taken.Load()
	for clock.Pause(ctx, clock.UntilBeat(heartbeatEvery, 0)) {
		gathered := f.config.Changes()-changes >= restChanges || taken.Load()-bytes >= restBytes
		if gathered || time.Until(due) < heartbeatEvery/2 || !f.mayRest(reader) || !f.config.Current() {
			break
		}
	}
	return ctx.Err()
}
