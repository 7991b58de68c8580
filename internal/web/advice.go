package web

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An explanation puts a reason into words: what went wrong, and what a new order could do about it.
type explanation struct{ what, remedy string }

var explanations = map[msg.Reason]explanation{
	msg.Reason_NO_TIME:     {"The nation does not have that many free seconds in a row in that range.", "Allow a wider range or a shorter duration, or set if_short to queue."},
	msg.Reason_NO_ENERGY:   {"The nation does not have that much energy free in any hour of that range.", "Allow a wider range or use less energy, or set if_short to queue."},
	msg.Reason_NO_STORAGE:  {"The nation does not have that much storage free in any hour of that range.", "Allow a wider range or use less storage, or set if_short to queue."},
	msg.Reason_NO_PASS:     {"No reachable station can send it up before its window.", "Allow a later end."},
	msg.Reason_BEHIND_LANE: {"It would run before an order that is already acknowledged on that satellite.", "Allow a later end or another satellite, and send far-off orders with acknowledge set to in_turn."},
	msg.Reason_NOT_VISIBLE: {"No imager sees the target for that long in that range, within the order's angle.", "The list of opportunities shows when one does."},
	msg.Reason_NO_LIGHT:    {"Nothing has light in that range.", "Radar needs none."},
	msg.Reason_REVOKED:     {"The partners have revoked the nation's mandate on that satellite.", "Use another, or ask them to grant the next mandate."},
	msg.Reason_RETIRED:     {"The nations have retired that satellite.", "Use another, or name a target and no satellite."},
	msg.Reason_BLACKOUT:    {"Its pilot has closed the satellite for that time.", "The list of blackouts shows until when. Allow a later end, or use another satellite."},
	msg.Reason_NO_KEY:      {"The nation lacks the private key of its mandate on that satellite.", "Have an operator put it in every replica's --mandate-keys folder."},

	msg.Reason_NEW_ORBIT:     {what: "By the satellite's newer orbit, its target is out of view or unlit in its window."},
	msg.Reason_NO_CONTACT:    {what: "The passes were planned again, and none was left to send it up before its window."},
	msg.Reason_QUOTA_FELL:    {what: "It stood on quota from a partner whose deed a revocation did not honour."},
	msg.Reason_STALE_EPOCH:   {what: "The satellite knew of a later deed for its seconds."},
	msg.Reason_NOT_HOLDER:    {what: "The satellite did not take the nation for the holder of its seconds."},
	msg.Reason_OVER_BUDGET:   {what: "The satellite found it beyond the nation's energy or storage for that hour."},
	msg.Reason_OUT_OF_ORDER:  {what: "The satellite found it out of order in its lane."},
	msg.Reason_OVERLAP:       {what: "The satellite already had another order in its window."},
	msg.Reason_BATTERY_LOW:   {what: "The satellite's battery was too low."},
	msg.Reason_RECORDER_FULL: {what: "The satellite's recorder was full."},
	msg.Reason_MISSED:        {what: "Its window passed before the satellite could run it. It did not run."},
	msg.Reason_NO_RECORD:     {what: "The satellite restarted and has no record of it, or was retired and never answered. If it was retired or its disk was lost, the order may have run, and its data is gone."},
	msg.Reason_MALFORMED:     {what: "The satellite could not make sense of its command."},

	msg.Reason_NO_TIME_TO_SLEW: {what: "The satellite had no time to turn to it."},
	msg.Reason_UNDER_COST:      {what: "The satellite found that the work takes more energy or storage than it named."},
	msg.Reason_OUT_OF_VIEW:     {what: "The satellite was not where its published orbit said, and the target lay beyond the order's angle."},
	msg.Reason_TOO_DARK:        {what: "The satellite found the sun too low over the target."},
}

// causes say why borrowing did not help. WHO stands for the partners concerned.
var causes = map[ledger.Shortage_Cause]struct {
	word client.Cause
	explanation
}{
	ledger.Shortage_TAKEN: {client.CauseTaken, explanation{
		"Other orders have claimed it, and no partner has that much free.",
		"Use another time or satellite, or set if_short to queue in case one is cancelled."}},
	ledger.Shortage_CUT_OFF: {client.CauseCutOff, explanation{
		"The rest is held by WHO, which can't be reached.",
		"Set if_short to queue, and it is asked for when the link is back."}},
	ledger.Shortage_POLICY: {client.CausePolicy, explanation{
		"The policy of WHO forbids lending the rest.",
		"An administrator there can change that policy, or give the quota with boreal lend."}},
	ledger.Shortage_FLOOR: {client.CauseFloor, explanation{
		"Lending the rest would leave WHO too little of that hour across the fleet.",
		"Use another hour. Or an administrator there can give the quota with boreal lend."}},
	ledger.Shortage_REVOKED: {client.CauseRevoked, explanation{
		"The rest is held by WHO, under a mandate that is revoked or that this nation has voted to revoke.",
		"Nothing is borrowed under such a mandate, so use other seconds or another satellite."}},
	ledger.Shortage_NOT_DELIVERED: {client.CauseNotDelivered, explanation{
		"The rest was asked of WHO, and did not come.",
		"Send it again under a new id, or set if_short to queue."}},
	ledger.Shortage_TOO_LARGE: {client.CauseTooLarge, explanation{
		remedy: "No range or loan can help: split it into orders that start in different hours."}},
}

// shortageOf returns why an order could not borrow, if its present reason is a lack of quota.
func shortageOf(o *ledger.Order) *ledger.Shortage {
	if !(ledger.Placement{Reason: o.Reason}).Short() {
		return nil
	}
	return o.Advice.GetShortage()
}

// advise puts an order's reason into words, with what would work if it was refused.
func advise(c *charter.Charter, o *ledger.Order) string {
	if o.Spoiled != msg.Reason_NO_REASON {
		return explanations[o.Spoiled].what + " It is not expected to run, but only the satellite can end it."
	}
	if o.Reason == msg.Reason_NO_REASON {
		return ""
	}
	s, shortage := explanations[o.Reason], shortageOf(o)
	cause, known := causes[shortage.GetCause()]
	switch behind := o.Advice.GetBehindOrder(); {
	case o.Reason == msg.Reason_NO_LIGHT:
		s = explainNoLight(c, o)
	case behind != "":
		s.what = fmt.Sprintf("It would run before order %s, which is already acknowledged on that satellite.", behind)
	case cause.word == client.CauseTooLarge && o.Reason == msg.Reason_NO_ENERGY:
		s.what = fmt.Sprintf("That is more energy than the satellite has in an hour, which is %d J.", c.Satellites[o.Satellite].Budget.EnergyJ)
	case cause.word == client.CauseTooLarge:
		s.what = fmt.Sprintf("That is more storage than the satellite has in an hour, which is %d MB.", c.Satellites[o.Satellite].Budget.StorageMB)
	case known:
		s.what += " " + strings.ReplaceAll(cause.what, "WHO", nameNations(c, shortage.Partners))
	}

	start := o.Advice.GetCouldStart()
	later := fmt.Sprintf("with not_after at %s or later, under a new id.", fromUnix(start+o.Request.DurationS).Format(time.RFC3339))
	switch {
	case o.State == msg.State_QUEUED:
		return s.what + " It is granted if quota comes in time."
	case o.State != msg.State_REFUSED:
		return s.what
	case start != 0 && known:
		return s.what + " " + cause.remedy + " Without a loan it would fit " + later
	case start != 0:
		return s.what + " It would fit " + later
	}
	return s.what + " " + cmp.Or(cause.remedy, s.remedy)
}

func nameNations(c *charter.Charter, nations []int32) string {
	names := make([]string, len(nations))
	for i, nation := range nations {
		names[i] = c.Nations[nation].Name
	}
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return cmp.Or(strings.Join(names, ""), "a partner")
}
