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
	"accord.example/boreal/internal/charter"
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
func TestAWatchShowsNothingOlderThanItsFirstState(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 2}, 0)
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
		order("second", share.EnergyJ, 0)
		order("third", 0, 0)
		cancel("third") // it is tried again, and lacks energy as at first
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
