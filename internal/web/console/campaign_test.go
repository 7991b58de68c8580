package console_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// The leader dies as the order is sent, and the next one dies with scenes under way. Another desk is busy throughout.
func TestAnAreaIsCoveredThoughLeadersDie(t *testing.T) {
	b := openTab(t)
	accord := launchtest.Start(t, launch.Config{
		Speed: 600, SatellitesPerProcess: 36, Size: charter.Size{Nations: 2, Replicas: 3, Stations: 8, Satellites: 36, Physical: true},
	})
	desk := launchtest.Client(t, accord, 0)
	keepBusy(t, accord)
	leader, err := accord.LeaderOf(t.Context(), 0)
	check(t, err)
	b.do(t, chromedp.Navigate(accord.APIs(0)[(leader+1)%3]+"/console/#token="+accord.Token(0)))
	b.see(t, "h1", "Aldmark")

	b.press(t, "main", "2")
	b.see(t, "#draw", "")
	b.find(t, "Longyearbyen"+kb.Enter)
	b.see(t, "#launch:enabled", "Order 1 image")
	b.click(t, "#draw")
	for _, corner := range [][2]float64{{-150, -100}, {140, -130}, {160, 110}, {-120, 120}, {-150, -100}} {
		x, y := b.onMap(t, corner[0], corner[1])
		b.do(t, chromedp.MouseEvent("mouseMoved", x, y), chromedp.MouseClickXY(x, y))
	}
	b.fill(t, "[name=name]", "svalbard")
	b.see(t, ".preview", "km²")
	b.inspect(t)
	promised := b.eval(t, "launch.textContent")
	if greenAtTheMiddle(t, b) {
		t.Error("the map shows a scene as covered before any is ordered")
	}

	first, err := accord.Kill(t.Context(), launch.Replica(0, leader))
	check(t, err)
	b.click(t, "#launch")
	b.see(t, ".campaign .verdict", "Saved")
	check(t, first.Undo())

	launchtest.Await(t, patience, func(ctx context.Context) error {
		for replica, readiness := range accord.Readiness(ctx, 0) {
			if !readiness.Ready {
				return fmt.Errorf("replica %d: %s", replica, readiness.Waiting)
			}
		}
		return nil
	})
	second, err := accord.Kill(t.Context(), launch.Leader(0)) // it may be the one that serves the page
	check(t, err)
	meanwhile, err := desk.Campaign(t.Context(), "svalbard")
	check(t, err)
	if meanwhile.Coverage.Covered == meanwhile.Scenes {
		t.Fatal("it was all over before the second leader died")
	}
	check(t, second.Undo())

	b.see(t, ".campaign .verdict:not([data-state=active])", "")
	b.see(t, ".campaign .verdict", "Every scene has its satellite’s signed receipt")
	campaign, err := desk.Campaign(t.Context(), "svalbard")
	check(t, err)
	// The corners enclose 65,350 square pixels, and a search leaves the map at 500 m to a pixel.
	if promised != fmt.Sprintf("Order %d images", campaign.Scenes) || campaign.AreaKm2 < 15_500 || campaign.AreaKm2 > 17_200 {
		t.Errorf("%q gave %d scenes, over %v km²", promised, campaign.Scenes, campaign.AreaKm2)
	}
	b.see(t, ".campaign .figures .covered dd", fmt.Sprint(campaign.Scenes))
	ran, places := 0, map[client.Point]bool{}
	for order, err := range desk.AllOrders(t.Context(), client.OrderFilter{Campaign: "svalbard", States: []client.State{client.Executed}}) {
		check(t, err)
		ran, places[*order.Target] = ran+1, true
	}
	if ran != campaign.Scenes || len(places) != ran {
		t.Errorf("for %d scenes, %d orders ran, on %d places", campaign.Scenes, ran, len(places))
	}
	launchtest.Await(t, patience, func(context.Context) error {
		if !greenAtTheMiddle(t, b) {
			return errors.New("the map doesn't show the area as covered")
		}
		return nil
	})
	b.do(t, chromedp.MouseClickXY(b.onMap(t, 0, 0)))
	b.see(t, ".scene", "svalbard~")
	b.inspect(t)

	b.press(t, ".all header button", kb.Enter)
	for _, file := range []struct{ text, says string }{
		{`{"type": "Polygon", "coordinates": [[[0, "north"]]]}`, "has no GeoJSON polygon"},
		{`{"type": "Polygon", "coordinates": [[[0, 0], [5, 5], [5, 0], [0, 5], [0, 0]]]}`, "crosses itself"},
	} {
		path := filepath.Join(t.TempDir(), "area.geojson")
		check(t, os.WriteFile(path, []byte(file.text), 0o600))
		b.do(t, chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
		b.see(t, ".preview .wrong", file.says)
		b.see(t, "#launch:disabled", "")
	}

	// By keyboard alone: a repeating area across the antimeridian, which is then given up.
	b.press(t, ".all header button", kb.Enter)
	b.find(t, "71.2 N 180 E"+kb.Enter)
	b.see(t, ".composer", "71.20° N, 180.00°")
	b.press(t, "#draw", kb.Enter)
	for _, keys := range [][]string{{kb.ArrowUp}, {kb.ArrowDown, kb.ArrowDown, kb.ArrowLeft}, {kb.ArrowRight, kb.ArrowRight}} {
		b.do(t, chromedp.KeyEvent(strings.Join(keys, "")+kb.Enter))
	}
	b.press(t, "#finish", kb.Enter)
	b.fill(t, "[name=every_s]", "86400")
	b.see(t, ".preview", "in each of 3 rounds")
	b.see(t, ".preview", "Area1,8") // a triangle of 60 km by 60
	b.press(t, "#launch:enabled", kb.Enter)
	b.see(t, ".campaign .verdict", "Saved")
	b.fill(t, ".campaign [name=priority]", "5")
	b.see(t, ".all tr.chosen td:nth-child(5)", "5")
	b.click(t, "#cancel")
	b.see(t, ".campaign .verdict", "It orders nothing more")
	b.expect(t, "trouble", "")
}

// keepBusy sends the nation some fifty orders a second until the test ends. They are for a relay, and so leave the imagers to the campaign.
func keepBusy(t *testing.T, accord *launch.Accord) {
	desk := launchtest.Client(t, accord, 0)
	relay := slices.IndexFunc(accord.Charter.Satellites, func(s charter.Satellite) bool { return s.Kind != charter.Imaging })
	var sending sync.WaitGroup
	sending.Go(func() {
		for n, tick := 0, time.Tick(20*time.Millisecond); t.Context().Err() == nil; n++ {
			<-tick
			if _, err := desk.Submit(t.Context(), client.Request{ID: fmt.Sprint("busy-", n), Satellite: &relay, DurationS: 2}); err != nil && t.Context().Err() == nil {
				t.Errorf("the busy desk got no answer: %v", err)
			}
		}
	})
	t.Cleanup(sending.Wait)
}

// greenAtTheMiddle looks at the screen itself. It takes most of a patch, since a satellite or a name may be in the way.
func greenAtTheMiddle(t *testing.T, b tab) bool {
	shot, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	check(t, err)
	screen, err := png.Decode(bytes.NewReader(shot))
	check(t, err)
	x, y := b.onMap(t, -50, -50)
	green := 0
	for i := range 100 * 100 {
		if r, g, b, _ := screen.At(int(x)+i%100, int(y)+i/100).RGBA(); g > 0x7000 && g > r+0x2000 && g > b+0x1000 {
			green++
		}
	}
	return green > 5000
}
