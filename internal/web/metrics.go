package web

import (
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// metricsHandler serves the node's own metrics, with the status and the gates
// as they are at each scrape.
func (s *server) metricsHandler() http.Handler {
	own := prometheus.NewRegistry()
	own.MustRegister(statusCollector{s})
	return promhttp.HandlerFor(prometheus.Gatherers{s.node.Metrics(), own}, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

type statusCollector struct{ *server }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("boreal_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	one := map[bool]float64{true: 1}

	status := c.viewStatus()
	raft := status.Raft
	emit(gauge, "ready", "Whether this replica can answer.", one[status.Ready], nil)
	emit(gauge, "awaits_stations", "Whether this replica has its majority, but is not ready for want of the nation's stations.", one[c.node.Status().AwaitsStations], nil)
	emit(gauge, "halted", "Whether the nation has stopped granting.", one[status.Halted != ""], nil)
	emit(gauge, "copy_lag_seconds", "Mission time since the first commit that most keepers' copies lack.", float64(status.Copy.LagS), nil)
	if logged := 0.0; len(status.Keepers.Stations) > 0 {
		if status.Keepers.Logged {
			logged = 1
		}
		emit(gauge, "keepers_have_log", "1 if the ledger could be rebuilt from a majority of the keepers.", logged, nil)
	}
	emit(gauge, "keepers_can_lose", "How many more keepers may fail at once without stopping the nation.", float64(status.Keepers.CanLose), nil)
	if ms := status.Keepers.QuorumMs; ms != nil {
		emit(gauge, "quorum_round_trip_seconds", "From the leader to the quickest majority of the keepers.", float64(*ms)/1000, nil)
	}
	for _, k := range status.Keepers.Stations {
		labels := prometheus.Labels{"station": k.Name}
		emit(gauge, "keeper", "Whether one of the nation's stations is a keeper, and not a spare.", one[k.Role == "keeper"], labels)
		emit(gauge, "keeper_level", "Whether a keeper or spare holds all that was safe a few seconds ago.", one[k.State == "level"], labels)
	}
	emit(gauge, "raft_paired", "Whether this replica has paired up with others, while the rest are away.", one[status.Raft.Pair != nil], nil)
	emit(gauge, "revoked_satellites", "On how many satellites the nation's mandate is revoked.", float64(status.RevokedOn), nil)
	emit(gauge, "silent_satellites", "How many satellites have stopped answering the stations.", float64(len(status.SilentSatellites)), nil)
	emit(gauge, "replicas_down", "How many of the nation's other replicas don't answer this one, or are not up to date.", float64(len(raft.Down)), nil)
	emit(gauge, "raft_leader", "Whether this replica leads.", one[raft.Leader == raft.Replica], nil)
	emit(gauge, "raft_term", "The term, which rises at each election.", float64(raft.Term), nil)
	emit(gauge, "raft_unapplied_entries", "What is committed and not yet applied here.", float64(raft.Committed)-float64(raft.Applied), nil)

	incidents := map[int]int{}
	for _, incident := range status.Incidents {
		incidents[incident.Nation] += incident.Count
	}
	for _, partner := range status.Partners {
		labels := prometheus.Labels{"partner": partner.Name}
		emit(gauge, "partner_reachable", "Whether a partner's news comes in, directly or relayed.", one[partner.Link != "none"], labels)
		emit(counter, "partner_incidents_total", "How often a partner has misbehaved.", float64(incidents[partner.Nation]), labels)
		lagS := math.Inf(1)
		if partner.AgeMs >= 0 {
			lagS = float64(partner.AgeMs) / 1000
		}
		emit(gauge, "feed_lag_seconds", "How old the view of a partner's orders is: infinite, if it has not been heard since the start.", lagS, labels)
	}
	for _, g := range c.gates.all {
		labels := prometheus.Labels{"sort": g.sort}
		emit(gauge, "api_requests_in_flight", "Clients' requests that are being answered.", float64(g.inFlight.Load()), labels)
		emit(counter, "api_turned_away_total", "Clients' requests that found their gate full.", float64(g.turnedAway.Load()), labels)
	}
}
