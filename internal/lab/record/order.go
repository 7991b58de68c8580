package record

import "time"

// An Exchange is one request about an order to one replica, and its answer.
type Exchange struct {
	Verb    Verb     `json:"verb"`
	Nation  int      `json:"nation"`
	ID      string   `json:"id"`
	Replica int      `json:"replica"`           // -1 for a client's giving up on them all, and for a batch of the history
	Request *Request `json:"request,omitempty"` // for Submit

	Due      time.Duration `json:"due_ns"`                 // the same for every attempt at one event
	Ready    time.Duration `json:"ready_ns"`               // when the load generator got round to the event
	HeldBack time.Duration `json:"held_back_ns,omitempty"` // how long it then waited in the drill, behind unanswered calls
	Sent     time.Duration `json:"sent_ns"`
	Answered time.Duration `json:"answered_ns"` // or given up

	Status int    `json:"status"` // HTTP's; 0 without an answer
	Error  string `json:"error,omitempty"`
	Order  *Order `json:"order,omitempty"`

	Timing *Timing `json:"timing,omitempty"` // if the replica was asked for it
}

// Rejected reports whether the request certainly changed nothing, and never
// would have. Any other request that got no Order may have taken effect.
func (e *Exchange) Rejected() bool {
	return e.Order == nil && e.Status >= 400 && e.Status < 500 && e.Status != 429
}

// A Scripted is a request that a workload calls for.
type Scripted struct {
	Verb   Verb
	Nation int
	ID     string
	Due    time.Duration
}

// A Verb is what a client asks about an order.
type Verb string

// The verbs.
const (
	Submit Verb = "submit"
	Cancel Verb = "cancel"
	Read   Verb = "read"
)

// A Request is what an order asked for.
type Request struct {
	Satellite   *int        `json:"satellite,omitempty"`
	Target      *[2]float64 `json:"target,omitempty"`
	NotBefore   int64       `json:"not_before"`
	NotAfter    int64       `json:"not_after"`
	DurationS   int64       `json:"duration_s"`
	EnergyJ     int64       `json:"energy_j"`
	StorageMB   int64       `json:"storage_mb"`
	Acknowledge string      `json:"acknowledge,omitempty"`
	Priority    string      `json:"priority,omitempty"`
	IfShort     string      `json:"if_short,omitempty"`
	Replaces    []string    `json:"replaces,omitempty"`
	Batch       uint64      `json:"batch,omitempty"` // the same for all of an all-or-nothing batch
	Image
}

// An Image is what a request with a target may add.
type Image struct {
	Sensor         string   `json:"sensor,omitempty"`
	MinSunDeg      *float64 `json:"min_sun_deg,omitempty"`
	MaxOffNadirDeg *float64 `json:"max_off_nadir_deg,omitempty"`
	Prefer         string   `json:"prefer,omitempty"`
}

// An Order is an order as its owner showed it.
type Order struct {
	Nation int    `json:"nation"`
	ID     string `json:"id"`
	Serial uint64 `json:"serial"`
	State  State  `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Spoiled is why a sealed order is being withdrawn, if it is.
	Spoiled string `json:"spoiled,omitempty"`
	Ran     string `json:"ran,omitempty"`

	AwaitsLoansFrom []int   `json:"awaits_loans_from,omitempty"`
	Retryable       bool    `json:"retryable,omitempty"`
	Missing         Missing `json:"missing,omitzero"`

	Grant      `json:"grant,omitzero"`
	Mandate    uint32 `json:"mandate,omitempty"`
	LaneNumber uint64 `json:"lane_number,omitempty"`
	PassedBy   string `json:"passed_by,omitempty"` // the urgent order behind which it got that number, if any
	ReplacedBy string `json:"replaced_by,omitempty"`

	Started [2]int64 `json:"started,omitzero"` // the earliest and the latest, if it is not known to have run on time

	Data Data `json:"data,omitzero"` // once it has ended

	// Zero if the answer had no history, or the grant or its ending has yet to come.
	GrantTurn Turn `json:"grant_turn,omitzero"`
	EndTurn   Turn `json:"end_turn,omitzero"`

	Dates Dates `json:"dates,omitzero"` // likewise

	// MovedOn, in the final list, means that it had outlived its time after a stall, and was ended or sealed at a later look.
	MovedOn bool `json:"moved_on,omitempty"`
}

// Data is where an ended order's data was said to be.
type Data struct {
	State   string `json:"state"`
	Reason  string `json:"reason,omitempty"`
	Station int    `json:"station,omitempty"` // and At: if it is down
	At      int64  `json:"at,omitempty"`
}

// Dates are from an order's history, by its ledger's clock. A step that it never took is zero.
type Dates struct {
	Granted      int64 `json:"granted,omitempty"`
	Acknowledged int64 `json:"acknowledged,omitempty"`
	Ended        int64 `json:"ended,omitempty"`
}

// Note takes in the next step of the history.
func (d *Dates) Note(at int64, state State, acknowledged bool) {
	if d.Granted == 0 && (state == Held || state == Accepted) {
		d.Granted = at
	}
	if d.Acknowledged == 0 && acknowledged {
		d.Acknowledged = at
	}
	if d.Ended == 0 && state.Ended() {
		d.Ended = at
	}
}

// Missing is whose answers an order was said to lack.
type Missing struct {
	Stations    []int `json:"stations,omitempty"`
	Partners    []int `json:"partners,omitempty"`
	Unwitnessed []int `json:"unwitnessed,omitempty"`
	Timetables  []int `json:"timetables,omitempty"`
	Witnesses   []int `json:"witnesses,omitempty"`
	Satellites  []int `json:"satellites,omitempty"`
	Holders     []int `json:"holders,omitempty"`
}

// A Turn is how many grants and deeds a nation had made at some event in its ledger, that event included.
type Turn struct {
	Grants uint64 `json:"grants"`
	Deeds  uint64 `json:"deeds"`
}

// Note takes the next event of the order's history.
func (o *Order) Note(state State, turn Turn) {
	switch {
	case turn == Turn{}:
	case state.Ended():
		o.EndTurn = turn
	default:
		o.GrantTurn = turn
	}
}

// A Grant is what an order claims. It is zero for one that was never granted.
type Grant struct {
	Satellite int   `json:"satellite"`
	Start     int64 `json:"start"`
	DurationS int64 `json:"duration_s"`
	EnergyJ   int64 `json:"energy_j"`
	StorageMB int64 `json:"storage_mb"`
}

// Granted reports whether there is a window.
func (g Grant) Granted() bool { return g.DurationS > 0 }

// End is the first second after the window.
func (g Grant) End() int64 { return g.Start + g.DurationS }

// State is the API's word for where an order stands.
type State string

// The states.
const (
	Queued    State = "queued"
	Held      State = "held"
	Accepted  State = "accepted"
	Sealed    State = "sealed"
	OnBoard   State = "on_board"
	Executed  State = "executed"
	Expired   State = "expired"
	Cancelled State = "cancelled"
	Refused   State = "refused"
)

// Ended reports whether nothing more should happen to an order in this state.
func (s State) Ended() bool {
	return s == Executed || s == Expired || s == Cancelled || s == Refused
}

// A Sighting is one look for an order at a replica of one of its owner's partners.
type Sighting struct {
	Observer int           `json:"observer"`
	Replica  int           `json:"replica"`
	Owner    int           `json:"owner"`
	Serial   uint64        `json:"serial"`
	Sent     time.Duration `json:"sent_ns"`
	Answered time.Duration `json:"answered_ns"`
	Shown    *Claim        `json:"shown,omitempty"` // nil if it said that it had none, or said nothing
}

// A Claim is an order as a partner showed it.
type Claim struct {
	Serial uint64 `json:"serial"`
	State  State  `json:"state"`
	Reason string `json:"reason,omitempty"`
	Ran    string `json:"ran,omitempty"`
	Grant
}

// A Mirror is all that one replica listed of one partner's orders.
type Mirror struct {
	Observer int           `json:"observer"`
	Replica  int           `json:"replica"`
	Owner    int           `json:"owner"`
	Sent     time.Duration `json:"sent_ns"`
	Claims   []Claim       `json:"claims"`
	// ReadAgain means that it lacked something after a stall, and that the record has a later reading too.
	ReadAgain bool `json:"read_again,omitempty"`
}
