package record

import (
	"time"

	"accord.example/boreal/internal/world/orbit"
)

// A Notice is something that a satellite's pilot was told to publish: a blackout, or fresh elements.
type Notice struct {
	Pilot     int           `json:"pilot"`
	Satellite int           `json:"satellite"`
	Sent      time.Duration `json:"sent_ns"`
	Answered  time.Duration `json:"answered_ns,omitempty"` // zero if the pilot never said that it had done so

	Closed   *[2]int64       `json:"closed,omitempty"` // from a start up to, but without, an end
	Elements *orbit.Elements `json:"elements,omitempty"`

	// Forced elements were too far from the last to be believed, so partners may refuse them.
	Forced bool `json:"forced,omitempty"`
	// A Lie was signed behind the ledger's back, and shown to some nations only. Only the simulator does that.
	Lie bool `json:"lie,omitempty"`
}
