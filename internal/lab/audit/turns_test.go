package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// turned gives an order the turns of its grant and of its ending.
func (a *actor) turned(granted, ended record.Turn) *actor {
	a.GrantTurn, a.EndTurn = granted, ended
	return a.becomes(a.State, a.Reason)
}

// A sealed order with all of nation 0's energy is cancelled, by its satellite's clock, 50 ms after its quota is
// used again. The machines' clocks may be 100 ms apart, so only the ledger's turns can say which came first.
func TestARecordShowsWhichOfTwoCloseEventsCameFirst(t *testing.T) {
	const at = 20*sec - sec/20
	first, granted, given := record.Turn{Grants: 2}, record.Turn{Grants: 3}, record.Turn{Grants: 2, Deeds: 1}
	for name, c := range map[string]struct {
		check, says string
		reuse       func(*scene)
		turn        record.Turn
	}{
		"its window is granted": {"no_overlap", "overlaps", func(sc *scene) { sc.own(9000, at).turned(granted, record.Turn{}) }, granted},
		"its energy is granted": {"within_quota", "by its own count", func(sc *scene) { sc.own(9500, at).turned(granted, record.Turn{}) }, granted},
		"its seconds are lent":  {"within_quota", "had not ended", func(sc *scene) { sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0) }, given},
		"its energy is lent":    {"within_quota", "by its own count", func(sc *scene) { sc.lend(0, 1, sc.dealt(0, 0, 9500), 1, 85) }, given},
	} {
		for _, ended := range []record.Turn{first, c.turn} {
			sc := newScene(t)
			sc.Run.ClockSlack = sec / 10
			sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(84_000)).submit(sec).exchange(record.Cancel, 5*sec).
				logs(onboard.Cancelled, "", 20*sec).becomes(record.Cancelled, "").turned(first, ended)
			c.reuse(sc)
			if ended == first && sc.audit(t).Violations > 0 {
				t.Errorf("%s after it has ended, and that is blamed: %+v", name, sc.audit(t).Findings)
			}
			if ended != first && !sc.blames(t, c.check, c.says) {
				t.Errorf("%s before it has ended, and that can't be told from a clock that is 50 ms off", name)
			}
		}
	}
}

func TestAnOrderThatWasListedAsOpenMayEndDuringTheReading(t *testing.T) {
	for _, during := range []bool{false, true} {
		sc := newScene(t)
		a := sc.own(9000, sec).exchange(record.Cancel, 5*sec).logs(onboard.Cancelled, "", 90*sec).becomes(record.OnBoard, "")
		a.turned(record.Turn{Grants: 2}, record.Turn{})
		sc.lendLate(0, 1, a.Start, 1, 0)
		if !during {
			sc.Pulses = append(sc.Pulses, record.Pulse{Sent: 95 * sec, Answered: 95 * sec, LastDeed: 1, Claims: make([]uint64, 3)})
		}
		if blamed := sc.blames(t, "within_quota", "had not ended"); blamed == during {
			t.Errorf("its seconds were lent during the reading: %v; blamed: %v", during, blamed)
		}
	}
}
