package timing

import (
	"context"
	"hash/maphash"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"accord.example/boreal/internal/rules/ledger"
)

// Config is what a Recorder needs.
type Config struct {
	Nation  int
	Replica int
	Names   []string // of the nations
	// Endpoint is the URL of an OTLP/HTTP collector. If it is empty, nothing is exported or dialled.
	Endpoint string
	Log      *slog.Logger
}

// A Recorder has one replica's timings. It is safe for concurrent use.
type Recorder struct {
	Turns
	replica    int
	store      store
	exporter   *exporter // nil without an endpoint
	histograms *prometheus.HistogramVec
	byPhase    [len(phases)]prometheus.Observer
}

// NewRecorder dials nothing yet.
func NewRecorder(config Config) (_ *Recorder, err error) {
	r := &Recorder{replica: config.Replica, store: store{seed: maphash.MakeSeed()}}
	r.histograms = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "boreal_order_phase_seconds", Help: "How long orders sent to this replica waited in each phase that they met. A batch counts once.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
	}, []string{"phase"})
	for i, phase := range phases {
		r.byPhase[i] = r.histograms.WithLabelValues(phase)
	}
	if config.Endpoint != "" {
		r.exporter, err = newExporter(config)
	}
	return r, err
}

// Metrics returns the histograms, to be registered.
func (r *Recorder) Metrics() prometheus.Collector { return r.histograms }

// Run waits until ctx ends, and then gives the traces that are left a moment to go.
func (r *Recorder) Run(ctx context.Context) {
	if <-ctx.Done(); r.exporter != nil {
		r.exporter.close()
	}
}

// Finish stops a request's stopwatch, once its orders have their answers. Some of them may be nil.
func (r *Recorder) Finish(w *Stopwatch, orders ...*ledger.Order) {
	first := slices.IndexFunc(orders, func(o *ledger.Order) bool { return o != nil })
	if first < 0 {
		return
	}
	t := r.stop(w, orders[first].Request.Id)
	for _, o := range orders {
		if o != nil {
			r.store.add(KeyOf(o), &t, w.timed)
		}
	}
}

// KeyOf names an order's last attempt.
func KeyOf(o *ledger.Order) Key { return Key{o.Request.Id, o.Request.Attempt, o.Serial} }

// GiveUp is Finish for a request that ran out of time. Its repeat may be answered at once, and would explain nothing.
func (r *Recorder) GiveUp(w *Stopwatch, requests ...*ledger.Request) {
	if len(requests) == 0 {
		return
	}
	w.Unanswered = true
	t := r.stop(w, requests[0].Id)
	for _, request := range requests {
		r.store.add(Key{ID: request.Id, Attempt: request.Attempt}, &t, w.timed)
	}
}

// stop counts and exports a wait, and returns a copy that doesn't hold on to its request.
func (r *Recorder) stop(w *Stopwatch, id string) Timing {
	w.Lap(Unexplained)
	w.Replica = r.replica
	var sums [len(phases)]time.Duration
	for _, s := range w.Spans {
		sums[steps[s.Step].phase] += s.Took
	}
	for phase, took := range sums {
		if took > 0 || phase == inAdmission { // which so counts the requests
			r.byPhase[phase].Observe(took.Seconds())
		}
	}
	if r.exporter != nil {
		w.TraceID = r.exporter.export(&w.Timing, w.traceParent, id)
	}
	t := w.Timing
	t.Spans = slices.Clone(t.Spans)
	return t
}
