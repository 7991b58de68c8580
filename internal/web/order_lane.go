package web

import (
	"fmt"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// showLane says what an order's lane has done to it, and what it does to its lane.
func showLane(view *client.Order, o *ledger.Order) {
	if o.Request.Urgent {
		view.Priority, view.WentAheadOf = client.Urgent, int(o.WentAheadOf)
	}
	if o.LaneNumber != 0 && !o.State.Ended() {
		view.ClosesLaneUntil = moment(o.Window().End)
	}
	if d := o.Delayed; d != nil {
		view.DelayedBy = &client.Delay{Order: d.BehindOrder, CouldStart: moment(d.CouldStart)}
	}
	if p := o.Passed; p != nil {
		view.Passed = &client.Passed{By: p.By, Times: int(p.Times)}
	}
}

// adviseUrgency is a sentence to add to the advice of an order that the lane has kept from a window, or nothing.
func adviseUrgency(o *ledger.Order) string {
	switch start := o.Advice.GetUrgentStart(); {
	case o.State != msg.State_REFUSED || o.Request.GetUrgent():
	case start != 0:
		return fmt.Sprintf(" With priority urgent, under a new id, it would start at %s, and the orders after it would keep their windows.", moment(start).Format(time.RFC3339))
	case o.Reason == msg.Reason_BEHIND_LANE:
		return " With priority urgent, under a new id, it may go ahead of the lane's orders, which keep their windows."
	}
	return ""
}
