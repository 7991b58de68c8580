package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
)

// An OrderFile is a file of orders, to be checked.
type OrderFile struct {
	Text     string   `json:"text" doc:"CSV with a header, GeoJSON points, or one JSON order after another"`
	Defaults *Request `json:"defaults,omitempty" doc:"For what a row leaves out. Its id is not used"`
	Ignore   []string `json:"ignore,omitempty" doc:"Columns or properties that are no field of an order"`
}

// A CheckedFile has a file's orders only if it has no problems.
type CheckedFile struct {
	Orders   []Request    `json:"orders"`
	Problems []RowProblem `json:"problems"`
	Saved    []SavedRow   `json:"saved,omitempty" doc:"The rows whose ids the nation has already"`
}

// A SavedRow is the order that has a row's id.
type SavedRow struct {
	Row  int  `json:"row" doc:"Its place among the orders, from 0"`
	Same bool `json:"same" doc:"It asked for just what the row does, so the row need not be sent"`
	Result
}

// A RowProblem is what is wrong with one order of a file.
type RowProblem struct {
	Row    int    `json:"row" doc:"Its place among the orders, from 0"`
	Where  string `json:"where" doc:"Such as line 7"`
	Detail string `json:"detail"`
}

// CheckFile reads a file of up to 2 MiB and 20,000 orders, and checks each order in it. It saves nothing.
func (c *Client) CheckFile(ctx context.Context, file OrderFile) (CheckedFile, error) {
	return fetch[CheckedFile](ctx, c, call{method: http.MethodPost, path: "/v1/order-files", body: &file, bulk: true, onlyReads: true})
}

// Cancellations are up to MaxBatch orders to cancel, each by itself.
type Cancellations struct {
	IDs []string `json:"ids" maxItems:"1000"`
}

// CancelBatch is Cancel for several orders. It returns one result for each.
func (c *Client) CancelBatch(ctx context.Context, ids []string) ([]Result, error) {
	answer, err := fetch[Results](ctx, c, call{method: http.MethodPost, path: "/v1/cancellations", body: Cancellations{ids}, bulk: true})
	return answer.Results, err
}

// A CancelPlan is what cancelling by a filter would hit.
type CancelPlan struct {
	Orders       []Order // in the order in which to cancel them
	SparedScenes int     // the open orders of campaigns that match too, and are left out
	Incomplete   string  // as in a Page
}

// IDs are for CancelBatch, up to MaxBatch at a time.
func (p CancelPlan) IDs() (ids []string) {
	for _, o := range p.Orders {
		ids = append(ids, o.ID)
	}
	return ids
}

// PlanCancellation finds the open orders that a filter matches, and changes nothing. A campaign never orders a cancelled scene
// again, so its orders are taken only with scenes, or if the filter names it. afterPage, which may be nil, is told of progress.
func (c *Client) PlanCancellation(ctx context.Context, filter OrderFilter, scenes bool, afterPage func()) (plan CancelPlan, _ error) {
	if filter.States == nil {
		filter.States = []State{Queued, Held, Accepted, Sealed, OnBoard}
	}
	var granted []Order // they go last, or the queued ones would be granted what they free
	for filter.Paging = (Paging{Limit: MaxPage}); ; {
		page, err := c.Orders(ctx, filter)
		if err != nil {
			return CancelPlan{}, err
		}
		for _, o := range page.Items {
			switch {
			case o.State.Ended(), o.Cancelling:
			case o.Campaign != "" && !scenes && filter.Campaign == "":
				plan.SparedScenes++
			case o.State == Queued:
				plan.Orders = append(plan.Orders, o)
			default:
				granted = append(granted, o)
			}
		}
		if plan.Incomplete = cmp.Or(plan.Incomplete, page.Incomplete); afterPage != nil {
			afterPage()
		}
		if filter.Cursor = page.Next; page.Next == "" {
			plan.Orders = append(plan.Orders, granted...)
			return plan, nil
		}
	}
}

// A Format is one in which orders can be exported.
type Format string

const (
	CSV     Format = "csv"
	GeoJSON Format = "geojson"
)

// IncompleteHeader is an export's Page.Incomplete.
const IncompleteHeader = "Boreal-Incomplete"

// Export writes all the orders that a filter matches, whatever its Paging. If the ledger may lack some, it
// then returns [ErrIncomplete]. After any other error, w has only part of them.
func (c *Client) Export(ctx context.Context, filter OrderFilter, format Format, w io.Writer) error {
	response, err := c.stream(ctx, isReady, filter.query().text("format", string(format)).on("/v1/export"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	copied := &endWatcher{to: w}
	if _, err := io.Copy(copied, response.Body); err != nil {
		return err
	} else if !copied.endsExport(format) {
		return ErrCutShort
	}
	if why := response.Header.Get(IncompleteHeader); why != "" {
		return fmt.Errorf("%w: %s", ErrIncomplete, why)
	}
	return nil
}
