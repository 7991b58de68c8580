package mirror_test

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

func TestAClaimThatOvertakesTheRulingOnItsSatelliteIsKept(t *testing.T) {
	r := newRig()
	logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: 1, Satellite: 6, Added: true, DurationS: 5, EnergyJ: 9, State: msg.State_HELD}})
	if err := r.catchUp(1); err != nil || r.Used(1, 6, 0).EnergyJ != 9 {
		t.Errorf("the mirror has %+v (%v)", r.Used(1, 6, 0), err)
	}
}
