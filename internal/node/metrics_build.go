package node

import (
	"runtime"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"accord.example/boreal/internal/world/release"
)

func buildInfo() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "boreal_build_info", Help: "Always 1. Its labels say which program this replica runs.",
		ConstLabels: prometheus.Labels{
			"commit": release.Commit(), "ledger": strconv.Itoa(release.Ledger), "wire": strconv.Itoa(release.Wire), "go": runtime.Version(),
		},
	}, func() float64 { return 1 })
}
