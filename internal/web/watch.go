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
		summary: "Follow orders as they change", details: "The stream ends rather than skip a change. Any replica can resume it. " +
			"Each change is an order event, and a comment twice a second shows that the stream lives. A reader that falls behind is disconnected."},
		shape{
			parameters: []*huma.Param{
				{Name: "id", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Only this order, starting with how it stands"},
				{Name: client.LastEventHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Start with the orders that have changed since this event, within the last mission day, unless the nation has halted since"},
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
	watch, err := s.newWatch(r)
	if err != nil {
		writeProblem(w, explain(err))
		return
	}
	for err = errMoreToReplay; errors.Is(err, errMoreToReplay); {
		err = watch.follow(r.Context(), w)
	}
	if !watch.opened {
		writeProblem(w, explain(err))
	}
}

// An eventID says how far a stream has come. It names the life, since even the zero position means something else in the next.
type eventID struct {
	life uint32
	ledger.NewsPosition
}

const eventIDFormat = "%d-%d-%x-%d"

func (id eventID) String() string {
	return fmt.Sprintf(eventIDFormat, id.life, id.Revision, id.Nonce, id.Changes)
}

func parseEventID(text string) (id eventID, ok bool) {
	fmt.Sscanf(text, eventIDFormat, &id.life, &id.Revision, &id.Nonce, &id.Changes)
	return id, id.String() == text && id.Changes >= 0
}

// replayPage bounds the orders that a watch holds while it catches up.
const replayPage = 2048

var errMoreToReplay = errors.New("there is more to replay")

// A watch is one stream.
type watch struct {
	*server
	watchFilter
	sent            eventID // up to which all has been sent
	resumes, opened bool
	// halted says that the stream began in a halt. It then has no ids, since newer disks may take the place of these. A later halt ends the stream.
	halted   bool
	followed *ledger.Order // the last that a watch of one order has sent
	told     derivedState  // of that order
}

func (s *server) newWatch(r *http.Request) (*watch, error) {
	filter, err := s.parseWatchFilter(r.Context(), r.URL.Query())
	if err != nil {
		return nil, err
	}
	watch := &watch{server: s, watchFilter: filter}
	if last := r.Header.Get(client.LastEventHeader); last != "" && filter.id == "" {
		if watch.sent, watch.resumes = parseEventID(last); !watch.resumes {
			return nil, invalid.about(client.LastEventHeader, "give the id of an event, as the stream had it")
		}
	}
	soon, cancel := context.WithTimeout(r.Context(), answerWithin)
	defer cancel()
	if err := s.catchUp(soon); err != nil {
		return nil, err
	}
	return watch, s.awaitCopy(soon)
}

// follow sends a page of what the stream has missed. If that is all, it goes on with the changes as they come, until the stream must end.
func (s *watch) follow(ctx context.Context, w http.ResponseWriter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var missed []ledger.News
	var more bool
	var order *ledger.Order
	changes, err := s.node.Watch(ctx, s.data, func(archive ledger.Archive) (err error) {
		var life uint32
		if err := s.peek(func(l *ledger.Ledger) { life, s.halted = l.Life().Mandate, l.Halted() != "" }); err != nil {
			return err
		}
		switch {
		case !s.resumes:
			s.sent, order = eventID{life, archive.EndOfNews()}, archive.Find(s.id)
		case s.halted || life != s.sent.life:
			err = gone.say("the nation has halted since that event; watch afresh, and list the orders to catch up")
		default:
			missed, more, err = archive.NewsAfter(s.sent.NewsPosition, s.data, replayPage)
		}
		return err
	})
	if err = cmp.Or(s.stillLive(ctx), err); err != nil {
		return err
	} else if s.id != "" && order == nil {
		return s.noSuch(ctx, "order", s.id)
	}
	if !s.opened {
		streamAs(w, "text/event-stream")
		s.opened = true
		s.send(w, order)
	}
	for _, news := range missed {
		s.tell(w, news)
	}
	if s.beat(w); more {
		return cmp.Or(http.NewResponseController(w).Flush(), errMoreToReplay)
	}
	s.relay(ctx, w, changes)
	return nil
}

func (s *watch) relay(ctx context.Context, w http.ResponseWriter, changes <-chan ledger.News) {
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	for http.NewResponseController(w).Flush() == nil {
		news, open, quiet := ledger.News{}, true, false
		select {
		case news, open = <-changes:
		case <-beat.C:
			quiet = true
		}
		// A replica that has lost touch or fallen behind would show a nation in which nothing happens, and no token is revoked.
		if !open || s.node.CheckCurrent(ctx) != nil || s.stillLive(ctx) != nil {
			return
		}
		if s.tell(w, news); quiet {
			if s.followed != nil && s.derivedState(s.view(s.followed)) != s.told {
				s.send(w, s.followed)
			}
			s.beat(w)
		}
	}
}

func (s *watch) tell(w http.ResponseWriter, news ledger.News) {
	for i, o := range news.Orders {
		s.sent.NewsPosition = news.Position(i + 1)
		s.send(w, o)
	}
}

func (s *watch) view(o *ledger.Order) client.Order {
	return s.shown(o, viewOrderWithHistory(o, s.nation, s.node.Now()))
}

func (s *watch) send(w http.ResponseWriter, o *ledger.Order) {
	if o == nil || !s.matches(o, s.followed) {
		return
	}
	view := s.view(o)
	if s.id != "" {
		s.followed, s.told = o, s.derivedState(view)
	}
	data, _ := json.Marshal(view, leniently)
	fmt.Fprintf(stream{w}, "%sevent: order\ndata: %s\n\n", s.idLine(), data)
}

// beat has an id, so that a stream can be resumed even if it has had no event for long, or none at all.
func (s *watch) beat(w http.ResponseWriter) { fmt.Fprintf(stream{w}, ": alive\n%s\n", s.idLine()) }

func (s *watch) idLine() string {
	if s.halted {
		return ""
	}
	return "id: " + s.sent.String() + "\n"
}
