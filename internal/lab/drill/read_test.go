package drill

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
)

// Between the lists of orders and of deeds, one order's cancellation takes effect, and the hour's loan goes back.
func TestTheReadingShowsNoOrderAsOpenThatEndedBeforeItsQuotaWasGiven(t *testing.T) {
	c := signedCharter(t, 2)
	var listed atomic.Bool
	order := func(id string) client.Order {
		o := client.Order{ID: id, State: client.Sealed, Satellite: new(0), DurationS: 1, Window: &client.Window{Start: c.Start, End: c.Start.Add(time.Second)}}
		if id == "cancelled" && listed.Load() {
			o.State = client.Cancelled
		}
		return o
	}
	serve := func(w http.ResponseWriter, r *http.Request) {
		var answer any = struct{}{}
		switch id, one := strings.CutPrefix(r.URL.Path, "/v1/orders/"); {
		case one:
			answer = order(id)
		case r.URL.Path == "/v1/orders":
			answer = client.Page[client.Order]{Items: []client.Order{order("cancelled"), order("open")}}
			listed.Store(true)
		case r.URL.Path == "/v1/deeds":
			answer = client.Page[client.Deed]{Items: []client.Deed{{Number: 1, Receiver: 1, Hour: c.Start}}}
		}
		_ = json.MarshalWrite(w, answer)
	}
	d := drillOfStandIns(t, c, serve, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("receiver") {
			serve(w, r)
		} else {
			_ = json.MarshalWrite(w, struct{}{})
		}
	})
	d.read(t.Context())
	if orders := d.record.Orders; len(orders) != 2 || orders[0].State != record.Cancelled || orders[1].State != record.Sealed {
		t.Errorf("the record has %+v", orders)
	}
}

// After the list, a nation works off one cancellation and one order that the drill had given up on.
func TestTheReadingFollowsRequestsThatGotNoAnswer(t *testing.T) {
	c := signedCharter(t, 2)
	order := func(id string, serial uint64, state client.State) client.Order {
		return client.Order{ID: id, Serial: serial, State: state, Satellite: new(0), DurationS: 1, Window: &client.Window{Start: c.Start, End: c.Start.Add(time.Second)}}
	}
	serve := func(w http.ResponseWriter, r *http.Request) {
		var answer any = struct{}{}
		switch {
		case r.URL.Path == "/v1/orders/withdrawn":
			answer = order("withdrawn", 1, client.Cancelled)
		case r.URL.Path == "/v1/orders" && r.URL.Query().Has("newest"):
			answer = client.Page[client.Order]{Items: []client.Order{order("late", 2, client.Accepted), order("withdrawn", 1, client.Cancelled)}}
		case r.URL.Path == "/v1/orders":
			answer = client.Page[client.Order]{Items: []client.Order{order("withdrawn", 1, client.Accepted)}}
		}
		_ = json.MarshalWrite(w, answer)
	}
	d := drillOfStandIns(t, c, serve, func(w http.ResponseWriter, _ *http.Request) { _ = json.MarshalWrite(w, struct{}{}) })
	d.record.Exchanges = []record.Exchange{{Verb: record.Cancel, ID: "withdrawn"}, {Verb: record.Submit, ID: "late"}}
	d.read(t.Context())
	d.readLateOrders(t.Context())
	if orders := d.record.Orders; len(orders) != 1 || orders[0].State != record.Cancelled {
		t.Errorf("the orders are %+v", orders)
	}
	if late := d.record.LateOrders; len(late) != 1 || late[0].ID != "late" {
		t.Errorf("the late orders are %+v", late)
	}
}
