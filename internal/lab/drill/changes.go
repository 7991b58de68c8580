package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

// A change has two halves, as it has for real operators. The drill makes the calls to the API, here and in amend.go.
// Each machine starts and restarts its own processes, in operate.go. Both halves take new keys and addresses from the
// same spares, so they need not talk to each other.

// retryEvery is the pause between an operator's tries, and between looks at the outcome.
const retryEvery = 200 * time.Millisecond

// A step is one of the workload's changes.
type step struct {
	workload.Step
	number int
	spares []launch.Spare // for a nation, its charter key and then its replicas
}

func sparesFor(s workload.Step, h workload.Header) int {
	switch s.Do {
	case workload.AddStation, workload.ReplaceKey, workload.Recover, workload.AddSatellite:
		return 1
	case workload.AdmitNation:
		return 1 + h.Replicas
	}
	return 0
}

// stepsOf deals the spares out.
func stepsOf(w *workload.Workload, spares []launch.Spare) (steps []step) {
	for number, s := range w.Steps() {
		n := sparesFor(s, w.Header)
		steps, spares = append(steps, step{s, number, spares[:n]}), spares[n:]
	}
	return steps
}

// changeDue is the record of a change that has not begun.
func changeDue(number int, s workload.Step, speed float64) record.Change {
	return record.Change{
		Number: number, Do: s.Do, Due: time.Duration(s.At / speed * float64(time.Second)),
		Nation: s.Nation, Replica: s.Replica, Station: s.Station, Satellite: s.Satellite,
	}
}

// withNewcomers adds to a profile the addresses and token of each nation that is to be admitted, and the keys that
// replicas are to have.
func withNewcomers(profile client.Profile, steps []step) client.Profile {
	for _, s := range steps {
		switch {
		case s.Do == workload.AdmitNation:
			access := client.Access{Nation: *s.Nation, Token: s.spares[0].Token}
			for _, replica := range s.spares[1:] {
				access.Endpoints, access.Keys = append(access.Endpoints, replica.API), append(access.Keys, replica.Public())
			}
			profile.Nations = append(profile.Nations, access)
		case s.Do == workload.ReplaceKey && s.Replica != nil:
			profile.Nations[*s.Nation].Keys = append(profile.Nations[*s.Nation].Keys, s.spares[0].Public())
		}
	}
	return profile
}

// change makes the calls for every step, until all are done or ctx ends. One that is late holds up
// the later ones that may depend on it: those that need a vote, or else those of its own nation.
func (d *drill) change(ctx context.Context, changing *sync.WaitGroup) {
	const byVote = -1
	queues := map[int][]step{}
	for _, s := range d.steps {
		if s.Restarts() {
			continue
		}
		if s.Do == workload.Recover {
			d.noteLoss(s)
		}
		queue := byVote
		if !s.needsVote() {
			queue = *s.Nation
		}
		queues[queue] = append(queues[queue], s)
	}
	for _, queue := range queues {
		changing.Go(func() {
			for _, s := range queue {
				if d.sleepUntil(ctx, d.wall(s.At)) {
					d.carryOut(ctx, s)
				}
			}
		})
	}
}

func (s step) needsVote() bool {
	return s.Station == nil && s.Replica == nil && s.Do != workload.FinishUpgrade
}

// A runningStep is a step that is under way.
type runningStep struct {
	*drill
	step
}

func (c runningStep) update(edit func(*record.Change)) {
	c.note(func(r *record.Record) {
		edit(&r.Changes[slices.IndexFunc(r.Changes, func(noted record.Change) bool { return noted.Number == c.number })])
	})
}

func (c runningStep) heard(nation int) {
	c.update(func(noted *record.Change) {
		noted.Heard = append(noted.Heard, record.Hearing{Nation: nation, At: c.now()})
	})
}

func (d *drill) carryOut(ctx context.Context, s step) {
	const patience = 5 * time.Minute
	c, noted := runningStep{d, s}, changeDue(s.number, s.Step, d.run.Speed)
	noted.Sent = d.now()
	d.note(func(r *record.Record) { r.Changes = append(r.Changes, noted) })
	name, _ := json.Marshal(s.Change)
	d.say("change  %s", name)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var err error
	switch {
	case s.Do == workload.FinishUpgrade:
		err = c.finishUpgrade(ctx)
	case s.Do == workload.AppointPilot:
		err = c.appoint(ctx)
	case s.Do == workload.Recover:
		err = c.grantNewLife(ctx)
	case s.needsVote():
		err = c.amend(ctx)
	default:
		err = c.changeRoster(ctx)
	}
	if err != nil {
		c.update(func(noted *record.Change) { noted.Error = err.Error() })
		d.say("failed  %s: %v", name, err)
		return
	}
	c.update(func(noted *record.Change) { noted.Done = d.now() })
	d.say("done    %s", name)
}

// retry tries until there is no error, or ctx ends. It then returns the last error that the ending did not cause.
func retry(ctx context.Context, try func(context.Context) error) (last error) {
	for {
		trying, cancel := context.WithTimeout(ctx, 3*pollTimeout)
		err := try(trying)
		if cancel(); err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !clock.Pause(ctx, retryEvery) {
			return last
		}
	}
}

func (c runningStep) finishUpgrade(ctx context.Context) error {
	return retry(ctx, func(ctx context.Context) error {
		upgrade, err := c.desks[*c.Nation].client.FinishUpgrade(ctx)
		c.update(func(noted *record.Change) { noted.Rules = upgrade.Rules })
		return err
	})
}

// changeRoster returns once a process that is new, or has a new key, answers with it.
func (c runningStep) changeRoster(ctx context.Context) error {
	owner, unsure := c.desks[*c.Nation].client, false
	err := retry(ctx, func(ctx context.Context) (err error) {
		if !unsure {
			c.update(func(noted *record.Change) { noted.Sent = c.now() })
		}
		switch {
		case c.Do == workload.AddStation:
			s := c.NewStation(c.charter)
			_, err = owner.AddStation(ctx, client.NewStation{
				Name: s.Name, Position: client.Point{s.LonDeg, s.LatDeg}, MaskDeg: s.MaskDeg, Antennas: s.Antennas,
				Address: c.spares[0].Address, Key: c.spares[0].Public(),
			})
		case c.Do == workload.RetireStation:
			_, err = owner.RetireStation(ctx, *c.Station)
		case c.Station != nil:
			_, err = owner.ChangeStation(ctx, *c.Station, client.StationChange{Key: c.spares[0].Public()})
		default:
			_, err = owner.ChangeReplica(ctx, *c.Replica, client.ReplicaChange{Key: c.spares[0].Public(), Force: c.workload.Header.Replicas == 1})
		}
		unsure = unsure || client.CodeOf(err) != client.CodeConflict
		return err
	})
	if err != nil {
		return err
	}
	if c.heard(*c.Nation); c.Do == workload.RetireStation {
		return nil
	}
	return retry(ctx, func(ctx context.Context) error {
		hearings, err := owner.Hearings(ctx)
		if err != nil || slices.ContainsFunc(hearings, func(h client.Hearing) bool {
			return h.Nation == *c.Nation && (c.Station != nil && slices.Contains(h.Stations.Heard, *c.Station) || c.Replica != nil && slices.Contains(h.Replicas.Heard, *c.Replica))
		}) {
			return err
		}
		return errors.New("the process does not answer with its new key")
	})
}

// readEditions has each nation export its charter. The record keeps the edition that they come to together.
func (d *drill) readEditions(ctx context.Context, up []*desk) {
	d.each(up, "charter", func(k *desk) error {
		file, err := k.client.Charter(ctx, "")
		var own *charter.Charter
		if err == nil {
			own, err = launch.WithExport(d.charter, []byte(file.Text))
		}
		if err != nil {
			return err
		}
		d.note(func(r *record.Record) {
			r.Editions = append(r.Editions, record.EditionOf(k.nation, own))
			var merged *charter.Charter
			if merged, err = launch.WithExport(r.Charter, []byte(file.Text)); err == nil {
				r.Charter = merged
			}
		})
		if err != nil {
			return fmt.Errorf("it does not fit the others': %w", err)
		}
		return nil
	})
}

// dropUnadmitted takes out of a record what was sent to nations that were never admitted, so that the rest can be
// judged. The audit says that the change is missing.
func dropUnadmitted(r *record.Record) {
	members := len(r.Charter.Nations)
	r.Exchanges = slices.DeleteFunc(r.Exchanges, func(x record.Exchange) bool { return x.Nation >= members })
	r.Sightings = slices.DeleteFunc(r.Sightings, func(s record.Sighting) bool { return s.Observer >= members })
	r.Run.UnreadNations = slices.DeleteFunc(r.Run.UnreadNations, func(nation int) bool { return nation >= members })
	for i := range r.Pulses {
		r.Pulses[i].Claims, r.Pulses[i].AsksTo = r.Pulses[i].Claims[:members], r.Pulses[i].AsksTo[:members]
	}
}
