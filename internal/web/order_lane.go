package web

import (
	"fmt"
	"strings"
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

// waysOut lists the changes that the ledger has found a window for.
func waysOut(o *ledger.Order) (ways []client.WayOut) {
	if o.State != msg.State_REFUSED {
		return nil
	}
	if start := o.Advice.GetCouldStart(); start != 0 {
		ways = append(ways, client.WayOut{Start: moment(start), NotAfter: moment(start + o.Request.DurationS)})
	}
	if start := o.Advice.GetUrgentStart(); start != 0 {
		if ways = append(ways, client.WayOut{Start: moment(start), Priority: client.Urgent}); o.Advice.ToHold != nil {
			ways = append(ways, client.WayOut{Start: moment(start), Hold: o.Advice.ToHold})
		}
	}
	return ways
}

// adviseOnLane is what to add to the advice of an order that the lane has kept from a window, or nothing.
func adviseOnLane(o *ledger.Order) (advice string) {
	switch start := o.Advice.GetUrgentStart(); {
	case o.State != msg.State_REFUSED:
	case start != 0:
		advice = fmt.Sprintf(" With priority urgent, if the token may send that, it would start at %s, and the orders after it would keep their windows.", moment(start).Format(time.RFC3339))
		if o.Advice.ToHold != nil {
			advice += fmt.Sprintf(" Or open the lane first: replace %s, with acknowledge set to in_turn.", strings.Join(o.Advice.ToHold, ", then "))
		}
	case o.Reason != msg.Reason_BEHIND_LANE:
	case o.Request.GetUrgent():
		advice = " That order may have run, so not even an urgent one can pass it."
	default:
		advice = " The nation has no quota free before that order, so even an urgent one would need a loan."
	}
	if o.Reason == msg.Reason_BEHIND_LANE && o.State == msg.State_REFUSED && o.Advice.GetCouldStart() == 0 {
		advice += " The list of opportunities, or a dry run, shows whether another satellite is open."
	}
	return advice
}

// adviseOnIDs is the part of the advice that only a desk which names its own orders needs.
func adviseOnIDs(o *ledger.Order) string {
	switch {
	case o.Retryable() && o.Request.Batch != 0:
		return fmt.Sprintf(" Send the same order again with attempt set to %d, in its whole batch.", int64(o.Request.Attempt)+1)
	case o.Retryable():
		return fmt.Sprintf(" Send the same order again with attempt set to %d, or a changed one under a new id.", int64(o.Request.Attempt)+1)
	case o.State == msg.State_REFUSED, o.State == msg.State_EXPIRED && !o.Reason.MayHaveRun():
		return " Another try needs a new id."
	}
	return ""
}
