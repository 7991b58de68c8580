package client

import (
	"context"
	"time"
)

// TimingHeader, with the value 1, asks for each order's Timing in the answer to an order or a batch. See Config.Timing.
const TimingHeader = "Boreal-Timing"

// A Timing says where an order's wait went, from when a replica had the request until it had the answer. It is in wall time.
type Timing struct {
	Replica  int       `json:"replica" doc:"The one that answered"`
	Began    time.Time `json:"began" doc:"By that replica's wall clock"`
	WaitUS   int64     `json:"wait_us" doc:"In microseconds. It is exactly the sum of the spans"`
	Cause    string    `json:"cause" doc:"What took the most of the wait, in words"`
	Spans    []Span    `json:"spans" doc:"The critical path, in order. Of things that went on together, it has the one that ended last"`
	JoinedUS int64     `json:"joined_us,omitzero" doc:"The request was a repeat, and joined the order so long into its wait"`
	Batch    int       `json:"batch,omitzero" doc:"It came in a batch of so many orders, which share one answer, and so this timing"`
	TraceID  string    `json:"trace_id,omitempty" doc:"If the wait was exported as a trace"`

	Unanswered bool `json:"unanswered,omitzero" doc:"The request ran out of time, and the order was sent again or looked up"`
}

// A Span is a part of a wait.
type Span struct {
	Phase  Phase  `json:"phase" enum:"admission,search,lender,witnesses,commit,stations,unexplained"`
	Step   string `json:"step,omitempty" doc:"Of search: sightings, controller, leader or other_orders. Of lender: pace, ask or silent. Of commit: request or decision. Of stations: news, or none. Of unexplained: earlier_leader"`
	US     int64  `json:"us" doc:"In microseconds"`
	Lender *int   `json:"lender,omitempty" doc:"The nation that was asked, or whose witnesses were waited for"`
	Asks   int    `json:"asks,omitzero" doc:"How many asks to the lender it took"`
}

// A Phase is a kind of waiting.
type Phase string

const (
	PhaseAdmission   Phase = "admission"   // reading and checking the request, and the queues before its commit
	PhaseSearch      Phase = "search"      // for sightings or a window, with waiting for the controller and for other orders
	PhaseLender      Phase = "lender"      // until a lender has answered, which includes its commit and its stations
	PhaseWitnesses   Phase = "witnesses"   // from a lender's promise until its deed is countersigned
	PhaseCommit      Phase = "commit"      // the nation's own Raft group
	PhaseStations    Phase = "stations"    // until most of the nation's stations have the commit
	PhaseUnexplained Phase = "unexplained" // the rest
)

// Phases lists them all, in the order in which an order meets them.
var Phases = []Phase{PhaseAdmission, PhaseSearch, PhaseLender, PhaseWitnesses, PhaseCommit, PhaseStations, PhaseUnexplained}

// Wait is WaitUS as a duration.
func (t Timing) Wait() time.Duration { return time.Duration(t.WaitUS) * time.Microsecond }

// In adds up the spans of one phase.
func (t Timing) In(phase Phase) (sum time.Duration) {
	for _, span := range t.Spans {
		if span.Phase == phase {
			sum += time.Duration(span.US) * time.Microsecond
		}
	}
	return sum
}

// A KeptTiming has an order's timing, or says why there is none. Replicas keep timings only in memory.
type KeptTiming struct {
	Timing  *Timing `json:"timing,omitempty" doc:"If the order was sent several times, the longest wait"`
	Missing string  `json:"missing,omitempty" doc:"Why there is no timing, or why there may be a longer one"`
}

// OrderTiming says where an order's wait went, whichever replica answered it.
func (c *Client) OrderTiming(ctx context.Context, id string) (KeptTiming, error) {
	return get[KeptTiming](ctx, c, pathOf("orders", id, "timing"), nil)
}

type wantsTiming struct{}

// WithTiming is Config.Timing for only the calls that are made with the context, such as a sample of a heavy load.
func WithTiming(ctx context.Context) context.Context {
	return context.WithValue(ctx, wantsTiming{}, true)
}

type traceParent struct{}

// WithTraceParent has the calls that are made with the context send a W3C traceparent, so that the nation's spans join the caller's trace.
func WithTraceParent(ctx context.Context, header string) context.Context {
	if !fitsHeader(header) { // a replica ignores any other bad one
		return ctx
	}
	return context.WithValue(ctx, traceParent{}, header)
}
