package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/client"
)

var harbour = client.Point{18.9, 69.6}

func (d *desk) steps(orders int) []step {
	var position string
	batch, sheet := min(orders, client.MaxBatch), d.sheet(orders)
	return slices.Concat([]step{
		{"watch, open", 1, func(ctx context.Context) (string, error) { return d.watch(ctx, &position, 0) }},
		d.command(1, sendSheet, sheet),
		{"watch, resume before the sheet", 1, func(ctx context.Context) (string, error) { return d.watch(ctx, &position, orders) }},
	}, d.reads(), d.changes(sheet), d.console(min(orders, 19_999)), d.orders(1, 20), d.orders(batch, 1), d.campaign(orders), []step{
		d.command(5, "order submit --satellite 17 --acknowledge in_turn", nil),
		d.command(5, "order submit --target 12.5,41.9 --priority urgent", nil),
		d.request("/stapi/products/imaging/orders", d.stapiRequest),
		d.command(1, "order cancel --label sheet --yes", nil),
		{"today's plan, and 5 s for the forecast", 1, func(ctx context.Context) (string, error) { return d.planToday(ctx, min(orders, 20_000)) }},
	})
}

// sheet spreads short orders over the fleet and the horizon.
func (d *desk) sheet(rows int) []byte {
	text := []byte("satellite,not_before,duration_s,note\n")
	for i := range rows {
		r := d.plain()
		text = fmt.Appendf(text, "%d,%s,%d,row %d.\n", *r.Satellite, r.NotBefore.Format(time.RFC3339), r.DurationS, i)
	}
	return text
}

// planToday books orders for the next hours, and counts the deeds that follow. The plan fits the nation's share, so it needs none.
func (d *desk) planToday(ctx context.Context, orders int) (string, error) {
	requests := make([]client.Request, orders)
	for i := range requests {
		requests[i] = d.plain()
		requests[i].NotBefore = d.now.Add(time.Duration(4+d.random.IntN(5)) * time.Hour)
		requests[i].NotAfter = requests[i].NotBefore.Add(3 * time.Hour)
	}
	var results []client.Result
	for some := range slices.Chunk(requests, client.MaxBatch) {
		more, err := d.SubmitBatch(ctx, some)
		if results = append(results, more...); err != nil {
			return "", err
		}
	}
	time.Sleep(5 * time.Second)
	deeds := 0
	for _, err := range d.AllDeeds(ctx, client.DeedFilter{}) {
		if deeds++; err != nil {
			return "", err
		}
	}
	return fmt.Sprint(tally(results), ", and ", deeds, " deeds in the Accord"), nil
}

func (d *desk) id() string { return fmt.Sprintf("%016x", d.random.Uint64()) }

func (d *desk) plain() client.Request {
	return client.Request{ID: d.id(), Satellite: new(d.random.IntN(d.satellites)), DurationS: 1, Acknowledge: client.InTurn,
		NotBefore: d.now.Add(time.Duration(4+d.random.IntN(60)) * time.Hour)}
}

func (d *desk) place() client.Point {
	return client.Point{d.random.Float64()*360 - 180, d.random.Float64()*130 - 55}
}

func (d *desk) image(of client.Point, prefer client.Prefer) client.Request {
	return client.Request{ID: d.id(), Target: &of, DurationS: 4, Acknowledge: client.InTurn, Image: client.Image{Prefer: prefer}}
}

func (d *desk) stapiRequest() any {
	return map[string]any{"datetime": "../..", "geometry": client.Place(d.place())}
}

func (d *desk) reads() (steps []step) {
	for _, path := range []string{
		"/v1/status", "/metrics", "/v1/satellites", "/v1/stations", "/v1/tracks", "/v1/passes", "/v1/orbits", "/v1/satellites/17/quota?hours=72",
		"/v1/orders?newest=true", "/v1/orders?satellite=17", "/v1/orders?state=queued", "/v1/orders?label=none",
		"/v1/orders?note=harbour", "/v1/orders?desk=none", "/v1/orders?box=18,69,20,70", "/v1/claims", "/v1/deeds", "/v1/loans",
		"/v1/audit", "/v1/mandates", "/v1/rosters", "/v1/upgrade", "/stapi/orders",
	} {
		steps = append(steps, d.request(path, nil))
	}
	steps = append(steps, d.request("/stapi/products/imaging/opportunities", d.stapiRequest))
	for _, words := range []string{
		"status", "quota --satellite 17", "passes", "deeds", "audit", "partners orders --nation 1", "order list", "order list --note 77.",
		"opportunities --target 18.9,69.6", "opportunities --target 18.9,69.6 --until 71h --prefer best_angle",
	} {
		steps = append(steps, d.command(3, words, nil))
	}
	return append(steps, d.command(1, "order export", nil), d.command(1, "order export --format geojson", nil), d.command(1, "backup -", nil))
}

// orders sends each kind of order, in batches of a size.
func (d *desk) orders(size, times int) []step {
	var granted []client.Request
	plain := func() client.Request { granted = append(granted, d.plain()); return granted[len(granted)-1] }
	change := func() client.Request {
		r := granted[0]
		granted, r.ID, r.Replaces = granted[1:], d.id(), []string{r.ID}
		return r
	}
	urgent := func() client.Request { r := d.plain(); r.Priority = client.Urgent; return r }
	loan := func() client.Request { r := d.plain(); r.DurationS = 40; return r }
	anywhere := func() client.Request { return d.image(d.place(), client.Earliest) }
	steepest := func() client.Request { return d.image(d.place(), client.BestAngle) }
	dryRun := func(ctx context.Context, all []client.Request) ([]client.Result, error) {
		return d.DryRun(ctx, client.Batch{Orders: all})
	}
	batch := func(name string, size int, next func() client.Request, send func(context.Context, []client.Request) ([]client.Result, error)) step {
		return step{fmt.Sprintf("%d × %s", size, name), times, func(ctx context.Context) (string, error) {
			requests := make([]client.Request, size)
			for i := range requests {
				requests[i] = next()
			}
			results, err := send(ctx, requests)
			return tally(results), err
		}}
	}
	return []step{
		batch("plain", size, plain, d.SubmitBatch),
		batch("plain, replacing those", size, change, d.SubmitBatch),
		batch("urgent", size, urgent, d.SubmitBatch),
		batch("dry run", size, d.plain, dryRun),
		batch("dry run, loans", size, loan, dryRun),
		batch("dry run, places", size, anywhere, dryRun),
		batch("dry run, places, best angle", size, steepest, dryRun),
		batch("all or nothing", min(size, client.MaxAllOrNothing), d.plain, d.SubmitAllOrNothing),
		batch("all or nothing, places", min(size, client.MaxAllOrNothing), anywhere, d.SubmitAllOrNothing),
		batch("places", size, anywhere, d.SubmitBatch),
		batch("places, best angle", size, steepest, d.SubmitBatch),
		batch("loans", size, loan, d.SubmitBatch),
		batch("one place", size, func() client.Request { return d.image(harbour, client.Earliest) }, d.SubmitBatch),
		batch("one place, best angle", size, func() client.Request { return d.image(harbour, client.BestAngle) }, d.SubmitBatch),
	}
}

func tally(results []client.Result) string {
	counts := map[string]int{}
	for _, r := range results {
		switch o := r.Order; {
		case o == nil:
			counts[r.Problem.Code]++
		case o.State == client.Refused:
			counts[o.Reason]++
		case o.Borrowed:
			counts["borrowed"]++
		default:
			counts[string(o.State)]++
		}
	}
	return fmt.Sprint(counts)
}

// campaign has about 100 scenes, or nearly the most that one may.
func (d *desk) campaign(orders int) []step {
	box := client.Box{West: 10, South: 45, East: 15, North: 48}
	if orders >= 10_000 {
		box = client.Box{West: 0, South: 30, East: 44, North: 60}
	}
	request := client.CampaignRequest{ID: d.id(), Geometry: box.Polygon()}
	describe := func(c client.Campaign, err error) (string, error) {
		return fmt.Sprintf("%s %+v", c.State, c.Coverage), err
	}
	scenes := d.request("/v1/campaigns/"+request.ID+"/scenes", nil)
	scenes.name = "campaign, scenes"
	return []step{
		d.command(3, "campaign preview --box "+box.String(), nil),
		{"campaign, start", 1, func(ctx context.Context) (string, error) { return describe(d.StartCampaign(ctx, request)) }},
		{"campaign, until 95% is planned", 1, func(ctx context.Context) (string, error) {
			return describe(d.await(ctx, request.ID, func(c client.Campaign) bool { return c.Coverage.Pending <= c.Scenes/20 }))
		}},
		scenes,
		d.request("/v1/campaigns", nil),
		{"campaign, cancel", 1, func(ctx context.Context) (string, error) { return describe(d.CancelCampaign(ctx, request.ID)) }},
	}
}

func (d *desk) await(ctx context.Context, id string, done func(client.Campaign) bool) (client.Campaign, error) {
	for {
		if c, err := d.Campaign(ctx, id); err != nil || done(c) {
			return c, err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// watch goes on from a position, until it has seen so many orders and reached another.
func (d *desk) watch(ctx context.Context, position *string, orders int) (string, error) {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	seen := 0
	for _, err := range d.Watch(watching, client.WatchFilter{After: *position, Reached: func(at string) {
		if *position = at; seen >= orders {
			stop()
		}
	}}) {
		if err == nil {
			seen++
		} else if watching.Err() == nil {
			return "", err
		}
	}
	return fmt.Sprint(seen, " orders"), ctx.Err()
}
