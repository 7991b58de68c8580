package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A station records nation 0's segment. Its ciphertext is then pasted into another segment, beside
// a command with the same serial.
func TestASecretTargetServesOnlyTheCommandThatItCameWith(t *testing.T) {
	for name, paster := range map[string]int{"a partner": 2, "a thief of the owner's key": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			var aimed []onboard.Entry
			w.onEntry = func(e onboard.Entry) {
				if e.Event == onboard.Executed && e.Command.Target != nil {
					aimed = append(aimed, e)
				}
			}
			secret := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{
				Request:   &ledger.Request{Id: "secret", Target: &msg.Point{LonDeg: 33.42, LatDeg: 69.07}, DurationS: 1},
				Sightings: []*ledger.Sighting{{Start: w.start + 1000, End: w.start + 3000}},
			}}})
			w.must(secret.Err)
			w.tick(0)
			genuine := w.sign(0, w.nations[0].Draft(0, w.contact()))
			carried, err := msg.DecodeSegment(genuine)
			w.must(err)

			own := w.nations[paster].Book().Held(0, w.start/hourS, paster).Within(escrow.Run{Start: w.start + 2000, End: w.start + 3000})[0]
			w.uplink(paster, w.accord.Sign(w.keys.Nations[paster], &msg.Segment{
				Nation: int32(paster), Mandate: 1, Written: w.now, Targets: carried.Targets,
				Commands: []*msg.Command{{Order: carried.Commands[0].Order, Mandate: 1, Start: own.Start, DurationS: 1}},
			}))
			w.uplink(0, genuine)
			w.wait(w.start + hourS)
			for _, e := range aimed {
				if e.Nation != 0 || e.Command.Start != secret.Order.Start {
					t.Errorf("nation %d's command for %s was aimed at %v", e.Nation, w.clock(e.Command.Start), *e.Command.Target)
				}
			}
			if len(aimed) == 0 {
				t.Error("the owner's own command was not aimed")
			}
		})
	}
}
