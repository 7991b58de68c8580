package web

import (
	"cmp"
	"context"
	"errors"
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
		summary: "Follow orders as they change", details: "The stream ends rather than skip a change. Any replica can resume it."},
		shape{
			parameters: []*huma.Param{
				{Name: "id", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Only this order, starting with how it stands"},
				{Name: client.LastEventHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Start with the orders that have changed since this event, within the last mission day"},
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

func (f watchFilter) matches(o *ledger.Order) bool {
	return (f.id == "" || f.id == o.Request.Id) && (f.satellite.matches(int(o.Satellite)) || o.QueuedOn != nil && f.satellite.matches(int(*o.QueuedOn)))
}

func (s *server) parseWatchFilter(query url.Values) (f watchFilter, _ *problem) {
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
	return f, f.satellite.check("satellite", len(s.node.Edition().Satellites))
}

func (s *server) watch(w http.ResponseWriter, r *http.Request) {
	filter, wrong := s.parseWatchFilter(r.URL.Query())
	if wrong != nil {
		writeProblem(w, wrong)
		return
	}
	watch := &watch{server: s, watchFilter: filter}
	if id := r.Header.Get(client.LastEventHeader); id != "" && filter.id == "" {
		watch.resumes = true
		if fmt.Sscanf(id, "%d-%d", &watch.position.Revision, &watch.position.Changes); eventID(watch.position) != id || watch.position.Changes < 0 {
			writeProblem(w, invalid.about(client.LastEventHeader, "give the id of an event, as the stream had it"))
			return
		}
	}
	soon, cancel := context.WithTimeout(r.Context(), answerWithin)
	err := s.catchUp(soon)
	if cancel(); err == nil {
		err = watch.follow(r.Context(), w)
	}
	if !watch.opened {
		writeProblem(w, explain(err))
		return
	}
	for errors.Is(err, errMoreToReplay) {
		err = watch.follow(r.Context(), w)
	}
}

func eventID(p ledger.NewsPosition) string { return fmt.Sprintf("%d-%d", p.Revision, p.Changes) }

// replayPage bounds the orders that a watch holds while it catches up.
const replayPage = 2048

var errMoreToReplay = errors.New("there is more to replay")

// A watch is one stream.
type watch struct {
	*server
	watchFilter
	position        ledger.NewsPosition // up to which all has been sent
	resumes, opened bool
}

// follow sends a page of what the stream has missed. If that is all, it goes on with the changes as they come, until the stream must end.
func (s *watch) follow(ctx context.Context, w http.ResponseWriter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var missed []ledger.News
	var more bool
	var order *ledger.Order
	changes, err := s.node.Watch(ctx, s.data, func(archive ledger.Archive) (err error) {
		if s.resumes {
			missed, more, err = archive.NewsAfter(s.position, s.data, replayPage)
		} else {
			s.position, order = archive.EndOfNews(), archive.Find(s.id)
		}
		return err
	})
	if err = cmp.Or(err, s.stillLive(ctx)); err != nil {
		return err
	} else if s.id != "" && order == nil {
		return s.noSuch("order", s.id)
	}
	if !s.opened {
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("Cache-Control", "no-store")
		s.opened = true
		s.send(w, order)
	}
	for _, news := range missed {
		s.tell(w, news)
	}
	if s.beat(w); more {
		return cmp.Or(http.NewResponseController(w).Flush(), errMoreToReplay)
	}
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	for http.NewResponseController(w).Flush() == nil {
		select {
		case news, open := <-changes:
			if !open || s.stillLive(ctx) != nil {
				return nil
			}
			s.tell(w, news)
		case <-beat.C:
			// A replica that has lost touch would show a nation in which nothing happens.
			if s.stillLive(ctx) != nil || !s.node.Replica().Status().Ready {
				return nil
			}
			s.beat(w)
		}
	}
	return nil
}

func (s *watch) tell(w http.ResponseWriter, news ledger.News) {
	for i, o := range news.Orders {
		s.position = news.Position(i + 1)
		s.send(w, o)
	}
}

func (s *watch) send(w http.ResponseWriter, o *ledger.Order) {
	if o != nil && s.matches(o) {
		data, _ := json.Marshal(s.shown(o, viewOrderWithHistory(o, s.nation, s.node.Now())), leniently)
		fmt.Fprintf(stream{w}, "id: %s\nevent: order\ndata: %s\n\n", eventID(s.position), data)
	}
}

// beat has an id, so that a stream can be resumed even if it has had no event for long, or none at all.
func (s *watch) beat(w http.ResponseWriter) {
	fmt.Fprintf(stream{w}, ": alive\nid: %s\n\n", eventID(s.position))
}
