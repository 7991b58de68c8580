package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	// heartbeat lets a client tell a quiet nation from a dead replica.
	heartbeat = 500 * time.Millisecond
	// missedAtOnce bounds the orders that a stream reads in one go, as it catches up.
	missedAtOnce = 2000
)

func (s *server) mountWatch(r *router) {
	r.serveRaw(route{pattern: "GET /v1/watch", id: "watch", role: client.Read, gate: s.watchGate, tag: "orders",
		summary: "Follow orders as they change", details: "The stream ends rather than skip a change. With Last-Event-ID it starts with the orders that have changed since, as they stand, at any replica."},
		rawOperation{
			parameters: []*huma.Param{
				{Name: "id", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Only this order, starting with how it stands"},
				{Name: "satellite", In: "query", Schema: &huma.Schema{Type: huma.TypeInteger}},
				{Name: client.LastEventHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Go on after this event, which is at most a mission day old"},
			},
			answers: map[int]rawResponse{http.StatusOK: {meaning: "Server-sent events called order", contentType: "text/event-stream", body: client.Order{}}},
		}, s.watch)
}

type watchFilter struct {
	id        string
	satellite optionalIndex
}

func (f watchFilter) matches(o *ledger.Order) bool {
	return (f.id == "" || f.id == o.Request.Id) && f.satellite.matches(int(o.Satellite))
}

func (s *server) parseWatchFilter(query url.Values) (f watchFilter, _ *problem) {
	for name, values := range query {
		switch name {
		case "id":
			f.id = values[0]
		case "satellite":
			index, err := strconv.Atoi(values[0])
			if err != nil {
				return f, invalid.about(name, "give a whole number")
			}
			f.satellite = optionalIndex{index, true}
		default:
			return f, invalid.say("there is no parameter %.40q; give id or satellite", name)
		}
	}
	return f, f.satellite.check("satellite", len(s.charter().Satellites))
}

func (s *server) watch(w http.ResponseWriter, r *http.Request) {
	filter, wrong := s.parseWatchFilter(r.URL.Query())
	next, wrongID := parseEventID(r.Header.Get(client.LastEventHeader))
	if wrong := cmp.Or(wrong, wrongID); wrong != nil {
		writeProblem(w, wrong)
		return
	}
	live := s.node.Watch(r.Context()) // before the reads, so that nothing falls between
	watcher := &watcher{server: s, out: deadlineWriter{w}, filter: filter, next: next}
	for started, more := false, true; more; started = true {
		missed, upTo, rest, err := watcher.readMissed(r.Context())
		if err != nil {
			if !started {
				writeProblem(w, toProblem(err))
			}
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("Cache-Control", "no-store")
		for _, change := range missed {
			watcher.send(change)
		}
		if watcher.next, more = upTo, rest; !watcher.flush(true) {
			return
		}
	}
	watcher.follow(r.Context(), live)
}

// An event's id is the place from which to go on after it.
func parseEventID(id string) (next ledger.ChangePosition, _ *problem) {
	var index uint64
	if (PageQuery{Cursor: id}).readCursor(&next.Batch, &index) != nil || id != "" && next.Batch == 0 {
		return next, invalid.about(client.LastEventHeader, "give the id of an event, unchanged")
	}
	next.Index = int(index)
	return next, nil
}

// A watcher is one stream.
type watcher struct {
	*server
	out    deadlineWriter
	filter watchFilter
	next   ledger.ChangePosition // of the first change that is not dealt with; zero until that is known
}

type watchEvent struct {
	next  ledger.ChangePosition
	order *ledger.Order
}

// readMissed returns some of the orders that have changed since w.next, each once and as it stands now.
// A stream of one order needs no more than that order, whatever it has missed.
func (w *watcher) readMissed(ctx context.Context) (missed []watchEvent, upTo ledger.ChangePosition, more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	err = w.browse(ctx, func(archive ledger.Archive) error {
		upTo = archive.NextChange()
		if w.filter.id != "" {
			order, err := w.findOrder(archive, w.filter.id)
			missed = []watchEvent{{upTo, order}}
			return err
		} else if w.next.Batch == 0 {
			return nil
		}
		changes, err := archive.Changes(w.next)
		if err != nil {
			return gone.about(client.LastEventHeader, "%v; watch without it, and list the orders", err)
		}
		seen := map[uint64]bool{}
		for at, serial := range changes {
			if more = len(seen) == missedAtOnce; more {
				upTo = at
				break
			}
			if !seen[serial] {
				seen[serial], at.Index = true, at.Index+1
				missed = append(missed, watchEvent{at, archive.Order(serial)})
			}
		}
		return nil
	})
	return missed, upTo, more, err
}

func (w *watcher) follow(ctx context.Context, live <-chan node.Changes) {
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	for open := true; open; {
		var changes node.Changes
		select {
		case changes, open = <-live:
			open = open && w.checkNotRevoked(ctx) == nil
		case <-beat.C:
			// A replica that has lost touch would show a nation in which nothing happens.
			open = w.checkNotRevoked(ctx) == nil && w.node.Replica().Status().Ready
		}
		for i, o := range changes.Orders {
			if open && !(ledger.ChangePosition{Batch: changes.Batch, Index: i}).Before(w.next) {
				w.send(watchEvent{ledger.ChangePosition{Batch: changes.Batch, Index: i + 1}, o})
			}
		}
		// Move past the end of the batch. The ledger forgets a batch after a day, so an event id inside
		// it would expire even if nothing had changed since.
		if open && changes.Orders != nil && changes.Batch == w.next.Batch {
			w.next = ledger.ChangePosition{Batch: changes.Batch + 1}
		}
		open = open && w.flush(changes.Orders == nil)
	}
}

func (w *watcher) send(c watchEvent) {
	if w.next = c.next; c.order != nil && w.filter.matches(c.order) { // it is nil once it is past retention
		data, _ := json.Marshal(viewOrderWithHistory(w.charter(), w.node.Sky(), c.order, w.nation, w.node.Now()), leniently)
		fmt.Fprintf(w.out, "id: %s\nevent: order\ndata: %s\n\n", w.eventID(), data)
	}
}

// flush reports whether the reader is still there. A heartbeat has an id too, so that a reader
// can go on from it though it has had no event.
func (w *watcher) flush(beat bool) bool {
	if beat {
		fmt.Fprintf(w.out, ": alive\nid: %s\n\n", w.eventID())
	}
	return http.NewResponseController(w.out.ResponseWriter).Flush() == nil
}

func (w *watcher) eventID() string { return cursorAt(w.next.Batch, uint64(w.next.Index)) }
