package launch

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A Snapshot is a copy of some processes' disks, each as a crash at one instant
// would have left it. It lasts until Discard or Stop.
type Snapshot struct{ dir string }

// Snapshot copies the target's disks for a later Rollback, pausing each process
// while it does. For a leader it copies every replica, since another may lead
// by then.
func (a *Accord) Snapshot(ctx context.Context, t Target) (*Snapshot, error) {
	if t.pick == theLeader {
		t.pick = everyReplica
	}
	targets, err := a.Resolve(ctx, t)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(a.folder.path(snapshotsDir), 0o700); err != nil {
		return nil, err
	}
	s := new(Snapshot)
	if s.dir, err = os.MkdirTemp(a.folder.path(snapshotsDir), ""); err != nil {
		return nil, err
	}
	for _, t := range targets {
		p := a.host(t)
		if err := p.change(func() error { return s.take(p) }); err != nil {
			return nil, errors.Join(err, s.Discard())
		}
	}
	return s, nil
}

// Discard frees the snapshot's room on disk.
func (s *Snapshot) Discard() error { return os.RemoveAll(s.dir) }

func (s *Snapshot) of(p *process) string { return filepath.Join(s.dir, filepath.Base(p.dataDir)) }

func (s *Snapshot) take(p *process) error {
	p.pauses++
	defer func() { p.pauses-- }()
	// A process that is down after a wipe has no folder, and that is its disk.
	if err := errors.Join(p.settle(), os.MkdirAll(p.dataDir, 0o700)); err != nil {
		return err
	}
	return copyDisk(s.of(p), p.dataDir)
}

func (s *Snapshot) restore(p *process) error {
	if _, err := os.Stat(s.of(p)); err != nil {
		return errors.New("the snapshot has no disk of this process")
	}
	if err := os.RemoveAll(p.dataDir); err != nil {
		return err
	}
	return copyDisk(p.dataDir, s.of(p))
}

func copyDisk(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, copied := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(copied, 0o700)
		case filepath.Ext(name) == ".sst" && os.Link(source, copied) == nil:
			// Pebble never changes a table that it has finished, and deletes an
			// unfinished one when it opens. Linking keeps the pause short.
			return nil
		}
		return copyFile(copied, source)
	})
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}
