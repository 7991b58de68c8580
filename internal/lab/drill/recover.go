package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
)

// restoreAfter is how long a destroyed nation stays dead. By then every machine has killed its replicas.
const restoreAfter = time.Second

func (s step) backupAt() float64 { return max(0, s.At-float64(s.BackupAge)) }

// destroyAndRestore is one machine's half of a recovery. The machine of the first replica keeps the backup.
func (d *drill) destroyAndRestore(ctx context.Context, accord *launch.Accord, s step) (err error) {
	recovery := launch.Recovery{Key: s.spares[0].Key}
	if s.BackupAge > 0 && accord.Runs(launch.Replica(*s.Nation, 0)) && d.sleepUntil(ctx, d.wall(s.backupAt())) {
		recovery.Backup = filepath.Join(accord.Dir(), fmt.Sprint("backup-", s.number))
		inTime, cancel := context.WithDeadline(ctx, d.began.Add(d.wall(s.At)))
		defer cancel()
		if err := retry(inTime, func(context.Context) error { return backUp(inTime, accord, *s.Nation, recovery.Backup) }); err != nil {
			return fmt.Errorf("it has no backup: %w", err)
		}
	}
	if !d.sleepUntil(ctx, d.wall(s.At)) {
		return nil
	}
	for replica := range d.workload.Header.Replicas {
		if target := launch.Replica(*s.Nation, replica); accord.Runs(target) {
			kill, failure := accord.Kill(ctx, target)
			if failure != nil {
				return failure
			}
			defer func() { err = errors.Join(err, kill.Undo()) }()
		}
	}
	d.sleepUntil(ctx, d.wall(s.At)+restoreAfter)
	return accord.Recover(ctx, *s.Nation, recovery)
}

func backUp(ctx context.Context, accord *launch.Accord, nation int, path string) error {
	desk, err := accord.Client(nation)
	if err != nil {
		return err
	}
	defer desk.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = desk.Backup(ctx, file)
	return errors.Join(err, file.Close())
}

// noteLoss records a nation's loss of its disks ahead of time, since the machines cause it by their clocks, however
// late the vote is.
func (d *drill) noteLoss(s step) {
	life := record.Life{Nation: *s.Nation, LostAt: d.wall(s.At) - clockSlack}
	if s.BackupAge > 0 {
		life.BackupAt = max(1, d.wall(s.backupAt())-clockSlack)
	}
	d.note(func(r *record.Record) { r.Lives = append(r.Lives, life) })
}

// grantNewLife has the partners vote once the restored ledger shows its key, and returns when it has begun again.
func (c runningStep) grantNewLife(ctx context.Context) error {
	update := func(edit func(*record.Life)) {
		c.note(func(r *record.Record) {
			edit(&r.Lives[slices.IndexFunc(r.Lives, func(life record.Life) bool { return life.Nation == *c.Nation && life.BegunBy == 0 })])
		})
	}
	if _, err := c.awaitLife(ctx, client.LifeAwaited, c.spares[0].Public()); err != nil {
		return err
	}
	update(func(life *record.Life) { life.Proposed = c.now() })
	if err := c.amend(ctx); err != nil {
		return err
	}
	begun, err := c.awaitLife(ctx, client.LifeBegun, nil)
	if err == nil {
		update(func(life *record.Life) {
			life.BegunBy, life.Mandate, life.FirstSerial = c.now(), begun.Mandate, begun.FirstSerial
		})
	}
	return err
}

func (c runningStep) awaitLife(ctx context.Context, state string, key []byte) (life client.Life, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		status, err := c.desks[*c.Nation].client.Status(ctx)
		if err != nil || status.Life == nil {
			return errors.Join(err, errors.New("the nation shows no new life"))
		}
		if life = *status.Life; !status.Ready || life.State != state || !bytes.Equal(life.Key, key) {
			return fmt.Errorf("the nation's life is %s, and it is ready: %v", life.State, status.Ready)
		}
		return nil
	})
	return life, err
}
