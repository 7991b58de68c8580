package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"accord.example/boreal/internal/rules/ledger"
)

var (
	closedSatellites = prometheus.NewDesc("boreal_closed_satellites", "Satellites that are in a blackout now.", nil, nil)
	closedStations   = prometheus.NewDesc("boreal_closed_stations", "Stations of any nation that are in an announced outage now.", nil, nil)
	staleOrbits      = prometheus.NewDesc("boreal_stale_orbits", "Satellites whose elements are over three days old.", nil, nil)
	oldestOrbit      = prometheus.NewDesc("boreal_oldest_orbit_age_seconds", "The mission time since the oldest epoch among the elements in use.", nil, nil)
	unseenContacts   = prometheus.NewDesc("boreal_unseen_contacts", "Contacts to come that the elements in use rule out, and that their nations have not moved.", nil, nil)
)

func (n *Node) collectFlight(emit func(*prometheus.Desc, int64, ...string)) {
	var s ledger.FlightSummary
	if n.Peek(func(l *ledger.Ledger) error { s = l.FlightSummary(); return nil }) != nil {
		return
	}
	emit(closedSatellites, int64(len(s.ClosedSatellites)))
	emit(closedStations, int64(len(s.ClosedStations)))
	emit(staleOrbits, int64(s.StaleOrbits))
	emit(oldestOrbit, s.OldestOrbitS)
	emit(unseenContacts, int64(s.UnseenContacts))
}
