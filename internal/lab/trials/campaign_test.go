package trials

import (
	"context"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

func (tr trial) awaitCampaign(id string, limit time.Duration, reached func(client.Campaign) bool) (c client.Campaign) {
	tr.Helper()
	launchtest.Await(tr, limit, func(ctx context.Context) (err error) {
		c, err = tr.desks[0].Campaign(ctx, id)
		return unless(err == nil && reached(c), err, "campaign %s is %s, with %+v", id, c.State, c.Coverage)
	})
	return c
}

func TestACampaignCoversEverySceneOnceThroughACutAndLeadersDeaths(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, SatellitesPerProcess: 16, Size: charter.Size{Satellites: 16}})
	// This area lies across the antimeridian, and has a hole.
	request := client.CampaignRequest{ID: "ice", DurationS: 1, EnergyJ: 100, Geometry: client.Polygon(
		[]client.Point{{160, 79}, {200, 79}, {200, 85}, {160, 85}, {160, 79}}, []client.Point{{172, 81}, {188, 81}, {188, 83}, {172, 83}, {172, 81}},
	)}
	saved, err := tr.desks[0].StartCampaign(tr.ctx(), request)
	tr.must(err)
	stop := tr.load()
	midway := func(ordered int) {
		tr.Helper()
		c := tr.awaitCampaign("ice", patience, func(c client.Campaign) bool { return c.Scenes-c.Coverage.Pending >= ordered })
		tr.Logf("%+v", c.Coverage)
	}
	midway(1)
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	restart := tr.kill(launch.Leader(0))
	midway(saved.Scenes / 4)
	restart()
	tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	resume := tr.pause(launch.Leader(0))
	midway(saved.Scenes / 2)
	resume()
	heal()
	tr.kill(launch.AllReplicas(0))()
	if again, err := tr.desks[0].StartCampaign(tr.ctx(), request); err != nil || !again.Created.Equal(saved.Created) {
		t.Fatalf("a retry got %+v, %v", again, err)
	}
	stop()

	if c := tr.awaitCampaign("ice", 2*passPatience, func(c client.Campaign) bool { return c.State.Ended() }); c.State != client.CampaignComplete {
		t.Errorf("it is %s, with %+v", c.State, c.Coverage)
	}
	tr.judge()
	imaged := map[client.Point]int{}
	for satellite := range tr.accord.Charter.Satellites {
		for _, e := range tr.logged(satellite, onboard.Executed) {
			if e.Command.Target != nil {
				imaged[*e.Command.Target]++
			}
		}
	}
	scenes, err := tr.desks[0].Scenes(tr.ctx(), "ice", nil)
	tr.must(err)
	for _, scene := range scenes.Features {
		if p := scene.Properties; imaged[p.Center] != 1 || len(imaged) != saved.Scenes {
			t.Fatalf("of %d places in the satellites' logs, this was imaged %d times: %+v", len(imaged), imaged[p.Center], p)
		}
	}
}
