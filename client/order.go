package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
)

// A Request asks for some seconds in a row on one satellite.
type Request struct {
	ID          string      `json:"id" doc:"The idempotency key, unique within the nation: 1 to 128 letters, digits and - _ . : starting with a letter or digit"`
	Satellite   *int        `json:"satellite,omitempty" doc:"The satellite to use. Give this, target or both"`
	Target      *Point      `json:"target,omitempty" doc:"[longitude, latitude] in degrees; the node chooses an imager that sees it, unless satellite names one"`
	NotBefore   time.Time   `json:"not_before,omitzero" doc:"The earliest start, in whole seconds of mission time. Left out: as soon as possible"`
	NotAfter    time.Time   `json:"not_after,omitzero" doc:"The latest end, at most 72 hours ahead. Left out: that far"`
	DurationS   int64       `json:"duration_s"`
	EnergyJ     int64       `json:"energy_j,omitzero" doc:"Left out: the least that the satellite needs for the work. Less than that is refused"`
	StorageMB   int64       `json:"storage_mb,omitzero" doc:"Left out: the least that the satellite needs for the work. Less than that is refused"`
	Acknowledge Acknowledge `json:"acknowledge,omitempty" enum:"now,in_turn" doc:"Left out: in_turn if the order has a target or a not_before that is still to come, and otherwise now"`
	IfShort     IfShort     `json:"if_short,omitempty" enum:"refuse,queue" doc:"What to do if quota can't be had. Left out: refuse"`
	Priority    int         `json:"priority,omitzero" doc:"From -9 to 9. Among the nation's own queued orders and campaigns, the highest goes first. It takes no window from another order"`
	Note        string      `json:"note,omitempty" doc:"Free text of at most 512 bytes, which never leaves the nation"`
	Image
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
type Acknowledge string

const (
	Now    Acknowledge = "now"     // at once, behind all that the lane holds
	InTurn Acknowledge = "in_turn" // when its window's turn comes; it is held until then
)

// IfShort says what becomes of an order for which there is no quota.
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
)

// Ended reports whether nothing more will happen to an order in this state.
func (s State) Ended() bool {
	return s == Executed || s == Expired || s == Cancelled || s == Refused
}

// A Cause says why an order that was short of quota could not borrow it.
type Cause string

const (
	CauseTaken        Cause = "taken"         // orders have claimed it, so nobody has it free
	CauseCutOff       Cause = "cut_off"       // the partners that hold it can't be reached
	CausePolicy       Cause = "policy"        // a partner's policy forbids the loan
	CauseFloor        Cause = "floor"         // a partner has lent all that it may of that hour, across the fleet
	CauseRevoked      Cause = "revoked"       // its holder is revoked, or the nation has voted to revoke it
	CauseTooLarge     Cause = "too_large"     // it is more than the satellite has in an hour
	CauseNotDelivered Cause = "not_delivered" // a partner that seemed to have it was asked, and did not lend it
)

// An Order is a saved Request and what has become of it.
type Order struct {
	ID     string `json:"id"`
	Nation int    `json:"nation"`
	Serial uint64 `json:"serial" doc:"The number by which partners and satellites know the order"`
	State  State  `json:"state" enum:"queued,held,accepted,sealed,on_board,executed,expired,cancelled,refused"`
	Reason string `json:"reason,omitempty" doc:"Why it was refused, is queued or expired, such as no_time or revoked"`
	Advice string `json:"advice,omitempty" doc:"The reason as a sentence, with what would work"`

	Cause    Cause `json:"cause,omitempty" enum:"taken,cut_off,policy,floor,revoked,too_large,not_delivered" doc:"For no_time, no_energy and no_storage: why borrowing did not help"`
	Partners []int `json:"partners,omitempty" doc:"The nations that the cause speaks of"`

	NextLight time.Time `json:"next_light,omitzero" doc:"For no_light: the first start that it could have had with a later not_after. Failing that, when the sun is first high enough beyond the horizon. Left out if it never is"`

	Satellite   *int        `json:"satellite,omitempty" doc:"The one named, or the one chosen for the target"`
	Target      *Point      `json:"target,omitempty"`
	NotBefore   time.Time   `json:"not_before,omitzero"`
	NotAfter    time.Time   `json:"not_after,omitzero"`
	DurationS   int64       `json:"duration_s"`
	EnergyJ     int64       `json:"energy_j"`
	StorageMB   int64       `json:"storage_mb"`
	Acknowledge Acknowledge `json:"acknowledge,omitempty" doc:"As the request said, or as was decided for it"`
	IfShort     IfShort     `json:"if_short,omitempty"`
	Priority    int         `json:"priority,omitzero"`
	Campaign    string      `json:"campaign,omitempty" doc:"The id of the campaign that made it"`
	By          string      `json:"by,omitempty" doc:"The name of the token that sent it. Left out of the answer to a submission"`
	Note        string      `json:"note,omitempty"`
	Image

	Window     *Window   `json:"window,omitempty" doc:"The seconds of its work. Present if the order was ever granted"`
	SlewS      int64     `json:"slew_s,omitzero" doc:"It also claims so many seconds just before its window, in which the satellite turns"`
	View       *View     `json:"view,omitempty" doc:"With a target and a window: the geometry in the middle of the window. It is a forecast until the satellite has reported"`
	LaneNumber uint64    `json:"lane_number,omitzero" doc:"Its place in the nation's lane on the satellite, once acknowledged"`
	Mandate    uint32    `json:"mandate"`
	Epochs     []Stretch `json:"epochs,omitempty" doc:"The epochs of the seconds that it claims, slew first. Left out: 0 throughout"`
	Borrowed   bool      `json:"borrowed,omitzero" doc:"The nation's charter share alone would not have covered it"`
	Cancelling bool      `json:"cancelling,omitzero" doc:"A cancellation waits for the satellite's word"`
	Spoiled    string    `json:"spoiled,omitempty" enum:"blackout,new_orbit,no_contact" doc:"Why it is not expected to run any more. It still does if the satellite finds that it can"`
	Overdue    bool      `json:"overdue,omitzero" doc:"Its window passed over two hours ago, and the satellite has not reported yet"`
	Data       *Data     `json:"data,omitempty" doc:"For an executed order that used storage"`
	History    []Event   `json:"history,omitempty" doc:"Given for a single order, and in lists that ask for it"`
}

// Data says where the data that an order recorded is. There are no pixels.
type Data struct {
	State   DataState `json:"state" enum:"on_board,down,lost"`
	At      time.Time `json:"at,omitzero" doc:"When its last byte came down, or when it was found to be lost"`
	Station *int      `json:"station,omitempty" doc:"Through which it came down"`
	Reason  string    `json:"reason,omitempty" enum:"erased,no_record" doc:"Why it is lost"`
	Why     string    `json:"why,omitempty" doc:"The reason as a sentence"`
}

// DataState is where an order's data stands.
type DataState string

const (
	DataOnBoard DataState = "on_board"
	DataDown    DataState = "down"
	DataLost    DataState = "lost"
)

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
	At           time.Time `json:"at"`
	State        State     `json:"state"`
	Acknowledged bool      `json:"acknowledged,omitzero" doc:"The order got its lane number at this step"`
	By           string    `json:"by,omitempty" doc:"A token's name, the ledger or the satellite"`
	Why          string    `json:"why,omitempty"`
	Pass         *PassRef  `json:"pass,omitempty"`
}

// A PassRef names one of a satellite's contacts.
type PassRef struct {
	Station int       `json:"station"`
	Start   time.Time `json:"start"`
}

// MaxBatch is the most requests that a Batch may hold.
const MaxBatch = 1000

// A Batch is several requests. Each is decided by itself, in turn.
type Batch struct {
	Orders []Request `json:"orders"`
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
	Words     string    // each is in the note or the id, in any case
	By        string    // the name of the token that sent it
	Box       []float64 // its target is within west, south, east and north
	Area      *Geometry // its target is in this polygon
	From, To  time.Time // the window, or without one the range asked for, touches this span
	Newest    bool      // newest first, instead of by rising serial
	History   bool
	Paging
}

// Submit sends an order and returns its answer. A refusal is an answer, not an
// error: look at the order's State. Unless an error is a *Problem, the order
// may have been saved, and sending the same request again finds out.
func (c *Client) Submit(ctx context.Context, request Request) (Order, error) {
	return fetch[Order](ctx, c, call{method: http.MethodPost, path: "/v1/orders", body: &request, orders: true})
}

// SubmitBatch sends several orders in one request. An order that one attempt turned down, when another
// may have saved it, gets the Problem CodeUnavailable: send it again to find out.
func (c *Client) SubmitBatch(ctx context.Context, requests []Request) ([]Result, error) {
	answer, inDoubt, err := fetchWithDoubt[Results](ctx, c, call{method: http.MethodPost, path: "/v1/batches", body: Batch{requests}, bulk: true, orders: true})
	for i, result := range answer.Results {
		if !inDoubt || result.Problem == nil {
			continue
		}
		if doubt := uncertainError(result.Problem); CodeOf(doubt) == "" {
			const status = http.StatusServiceUnavailable
			answer.Results[i] = Result{Status: status, Problem: &Problem{Title: http.StatusText(status), Status: status, Code: CodeUnavailable, Detail: doubt.Error()}}
		}
	}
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

func (f OrderFilter) query() query {
	q := query{}.number("satellite", f.Satellite).states(f.States).span(f.From, f.To).flag("newest", f.Newest).
		text("campaign", f.Campaign).text("words", f.Words).text("by", f.By)
	if f.Box != nil {
		q = q.text("bbox", strings.Join(strings.Fields(strings.Trim(fmt.Sprint(f.Box), "[]")), ","))
	}
	if f.Area != nil {
		polygon, _ := json.Marshal(f.Area) // the node will say what is wrong with the rest
		q = q.text("area", cmp.Or(string(polygon), "null"))
	}
	return q
}

// ExportOrders writes all that a filter matches, as "csv" or "geojson". After an error, what was written is only a part.
func (c *Client) ExportOrders(ctx context.Context, filter OrderFilter, format string, to io.Writer) error {
	body, err := c.stream(ctx, filter.query().on("/v1/orders."+url.PathEscape(format)), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(to, body)
	return err
}

// AllOrders goes through every page.
func (c *Client) AllOrders(ctx context.Context, filter OrderFilter) iter.Seq2[Order, error] {
	return All(filter.Paging, func(paging Paging) (Page[Order], error) {
		filter.Paging = paging
		return c.Orders(ctx, filter)
	})
}
