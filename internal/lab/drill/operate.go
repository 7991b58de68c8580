package drill

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// operate does one machine's half of the changes, and returns the restarts that it made. By its own
// clock it restarts the processes that it runs, until ctx ends. And until following ends it reads the
// nations' charters as anyone may, and starts what they have added.
func (d *drill) operate(ctx, following context.Context, accord *launch.Accord, nextBinary string) (made []record.Change) {
	if len(d.steps) == 0 {
		return nil
	}
	go accord.FollowChanges(following, time.Second/2, func(news string) { d.say("%s", news) })
	var restarts sync.WaitGroup
	for _, s := range d.steps {
		if s.Do == workload.ReplaceKey && s.needsVote() {
			if err := accord.AddMandateKey(*s.Nation, s.spares[0].Key); err != nil {
				d.say("nation %d will lack its new key: %v", *s.Nation, err)
			}
		}
		if s.Do == workload.Recover {
			restarts.Go(func() {
				if err := d.destroyAndRestore(ctx, accord, s); err != nil {
					d.say("nation %d will not recover: %v", *s.Nation, err)
				}
			})
		}
		if !s.Restarts() {
			continue
		}
		restarts.Go(func() {
			// One that is added late is restarted late, and one on another machine never.
			target := s.target()
			if !d.sleepUntil(ctx, d.wall(s.At)) || !await(ctx, 24*time.Hour, retryEvery, func() bool { return accord.Runs(target) }) {
				return
			}
			noted := d.restart(ctx, accord, s, nextBinary)
			d.mu.Lock()
			defer d.mu.Unlock()
			made = append(made, noted)
		})
	}
	restarts.Wait()
	return made
}

func (s step) target() launch.Target {
	switch {
	case s.Station != nil:
		return launch.Station(*s.Station)
	case s.Satellite != nil:
		return launch.Satellite(*s.Satellite)
	}
	return launch.Replica(*s.Nation, *s.Replica)
}

func (d *drill) restart(ctx context.Context, accord *launch.Accord, s step, nextBinary string) record.Change {
	noted := changeDue(s.number, s.Step, d.run.Speed)
	noted.Sent = d.now()
	var err error
	switch s.Do {
	case workload.Restart:
		err = accord.Restart(ctx, s.target())
	case workload.Upgrade:
		err, noted.NextProgram = accord.Replace(ctx, s.target(), nextBinary), nextBinary != ""
	case workload.RollBack:
		err = accord.Replace(ctx, s.target(), "")
	}
	if err != nil {
		noted.Error = err.Error()
	} else {
		noted.Done = d.now()
	}
	return noted
}
