package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// Any station sees a segment's encrypted targets. Whoever puts them in another segment, with
// a command of its own, would get a picture of the place.
func TestEncryptedTargetsServeOnlyTheCommandsThatTheyCameWith(t *testing.T) {
	for name, copier := range map[string]int{"a partner": 2, "a thief of the owner's key": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			var aimed []int64 // the windows that were
			w.onEntry = func(e onboard.Entry) {
				if e.Event == onboard.Executed && e.Command.Target != nil {
					aimed = append(aimed, e.Command.Start)
				}
			}
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{
				Request:   &ledger.Request{Id: "secret", Target: &msg.Point{LonDeg: 20, LatDeg: 70}, DurationS: 1},
				Sightings: []*ledger.Sighting{{Start: w.start + 1000, End: w.start + 2000}},
			}}}).Err)
			w.tick(0)
			genuine := w.sign(0, w.nations[0].Draft(0, w.contact()))
			segment, err := msg.DecodeSegment(genuine)
			w.must(err)
			granted := segment.Commands[0].Start

			segment.Nation = int32(copier)
			segment.Commands[0].Start = w.nations[0].Book().Held(0, w.start/hourS, copier).Within(escrow.Run{Start: w.start + 2000, End: w.start + 3000})[0].Start
			w.uplink(copier, w.accord.Sign(w.keys.Nations[copier], segment))
			w.uplink(0, genuine)
			w.wait(w.start + hourS)
			if len(aimed) != 1 || aimed[0] != granted {
				t.Errorf("the satellite looked at the target at %v, and was granted only %d", aimed, granted)
			}
		})
	}
}
