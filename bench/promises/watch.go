package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// Watches, the check that they can be resumed, and its plants.

const resumed = "resumed"

// watch follows a replica's stream of orders for some seconds, and returns the request that goes on from there.
// The call's Sent is when the stream first showed life.
func (r *Play) watch(q Ask, at int, seconds float64) Ask {
	ctx, cancel := context.WithTimeout(r.hurry, time.Duration(seconds*float64(time.Second)))
	defer cancel()
	c := r.newCall(q, at)
	resp, err := r.open(ctx, q, c, q.Path)
	if err != nil {
		return q
	}
	defer resp.Body.Close()
	if resp.StatusCode != 200 {
		c.Status, c.RetryAfter = resp.StatusCode, resp.Header.Get("Retry-After")
	}
	if resp.StatusCode == 410 {
		q.Header = [2]string{}
	}
	var seen Page[json.RawMessage]
	event := map[string]string{}
	for lines := bufio.NewReader(resp.Body); resp.StatusCode == 200; {
		line, err := lines.ReadString('\n')
		if err != nil {
			break
		}
		if field, value, ok := strings.Cut(line, ": "); ok {
			event[field] = strings.TrimSpace(value)
			continue
		}
		if c.Status == 0 {
			c.Status, c.Sent = 200, r.now()
		}
		if q.Header = [2]string{"Last-Event-ID", event["id"]}; event["data"] != "" {
			seen.Items = append(seen.Items, json.RawMessage(event["data"]))
		}
		delete(event, "data")
	}
	c.Got, c.Answer, c.NoID = r.now(), must(json.Marshal(seen)), c.ok() && event["id"] == ""
	r.recorder.add(c)
	return q
}

// keepWatching has a desk of each nation follow all its orders to the end of the run. It hangs up often, stays away for a while,
// and resumes at any replica.
func (r *Play) keepWatching() {
	for n := range r.Nations {
		r.spawn(&r.observers, func() {
			q := get("watch", n, "/v1/watch").tagged(resumed)
			for dice, away := r.dice(resumed, n), 0.0; sleep(r.hurry, away); away = 6 * dice.Float64() * dice.Float64() {
				q = r.watch(q, dice.IntN(replicas), 5*dice.Float64()*dice.Float64())
			}
		})
	}
}

// changed gives the time of an order's latest step.
func (o *Order) changed() Stamp { return o.History[len(o.History)-1].At }

// checkResumedWatch: the streams of a watch that is resumed, taken together, never go back, and miss no order's latest step.
// Only a loss of all disks may make it start afresh: its id then gets 410, and the streams of the halt have none.
func checkResumedWatch(f *Facts, v *Finding) {
	streams := 0
	for n := range f.Nations {
		shown := map[int]*Order{}
		from, to := float64(forever), 0.0 // it must have shown what changed in between
		for _, c := range f.ByOp["watch"] {
			if c.Tag != resumed || c.Nation != n || !c.firm() {
				continue
			} else if !c.ok() {
				v.expect(c.Status == 410 && f.fault(from, c.Got, about(n, "old_ledger")) != nil, "%v was not resumed", c)
				shown, from = map[int]*Order{}, forever
				continue
			} else if c.NoID {
				v.expect(f.fault(0, c.Got, about(n, "old_ledger")) != nil && f.fault(0, c.Sent-10+grace, about(n, "new_life")) == nil, "%v gave no id, though its nation had not halted", c)
				v.expect(from == forever, "%v took an id from before its nation's halt", c)
				shown, from = map[int]*Order{}, forever
				continue
			}
			if streams, from = streams+1, min(from, c.Sent+1); c.Got > c.Sent+1 {
				to = c.Sent - 1
			}
			for _, o := range c.Orders {
				was := shown[o.Serial]
				v.expect(was == nil || was.progress() <= o.progress() && was.Lane <= o.Lane && was.changed() <= o.changed(), "%v shows serial %d going back to %s", c, o.Serial, o.State)
				shown[o.Serial] = o
			}
		}
		for _, l := range f.Lives {
			if l.Nation != n || l.Final == nil {
				continue
			}
			for _, step := range l.Final.History {
				if at, o := f.wall(step.At), shown[l.Final.Serial]; from < at && at < to &&
					!v.expect(o != nil && o.changed() >= step.At && (step.At < l.Final.changed() || o.State == l.Final.State), "%v became %s at %.2f s, which its watch never showed", l, step.State, at) {
					break
				}
			}
		}
	}
	if streams > 0 {
		v.Figure = fmt.Sprint(streams, " streams were opened")
	}
}

// endedWhileAway gives an order whose ending a resumed stream began with.
func (f *Facts) endedWhileAway() (*Call, *Order) {
	c := first(f.tagged("watch", resumed), func(c *Call) bool { return len(c.Orders) > 0 && c.Orders[0].State == "executed" })
	return c, c.Orders[0]
}

var watchPlants = []Plant{
	{"resumed_watch", "an ending falls between two streams", func(f *Facts) {
		_, missed := f.endedWhileAway()
		for _, c := range f.tagged("watch", resumed) {
			drop(&c.Orders, func(o *Order) bool { return o.ID == missed.ID && o.ended() })
		}
	}},
	{"resumed_watch", "a replica that is behind resumes a watch", func(f *Facts) {
		c, ended := f.endedWhileAway()
		next, stale := first(f.tagged("watch", resumed), func(next *Call) bool { return next.Nation == c.Nation && next.Sent > c.Got }), *ended
		stale.State, next.Orders = "on_board", append(next.Orders, &stale)
	}},
	{"resumed_watch", "a working nation's stream has no ids", func(f *Facts) { f.tagged("watch", resumed)[0].NoID = true }},
	{"resumed_watch", "a new leader has forgotten an event's id", func(f *Facts) { all := f.tagged("watch", resumed); all[len(all)-1].Status = 410 }},
}
