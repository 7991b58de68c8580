package web

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/rules/ledger"
)

var timingParameters = []*huma.Param{
	{Name: client.TimingHeader, In: "header", Description: "1: say in each order where its wait went", Schema: &huma.Schema{Type: huma.TypeString}},
	{Name: "traceparent", In: "header", Description: "The W3C trace that the nation's spans should join", Schema: &huma.Schema{Type: huma.TypeString}},
}

// startTiming gives a request its stopwatch.
func startTiming(r *http.Request) context.Context {
	var parent string
	if sent := r.Header["Traceparent"]; sent != nil { // Get would first put the name in canonical form
		parent = sent[0]
	}
	return timing.Start(r.Context(), time.Now(), parent)
}

// askedTiming returns a request's timing, which is complete once its orders have their answers, or nil unless it was asked for.
// It is cheaper before the wait than after it, when the headers have left the processor's cache.
func askedTiming(r *http.Request) *timing.Timing {
	if asked := r.Header[client.TimingHeader]; asked == nil || asked[0] != "1" {
		return nil
	}
	return &timing.Of(r.Context()).Timing
}

func (s *server) getTiming(ctx context.Context, in *orderPath) (kept client.KeptTiming, err error) {
	var order *ledger.Order
	if err := s.browse(ctx, func(archive ledger.Archive) error {
		if order = archive.Find(in.ID); order == nil {
			return s.noSuch(ctx, "order", in.ID)
		}
		return nil
	}); err != nil {
		return kept, err
	}
	found, silent := s.node.Timing(ctx, order)
	if kept.Timing = s.viewTiming(found); len(silent) > 0 {
		kept.Missing = fmt.Sprintf("replicas %v did not answer, and may have had the request", silent)
	} else if kept.Timing == nil {
		kept.Missing = "no replica has it: newer orders have taken its place, the replica that had the request has restarted, or a campaign made the order"
	}
	return kept, nil
}

func (s *server) viewTiming(t *timing.Timing) *client.Timing {
	if t == nil || len(t.Spans) == 0 {
		return nil
	}
	view := &client.Timing{
		Replica: t.Replica, Began: t.Began.UTC(), WaitUS: t.Wait().Microseconds(), Cause: s.wordCause(t.Cause()), JoinedUS: t.Joined.Microseconds(), Batch: t.Batch, Unanswered: t.Unanswered,
	}
	if t.TraceID != [16]byte{} {
		view.TraceID = hex.EncodeToString(t.TraceID[:])
	}
	for _, span := range t.Spans {
		shown := client.Span{Phase: client.Phase(span.Step.Phase()), Step: span.Step.Name(), US: span.Took.Microseconds(), Asks: int(span.Asks)}
		if span.Step.HasLender() {
			shown.Lender = new(int(span.Lender))
		}
		view.Spans = append(view.Spans, shown)
	}
	return view
}

var causes = map[timing.Step]string{
	timing.Unexplained: "something that was not timed", timing.EarlierLeader: "a change of leader", timing.Admission: "admission",
	timing.Sightings: "the search for sightings", timing.Controller: "the leader's controller", timing.Search: "the leader's search", timing.OtherOrders: "other orders",
	timing.Pace: "the pace of asks to the lender %s", timing.Ask: "the lender %s", timing.Silent: "the silence of the lender %s", timing.Witnesses: "the witnesses of the lender %s",
	timing.Commit: "the nation's commits", timing.Decision: "the nation's commits", timing.Stations: "the nation's stations", timing.News: "news of the stations",
}

func (s *server) wordCause(cause timing.Span) string {
	if !cause.Step.HasLender() {
		return causes[cause.Step]
	}
	return fmt.Sprintf(causes[cause.Step], s.charter.Nations[cause.Lender].Name)
}
