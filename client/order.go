package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// A Request asks for some seconds in a row on one satellite.
type Request struct {
	ID          string      `json:"id" doc:"The idempotency key, unique within the nation: 1 to 128 letters, digits and - _ . : starting with a letter or digit"`
	Satellite   *int        `json:"satellite,omitempty" doc:"The satellite to use. Give this, target or both"`
	Target      *Point      `json:"target,omitempty" doc:"[longitude, latitude] in degrees; the window is one in which the satellite sees it. Without a satellite, the node chooses an imager"`
	NotBefore   time.Time   `json:"not_before,omitzero" doc:"The earliest start, in whole seconds of mission time. Left out: as soon as possible"`
	NotAfter    time.Time   `json:"not_after,omitzero" doc:"The latest end. No window is granted beyond the charter's horizon, 72 hours by default. Left out: that far"`
	DurationS   int64       `json:"duration_s,omitzero" doc:"Left out: 4"`
	EnergyJ     int64       `json:"energy_j" required:"false" doc:"Left out: 200 for each second on an imager, and 50 on a relay, or the satellite's least if that is more"`
	StorageMB   int64       `json:"storage_mb" required:"false" doc:"Left out: 100 for each second on an imager, and 5 on a relay, or the satellite's least if that is more"`
	Acknowledge Acknowledge `json:"acknowledge,omitempty" enum:"now,in_turn" doc:"Left out: now, unless the nation's policy says in_turn"`
	Priority    Priority    `json:"priority,omitempty" enum:"routine,urgent" doc:"An urgent order may go ahead of those that are acknowledged already, which keep their windows. It is also first in the queue. Left out: routine"`
	IfShort     IfShort     `json:"if_short,omitempty" enum:"refuse,queue" doc:"What to do if quota can't be had, or a refusal would be retryable. Left out: refuse"`
	Note        string      `json:"note,omitempty" doc:"Free text of at most 512 bytes, which never leaves the nation"`
	Label       string      `json:"label,omitempty" doc:"Text of at most 128 bytes, by which orders that belong together are found. It never leaves the nation"`
	Attempt     uint32      `json:"attempt,omitzero" doc:"To try a retryable refusal again, send the same order with a higher attempt. Any other order with the id is returned as it stands. Left out: 0"`
	Replaces    []string    `json:"replaces,omitempty" doc:"The ids of up to 32 open orders, which are cancelled just if this one is granted, in the same commit. It can use what they free. A sealed one frees nothing, and may still run"`
	Inherit     *bool       `json:"inherit,omitempty" doc:"Whether what it leaves out or empty is as in the first order that it replaces. Say false if it only needs their quota. Left out: true"`
	Image

	MaxBorrowedS *int64 `json:"max_borrowed_s,omitempty" doc:"The most seconds of work that may be granted on borrowed quota, to this order and all others that have its label and a cap. 0 forbids borrowing. Left out: no cap"`

	// An EnergyJ or StorageMB of 0 is left out, and so takes its default, unless these say that it is meant.
	ZeroEnergy, ZeroStorage bool `json:"-"`
}

// A Point is a longitude and a latitude, in degrees.
type Point [2]float64

// UnmarshalJSON refuses a null, which would otherwise aim at the equator or at Greenwich.
func (p *Point) UnmarshalJSON(data []byte) error {
	var degrees [2]*float64
	if json.Unmarshal(data, &degrees) != nil || degrees[0] == nil || degrees[1] == nil {
		return errors.New("a point is [longitude, latitude]")
	}
	*p = Point{*degrees[0], *degrees[1]}
	return nil
}

// Acknowledge says when an order takes its place in the lane.
//
// InTurn keeps the lane open for orders with earlier windows; how many more that grants was not
// measured. It is off because a later order may then run first, which a desk must ask for.
// Turn it on for an order that is hours or days ahead. See journal/bugs/bug-23-a-batch-in-turn.md.
type Acknowledge string

const (
	Now    Acknowledge = "now"     // at once, behind all that the lane holds
	InTurn Acknowledge = "in_turn" // when its window's turn comes; it is held until then
)

// IfShort says what becomes of an order for which there is no quota, or whose refusal would be retryable.
//
// Queue gains the order a window if quota comes later; how often it does was not measured. It is off
// because the desk then has no final answer, perhaps until the order's range has passed. Turn it on for
// an order that can wait, as during a cut. See journal/bugs/bug-29-the-back-of-the-queue.md.
type IfShort string

const (
	Refuse IfShort = "refuse"
	Queue  IfShort = "queue"
)

// State is where an order stands.
type State string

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
	// Unknown is what a nation that was restored from a backup says of an order that was open then.
	Unknown State = "unknown"
)

// Ended reports whether nothing more will happen to an order in this state, but to its Data.
func (s State) Ended() bool {
	return s == Executed || s == Expired || s == Cancelled || s == Refused
}

// An Order is a saved Request and what has become of it.
type Order struct {
	ID     string `json:"id"`
	Nation int    `json:"nation"`
	Serial uint64 `json:"serial" doc:"The number by which partners and satellites know the order"`
	State  State  `json:"state" enum:"queued,held,accepted,sealed,on_board,executed,expired,cancelled,refused,unknown"`
	Reason string `json:"reason,omitempty" doc:"Why it was refused, is queued or expired, such as no_time or revoked. An executed order has none, unless its start was off_time or is time_unsure"`
	Advice string `json:"advice,omitempty" doc:"The reason as a sentence, with what would work"`

	WaysOut []WayOut `json:"ways_out,omitempty" doc:"For a refusal: each change that would have got it a window on what the nation held"`
	Resend  string   `json:"resend,omitempty" doc:"The part of the advice that is about ids and attempts. A program that draws those by itself can leave it out"`

	Campaign string `json:"campaign,omitempty" doc:"The id of the campaign that made it"`

	NextLight time.Time `json:"next_light,omitzero" doc:"For no_light: when an optical imager next sees the target lit or, beyond the horizon, when the sun is next high enough. Left out: never"`

	Retryable   bool     `json:"retryable,omitzero" doc:"It was refused for want of an answer, and a higher attempt may be granted"`
	Missing     *Missing `json:"missing,omitempty" doc:"Whose answer it lacks or lacked"`
	Attempt     uint32   `json:"attempt,omitzero" doc:"The attempt that this answers"`
	OnSatellite bool     `json:"on_satellite,omitzero" doc:"The request named both the satellite and the target"`

	Satellite   *int        `json:"satellite,omitempty" doc:"The one named, or the one chosen for the target"`
	Target      *Point      `json:"target,omitempty"`
	NotBefore   time.Time   `json:"not_before,omitzero"`
	NotAfter    time.Time   `json:"not_after,omitzero"`
	DurationS   int64       `json:"duration_s"`
	EnergyJ     int64       `json:"energy_j"`
	StorageMB   int64       `json:"storage_mb"`
	Acknowledge Acknowledge `json:"acknowledge,omitempty"`
	Priority    Priority    `json:"priority,omitempty" doc:"Left out: routine"`
	IfShort     IfShort     `json:"if_short,omitempty"`
	Note        string      `json:"note,omitempty"`
	Label       string      `json:"label,omitempty"`
	Desk        string      `json:"desk,omitempty" doc:"The name of the token that sent it"`
	Image

	MaxBorrowedS *int64 `json:"max_borrowed_s,omitempty"`

	Window     *Window   `json:"window,omitempty" doc:"Present if the order was ever granted"`
	SlewS      int64     `json:"slew_s,omitzero" doc:"It also takes so many of the nation's seconds before its window, for the satellite to turn"`
	View       *View     `json:"view,omitempty" doc:"Of its target, in the middle of its window. The angle is a forecast until the satellite has reported it"`
	Ran        Ran       `json:"ran,omitempty" enum:"yes,no,partly,unknown" doc:"Whether it ran, once it has ended. Only after no is it sure that ordering again does nothing twice"`
	Started    *Bounds   `json:"started,omitempty" doc:"When it really started, if the reason is off_time or time_unsure"`
	LaneNumber uint64    `json:"lane_number,omitzero" doc:"Its place in the nation's lane on the satellite, once acknowledged. It rises if an urgent order passes it"`
	Mandate    uint32    `json:"mandate"`
	Epochs     []Stretch `json:"epochs,omitempty" doc:"The epochs of the slew's and the window's seconds. Left out: 0 throughout"`
	Borrowed   bool      `json:"borrowed,omitzero" doc:"The nation's charter share alone would not have covered it"`
	Cancelling bool      `json:"cancelling,omitzero" doc:"A cancellation waits for the satellite's word"`
	Spoiled    string    `json:"spoiled,omitempty" doc:"It is sealed but can no longer run, for a reason such as blackout, station_outage or new_orbit. It is being withdrawn, and expires with that reason unless it runs first"`
	Overdue    bool      `json:"overdue,omitzero" doc:"Its window passed over two hours ago, and the satellite has not reported yet"`
	History    []Event   `json:"history,omitempty" doc:"Given for a single order, and in lists that ask for it"`

	ClosesLaneUntil time.Time `json:"closes_lane_until,omitzero" doc:"While it is acknowledged and open: the nation's routine orders on that satellite get no window before this"`
	DelayedBy       *Delay    `json:"delayed_by,omitempty" doc:"The lane kept it from a window that is ten minutes or more earlier"`
	WentAheadOf     int       `json:"went_ahead_of,omitzero" doc:"It is urgent, and so many orders were acknowledged again behind it"`
	Passed          *Passed   `json:"passed,omitempty" doc:"It was acknowledged again, behind an urgent order"`

	Replaces     []string `json:"replaces,omitempty"`
	ReplacedBy   string   `json:"replaced_by,omitempty" doc:"The id of the order whose grant cancelled it, or asked its satellite to"`
	AllOrNothing bool     `json:"all_or_nothing,omitzero" doc:"It came in such a batch, and can be sent again only with that"`
	DryRun       bool     `json:"dry_run,omitzero" doc:"It is only what would happen, so it has no serial or lane number"`

	AwaitsLoansFrom []int `json:"awaits_loans_from,omitempty" doc:"Lenders whose loans it was granted on, until all those are countersigned. It is not sent up before. Only an order that ledger 42 granted has any"`

	SatelliteSilent bool `json:"satellite_silent,omitzero" doc:"Its satellite has stopped answering, so it runs only if that comes back in time"`

	Data *Data `json:"data,omitempty" doc:"For a granted order that uses storage, unless it has ended without running"`

	Timing *Timing `json:"timing,omitempty" doc:"Where the wait for this answer went, if the request had the header Boreal-Timing: 1"`
}

// A Window is the seconds from Start up to, but without, End.
type Window struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// A Stretch is some seconds in a row that have one epoch.
type Stretch struct {
	LengthS int64  `json:"length_s"`
	Epoch   uint32 `json:"epoch"`
}

// An Event is one step in an order's history.
type Event struct {
	At    time.Time `json:"at"`
	State State     `json:"state"`
	By    string    `json:"by,omitempty" doc:"A token's name, the ledger or the satellite"`
	Why   string    `json:"why,omitempty"`
	Pass  *PassRef  `json:"pass,omitempty"`
	Turn  Turn      `json:"turn,omitzero" doc:"Of the grant, and of its ending"`

	Acknowledged bool `json:"acknowledged,omitzero" doc:"The order got its lane number in this step, or a new one"`
}

// A Turn puts an event in order with all of its nation's grants and deeds, without a clock.
type Turn struct {
	Grants uint64 `json:"grants" doc:"How many grants the nation had made, with this one"`
	Deeds  uint64 `json:"deeds" doc:"The number of its last deed"`
}

// A PassRef names one of a satellite's contacts.
type PassRef struct {
	Station int       `json:"station"`
	Start   time.Time `json:"start"`
}

// MaxBatch is the most requests that a Batch may hold.
const MaxBatch = 1000

// A Batch is several requests. They are decided in turn.
type Batch struct {
	Orders       []Request `json:"orders"`
	AllOrNothing bool      `json:"all_or_nothing,omitzero" doc:"Grant them all in one commit, or refuse them all. There may then be at most 100"`
}

// Results answers a Batch, in the same order.
type Results struct {
	Results []Result `json:"results"`
}

// A Result is what one request would have got by itself.
type Result struct {
	Status  int      `json:"status"`
	Order   *Order   `json:"order,omitempty"`
	Problem *Problem `json:"problem,omitempty"`
}

// An OrderFilter narrows a list of the nation's own orders. Its zero value matches all.
type OrderFilter struct {
	Satellite *int
	States    []State
	Campaign  string
	NoScenes  bool // leaves out the orders that campaigns made
	Label     string
	Note      string // any part of it, in any case
	Desk      string
	Box       *Box      // holds the target
	From, To  time.Time // the window, or without one the range asked for, touches this span
	Newest    bool      // newest first, instead of by rising serial
	History   bool
	Paging
}

func (f OrderFilter) query() query {
	q := query{}.number("satellite", f.Satellite).states(f.States).span(f.From, f.To).flag("newest", f.Newest).flag("no_scenes", f.NoScenes).
		text("campaign", f.Campaign).text("label", f.Label).text("note", f.Note).text("desk", f.Desk)
	if f.Box != nil {
		q.text("box", f.Box.String())
	}
	return q
}

// Submit sends an order and returns its answer. A refusal is an answer, not an
// error: look at the order's State. Unless an error is a *Problem below 500, the order
// may have been saved, and sending the same request again finds out.
func (c *Client) Submit(ctx context.Context, request Request) (Order, error) {
	return fetch[Order](ctx, c, call{method: http.MethodPost, path: "/v1/orders", body: &request, ownIDs: true})
}

// SubmitBatch sends several orders in one request.
func (c *Client) SubmitBatch(ctx context.Context, requests []Request) ([]Result, error) {
	answer, err := fetch[Results](ctx, c, call{method: http.MethodPost, path: "/v1/batches", body: Batch{Orders: requests}, bulk: true, ownIDs: true})
	return answer.Results, err
}

// Order returns one order with its history.
func (c *Client) Order(ctx context.Context, id string) (Order, error) {
	return get[Order](ctx, c, pathOf("orders", id), nil)
}

// Cancel ends an order at once if it is not sealed. A sealed one comes back
// Cancelling, and may still run. One that has ended comes back as it is.
func (c *Client) Cancel(ctx context.Context, id string) (Order, error) {
	return fetch[Order](ctx, c, call{method: http.MethodPost, path: pathOf("orders", id, "cancel")})
}

// Orders returns one page of the nation's orders.
func (c *Client) Orders(ctx context.Context, filter OrderFilter) (Page[Order], error) {
	return page[Order](ctx, c, "/v1/orders", filter.query().flag("history", filter.History), filter.Paging)
}

// AllOrders goes through every page. It ends with [ErrIncomplete] if the ledger may lack some.
func (c *Client) AllOrders(ctx context.Context, filter OrderFilter) iter.Seq2[Order, error] {
	return All(filter.Paging, func(paging Paging) (Page[Order], error) {
		filter.Paging = paging
		return c.Orders(ctx, filter)
	})
}
