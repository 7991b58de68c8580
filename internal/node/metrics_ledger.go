package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// shortPercent is how little of its share a nation has free where it counts as short.
const shortPercent = 10

func quotaGauge(unit, what string) *prometheus.Desc {
	return prometheus.NewDesc("boreal_quota_"+unit, "The nation's "+what+" in the next mission hour, over the whole fleet.", []string{"state"}, nil)
}

var (
	quotaSeconds = quotaGauge("seconds", "time")
	quotaJoules  = quotaGauge("joules", "energy")
	quotaBytes   = quotaGauge("bytes", "storage")

	shortSatellites = prometheus.NewDesc("boreal_quota_short_satellites",
		"On how many satellites the next mission hour has under a tenth of the nation's share of energy or storage free.", nil, nil)
	rulings             = prometheus.NewDesc("boreal_rulings", "How far the nation has the Accord's sequence of rulings, with no gap.", nil, nil)
	satellites          = prometheus.NewDesc("boreal_satellites", "The fleet, as far as the nation has heard of its changes.", []string{"state"}, nil)
	rosterVersions      = prometheus.NewDesc("boreal_roster_version", "The version of each nation's roster by which this replica admits keys.", []string{"of"}, nil)
	queuedOrders        = prometheus.NewDesc("boreal_queued_orders", "Orders that wait for quota.", nil, nil)
	awaitingOrders      = prometheus.NewDesc("boreal_orders_awaiting_loans", "Granted orders that wait for a loan's countersignatures.", nil, nil)
	unreachableStations = prometheus.NewDesc("boreal_unreachable_stations", "Stations that the nation's leader can't reach.", []string{"whose"}, nil)
)

// A ledgerCollector reads the ledger at each scrape. It takes the lock for one
// satellite at a time, so that orders get in between.
type ledgerCollector struct{ node *Node }

func (ledgerCollector) Describe(chan<- *prometheus.Desc) {}

func (c ledgerCollector) Collect(out chan<- prometheus.Metric) {
	n := c.node
	emit := func(desc *prometheus.Desc, value int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}

	for nation, head := range n.endpoint.Rosters().Heads() {
		emit(rosterVersions, int64(head.Version), n.charter.Nations[nation].Name)
	}
	var hour int64
	var queued, awaiting int
	var openPlace uint64
	unreachable := map[bool]int64{} // by whether it is ours
	err := n.Peek(func(l *ledger.Ledger) error {
		hour = l.Now()/escrow.HourS + 1
		_, _, queued = l.Counts()
		openPlace, awaiting = l.Sequence().Place(), l.OrdersOnPromises()
		for i, station := range l.Charter().StationsInService() {
			if !l.Reachable(i) {
				unreachable[station.Nation == n.Nation()]++
			}
		}
		return nil
	})
	if err != nil {
		return
	}
	emit(rulings, int64(openPlace-1))
	emit(queuedOrders, int64(queued))
	emit(awaitingOrders, int64(awaiting))
	emit(unreachableStations, unreachable[true], "own")
	emit(unreachableStations, unreachable[false], "partners")
	n.collectFlight(emit)
	n.collectCampaigns(emit)

	var free, claimed amounts
	var short, retired int64
	fleet := n.Edition().Satellites
	for satellite := range fleet {
		n.look(func(l *ledger.Ledger) {
			if l.Now() >= fleet[satellite].ServesUntil() {
				retired++
				return
			}
			left, share := l.Free(satellite, hour), n.Edition().DealtBudget(satellite, n.Nation(), hour)
			free.add(left)
			claimed.add(l.Claimed(satellite, hour))
			if 100*left.Budget.EnergyJ < shortPercent*share.EnergyJ || 100*left.Budget.StorageMB < shortPercent*share.StorageMB {
				short++
			}
		})
	}
	emit(shortSatellites, short)
	emit(satellites, int64(len(fleet))-retired, "in_service")
	emit(satellites, retired, "retired")
	for state, sum := range map[string]amounts{"free": free, "claimed": claimed} {
		emit(quotaSeconds, sum.seconds, state)
		emit(quotaJoules, sum.energyJ, state)
		emit(quotaBytes, sum.storageMB*1e6, state)
	}
}

type amounts struct{ seconds, energyJ, storageMB int64 }

func (a *amounts) add(b escrow.Bundle) {
	*a = amounts{a.seconds + b.Time.Len(), a.energyJ + b.Budget.EnergyJ, a.storageMB + b.Budget.StorageMB}
}
