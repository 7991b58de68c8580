package web_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// BenchmarkABatchForPlaces times batches of 1,000 orders, among seven nations that are 80 ms apart. Run it with -benchtime 1x.
func BenchmarkABatchForPlaces(b *testing.B) {
	a := launchtest.Start(b, launch.Config{
		Speed: 1, SatellitesPerProcess: 240, Links: links.Conditions{RTT: 80 * time.Millisecond},
		Size: charter.Size{Nations: 7, Replicas: 1, Stations: 14, Satellites: 240, Physical: true},
	})
	orders := 0
	for nation, one := range []struct {
		name     string
		prefer   client.Prefer
		apartDeg float64
	}{
		{"one place", client.Earliest, 0}, {"many places", client.Earliest, 0.1},
		{"best of one place", client.BestAngle, 0}, {"best of many places", client.BestAngle, 0.1},
	} {
		desk := launchtest.Client(b, a, nation)
		launchtest.Await(b, time.Minute, func(ctx context.Context) error {
			_, err := desk.Submit(ctx, client.Request{ID: "first", Satellite: new(0), DurationS: 60})
			return err
		})
		b.Run(one.name, func(b *testing.B) {
			for b.Loop() {
				requests := make([]client.Request, 1000)
				for i := range requests {
					place := client.Point{-170 + 80*float64(nation) + one.apartDeg*float64(i), -35}
					orders++
					requests[i] = client.Request{ID: fmt.Sprint(orders), Target: &place, DurationS: 4, Acknowledge: client.InTurn}
					requests[i].Prefer = one.prefer
				}
				results, err := desk.SubmitBatch(b.Context(), requests)
				if err != nil {
					b.Fatal(err)
				}
				for _, r := range results {
					if r.Order == nil || r.Order.Window == nil {
						b.Fatalf("an order got %+v %+v", r.Order, r.Problem)
					}
				}
			}
		})
	}
}
