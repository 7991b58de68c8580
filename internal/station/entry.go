package station

// An Event is what a line of the station's log tells of.
type Event string

const (
	// Sealed is a plan. A station that had nothing of some owner's at the
	// cutoff because it was down or empty may seal the same contact again,
	// marked Late; the plan is then all of those lines together.
	Sealed Event = "sealed"
	// Passed is how a contact went.
	Passed Event = "passed"
)

// An Entry is one line of a station's own log, which is JSON Lines.
type Entry struct {
	Event     Event `json:"event"`
	Station   int   `json:"station"`
	Satellite int   `json:"satellite"`
	Start     int64 `json:"start"` // of the contact, in Unix seconds of mission time
	End       int64 `json:"end"`
	At        int64 `json:"at"` // the station's mission time
	WallMs    int64 `json:"wall_ms"`

	Late    bool            `json:"late,omitempty"`     // sealed after the cutoff, following a restart or a pause
	Plan    []LoggedSegment `json:"plan,omitempty"`     // what goes up
	LeftOut []LoggedSegment `json:"left_out,omitempty"` // booked in time, but there was no room

	Pass *PassResult `json:"pass,omitempty"`
}

// A LoggedSegment is what one owner booked for a contact.
type LoggedSegment struct {
	Nation  int      `json:"nation"`
	Version uint64   `json:"version"`
	Bytes   int      `json:"bytes"`
	Orders  []uint64 `json:"orders,omitempty"`  // the owner's serials
	Cancels []uint64 `json:"cancels,omitempty"` // likewise
}

// A PassResult says how a contact went.
type PassResult struct {
	Links   int    `json:"links"`    // how often the satellite answered a call; 0 is a missed pass
	BytesUp int    `json:"bytes_up"` // repeats and replies included
	Reports int    `json:"reports"`
	Error   string `json:"error,omitempty"` // the last, if the link failed
}
