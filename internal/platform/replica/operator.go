package replica

// Founding and vouching each tell a replica to trust a disk on an operator's word. Neither is a setting, because a
// setting outlives the disk that it was meant for. Founding makes a disk. A word is given to a running replica, which
// keeps it only in memory, so no later start and no copy of the disk has it.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/clock"
)

const (
	wordFile      = diskFolder + ".word"
	replyFile     = diskFolder + ".reply" // empty if the word was taken, and otherwise why not
	wordLookEvery = 200 * time.Millisecond
)

// Found makes the first disk of a new group in dir, and refuses to replace one that holds anything. Other replicas with
// empty disks copy it. If the group exists already, this disk counts as a lost one.
func Found(dir string) error { return foundDisk(vfs.Default, dir) }

func foundDisk(files vfs.FS, dir string) error {
	lock, err := lockDir(files, dir)
	if err != nil {
		return fmt.Errorf("found a replica in %s: %w", dir, err)
	}
	defer lock.Close()
	if err := checkNoneSetAside(files, dir); err != nil {
		return err
	}
	if err := removeBlankDisk(files, dir); err != nil {
		return err
	}
	return createDisk(files, dir, slog.Default(), startAt(founding))
}

// removeBlankDisk removes the disk of a replica that was started before its group had begun, and fails for any other.
func removeBlankDisk(files vfs.FS, dir string) error {
	d := &disk{stores: newStores(files, files.PathJoin(dir, diskFolder), slog.Default())}
	if _, err := files.Stat(d.dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := d.openStores()
	if err == nil && d.log.last().index > founding.index {
		err = errors.New("its group has been founded")
	}
	d.closeStores()
	if err != nil {
		return fmt.Errorf("%s already holds a replica: %w", d.dir, err)
	}
	return files.RemoveAll(d.dir)
}

func startAt(start position) func(*pebble.DB) (position, error) {
	return func(db *pebble.DB) (position, error) { return start, db.Set(appliedKey, start.encode(), pebble.NoSync) }
}

// checkNoneSetAside keeps an operator from overlooking that a replica has replaced its disk by itself.
func checkNoneSetAside(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, asidePrefix) }); i >= 0 {
		return fmt.Errorf("the damaged disk %s was set aside, and may hold more than its replacement: if it doesn't, move it away",
			files.PathJoin(dir, names[i]))
	}
	return err
}

// Vouch gives the replica that runs in dir an operator's word that nothing saved is missing from its disk and those of
// the other replicas, which must all answer. It then goes on though most are empty. The word ends when the replica
// serves or stops. If it is wrong, saved data can be lost.
func Vouch(ctx context.Context, dir string) error { return giveWord(ctx, vfs.Default, dir) }

func giveWord(ctx context.Context, files vfs.FS, dir string) error {
	word, reply := files.PathJoin(dir, wordFile), files.PathJoin(dir, replyFile)
	if err := files.RemoveAll(reply); err != nil {
		return err
	}
	defer files.RemoveAll(reply)
	defer files.RemoveAll(word)
	for {
		if refusal, err := readFile(files, reply); err == nil && refusal == "" {
			return nil
		} else if err == nil {
			return errors.New(refusal)
		}
		// Each time, since a replica that is starting throws it away.
		if err := writeFile(files, word, ""); err != nil {
			return err
		}
		if !clock.Pause(ctx, wordLookEvery/4) {
			return fmt.Errorf("no replica in %s has taken the word: start it first (%w)", dir, ctx.Err())
		}
	}
}

func readFile(files vfs.FS, name string) (string, error) {
	file, err := files.Open(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	return string(text), err
}

// hearWords answers the words that are given while the replica runs. One that lay there before went as the disk opened.
func (l *loop) hearWords(ctx context.Context) {
	files, dir := l.config.FS, l.config.Dir
	word, reply := files.PathJoin(dir, wordFile), files.PathJoin(dir, replyFile)
	for clock.Pause(ctx, wordLookEvery) {
		if _, err := files.Stat(word); err != nil || files.Remove(word) != nil {
			continue
		}
		var refusal string
		if err := l.takeWord(ctx); err != nil {
			refusal = err.Error()
		}
		l.config.Log.Warn("an operator vouches for this disk", "taken", refusal == "", "refusal", refusal)
		if err := errors.Join(writeFile(files, reply+".new", refusal), files.Rename(reply+".new", reply)); err != nil {
			l.config.Log.Error("the operator couldn't be answered", "error", err)
		}
	}
}

func (l *loop) takeWord(ctx context.Context) error {
	if err := checkNoneSetAside(l.config.FS, l.config.Dir); err != nil {
		return err
	}
	if l.disk.log.last().index == 0 {
		return errors.New("this replica's disk is empty: vouch for the best one that is left")
	}
	answers, _ := l.poll(ctx)
	if silent := (only(l.config.Members) - 1) &^ only(l.config.Self) &^ answers.answered(); silent != 0 {
		return fmt.Errorf("replicas %v don't answer, and may hold more: start them, with empty disks if need be", silent.members())
	}
	_, err := ask(ctx, l.Replica, func() bool { l.vouched = !l.ready; return l.vouched })
	return err
}
