package web

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A heldUpRequest calls meanwhile as the handler sets the time limit for its first read.
type heldUpRequest struct {
	context.Context
	meanwhile func()
}

func (r heldUpRequest) Deadline() (time.Time, bool) {
	r.meanwhile()
	return r.Context.Deadline()
}

// A watcher keeps the states and reasons that a stream shows.
type watcher struct {
	*httptest.ResponseRecorder
	seen []string
	saw  func(client.Order)
}

func (*watcher) SetWriteDeadline(time.Time) error { return nil }

func (w *watcher) Write(event []byte) (int, error) {
	var order client.Order
	if _, data, ok := strings.Cut(string(event), "data: "); ok && json.Unmarshal([]byte(data), &order) == nil {
		w.seen = append(w.seen, strings.TrimSpace(fmt.Sprint(order.State, " ", order.Reason)))
		w.saw(order)
	}
	return len(event), nil
}

// A new reason is no step in a queued order's history, so its length says no more here than when it is full.
// The leader sets the reason when it next looks at the queue, and virtual time makes sure that it has.
func TestAWatchShowsNothingOlderThanItsFirstState(t *testing.T) {
	memnet.Test(t, watchAnOrderWhoseReasonChanges)
}

func watchAnOrderWhoseReasonChanges(t *testing.T) {
	leader, _ := startThree(t)
	d := &loneNation{node: leader.node, handler: leader.handler, start: leader.node.Charter().Start}
	post := func(path, body string) {
		if _, status, text := answerTo[client.Order](t, d, "POST", path, body); status >= 300 {
			t.Fatal(text)
		}
	}
	order := func(id string, energyJ, storageMB int64) {
		hour := d.start.Add(12 * time.Hour)
		post("/v1/orders", fmt.Sprintf(`{"id":%q,"satellite":0,"duration_s":4,"energy_j":%d,"storage_mb":%d,"not_before":%q,"not_after":%q,"acknowledge":"in_turn","if_short":"queue"}`,
			id, energyJ, storageMB, hour.Format(time.RFC3339), hour.Add(time.Hour).Format(time.RFC3339)))
	}
	cancel := func(id string) { post("/v1/orders/"+id+"/cancel", "") }
	share := d.node.Charter().Share(0, 0)
	order("first", share.EnergyJ, 0)
	order("watched", 1, share.StorageMB+1)
	answerTo[client.Order](t, d, "GET", "/v1/orders/watched", "") // so that the watch needs no read to be admitted

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	r := httptest.NewRequestWithContext(heldUpRequest{ctx, sync.OnceFunc(func() {
		cancel("first") // it now lacks only storage
		time.Sleep(2 * time.Second)
		order("second", share.EnergyJ, 0)
		order("third", 0, 0)
		cancel("third") // it is tried again, and lacks energy as at first
		time.Sleep(2 * time.Second)
	})}, "GET", "http://localhost/v1/watch?id=watched", nil)
	r.Header.Set("Authorization", "Bearer "+testToken)
	w := &watcher{ResponseRecorder: httptest.NewRecorder(), saw: func(o client.Order) {
		if o.State.Ended() {
			stop()
		} else {
			cancel("watched")
		}
	}}
	d.handler.ServeHTTP(w, r)
	if want := []string{"queued no_energy", "cancelled"}; !slices.Equal(w.seen, want) {
		t.Errorf("the watch saw %q, want %q", w.seen, want)
	}
}

// The order has two sightings, and room comes free only in the second.
func TestAWatchOfASatelliteFollowsAnOrderThatWasQueuedThere(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 4}, 0)
	hour, shareJ := d.start.Add(12*time.Hour).Unix(), d.node.Charter().Share(0, 0).EnergyJ
	do := func(command *ledger.Command) *ledger.Order {
		result, err := d.node.Do(t.Context(), command)
		if err != nil {
			t.Fatal(err)
		}
		return result.Order
	}
	submit := func(r *ledger.Request, sightings ...*ledger.Sighting) *ledger.Order {
		r.NotBefore, r.NotAfter, r.DurationS, r.EnergyJ, r.Acknowledge = hour, hour+600, 4, shareJ, ledger.Request_IN_TURN
		return do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r, Sightings: sightings}}})
	}
	answerTo[client.Order](t, d, "POST", "/v1/orders", `{"id":"ready","satellite":0,"duration_s":4,"acknowledge":"in_turn"}`)
	submit(&ledger.Request{Id: "first"})
	submit(&ledger.Request{Id: "second", Satellite: 1})
	seen := []*ledger.Sighting{{Start: hour, End: hour + 600}, {Satellite: 1, Start: hour, End: hour + 600}}
	if o := submit(&ledger.Request{Id: "watched", Target: &msg.Point{}, Queue: true}, seen...); o.State != msg.State_QUEUED || o.Satellite != 0 {
		t.Fatalf("the order is %s on satellite %d", o.State.Word(), o.Satellite)
	}

	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	r := httptest.NewRequestWithContext(ctx, "GET", "http://localhost/v1/watch?id=watched&satellite=0", nil)
	r.Header.Set("Authorization", "Bearer "+testToken)
	w := &watcher{ResponseRecorder: httptest.NewRecorder(), saw: func(o client.Order) {
		if o.State != client.Queued {
			stop()
		} else if _, status, text := answerTo[client.Order](t, d, "POST", "/v1/orders/second/cancel", ""); status >= 300 {
			t.Error(text)
		}
	}}
	if d.handler.ServeHTTP(w, r); len(w.seen) < 2 {
		o, _, _ := answerTo[client.Order](t, d, "GET", "/v1/orders/watched", "")
		t.Errorf("the watch saw only %q, and the order is %s %s", w.seen, o.State, o.Reason)
	}
}
