package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// applyBatchBytes is how much of the log is applied before its callers are answered. If a backlog were applied in one go,
// all its callers would wake together and send their next proposals together. The machine and the callers would then
// run in turn instead of side by side.
const applyBatchBytes = 16 << 10

// An applyJob is committed entries, or else the folder of a state that replaces the present one.
type applyJob struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message // for Raft, once they are applied
	state     string
}

// An applyBatch is some entries on their way through the machine's three stages: prepare, decide and save.
type applyBatch struct {
	Step
	batch     *pebble.Batch
	ids       []entryID
	last      position
	responses []*raftpb.Message
}

// An applier drives the machine as a pipeline. While one batch is decided, a second goroutine saves the last and
// prepares the next. A batch that comes alone goes through its three stages on one goroutine.
type applier struct {
	*loop
	jobs []applyJob
}

func (l *loop) applyAll(ctx context.Context) {
	for a := (applier{loop: l}); ; {
		select {
		case <-l.applies.filled:
		case <-ctx.Done():
			return
		}
		if err := a.drain(ctx); err != nil {
			l.disk.fuse.Blow(err)
			return
		}
	}
}

func (a *applier) drain(ctx context.Context) error {
	for {
		if err := a.applyEntries(ctx); err != nil || len(a.jobs) == 0 || ctx.Err() != nil {
			return err
		}
		if state := a.jobs[0].state; state != "" {
			a.jobs = a.jobs[1:]
			if err := a.replaceState(state); err != nil {
				return err
			}
		}
	}
}

// hasEntries reports whether the next job is entries.
func (a *applier) hasEntries() bool {
	if len(a.jobs) == 0 {
		a.jobs = a.applies.take()
	}
	return len(a.jobs) > 0 && a.jobs[0].state == ""
}

// applyEntries returns when it has saved all the entries that it can get.
func (a *applier) applyEntries(ctx context.Context) error {
	var decided, prepared *applyBatch
	for decided != nil || prepared != nil || ctx.Err() == nil && a.hasEntries() {
		var next *applyBatch
		var err, sideErr error
		saveAndPrepare := func() {
			if sideErr = a.save(decided); sideErr == nil && ctx.Err() == nil && a.hasEntries() {
				next, sideErr = a.prepare()
			}
		}
		switch {
		case prepared == nil || prepared.Decide == nil:
			saveAndPrepare()
		case decided == nil && !a.hasEntries():
			err = prepared.Decide()
		default:
			var side sync.WaitGroup
			side.Go(saveAndPrepare)
			err = prepared.Decide()
			side.Wait()
		}
		if err = errors.Join(err, sideErr); err != nil {
			return fmt.Errorf("apply the log: %w", err)
		}
		decided, prepared = prepared, next
	}
	return nil
}

// prepare takes the next batch from the jobs.
func (a *applier) prepare() (_ *applyBatch, err error) {
	s := new(applyBatch)
	var proposals [][]byte
	for size := 0; size < applyBatchBytes && a.hasEntries(); {
		job := &a.jobs[0]
		entry := job.entries[0]
		s.last, size = position{entry.GetTerm(), entry.GetIndex()}, size+len(entry.Data)
		if len(entry.Data) >= len(entryID{}) { // a new leader's first entry is empty
			s.ids, proposals = append(s.ids, entryID(entry.Data)), append(proposals, entry.Data[len(entryID{}):])
		}
		if job.entries = job.entries[1:]; len(job.entries) == 0 {
			s.responses = append(s.responses, job.responses...)
			*job, a.jobs = applyJob{}, a.jobs[1:]
		}
	}
	state := a.disk.state
	state.batches++
	s.batch = state.db.NewIndexedBatch()
	if err := errors.Join(s.batch.Set(appliedKey, s.last.encode(), nil), storedisk.CountBatchAs(s.batch, 0, state.batches)); err != nil {
		return nil, err
	}
	s.Step, err = a.config.Machine.Prepare(s.batch, proposals)
	return s, err
}

// save finishes a batch, if there is one, and hands its results to the loop.
func (l *loop) save(s *applyBatch) error {
	if s == nil {
		return nil
	}
	defer s.batch.Close()
	results, err := s.Save()
	if err != nil {
		return fmt.Errorf("up to entry %d: %w", s.last.index, err)
	}
	if len(results) != len(s.ids) {
		return fmt.Errorf("the machine gave %d results for %d proposals", len(results), len(s.ids))
	}
	if err := l.disk.fuse.Err(); err != nil {
		return err // the machine may have taken a failed read for a missing key
	}
	l.finished.put(func() {
		l.resolveProposals(s.ids, results, s.last.term)
		for _, response := range s.responses {
			_ = l.node.Step(response) // only proposals can fail
		}
		l.applied, l.appliedAt = s.last, l.now
	})
	return nil
}

func (l *loop) replaceState(name string) error {
	if err := l.disk.replaceState(name); err != nil {
		return fmt.Errorf("load a snapshot: %w", err)
	}
	opened := l.disk.state.opened
	l.config.Log.Info("caught up from a snapshot", "index", opened.index)
	l.finished.put(func() {
		l.applied = opened
		l.abandonProposals()
	})
	return nil
}
