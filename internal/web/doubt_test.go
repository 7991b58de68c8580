package web_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// The client has also sent the gift to a replica that is paused. That one gives it when it wakes,
// if the quota is free by then.
func TestAGiftThatAPausedReplicaMayStillGiveIsNotReportedRefused(t *testing.T) {
	t.Parallel()
	a := launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2}})
	ctx := within(t, time.Minute)
	hour, energyJ := a.Charter.Start.Add(10*time.Hour).Truncate(time.Hour), a.Charter.Share(0, 0).EnergyJ
	blocker := client.Request{ID: "blocker", Satellite: new(0), NotBefore: hour, DurationS: 4, EnergyJ: energyJ}
	if order := must(launchtest.Client(t, a, 0).Submit(ctx, blocker))(t); order.Window == nil {
		t.Fatalf("got %+v", order)
	}
	leader := must(a.LeaderOf(ctx, 0))(t)
	apis, follower := a.APIs(0), (leader+1)%3
	c := must(client.New(client.Config{Endpoints: []string{apis[follower], apis[leader], apis[(leader+2)%3]}, Token: a.Token(0)}))(t)
	defer c.Close()
	must(a.Pause(ctx, launch.Replica(0, follower)))(t)
	_, err := c.Give(within(t, 3*time.Second), client.Gift{ID: "gift", Receiver: 1, Satellite: 0, Hour: hour, EnergyJ: energyJ})
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Status < 500 {
		t.Errorf("the gift was refused for good: %v", err)
	}
}

// A vote and the revocation of its token often share a commit.
func TestNo401ForAVoteThatWasCast(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 3, Replicas: 1}})}
	ctx, chief := within(t, time.Minute), launchtest.Client(t, a.Accord, 0)
	for i := range 60 {
		name := fmt.Sprint("voter", i)
		voter := a.only(t, 0, 0, must(chief.CreateToken(ctx, name, client.Administer))(t).Secret)
		var refused []string
		var mu sync.Mutex
		var votes sync.WaitGroup
		for k := range 8 {
			votes.Go(func() {
				reason := fmt.Sprint(name, "-", k)
				_, err := voter.Propose(ctx, client.Proposal{Kind: client.Revoke, Nation: 1, Reason: reason})
				if client.CodeOf(err) == client.CodeUnauthorized {
					mu.Lock()
					defer mu.Unlock()
					refused = append(refused, reason)
				}
			})
		}
		must(chief.Motions(ctx))(t) // a round trip's head start for the votes
		must(chief.RevokeToken(ctx, name))(t)
		votes.Wait()
		for _, m := range must(chief.Motions(ctx))(t) {
			if slices.Contains(refused, m.Reason) {
				t.Fatalf("the vote %s was answered 401, and is cast", m.Reason)
			}
		}
	}
}
