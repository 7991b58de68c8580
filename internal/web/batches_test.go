package web

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

func TestABatchThatIsWrongSaysWhyAndSavesNothing(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 2}, 0)
	const good = `{"id":"a","satellite":0},`
	for orders, want := range map[string]string{
		``: "give 1 to 100",
		strings.Repeat(good, 100) + `{"id":"b","satellite":0}`:               "give 1 to 100",
		good + `{"id":"b","satellite":2}`:                                    "order 2 of the batch: satellite",
		good + `{"id":"a","satellite":1}`:                                    "a is named twice",
		good + `{"id":"b","satellite":1,"replaces":["a"]}`:                   "a is named twice",
		good + `{"id":"b","satellite":1,"replaces":["b"]}`:                   "an id of its own",
		good + `{"id":"b","satellite":1,"replaces":[""]}`:                    "replaces: give 1 to",
		good + `{"id":"b","satellite":1,"if_short":"queue"}`:                 "can't be queued",
		good + `{"id":"b","satellite":1,"attempt":1}`:                        "attempt: give every order",
		good + `{"id":"b","satellite":1,"priority":"high"}`:                  "give routine or urgent",
		good + `{"id":"b","satellite":1,"not_after":"2001-01-01T00:00:00Z"}`: "it has passed",
	} {
		for _, path := range []string{"/v1/batches", "/v1/dry-runs"} {
			if _, status, text := answerTo[client.Problem](t, d, "POST", path, `{"all_or_nothing":true,"orders":[`+orders+`]}`); status != 422 || !strings.Contains(text, want) {
				t.Errorf("%s: got %d %s, want %q", path, status, text, want)
			}
		}
	}
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", ""); len(page.Items) > 0 {
		t.Errorf("it saved %s", text)
	}
}

// The race detector watches the lanes that they all copy.
func TestDryRunsBesideRealOrdersChangeNothing(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 2}, 0, 0, 1, 2, 3, 4, 5)
	far := d.start.AddDate(0, 0, 2).Format(`"2006-01-02T15:04:05Z"`)
	answerTo[client.Order](t, d, "POST", "/v1/orders", `{"id":"far","satellite":0,"not_before":`+far+`}`)
	var desks sync.WaitGroup
	for range 3 {
		desks.Go(func() {
			for range 20 {
				got, _, text := answerTo[client.Results](t, d, "POST", "/v1/dry-runs", `{"orders":[{"id":"dry","satellite":0,"priority":"urgent","replaces":["far"]}]}`)
				if len(got.Results) != 1 || got.Results[0].Status != 201 || !got.Results[0].Order.DryRun {
					t.Errorf("got %s", text)
				}
			}
		})
	}
	for i := range 20 {
		answerTo[client.Order](t, d, "POST", "/v1/orders", fmt.Sprintf(`{"id":"real-%d","satellite":0,"priority":"urgent"}`, i))
	}
	desks.Wait()
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", ""); len(page.Items) != 21 || page.Items[0].ReplacedBy != "" || page.Items[0].Passed == nil {
		t.Errorf("the orders are %s", text)
	}
}
