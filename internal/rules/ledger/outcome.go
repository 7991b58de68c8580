package ledger

// What Apply tells its caller.

import (
	"accord.example/boreal/internal/rules/escrow"
)

// An Outcome is what a batch did.
type Outcome struct {
	Now      int64
	Results  []Result // one for each command
	Released []Released
	Changed  []*Order
	Demand   []Demand
	// DataChanged lists the ended orders of which only the data has.
	DataChanged []*Order
	// Credited lists the slots in which deeds brought this nation quota.
	Credited []escrow.Slot
	// Freed lists the satellites on which an order has given up a window that was still to come.
	Freed []int
	// Incidents lists what partners were found to have done wrong.
	Incidents []Incident
	// Published says that the nation's authority log has news that partners may be waiting for.
	Published bool
	// Ticked says that there was a tick, and Behind that it had more to seal or end than it may at once.
	Ticked, Behind bool

	heldUpBy Result // the last Admit of the present desk's batch that has no answer, if any
	batched  int    // how many Admits have followed another of their desk's batch
	passings passings
	start    NewsPosition // before the batch's changes
}

// A Result answers one command. If Err is set, the command changed nothing.
type Result struct {
	Err       error
	Order     *Order       // for Admit, Submit and Cancel
	Orders    []*Order     // for Together
	Waits     uint64       // for Admit and Together: the order has no answer yet, and waits under this turn
	Deed      *escrow.Deed // for Give
	FloorRoom []int64      // for Give: Headroom.Room, if the loan has left little
	Policy    *Policy      // for Policy: the one that is then in force
	Reply     bool         // for Downlink: the satellite is in safe mode, and waits for a segment
	Aside     bool         // for Downlink: it is not from the lane's boot, so only its executions were believed
	Witnessed []bool       // for Witness: which deeds may be countersigned
	Campaign  *Campaign    // for StartCampaign and CancelCampaign
	Applied   int          // for Fetched: how many deeds it let the book apply
	More      bool         // for Tick: it left work undone
}
