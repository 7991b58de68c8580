package timing

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
)

// queuedSpans is what may wait for the collector. Beyond it spans are dropped, so no order waits.
const queuedSpans = 16_384

// An exporter makes a trace of each wait once that is over. So no call to a partner or a station is ever made inside a span, and none can
// carry a trace's id. A trace has the order's id, and nothing else that its desk sent.
type exporter struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
	names    []string
}

func newExporter(config Config) (*exporter, error) {
	to, err := url.Parse(config.Endpoint)
	if err != nil || to.Host == "" || to.Scheme != "http" && to.Scheme != "https" {
		return nil, fmt.Errorf("the endpoint for traces, %q, is no URL such as http://127.0.0.1:4318", config.Endpoint)
	}
	if strings.Trim(to.Path, "/") == "" {
		to.Path = "/v1/traces"
	}
	collector, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(to.String()))
	if err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(
		sdk.WithBatcher(&logging{collector, config.Log, rate.Sometimes{Interval: time.Minute}}, sdk.WithMaxQueueSize(queuedSpans), sdk.WithBatchTimeout(time.Second)),
		sdk.WithResource(resource.NewSchemaless(
			attribute.String("service.name", "boreal-node"), attribute.String("service.namespace", config.Names[config.Nation]),
			attribute.String("service.instance.id", fmt.Sprint(config.Replica)))))
	return &exporter{provider, provider.Tracer("accord.example/boreal"), config.Names}, nil
}

// export returns the trace's id, or zero if it was not sampled. id is that of the request's first order.
func (e *exporter) export(t *Timing, traceParent, id string) (traceID [16]byte) {
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": traceParent})
	name := "order"
	if t.Batch > 0 {
		name = "batch"
	}
	ctx, whole := e.tracer.Start(ctx, name, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(t.Began))
	if !whole.IsRecording() {
		return traceID
	}
	cause := t.Cause()
	whole.SetAttributes(attribute.String("boreal.order.id", id), attribute.Int("boreal.orders", max(t.Batch, 1)), attribute.String("boreal.cause", cause.Step.Phase()))
	if whole.SetAttributes(e.describe(cause)...); t.Unanswered {
		whole.SetStatus(codes.Error, "no answer in time")
	}
	at := t.Began
	for _, s := range t.Spans {
		_, span := e.tracer.Start(ctx, s.Step.Phase(), trace.WithTimestamp(at), trace.WithAttributes(e.describe(s)...))
		at = at.Add(s.Took)
		span.End(trace.WithTimestamp(at))
	}
	whole.End(trace.WithTimestamp(at))
	return whole.SpanContext().TraceID()
}

func (e *exporter) describe(s Span) (attributes []attribute.KeyValue) {
	if s.Step.Name() != "" {
		attributes = append(attributes, attribute.String("boreal.step", s.Step.Name()))
	}
	if s.Step.HasLender() {
		attributes = append(attributes, attribute.String("boreal.lender", e.names[s.Lender]))
	}
	if s.Asks > 0 {
		attributes = append(attributes, attribute.Int("boreal.asks", int(s.Asks)))
	}
	return attributes
}

func (e *exporter) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = e.provider.Shutdown(ctx) // a dead collector must not hold up a restart
}

// logging puts a collector's failures in the replica's log, and not every one.
type logging struct {
	sdk.SpanExporter
	log    *slog.Logger
	seldom rate.Sometimes
}

func (l *logging) ExportSpans(ctx context.Context, spans []sdk.ReadOnlySpan) error {
	if err := l.SpanExporter.ExportSpans(ctx, spans); err != nil {
		l.seldom.Do(func() { l.log.Warn("traces are being dropped", "error", err) })
	}
	return nil
}
