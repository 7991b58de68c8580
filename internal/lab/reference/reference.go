// Package reference is the yardstick for fill: one first-come-first-served
// scheduler that pools all quota and places each order as early as it can.
package reference

import (
	"errors"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/lab/workload"
)

// Mode says whose quota an order may use.
type Mode int

const (
	// Pooled uses the shares of every nation that the owner can reach. It defines fill.
	Pooled Mode = iota
	// NeverBorrow uses the owner's charter share alone. It shows how much a workload needs lending.
	NeverBorrow
)

// Plan is what the reference did with a workload.
type Plan struct {
	Outcomes  map[workload.Key]Outcome
	Hot       []bool // by satellite: among the 5% most asked for
	HotOrders int    // scored orders for those satellites, retries aside

	header workload.Header
	orders []workload.Event // the first sending of each
}

// Schedule plays a workload whose time 0 is the charter's start. Events after
// the header's Ends are not played.
func Schedule(c *charter.Charter, w *workload.Workload, mode Mode) (*Plan, error) {
	p := &Plan{header: w.Header}
	p.findHot()
	return nil, errors.New("the reference scheduler is not written yet")
}
