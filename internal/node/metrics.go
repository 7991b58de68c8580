package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

type metrics struct {
	registry                       *prometheus.Registry
	own, borrowed, refused, queued prometheus.Observer
	endings                        *prometheus.CounterVec
}

// Metrics returns the replica's measures, for a Prometheus endpoint.
func (n *Node) Metrics() *prometheus.Registry { return n.metrics.registry }

func newMetrics(n *Node) *metrics {
	waits := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "boreal_order_wait_seconds", Help: "How long orders sent to this replica waited for their answer.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	}, []string{"answer"})
	m := &metrics{
		registry: prometheus.NewRegistry(),
		own:      waits.WithLabelValues("own"), borrowed: waits.WithLabelValues("borrowed"),
		refused: waits.WithLabelValues("refused"), queued: waits.WithLabelValues("queued"),
		endings: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_orders_ended_total", Help: "The nation's orders, by how they ended and why.",
		}, []string{"state", "reason"}),
	}
	m.registry.MustRegister(waits, m.endings, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "boreal_asks_total", Help: "Messages in which this replica asked a partner for quota.",
		}, func() float64 { return float64(n.borrower.asksSent.Load()) }))
	return m
}

func (m *metrics) answered(o *ledger.Order, wait time.Duration) {
	switch {
	case o.State == msg.State_REFUSED:
		m.refused.Observe(wait.Seconds())
	case o.Start == 0:
		m.queued.Observe(wait.Seconds())
	case o.Borrowed:
		m.borrowed.Observe(wait.Seconds())
	default:
		m.own.Observe(wait.Seconds())
	}
}

func (m *metrics) observe(outcome *ledger.Outcome) {
	for _, o := range outcome.Changed {
		if o.State.Ended() {
			m.endings.WithLabelValues(o.State.Word(), o.Reason.Word()).Inc()
		}
	}
}
