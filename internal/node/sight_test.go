package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestSightingsThatAreFoundInStepsAreThoseOfOneSearch(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{})
	if err != nil {
		t.Fatal(err)
	}
	sky, day := c.NewSky(), escrow.Run{Start: c.Start.Unix(), End: c.Start.Unix() + 24*escrow.HourS}
	for _, latDeg := range []float64{0, 65, 80, 90} {
		sight := control.Sight{Request: &ledger.Request{Target: &msg.Point{LonDeg: 15, LatDeg: latDeg}}, Within: day}
		var all []*ledger.Sighting
		for _, o := range sky.Opportunities(15, latDeg, day.Start, day.End, 1<<30) {
			all = append(all, control.SightingOf(o))
		}
		for sight.Limit = 64; sight.Limit < 3*len(all); sight.Limit *= 3 {
			same := func(a, b *ledger.Sighting) bool {
				return a.Satellite == b.Satellite && a.Start == b.Start && a.End == b.End
			}
			if found := sight.Find(c, sky).Sightings; !slices.EqualFunc(found, all[:min(len(all), sight.Limit)], same) {
				t.Errorf("at %v° it found %d, which are not the first of all %d", latDeg, len(found), len(all))
			}
		}
	}
}

func TestOrdersThatAreSavedAreAnsweredWithoutASearch(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	c.Nations[0].Replicas[0].Address = "127.0.0.1:1"
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := replica.Found(dir); err != nil {
		t.Fatal(err)
	}
	n, err := Open(Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Listen: "127.0.0.1:0",
		Clock: clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now()}), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = n.Run(t.Context()) })
	var batch []*ledger.Request
	for i := range 3 {
		batch = append(batch, &ledger.Request{Id: fmt.Sprint("o", i), Target: &msg.Point{LonDeg: 15, LatDeg: 70}, DurationS: 4})
	}
	send := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for {
			_, errs := n.SubmitAll(ctx, batch, "")
			if !slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
				return
			}
			if !clock.Pause(ctx, 20*time.Millisecond) {
				t.Fatal(errs)
			}
		}
	}
	send()
	for range searchersAtOnce {
		n.ration.searchers <- struct{}{}
	}
	send()
}

// Its one try could otherwise wait for the true time, and be refused for good for what a search by the wrong one had found.
func TestNoPlaceIsSearchedForByAClockThatNoSiblingHasConfirmed(t *testing.T) {
	t.Parallel()
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 2})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range c.Nations[0].Replicas {
		c.Nations[0].Replicas[i].Address = fmt.Sprint("127.0.0.1:", i+1) // nobody is there
	}
	n, err := Open(Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: t.TempDir(), Listen: "127.0.0.1:0",
		Clock: clock.Fixed(clock.Setting{Mission: c.Start.Add(24 * time.Hour), Wall: time.Now()}), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = n.Run(t.Context()) })
	request := &ledger.Request{Id: "a", Target: &msg.Point{LonDeg: 15, LatDeg: 70}, DurationS: 4}
	if _, err := n.prepare(t.Context(), request, false, nil); !errors.Is(err, ErrUnavailable) {
		t.Errorf("an order's search went by this machine's clock: %v", err)
	}
	if now := n.Now(); now > c.Start.Unix() {
		t.Errorf("orders would be called overdue as of %d s after the start", now-c.Start.Unix())
	}
}
