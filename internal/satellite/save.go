package satellite

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/rules/onboard"
)

// The rules never wait for the disk, since a window that opened during a flush would be missed. Only reports wait.
// The rules' output is saved in order, one batch at a time, and all that comes during one commit shares the next.
//
// So a crash can lose the last two batches, of which no receipt has told. To the next boot that is an old disk, and
// the rules run nothing twice on one of those: each owner says how far an earlier boot can have got.

// mostUnsavedLines bounds what links can pile up behind a disk that hangs.
const mostUnsavedLines = 1 << 16

var errDiskFailed = errors.New("the satellite's disk has failed")

// A disk is a logbook.Logbook, which a test may slow down.
type disk interface {
	Commit(changes map[string][]byte, lines []byte) error
	Close() error
}

// A batch is output of the rules that is saved together.
type batch struct {
	save   onboard.Disk
	log    []onboard.Entry
	issued []uint64 // each owner's newest receipt, at the batch's end
	done   chan struct{}
	err    error // set before done is closed
}

func newBatch() *batch { return &batch{save: onboard.Disk{}, done: make(chan struct{})} }

// add takes all of an output but its reports, and dates its lines.
func (b *batch) add(out onboard.Output, wall time.Time) {
	maps.Copy(b.save, out.Save)
	for _, entry := range out.Log {
		entry.WallMs = wall.UnixMilli()
		b.log = append(b.log, entry)
	}
}

func (b *batch) commit(to disk) error {
	lines, err := logbook.Lines(b.log)
	if err != nil {
		return err
	}
	return to.Commit(b.save, lines)
}

func (b *batch) end(err error) {
	b.save, b.log, b.err = nil, nil, err
	close(b.done)
}

// An answer is the reports of some events, and the last batch that those rest on. It has no batch if the disk had failed.
type answer struct {
	reports []onboard.Report
	after   *batch
}

// await returns the reports once they may be sent.
func (a answer) await(ctx context.Context) ([]onboard.Report, error) {
	if a.after == nil {
		return nil, errDiskFailed
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-a.after.done:
	}
	if a.after.err != nil {
		return nil, a.after.err
	}
	return a.reports, nil
}

// saveSoon returns the batch with whose end all output so far is durable. It needs mu.
func (s *Satellite) saveSoon() *batch {
	if s.saving == nil {
		s.saving, s.unsaved = s.unsaved, newBatch()
		go s.save(s.saving, s.disk)
	} else if s.hasUnsaved() {
		return s.unsaved
	}
	return s.saving
}

func (s *Satellite) hasUnsaved() bool { return len(s.unsaved.save)+len(s.unsaved.log) > 0 }

// save commits a batch, and starts on the next. If that fails it drops the computer, whose memory
// now holds things that the disk may lack.
func (s *Satellite) save(b *batch, to disk) {
	err := b.commit(to)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saving = nil; err != nil {
		slog.Error("the satellite falls silent until its disk works", "satellite", s.config.Satellite, "error", errors.Join(err, to.Close()))
		b.end(errDiskFailed)
		s.unsaved.end(errDiskFailed)
		s.computer, s.unsaved = nil, newBatch()
		s.wake.Ring()
		return
	}
	s.saved = b
	if b.end(nil); s.hasUnsaved() {
		s.saveSoon()
	}
}

// backedUp reports whether so much waits for the disk that no more should be taken in.
func (s *Satellite) backedUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsaved.log) >= mostUnsavedLines
}

// shutDown saves what is left, and closes the disk.
func (s *Satellite) shutDown() error {
	s.mu.Lock()
	var last *batch
	if s.computer != nil {
		last = s.saveSoon()
	}
	s.computer = nil // for any link that is still winding down
	s.mu.Unlock()
	if last != nil {
		<-last.done
	}
	return s.disk.Close()
}
