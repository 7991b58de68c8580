package record

import "time"

// A Machine is what was measured of one. No check reads it. Whatever could not be measured is nil.
type Machine struct {
	Name string `json:"name"`
	// DrillOnly means that it ran the drill, and none of the Accord.
	DrillOnly bool `json:"drill_only,omitempty"`

	// Medians, from before the run.
	Flush     *time.Duration `json:"flush_ns,omitempty"`      // of a small append to the Accord's disk
	RoundTrip *time.Duration `json:"round_trip_ns,omitempty"` // from the drill

	Uses []Use `json:"uses,omitempty"`
}

// A Use is what a machine did between two readings.
type Use struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`

	Cores *CoreTime `json:"cores,omitempty"` // of those that the lab may run on

	// Of the whole machine: for how long some thread waited for a core or a disk, and what left by its network cards.
	CoreWaitS *float64 `json:"core_wait_s,omitempty"`
	DiskWaitS *float64 `json:"disk_wait_s,omitempty"`
	SentBytes *float64 `json:"sent_bytes,omitempty"`

	Replicas []ReplicaUse `json:"replicas,omitempty"` // those that were up
}

// CoreTime is the kernel's account of some cores' seconds.
type CoreTime struct {
	UserS   float64 `json:"user_s"`
	KernelS float64 `json:"kernel_s"` // with interrupts
	DiskS   float64 `json:"disk_s"`   // idle while a thread waited for a disk
	StolenS float64 `json:"stolen_s"`
	IdleS   float64 `json:"idle_s"`
}

// A ReplicaUse is what one replica's process did.
type ReplicaUse struct {
	Nation       int      `json:"nation"`
	Replica      int      `json:"replica"`
	UserS        float64  `json:"user_s"`
	KernelS      float64  `json:"kernel_s"`
	CoreWaitS    *float64 `json:"core_wait_s,omitempty"` // summed over its threads
	WrittenBytes *float64 `json:"written_bytes,omitempty"`
}

// A Timing is a replica's own account of an order's wait. No check reads it.
type Timing struct {
	Spans []Span `json:"spans"`
	// Joined is how much of the spans had passed when this request came, if it was a repeat.
	Joined time.Duration `json:"joined_ns,omitempty"`
}

// A Span is a part of a wait, under the API's name for its phase.
type Span struct {
	Phase  string        `json:"phase"`
	Step   string        `json:"step,omitempty"`
	Took   time.Duration `json:"took_ns"`
	Lender *int          `json:"lender,omitempty"`
}
