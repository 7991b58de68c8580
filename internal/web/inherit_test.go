package web

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
)

func (d *loneNation) after(hours int) string {
	return d.start.Add(time.Duration(hours) * time.Hour).Format(`"2006-01-02T15:04:05Z"`)
}

func (d *loneNation) order(t *testing.T, body string) client.Order {
	t.Helper()
	order, _, text := answerTo[client.Order](t, d, "POST", "/v1/orders", body)
	if order.ID == "" {
		t.Fatalf("%s got %s", body, text)
	}
	return order
}

func TestAReplacementInheritsWhatItDoesNotName(t *testing.T) {
	d := startDesk(t)
	old := d.order(t, `{"id":"a","target":[20,75],"not_before":`+d.after(20)+`,"not_after":`+d.after(70)+`,"duration_s":3,"energy_j":900,"acknowledge":"in_turn",
		"priority":"urgent","note":"the dam","label":"flood","min_sun_deg":0,"max_off_nadir_deg":44,"prefer":"best_angle","max_borrowed_s":9,"if_short":"queue"}`)
	const change = `{"id":"b","replaces":["a"],"duration_s":6}`
	got, want := d.order(t, change), old.NextAttempt()
	want.ID, want.Replaces, want.Inherit, want.IfShort, want.DurationS, want.StorageMB = "b", []string{"a"}, new(false), client.Refuse, 6, 2*old.StorageMB
	if got.Window == nil || !reflect.DeepEqual(got.NextAttempt(), want) {
		t.Fatalf("got %+v,\nwant %+v", got, want)
	}
	spelledOut, _ := want.MarshalJSON()
	if d.order(t, change).Serial != got.Serial || d.order(t, string(spelledOut)).Serial != got.Serial {
		t.Error("a retry made another order")
	}
	for body, want := range map[string]string{
		`{"id":"b","replaces":["a"]}`:                                  "id_reused",
		`{"id":"c","replaces":["b"],"not_before":` + d.after(71) + `}`: "as in order b",
		`{"id":"c","replaces":["b"],"inherit":false}`:                  "give a satellite",
		`{"id":"c","replaces":["none"]}`:                               "there is no order",
	} {
		if _, status, text := answerTo[any](t, d, "POST", "/v1/orders", body); status != 422 || !strings.Contains(text, want) {
			t.Errorf("%s got %d %s", body, status, text)
		}
	}
	if o := d.order(t, `{"id":"c","replaces":["b"],"inherit":false,"satellite":1}`); o.Window == nil || o.Target != nil || o.Label != "" || o.DurationS != 4 {
		t.Errorf("without inheriting, it got %+v", o)
	}
}

func TestAReplacementInheritsFromItsOwnBatchAndNeverFromALaterOrder(t *testing.T) {
	d := startDesk(t)
	const early = `{"id":"early","replaces":["a"],"satellite":0}`
	refused := d.order(t, early)
	batch := fmt.Sprintf(`{"orders":[{"id":"a","satellite":1,"label":"ports","not_before":%s},{"id":"b","replaces":["a"],"note":"moved"}]}`, d.after(50))
	for range 2 {
		got, _, text := answerTo[client.Results](t, d, "POST", "/v1/batches", batch)
		if o := got.Results[1].Order; o == nil || o.Window == nil || o.Label != "ports" || o.Note != "moved" {
			t.Errorf("the batch got %s", text)
		}
	}
	if again := d.order(t, early); refused.Reason != "not_replaceable" || again.Serial != refused.Serial {
		t.Errorf("one that came too early got %+v, and then %+v", refused, again)
	}
}
