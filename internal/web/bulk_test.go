package web

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// load does what the console does with a file, and returns the results of the rows that had to be sent.
func (d *loneNation) load(t *testing.T, file client.OrderFile) []client.Result {
	t.Helper()
	body, _ := json.Marshal(file)
	checked, _, text := answerTo[client.CheckedFile](t, d, "POST", "/v1/order-files", string(body))
	if len(checked.Orders) == 0 {
		t.Fatalf("%s got %s", file.Text, text)
	}
	same, batch := map[int]bool{}, client.Batch{}
	for _, saved := range checked.Saved {
		same[saved.Row] = saved.Same
	}
	for row, order := range checked.Orders {
		if !same[row] {
			batch.Orders = append(batch.Orders, order)
		}
	}
	body, _ = json.Marshal(batch)
	got, _, _ := answerTo[client.Results](t, d, "POST", "/v1/batches", string(body))
	return got.Results
}

func TestASheetThatHasGrownOrdersOnlyItsNewRows(t *testing.T) {
	d := startDesk(t)
	for _, step := range []struct{ rows, label, ordered string }{
		{"0,a\n1,b", "ports", "ab"}, {"0,a\n1,b", "ports", ""}, {"1,c\n0,a\n1,b", "ports", "c"},
		{"1,b\n0,a\n0,a\n1,c", "ports", "a"}, {"1,b", "again", "b"},
	} {
		var ordered strings.Builder
		for _, result := range d.load(t, client.OrderFile{Text: "satellite,note\n" + step.rows, Defaults: &client.Request{Label: step.label}}) {
			ordered.WriteString(result.Order.Note)
		}
		if ordered.String() != step.ordered {
			t.Errorf("%q ordered %q, want %q", step.rows, &ordered, step.ordered)
		}
	}
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", ""); len(page.Items) != 5 {
		t.Errorf("the orders are %s", text)
	}
}

func TestAnExportLoadsAgainAsItIs(t *testing.T) {
	d := startDesk(t)
	far := `"acknowledge":"in_turn","not_before":` + d.after(30)
	for _, body := range []string{
		`{"id":"plain","satellite":1,"energy_j":0,"note":" =1+1, \"or\"\nso ","label":"'quoted"}`,
		`{"id":"place","target":[-20.123456789,80],"priority":"urgent","min_sun_deg":0,"max_off_nadir_deg":44.5,"prefer":"best_angle","max_borrowed_s":9,` + far + `}`,
		`{"id":"pass","target":[20,80],"satellite":0,"min_sun_deg":0,"if_short":"queue","duration_s":2,` + far + `}`,
		`{"id":"changed","replaces":["pass"],"duration_s":3}`,
	} {
		d.order(t, body)
	}
	answerTo[client.Results](t, d, "POST", "/v1/batches", `{"all_or_nothing":true,"orders":[{"id":"half","satellite":0,`+far+`}]}`)
	answerTo[client.Campaign](t, d, "POST", "/v1/campaigns", `{"id":"c","geometry":{"type":"Point","coordinates":[20,80]},"min_sun_deg":0,"not_before":`+d.after(30)+`,"not_after":`+d.after(60)+`}`)
	var orders []client.Order
	launchtest.Await(t, 30*time.Second, func(context.Context) error {
		page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", "")
		if orders = page.Items; len(orders) != 6 {
			return errors.New(text)
		}
		return nil
	})
	for _, format := range []string{"csv", "geojson"} {
		file := client.OrderFile{Text: ask(t.Context(), d.handler, "GET", "/v1/export?format="+format, "").Body.String()}
		if again := d.load(t, file); len(again) > 0 {
			t.Errorf("%s ordered %+v again", format, again[0])
		}
		elsewhere := startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 2}, 0, 0, 1, 2, 3, 4, 5).load(t, file)
		for i, o := range orders {
			want := o.NextAttempt()
			want.ID, want.Replaces, want.Inherit = strings.Replace(o.ID, "~", ".", 1), nil, nil
			if got := elsewhere[i].Order; got == nil || !reflect.DeepEqual(got.NextAttempt(), want) {
				t.Errorf("from %s, another nation made %+v of %+v", format, elsewhere[i], want)
			}
		}
	}
}
