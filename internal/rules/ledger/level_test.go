package ledger_test

import (
	"fmt"
	"maps"
	"os"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

// Nation 1 orders and lends, and nation 0 follows. Nothing that either keeps may grow
// with history: not orders, deeds or timetables, nor either log, nor the mirror.
func TestUnderASteadyLoadEveryKindOfRecordLevelsOff(t *testing.T) {
	const stepS, retentionS = 8 * hourS, dayS
	w := newWorld(t)
	follower := w.newReader(w.nations[0].store, store.NewMemory())
	w.nations[0] = follower.nation
	for n := range nations {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: retentionS}}}).Err)
	}
	// after lives some days, and counts the records of each store by their keys' first letter.
	after := func(days int) map[string]int {
		for range days * dayS / stepS {
			request := &ledger.Request{Id: fmt.Sprint(w.now), NotBefore: w.now + hourS, DurationS: 5, EnergyJ: 1}
			w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err)
			w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: w.now/hourS + 2, EnergyJ: 1}).Err)
			w.pass(1)
			w.wait(w.now + stepS)
			w.catchUp(follower, 1)
			follower.mirror.Retain(w.now, retentionS+w.charter.HorizonS)
		}
		counts := map[string]int{}
		for name, saved := range map[string]*store.Memory{"owner": w.nations[1].store, "follower": follower.store, "mirror": follower.mirrored} {
			for key := range saved.Scan(nil, nil) {
				counts[fmt.Sprintf("%s %c", name, key[0])]++
			}
		}
		return counts
	}
	early, late := after(10), after(9)
	const trail = "owner j" // the audit trail's lines about orders, which level off only after its year
	if early[trail] += 9 * dayS / stepS; !maps.Equal(early, late) {
		t.Errorf("on day 10 there were\n%v\nand on day 19\n%v", early, late)
	}
	if os.Getenv("BOREAL_LONG") == "1" {
		if early, late := after(351), after(9); !maps.Equal(early, late) {
			t.Errorf("on day 370 there were\n%v\nand on day 379\n%v", early, late)
		}
	}
	for _, kind := range []string{"owner e", "owner d", "owner f", "follower d", "follower f", "mirror f", "mirror m"} {
		if late[kind] == 0 {
			t.Errorf("the load left nothing under %q", kind)
		}
	}
}
