package replica

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// holdFor is how long a backup can be resumed after its last reading. Meanwhile the files of its state stay on the disk.
const holdFor = 2 * time.Minute

// ErrBackupGone means that a backup can't be resumed.
var ErrBackupGone = errors.New("this replica no longer holds that backup")

// A heldBackup is the last named backup, while nobody is reading it. A reading may have gone no further than a buffer.
type heldBackup struct {
	mu      sync.Mutex
	name    string
	still   *frozen // may be nil
	expiry  *time.Timer
	stopped bool
}

// ResumableBackup is Backup under a name that the caller draws. With an offset it writes the rest of the last such backup instead,
// or else nothing and returns ErrBackupGone.
func (r *Replica) ResumableBackup(ctx context.Context, name string, offset int64, w io.Writer) (err error) {
	var still *frozen
	if offset > 0 {
		if still = r.held.take(name); still == nil {
			return ErrBackupGone
		}
	} else if err := r.Barrier(ctx); err != nil {
		return err
	} else if still, err = r.disk.freeze(); err != nil {
		return err
	}
	defer r.held.put(name, still)
	return still.write(ctx, &skipper{w, offset})
}

func (h *heldBackup) take(name string) (still *frozen) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.name == name {
		still, h.still = h.still, nil
	}
	return still
}

func (h *heldBackup) put(name string, still *frozen) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.drop(); h.stopped {
		still.close()
		return
	}
	h.name, h.still, h.expiry = name, still, time.AfterFunc(holdFor, func() {
		if still := h.take(name); still != nil {
			still.close()
		}
	})
}

func (h *heldBackup) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.drop()
	h.stopped = true
}

// drop is for a caller that holds mu.
func (h *heldBackup) drop() {
	if h.expiry != nil {
		h.expiry.Stop()
	}
	if h.still != nil {
		h.still.close()
		h.still = nil
	}
}

// A skipper passes on all but the first bytes.
type skipper struct {
	to    io.Writer
	bytes int64
}

func (s *skipper) Write(p []byte) (int, error) {
	skipped := int(min(s.bytes, int64(len(p))))
	if s.bytes -= int64(skipped); skipped == len(p) {
		return skipped, nil
	}
	n, err := s.to.Write(p[skipped:])
	return skipped + n, err
}
