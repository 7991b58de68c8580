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
	"accord.example/boreal/internal/rules/ledger"
)

// heartbeat lets a client tell a quiet nation from a dead replica.
const heartbeat = 500 * time.Millisecond

func (s *server) mountWatch(r *router) {
	r.serveRaw(route{pattern: "GET /v1/watch", id: "watch", role: client.Read, gate: s.watchGate, tag: "orders",
		summary: "Follow orders as they change", details: "The stream ends rather than skip a change. Nothing is replayed."},
		shape{
			parameters: []*huma.Param{
				{Name: "id", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Only this order, starting with how it stands"},
				{Name: "satellite", In: "query", Schema: &huma.Schema{Type: huma.TypeInteger}},
				{Name: "data", In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean}, Description: "Send an ended order again whenever there is news of its data"},
			},
			answers: map[int]answer{http.StatusOK: {meaning: "Server-sent events called order", contentType: "text/event-stream", body: client.Order{}}},
		}, s.watch)
}

type watchFilter struct {
	id        string
	satellite pick
	data      bool
}

// matches takes the order that a watch of one id has last sent, if any. A former life's order under that id may be read late, and is no change of it.
func (f watchFilter) matches(o, followed *ledger.Order) bool {
	if followed != nil && f.id == o.Request.Id && o.YieldsTo(followed) {
		return false
	}
	return (f.id == "" || f.id == o.Request.Id) && (f.satellite.matches(o.ListedOn()) || o.QueuedOn != nil && f.satellite.matches(int(*o.QueuedOn)))
}

// A derivedState is the part of an order's view that can change while its record doesn't.
type derivedState struct {
	overdue, satelliteSilent bool
	data                     client.DataState
}

func (f watchFilter) derivedState(view client.Order) derivedState {
	state := derivedState{overdue: view.Overdue, satelliteSilent: view.SatelliteSilent}
	if f.data && view.Data != nil {
		state.data = view.Data.State
	}
	return state
}

func (s *server) parseWatchFilter(ctx context.Context, query url.Values) (f watchFilter, _ error) {
	for name, values := range query {
		switch name {
		case "id":
			f.id = values[0]
		case "data":
			var err error
			if f.data, err = strconv.ParseBool(values[0]); err != nil {
				return f, invalid.about(name, "give true or false")
			}
		case "satellite":
			index, err := strconv.Atoi(values[0])
			if err != nil {
				return f, invalid.about(name, "give a whole number")
			}
			f.satellite = pick{index, true}
		}
	}
	return f, s.onSureFleet(ctx, func() error {
		if wrong := f.satellite.check("satellite", len(s.node.Edition().Satellites)); wrong != nil {
			return wrong
		}
		return nil
	})
}

func (s *server) watch(w http.ResponseWriter, r *http.Request) {
	filter, err := s.parseWatchFilter(r.Context(), r.URL.Query())
	if err != nil {
		writeProblem(w, explain(err))
		return
	}
	orders, changes, err := s.watchFrom(r.Context(), filter)
	if err != nil {
		writeProblem(w, explain(err))
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	out := stream{w}
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	var followed *ledger.Order // the last that a watch of one order has sent
	var told derivedState
	view := func(o *ledger.Order) client.Order { return s.shown(o, viewOrderWithHistory(o, s.nation, s.node.Now())) }
	for open := true; open; {
		for _, o := range orders {
			if !filter.matches(o, followed) {
				continue
			}
			shown := view(o)
			if filter.id != "" {
				followed, told = o, filter.derivedState(shown)
			}
			data, _ := json.Marshal(shown, leniently)
			fmt.Fprintf(out, "event: order\ndata: %s\n\n", data)
		}
		if http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case orders, open = <-changes:
		case <-beat.C:
			if orders = nil; followed != nil && filter.derivedState(view(followed)) != told {
				orders = []*ledger.Order{followed}
			}
			fmt.Fprint(out, ": alive\n\n")
		}
		// A replica that has lost touch or fallen behind would show a nation in which nothing happens, and no token is revoked.
		open = open && s.node.CheckCurrent(r.Context()) == nil && s.stillLive(r.Context()) == nil
	}
}

// watchFrom returns what a stream starts with, and the changes since.
func (s *server) watchFrom(ctx context.Context, filter watchFilter) ([]*ledger.Order, <-chan []*ledger.Order, error) {
	soon, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := s.node.Barrier(soon); err != nil {
		return nil, nil, err
	}
	if err := s.awaitCopy(soon); err != nil {
		return nil, nil, err
	}
	watch := s.node.Watch
	if filter.data {
		watch = s.node.WatchData
	}
	order, changes, err := watch(ctx, filter.id)
	switch err = cmp.Or(err, s.stillLive(ctx)); {
	case err != nil || filter.id == "":
		return nil, changes, err
	case order == nil:
		return nil, nil, s.noSuchOrder(ctx, filter.id)
	}
	return []*ledger.Order{order}, changes, nil
}
