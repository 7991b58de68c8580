package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

type metrics struct {
	registry                       *prometheus.Registry
	own, borrowed, refused, queued prometheus.Observer
	endings, plans, floors         *prometheus.CounterVec
	slack                          prometheus.Histogram
	disagreements                  prometheus.Counter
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
		plans: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_plans_total", Help: "Stations' sealed plans that this replica had booked for, by what became of its segment.",
		}, []string{"segment"}),
		floors: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_asks_at_floor_total", Help: "Partners' asks that would have taken the nation below its floor.",
		}, []string{"borrower"}),
		disagreements: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "boreal_checksum_disagreements_total", Help: "Comparisons in which a sibling's ledger differed from this replica's.",
		}),
		slack: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "boreal_cutoff_slack_seconds",
			Help:    "Mission time from sending the last segment for a contact until its cutoff. Below zero it was late.",
			Buckets: []float64{-1, 2, 5, 15, 60, 300, 1800},
		}),
	}
	// A series that first appears at 1 shows Prometheus no increase.
	m.plans.WithLabelValues(planWords[true])
	m.plans.WithLabelValues(planWords[false])
	for _, nation := range n.Charter().Nations {
		m.floors.WithLabelValues(nation.Name)
	}
	for reason := range msg.Reason_name {
		m.endings.WithLabelValues(msg.State_EXPIRED.Word(), msg.Reason(reason).Word())
	}
	m.registry.MustRegister(waits, m.endings, m.plans, m.floors, m.slack, m.disagreements, ledgerCollector{n}, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "boreal_asks_total", Help: "Messages in which this replica asked a partner for quota.",
		}, func() float64 {
			_, all := n.asksSent()
			return float64(all)
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "boreal_admission_limit_orders", Help: "How many orders this replica lets go to work at once. It falls while they meet delay.",
		}, func() float64 { return float64(n.admission.State().Limit) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "boreal_admission_waiting", Help: "Desks' requests that wait for their turn.",
		}, func() float64 { return float64(n.admission.State().Waiting) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "boreal_admission_turned_away_total", Help: "Desks' requests that were turned away because their turn was too far off.",
		}, func() float64 { return float64(n.admission.State().TurnedAway) }))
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

var planWords = map[bool]string{true: "in", false: "left_out"}

func (m *metrics) planned(in bool, slackS int64) {
	m.plans.WithLabelValues(planWords[in]).Inc()
	m.slack.Observe(float64(slackS))
}

func (m *metrics) observe(outcome *ledger.Outcome) {
	for _, o := range outcome.Changed {
		if o.State.Ended() {
			m.endings.WithLabelValues(o.State.Word(), o.Reason.Word()).Inc()
		}
	}
}
