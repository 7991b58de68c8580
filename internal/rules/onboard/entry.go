package onboard

// An Event is what a line of the satellite's log tells of.
type Event string

const (
	Booted         Event = "booted"          // Disk says what it woke up with
	OwnerResumed   Event = "owner_resumed"   // safe mode ended for Nation
	Unloaded       Event = "unloaded"        // Command was waiting under an old key, and runs only if the new key loads it again
	MandateRevoked Event = "mandate_revoked" // from here on it knows that Nation's Mandate is revoked
	MandateGranted Event = "mandate_granted" // from here on it knows of Nation's new Mandate
	MandateRenewed Event = "mandate_renewed" // from here on it ignores one motion to revoke Nation's Mandate, whose votes had lapsed
	DeedApplied    Event = "deed_applied"    // from here on it goes by Deed
	BlackoutsSet   Event = "blackouts_set"   // from here on it runs nothing in Closed, while Nation is its pilot
	Loaded         Event = "loaded"          // Command passed every check, and waits
	Refused        Event = "refused"         // Command failed a check on arrival, for Reason; it is reported expired
	Cancelled      Event = "cancelled"       // Command will never run
	Expired        Event = "expired"         // Command was waiting and will never run, for Reason
	Executed       Event = "executed"        // Command started
	Finished       Event = "finished"        // Command ran to its end, unless there is a Reason
	Downlinked     Event = "downlinked"      // Data has come down
	Erased         Event = "erased"          // Data grew too old on the recorder
	Rejected       Event = "rejected"        // a whole segment was forged or malformed, as Detail says; Nation is -1
)

// An Entry is one line of a satellite's own log, which is JSON Lines. What a
// satellite knows at some line is what the lines before it tell, back to the
// last boot whose disk was lost or rolled back.
type Entry struct {
	Satellite int    `json:"satellite"`
	Boot      uint64 `json:"boot,string"` // random
	Event     Event  `json:"event"`
	At        int64  `json:"at"`                // on-board mission time, in Unix seconds
	WallMs    int64  `json:"wall_ms,omitempty"` // set by the process, not by the rules

	// The owner of the command or mandate, or the giver of the deed.
	Nation  int    `json:"nation"`
	Mandate uint32 `json:"mandate"`

	Command *LoggedCommand `json:"command,omitempty"`
	Deed    *LoggedDeed    `json:"deed,omitempty"`
	Closed  [][2]int64     `json:"closed,omitempty"` // each from a start up to, but without, an end
	Data    *LoggedData    `json:"data,omitempty"`
	Reason  string         `json:"reason,omitempty"` // a msg.Reason's word
	Disk    string         `json:"disk,omitempty"`   // "kept" (though it may be old) or "empty"
	Detail  string         `json:"detail,omitempty"`
}

// A LoggedCommand is a command as it stood when the entry was made.
type LoggedCommand struct {
	Order      uint64          `json:"order"`       // the owner's serial
	LaneNumber uint64          `json:"lane_number"` // 0 if it came as a held order only
	Start      int64           `json:"start"`
	DurationS  int64           `json:"duration_s"`
	EnergyJ    int64           `json:"energy_j"`
	StorageMB  int64           `json:"storage_mb"`
	Epochs     []LoggedSeconds `json:"epochs,omitempty"` // from the start of its slew; none means epoch 0 throughout
	Target     *[2]float64     `json:"target,omitempty"` // lon and lat; on execution only
	// AdoptedBy is the later mandate whose key signed it, if any.
	AdoptedBy uint32 `json:"adopted_by,omitempty"`
}

// LoggedData is an order's data as it left the recorder.
type LoggedData struct {
	Order   uint64 `json:"order"`
	At      int64  `json:"at"` // when its last byte did
	Station *int   `json:"station,omitempty"`
}

// A LoggedDeed is a deed as the satellite applied it.
type LoggedDeed struct {
	Number    uint64          `json:"number"`
	Receiver  int             `json:"receiver"`
	Hour      int64           `json:"hour"`
	Time      []LoggedSeconds `json:"time,omitempty"`
	EnergyJ   int64           `json:"energy_j"`
	StorageMB int64           `json:"storage_mb"`
	// The part of those that did not move, since its giver, or one before that, had spent it.
	UnpaidJ  int64 `json:"unpaid_j,omitempty"`
	UnpaidMB int64 `json:"unpaid_mb,omitempty"`
}

// LoggedSeconds is a run of seconds and its epoch.
type LoggedSeconds struct {
	Start   int64  `json:"start"` // mission time
	LengthS int64  `json:"length_s"`
	Epoch   uint32 `json:"epoch"`
}
