package mirror_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAClaimTakesItsSlewAndIsChargedToTheHourOfItsWork(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6, Physical: true})
	if err != nil {
		t.Fatal(err)
	}
	owner, saved := store.NewMemory(), store.NewMemory()
	m := mirror.New(c, saved, func(write func(store.Store)) { write(saved) })
	publish := func(was, state msg.State) {
		logOf(1).Append(owner, msg.Encode(&msg.Claims{Claims: []*msg.Claim{{Order: 1, Start: 2*hourS + 1, DurationS: 4, EnergyJ: 600, Was: was, State: state}}}))
		at, _ := logOf(1).End(saved)
		if _, refused, err := m.Accept(1, logOf(1).Publish(owner, c, keys.Nations[1], at, 1)); refused != nil || err != nil {
			t.Fatal(refused, err)
		}
	}
	seen := func() (escrow.Runs, [2]mirror.Use) {
		return slices.Concat(m.Claimed(1, 0, 1), m.Claimed(1, 0, 2)), [2]mirror.Use{m.Used(1, 0, 1), m.Used(1, 0, 2)}
	}

	publish(msg.State_STATE_UNKNOWN, msg.State_HELD)
	if runs, uses := seen(); !slices.Equal(runs, escrow.Runs{{Start: 2*hourS - 2, End: 2 * hourS}, {Start: 2 * hourS, End: 2*hourS + 5}}) || uses != [2]mirror.Use{{Seconds: 2}, {Seconds: 5, EnergyJ: 600}} {
		t.Errorf("it claims %v, and uses %+v", runs, uses)
	}
	publish(msg.State_HELD, msg.State_CANCELLED)
	if runs, uses := seen(); len(runs) > 0 || uses != [2]mirror.Use{} {
		t.Errorf("cancelled, it claims %v, and uses %+v", runs, uses)
	}
}
