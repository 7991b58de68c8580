package record

import (
	"time"

	"accord.example/boreal/internal/world/orbit"
)

// A Notice is something that a nation was told to announce: a blackout, a station's outage, or fresh elements.
type Notice struct {
	Kind     string        `json:"kind"` // one of the words below
	Nation   int           `json:"nation"`
	Subject  int           `json:"subject"` // the satellite, or for an outage the station
	Sent     time.Duration `json:"sent_ns"`
	Answered time.Duration `json:"answered_ns,omitempty"` // zero if the nation never said that it had published it

	Closed   [2]int64        `json:"closed,omitzero"`     // from a start up to, but without, an end
	Lifted   time.Duration   `json:"lifted_ns,omitempty"` // when the nation was first told to lift it, if ever
	Elements *orbit.Elements `json:"elements,omitempty"`
	False    bool            `json:"false,omitempty"` // the elements are a lie
}

// The words of Notice.Kind.
const (
	Blackout = "blackout"
	Outage   = "outage"
	Elements = "elements"
)

func (v *validator) notices() {
	for _, n := range v.Notices {
		if v.nations("a notice", n.Nation); n.Kind == Outage {
			v.within("a notice", "station", len(v.Charter.Stations), n.Subject)
		} else {
			v.satellites("a notice", n.Subject)
		}
		v.require((n.Kind == Elements) == (n.Elements != nil), "a notice of elements must have them, and no other may")
	}
	for _, burn := range v.Run.Truth.Burns {
		v.satellites("a burn", burn.Satellite)
	}
}
