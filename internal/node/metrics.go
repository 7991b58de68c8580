package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

type metrics struct {
	registry                       *prometheus.Registry
	own, borrowed, refused, queued prometheus.Observer
	endings, data, plans           *prometheus.CounterVec
	bookingBytes                   *prometheus.CounterVec
	slack                          prometheus.Histogram
	stationDetours                 prometheus.Gauge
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
		}, []string{"state", "reason", "ran"}),
		data: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_order_data_total", Help: "How often the data of an ended order was found to be in each state.",
		}, []string{"state"}),
		plans: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_plans_total", Help: "Stations' sealed plans that this replica had booked for, by what became of its segment.",
		}, []string{"segment"}),
		bookingBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "boreal_booking_bytes_total", Help: "Bytes of segments that this replica has sent to stations, whole or as patches.",
		}, []string{"form"}),
		slack: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "boreal_cutoff_slack_seconds",
			Help:    "Mission time from sending the last segment for a contact until its cutoff. Below zero it was late.",
			Buckets: []float64{-1, 2, 5, 15, 60, 300, 1800},
		}),
	}
	// A series that first appears at 1 shows Prometheus no increase.
	m.plans.WithLabelValues(planWords[true])
	m.plans.WithLabelValues(planWords[false])
	m.bookingBytes.WithLabelValues(bookingWords[true])
	m.bookingBytes.WithLabelValues(bookingWords[false])
	for reason := range msg.Reason_name {
		m.ended(msg.State_EXPIRED, msg.Reason(reason))
		m.ended(msg.State_REFUSED, msg.Reason(reason))
	}
	m.ended(msg.State_EXECUTED, msg.Reason_OFF_TIME)
	m.ended(msg.State_EXECUTED, msg.Reason_TIME_UNSURE)
	for _, state := range []string{"on_board", "down", "lost", "unknown"} {
		m.data.WithLabelValues(state)
	}
	m.registry.MustRegister(waits, m.endings, m.data, m.plans, m.bookingBytes, m.slack, ledgerCollector{n}, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "boreal_asks_total", Help: "Messages in which this replica asked a partner for quota.",
		}, func() float64 { return float64(n.driver.asksSent.Load()) }))
	m.registry.MustRegister(buildInfo())
	m.stationDetours = prometheus.NewGauge(prometheus.GaugeOpts{Name: "boreal_station_detours", Help: "Stations that this leader reaches through a sibling."})
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "boreal_admission_limit", Help: "How many orders this replica lets be at work at once. It falls under overload.",
	}, func() float64 { return float64(n.admission.State().Limit) }), prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "boreal_admission_turned_away_total", Help: "Requests that got 429 because their token's line was too long.",
	}, func() float64 { return float64(n.admission.State().TurnedAway) }))
	m.registry.MustRegister(m.stationDetours, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "boreal_partner_detours", Help: "Partners that this replica reaches only through another.",
	}, func() float64 { return float64(n.peers.Detours()) }))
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

var bookingWords = map[bool]string{true: "patch", false: "whole"}

func (m *metrics) booked(message *wire.ToStation) {
	m.bookingBytes.WithLabelValues(bookingWords[message.GetPatch() != nil]).Add(float64(message.SizeVT()))
}

func (m *metrics) observe(outcome *ledger.Outcome) {
	for _, o := range outcome.Changed {
		if o.State.Ended() {
			m.ended(o.State, o.Reason).Inc()
			m.countData(o)
		}
	}
	for _, o := range outcome.DataChanged {
		m.countData(o)
	}
}

func (m *metrics) countData(o *ledger.Order) {
	if state := o.DataStanding().State; state != "" {
		m.data.WithLabelValues(state).Inc()
	}
}

func (m *metrics) ended(state msg.State, reason msg.Reason) prometheus.Counter {
	return m.endings.WithLabelValues(state.Word(), reason.Word(), msg.Ran(state, reason.Doubt()))
}
