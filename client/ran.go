package client

import "time"

// Ran says whether an order that has ended ran. It is empty while the order is open.
type Ran string

// Only after RanNo is it sure that ordering again does nothing twice. A late receipt can still
// change RanUnknown and RanPartly.
const (
	RanYes     Ran = "yes"
	RanNo      Ran = "no"
	RanPartly  Ran = "partly"  // it started, and is not known to have finished
	RanUnknown Ran = "unknown" // the only record is lost, or has not come down
)

// The reasons that an executed order can have. One that has neither started on time.
const (
	OffTime    = "off_time"    // it started well before or after its window opened
	TimeUnsure = "time_unsure" // it may have
)

// Bounds are the earliest and the latest that something can have happened.
type Bounds struct {
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
}
