package web_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// Each replica is killed in turn, while more is ordered than one page of a replay holds. So the watch resumes at one that has restarted.
func TestAWatchMissesNothingThroughTheDeathOfEveryReplica(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1}})}
	ctx, c := within(t, 3*time.Minute), launchtest.Client(t, a.Accord, 0)
	unseen := map[string]bool{}
	var first string
	orderThroughKills := func(position string) {
		if first != "" {
			return
		}
		first = position
		for replica := range 3 {
			var batch []client.Request
			for i := range 800 {
				r := small(fmt.Sprint(replica, "-", i), i%6)
				batch, unseen[r.ID] = append(batch, r), true
			}
			kill := must(a.Kill(ctx, launch.Replica(0, replica)))(t)
			must(c.SubmitBatch(ctx, batch))(t)
			must(0, kill.Undo())(t)
			back := must(client.New(client.Config{Endpoints: a.APIs(0)[replica : replica+1], Token: a.Token(0)}))(t)
			must(back.Order(ctx, batch[0].ID))(t)
			back.Close()
		}
	}
	for order, err := range c.Watch(ctx, client.WatchFilter{Reached: orderThroughKills}) {
		if delete(unseen, must(order, err)(t).ID); len(unseen) == 0 {
			break
		}
	}

	for order, err := range c.Watch(ctx, client.WatchFilter{After: first, Satellite: new(5)}) {
		if *must(order, err)(t).Satellite != 5 {
			t.Errorf("a watch of satellite 5 began with %+v", order)
		}
		break
	}
	for position, want := range map[string]func(error) bool{
		"0-999999999-0-0": func(err error) bool { return errors.Is(err, client.ErrWatchBroke) },
		"7":               func(err error) bool { return client.CodeOf(err) == client.CodeInvalid },
		"0-0-0--1":        func(err error) bool { return client.CodeOf(err) == client.CodeInvalid },
	} {
		for order, err := range c.Watch(ctx, client.WatchFilter{After: position}) {
			if !want(err) {
				t.Fatalf("a watch from %q gave %+v, %v", position, order, err)
			}
		}
	}
}
