package web

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

// An opportunity that is under way is clipped to the present. Once the clock has moved, it must not
// sort after the cursor again.
func TestPagesOfOpportunitiesRepeatNothingWhileTheClockRuns(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 3}, 0)
	whole, _, _ := answerTo[client.Page[client.Opportunity]](t, d, "GET", "/v1/opportunities?lon=15&lat=80&limit=20", "")
	seen, cursor := map[string]int{}, ""
	for page := range 10 {
		found, status, text := answerTo[client.Page[client.Opportunity]](t, d, "GET", "/v1/opportunities?lon=15&lat=80&limit=2&cursor="+cursor, "")
		if status != 200 || found.Next == "" {
			t.Fatalf("page %d: %d %s", page, status, text)
		}
		for _, o := range found.Items {
			name := fmt.Sprintf("satellite %d until %s", o.Satellite, o.End.Format(time.TimeOnly))
			if first, ok := seen[name]; ok {
				t.Errorf("page %d repeats %s, from page %d", page, name, first)
			} else {
				seen[name] = page
			}
		}
		cursor = found.Next
		d.clock.Set(clock.Setting{Mission: d.start.Add(time.Duration(page+1) * 2 * time.Second), Wall: time.Now()})
		launchtest.Await(t, time.Minute, func(context.Context) error {
			if d.node.Now() < d.start.Unix()+int64(page+1)*2 {
				return errors.New("the clock has not moved")
			}
			return nil
		})
	}
	for _, o := range whole.Items {
		name := fmt.Sprintf("satellite %d until %s", o.Satellite, o.End.Format(time.TimeOnly))
		if _, ok := seen[name]; !ok && o.End.Unix() >= d.node.Now()+4 {
			t.Errorf("no page has %s", name)
		}
	}
}

// docs/api.md: "Unknown fields and parameters are errors".
func TestNoParameterIsSilentlyDropped(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0)
	const order = `{"id":"a","satellite":0,"duration_s":4}`
	if _, status, _ := answerTo[client.Order](t, d, "POST", "/v1/orders?if_short=queue", order); status != 422 && status != 400 {
		t.Errorf("an order with an unknown parameter got %d", status)
	}
	saved, _, _ := answerTo[client.Order](t, d, "POST", "/v1/orders", order)
	target := "/v1/orders?state=cancelled&state=queued,held,accepted,sealed,refused,expired"
	if page, status, _ := answerTo[client.Page[client.Order]](t, d, "GET", target, ""); status == 200 && len(page.Items) == 0 {
		t.Errorf("%s leaves out an order that is %s", target, saved.State)
	}
	for _, target := range []string{
		"/v1/orders?satellite=1&satellite=0", "/v1/orders?satellite=", "/v1/orders?state=", "/v1/orders?newest", "/v1/orders?satellite=1;limit=1",
		"/v1/orders?satellite=%zz", "/v1/orders?to=0001-01-01T00:00:00Z", "/v1/passes?to=0001-01-01T01:00:00.5%2B01:00",
		"/v1/satellites/0/quota?from=0001-01-01T00:00:00Z", "/v1/backup?since=1", "/v1/status?nation=1",
		"/stapi/orders?limit=1&limit=2", "/stapi/orders?status=accepted",
	} {
		if _, status, _ := answerTo[any](t, d, "GET", target, ""); status != 422 && status != 400 {
			t.Errorf("%s got %d", target, status)
		}
	}
}

// docs/stapi.md: "Any other filter gets 422". This one rules out nothing, though it names an imager.
func TestASTAPIFilterThatCanNeverMatchIsRefused(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0)
	for _, args := range []string{`{"property":"satellite"},"3"`, `{"property":"availability"},"Borrow"`} {
		body := `{"datetime":"../..","geometry":{"type":"Point","coordinates":[18.9,69.6]},"filter":{"op":"<>","args":[` + args + `]}}`
		if _, status, _ := answerTo[map[string]any](t, d, "POST", "/stapi/products/imaging/opportunities", body); status != 422 {
			t.Errorf("the filter <> %s got %d", args, status)
		}
	}
}

func TestTheAuditTrailOutlivesTheRetention(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0)
	answerTo[any](t, d, "PUT", "/v1/policy", `{"reserve_percent":0,"retention_s":86400}`)
	answerTo[any](t, d, "POST", "/v1/orders", `{"id":"a","satellite":0,"duration_s":4,"energy_j":2000000000}`)
	listed := func(context.Context) error {
		page, _, text := answerTo[client.Page[client.Act]](t, d, "GET", "/v1/audit", "")
		if !slices.ContainsFunc(page.Items, func(a client.Act) bool { return a.Action == "order" }) {
			return fmt.Errorf("the audit trail lacks the order: %s", text)
		}
		return nil
	}
	launchtest.Await(t, time.Minute, listed)
	d.clock.Set(clock.Setting{Mission: d.start, Wall: time.Now(), Speed: 10_000})
	launchtest.Await(t, 5*time.Minute, func(context.Context) error {
		if _, status, _ := answerTo[client.Order](t, d, "GET", "/v1/orders/a", ""); status != 404 {
			return errors.New("the order is still kept")
		}
		return nil
	})
	launchtest.Await(t, time.Minute, listed)
}
