package mirror_test

import (
	"testing"

	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// A late receipt may turn any doubt into another, or into a certainty.
func TestAnOrderThatMayHaveRunKeepsItsQuota(t *testing.T) {
	type ending struct {
		state msg.State
		doubt msg.Doubt
		keeps bool
	}
	endings := []ending{
		{msg.State_EXPIRED, msg.Doubt_DOUBT_NO_RECORD, true}, {msg.State_EXPIRED, msg.Doubt_DOUBT_CUT_SHORT, true},
		{state: msg.State_EXECUTED, keeps: true}, {state: msg.State_EXPIRED}, {state: msg.State_CANCELLED},
	}
	for _, first := range endings {
		for _, second := range endings {
			r, was := newRig(), msg.State_STATE_UNKNOWN
			for _, step := range []ending{{state: msg.State_SEALED, keeps: true}, first, second} {
				logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: 1, Start: 100, DurationS: 18, EnergyJ: 9000, Was: was, State: step.state, Doubt: step.doubt}})
				if err := r.catchUp(1); err != nil {
					t.Fatal(err)
				}
				r.restart()
				want := map[bool]mirror.Use{true: {Seconds: 18, EnergyJ: 9000}}[step.keeps]
				if got, runs := r.Used(1, 0, 0), r.Claimed(1, 0, 0); got != want || len(runs) > 0 != step.keeps {
					t.Errorf("%v, then %v: at %v it uses %v, in %v", first, second, step, got, runs)
				}
				was = step.state
			}
		}
	}
}
