package trials

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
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

func TestACampaignCoversEverySceneOnceThoughLeadersDie(t *testing.T) {
	long(t)
	dir := t.TempDir()
	tr := start(t, launch.Config{Dir: dir, Speed: passSpeed, Size: charter.Size{Satellites: 4}})
	// This area lies across the antimeridian, and has a hole.
	request := client.CampaignRequest{ID: "ice", DurationS: 1, EnergyJ: 100, Note: "a secret", Geometry: client.Polygon(
		[]client.Point{{160, 79}, {-160, 79}, {-160, 85}, {160, 85}, {160, 79}}, []client.Point{{172, 81}, {-172, 81}, {-172, 83}, {172, 83}, {172, 81}},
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
	restart := tr.kill(launch.Leader(0))
	midway(saved.Scenes / 4)
	restart()
	tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	resume := tr.pause(launch.Leader(0))
	midway(saved.Scenes / 2)
	resume()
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

	tr.step("no partner or station has a target or the note on its disk", func(tr trial) {
		lon, own := binary.LittleEndian.AppendUint64(nil, math.Float64bits(scenes.Features[0].Properties.Center[0])), 0
		tr.must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			text, _ := os.ReadFile(path) // it may be a folder, or have gone
			switch path = strings.TrimPrefix(path, dir); {
			case !bytes.Contains(text, lon) && !bytes.Contains(text, []byte(request.Note)), strings.Contains(path, "satellite"):
			case strings.Contains(path, "nation-0-"):
				own++
			default:
				tr.Errorf("%s has", path)
			}
			return nil
		}))
		if own == 0 {
			tr.Error("nor has its own nation, so this can't tell")
		}
	})
}

// This one measures, so it wants the machine to itself. A desk sends 100 orders a second throughout, half of
// them for places on the campaign's latitudes. Its nation has a seventh of the fleet.
func TestALargeCampaignIsPreviewedQuicklyAndSlowsNoOtherOrder(t *testing.T) {
	long(t)
	tr := attend(t, launchtest.Start(t, launch.Config{
		Speed: 1, SatellitesPerProcess: 240, Size: charter.Size{Nations: 2, Shares: []int64{1, 6}, Stations: 20, Satellites: 240, Physical: true},
	}))
	request := client.CampaignRequest{ID: "large", Geometry: client.Polygon([]client.Point{{0, 30}, {21, 30}, {21, 45}, {0, 45}, {0, 30}})}
	sent := 0
	type tail struct{ p90, p99 time.Duration }
	measure := func(what string, meanwhile func()) tail {
		ctx, stop := context.WithCancel(tr.Context())
		go func() { defer stop(); meanwhile() }()
		var desks sync.WaitGroup
		waits, began := make(chan time.Duration, 100_000), time.Now()
		for pace := time.Tick(10 * time.Millisecond); ctx.Err() == nil; sent++ {
			due, r := <-pace, client.Request{ID: fmt.Sprint(sent), Satellite: new(sent / 2 % 240), DurationS: 2}
			if sent%2 == 1 {
				r.Satellite, r.Target = nil, &client.Point{float64(sent%360 - 180), 35 + float64(sent%7)}
			}
			desks.Go(func() {
				if _, err := tr.desks[0].Submit(tr.Context(), r); err != nil {
					tr.Error(err)
				}
				waits <- time.Since(due)
			})
		}
		desks.Wait()
		sorted := make([]time.Duration, len(waits))
		for i := range sorted {
			sorted[i] = <-waits
		}
		slices.Sort(sorted)
		p90, p99 := sorted[len(sorted)*9/10], sorted[len(sorted)*99/100]
		tr.Logf("%s, for %.1f s: p50 %v, p90 %v, p99 %v", what, time.Since(began).Seconds(), sorted[len(sorted)/2], p90, p99)
		return tail{p90, p99}
	}
	idle := func() { <-tr.within(20 * time.Second).Done() }
	measure("while timetables are published", idle)
	before := measure("alone", idle)
	measure("beside a preview every second", func() {
		var slowest time.Duration
		for i, pace := 0, time.Tick(time.Second); i < 15; i++ {
			began := <-pace
			if p, err := tr.desks[0].PreviewCampaign(tr.Context(), request); err != nil || p.Scenes < 2000 {
				tr.Errorf("%d scenes: %v", p.Scenes, err)
			}
			slowest = max(slowest, time.Since(began))
		}
		if tr.Log("the slowest preview took", slowest); slowest > time.Second {
			tr.Fail()
		}
	})
	during := measure("beside the campaign", func() {
		c, err := tr.desks[0].StartCampaign(tr.Context(), request)
		for pace, ctx := time.Tick(time.Second), tr.within(2*time.Minute); err == nil && c.Coverage.Pending > 0; <-pace {
			c, err = tr.desks[0].Campaign(ctx, c.ID)
		}
		if tr.Logf("%+v", c.Coverage); err != nil {
			tr.Error(err)
		}
	})
	hurried := measure("beside a second, due within twelve hours", func() {
		request.ID, request.NotAfter = "hurried", tr.now().Add(12*time.Hour)
		_, err := tr.desks[0].StartCampaign(tr.Context(), request)
		idle()
		c, _ := tr.desks[0].Campaign(tr.Context(), request.ID)
		if tr.Logf("%+v", c.Coverage); err != nil {
			tr.Error(err)
		}
	})
	_, err := tr.desks[0].CancelCampaign(tr.ctx(), "hurried")
	tr.must(err)
	after := measure("alone again", idle)
	if max(during.p90, hurried.p90) > max(before.p90, after.p90)*3/2 {
		t.Error("a campaign has added half to the wait")
	}
	// A short stall delays too few orders to move the p90. The p99 of so few varies fourfold by itself, up to this.
	const usualP99 = 21 * time.Millisecond
	if max(during.p99, hurried.p99) > 2*max(before.p99, after.p99, usualP99) {
		t.Error("a campaign has doubled the longest waits")
	}
}
