package client

import (
	"cmp"
	"strconv"
	"time"
)

// A WayOut is one change that would get a refused order a window. It has just one of Priority, NotAfter and Hold.
type WayOut struct {
	Start    time.Time `json:"start" doc:"When the order would start, unless others take that window first"`
	Priority Priority  `json:"priority,omitempty" doc:"Send it with this priority, which takes a token that may"`
	NotAfter time.Time `json:"not_after,omitzero" doc:"Send it with this end"`
	Hold     []string  `json:"hold,omitempty" doc:"First replace each of these orders, in this order, with one whose acknowledge is in_turn. That opens the lane"`
}

// Taking returns the requests that follow a way out, to be sent as one batch. The last is the order itself, under a new id.
func (o Order) Taking(way WayOut, id string) (requests []Request) {
	for i, old := range way.Hold {
		requests = append(requests, Request{ID: id + "-held-" + strconv.Itoa(i+1), Replaces: []string{old}, Acknowledge: InTurn})
	}
	r := o.NextAttempt()
	r.ID, r.Attempt, r.Priority = id, 0, cmp.Or(way.Priority, r.Priority)
	if !way.NotAfter.IsZero() {
		r.NotAfter = way.NotAfter
	}
	return append(requests, r)
}
