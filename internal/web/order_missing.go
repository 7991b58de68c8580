package web

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// viewMissing is nil if no station or nation is named.
func viewMissing(m *ledger.Missing) *client.Missing {
	satellites := m.AwaitedSatellites()
	if m == nil || len(slices.Concat(m.Stations, m.AwaitedPartners(), m.Unwitnessed, m.Timetables, m.Witnesses, satellites)) == 0 {
		return nil
	}
	return &client.Missing{
		Stations: ints(m.Stations), Partners: ints(m.AwaitedPartners()), Unwitnessed: ints(m.Unwitnessed),
		Timetables: ints(m.Timetables), Witnesses: ints(m.Witnesses), Satellites: ints(satellites),
	}
}

// adviseRetry says what a desk can do about a retryable refusal.
func adviseRetry(o *ledger.Order) string {
	advice := "This is not final."
	if o.Request.Queue {
		advice += " The nation's queue is full."
	} else if o.Request.Batch == 0 && o.Request.Replaces == nil {
		advice += " With if_short set to queue, an order would wait instead."
	}
	if start := o.Advice.GetCouldStart(); start != 0 {
		advice += " " + wouldFit(o, start)
	}
	return advice
}

// adviseOnAngle says why a granted order for the best angle may not have that, if so.
func adviseOnAngle(o *ledger.Order) string {
	switch {
	case o.PassedOver != nil:
		return "There may be a steeper window, which could not be had for want of an answer."
	case o.Request.Image.GetBestAngle() && o.Start != 0 && slices.ContainsFunc(o.History, func(e *ledger.Event) bool { return e.State == msg.State_QUEUED }):
		return "It was queued, and got the first window that came free, which may not be the steepest."
	}
	return ""
}

// nameMissing adds the names of those who are missing to an order's advice, wherever that is shown.
func nameMissing(view client.Order, c *charter.Charter) client.Order {
	m := view.Missing
	if m == nil {
		return view
	}
	station, nation := func(i int) string { return cmp.Or(c.Station(i).Name, strconv.Itoa(i)) }, func(i int) string { return c.Nations[i].Name }
	parts := slices.Concat(
		named("an answer from station ", m.Stations, station), named("an answer from ", m.Partners, nation), named("the witnesses of ", m.Unwitnessed, nation),
		named("the timetable of ", m.Timetables, nation), named("the testimony of ", m.Witnesses, nation),
		named("the report of ", m.Satellites, func(i int) string { return c.Satellites[i].Name }))
	plain := view.Advice
	view.Advice += " Missing: " + strings.Join(parts, "; ") + "."
	if n := len(view.History); n > 0 && view.History[n-1].Why == plain {
		view.History[n-1].Why = view.Advice
	}
	return view
}

// named returns one phrase that lists the first few of some stations or nations, or none if there are none.
func named(lead string, numbers []int, nameOf func(int) string) []string {
	const most = 4
	if len(numbers) == 0 {
		return nil
	}
	var names []string
	for _, number := range numbers[:min(len(numbers), most)] {
		names = append(names, nameOf(number))
	}
	if len(numbers) > most {
		names = append(names, fmt.Sprintf("and %d more", len(numbers)-most))
	}
	return []string{lead + strings.Join(names, ", ")}
}
