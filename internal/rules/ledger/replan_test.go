package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The lost ledger was set back soon after its backup, and planned on from its last hour before the leap.
func TestABackupFromALeapPlansTheHoursThatItsLedgerWentBackTo(t *testing.T) {
	w := newWorld(t)
	next := w.nations[0].ScheduledTo()
	w.leap(0, 100*hourS)
	w.restoreMarked(0, w.nations[0].store)
	w.now += 60 * hourS
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now, Why: "the clocks were wrong"}}}).Err)
	if got := w.nations[0].NextToSchedule(); got != next {
		t.Errorf("it skips %d hours", got-next)
	}
}

// As above, but it begins a new life first.
func TestANewLifeFromALeapPlansTheHoursThatItsLedgerWentBackTo(t *testing.T) {
	w := newWorld(t)
	next := w.nations[0].ScheduledTo()
	w.leap(0, 100*hourS)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	w.now += 60 * hourS
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now, Why: "the clocks were wrong"}}}).Err)
	if got := w.nations[0].NextToSchedule(); got != next {
		t.Errorf("it skips %d hours", got-next)
	}
}

// The nation first ran 300 days after its charter's start, which its ledger counts as a leap.
func TestARestoredLedgerThatIsSetBackPlansNoHourFromBeforeItsFounding(t *testing.T) {
	w := newWorld(t)
	now, disk := w.start+300*dayS, store.NewMemory()
	l, err := ledger.Load(w.charter, 0, disk)
	w.must(err)
	plan := &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / hourS}}}
	w.must(l.Apply(disk, &ledger.Batch{Now: now + 60, CountedFrom: now, Commands: []*ledger.Command{plan}}).Results[0].Err)
	w.must(ledger.MarkRestored(disk))
	l, err = ledger.Load(w.charter, 0, disk)
	w.must(err)
	set := &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: now, Why: "the clocks were wrong"}}}
	w.must(l.Apply(disk, &ledger.Batch{Commands: []*ledger.Command{set}}).Results[0].Err)
	if got := l.NextToSchedule(); got != now/hourS+1 {
		t.Errorf("it plans from %d hours ago", now/hourS-got)
	}
}

// The lost ledger published its shelved timetables, and planned the later hours on from those.
func TestARestoredLedgerKeepsTheShelvedTimetablesThatItHasYetToReach(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	w.leap(0, 100*hourS)
	w.must(w.setTime(0))
	w.restoreMarked(0, w.nations[0].store)
	for range 10 * 24 {
		w.now += hourS
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	hour := w.start/hourS + 100
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour}}}).Err)
	if len(w.archive(0).Timetable(0, hour).GetContacts()) == 0 {
		t.Error("it has planned the hour anew")
	}
}
