package ledger_test

import (
	"bytes"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A planning is a lone nation whose one antenna has too many satellites, so that each plan depends on the last.
// Its hours count from the charter's start.
type planning struct {
	*ledger.Ledger
	t    *testing.T
	disk *store.Memory
}

func newPlanning(t *testing.T) *planning {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Stations: 1, Satellites: 24, Antennas: 1})
	if err != nil {
		t.Fatal(err)
	}
	p := loadPlanning(t, c, store.NewMemory())
	p.leapTo(0)
	return p
}

func loadPlanning(t *testing.T, c *charter.Charter, disk *store.Memory) *planning {
	l, err := ledger.Load(c, 0, disk)
	if err != nil {
		t.Fatal(err)
	}
	return &planning{l, t, disk}
}

func (p *planning) restored() *planning {
	disk := p.disk.Clone()
	if err := ledger.MarkRestored(disk); err != nil {
		p.t.Fatal(err)
	}
	return loadPlanning(p.t, p.Charter(), disk)
}

func (p *planning) at(hour int64) int64 { return p.Charter().Start.Unix() + hour*hourS }

// commit applies a batch, and then plans as a leader does.
func (p *planning) commit(batch *ledger.Batch) {
	planner, archive := antenna.NewPlanner(p.Charter(), 0), ledger.Archive{Reader: p.disk}
	for {
		batch.Era = p.Era()
		for _, result := range p.Apply(p.disk, batch).Results {
			if result.Err != nil {
				p.t.Fatal(result.Err)
			}
		}
		hour := p.NextToSchedule()
		if hour > p.Now()/hourS+ledger.ScheduleHours {
			return
		}
		var earlier []antenna.Contact
		for before := hour - planner.MemoryHours(); before < hour; before++ {
			for _, c := range archive.Timetable(0, before).GetContacts() {
				earlier = append(earlier, antenna.Contact{Satellite: int(c.Satellite), Start: c.Start, End: c.End})
			}
		}
		plan := &ledger.Command_Timetable{Timetable: antenna.Timetable(hour, planner.Hour(hour, earlier))}
		batch = &ledger.Batch{Commands: []*ledger.Command{{Does: plan}}}
	}
}

func (p *planning) leapTo(hour int64) {
	p.commit(&ledger.Batch{Now: p.at(hour), CountedFrom: p.at(hour)})
}

func (p *planning) runFor(hours int64) {
	for range hours {
		p.commit(&ledger.Batch{Now: p.Now() + hourS})
	}
}

func (p *planning) setTo(hour int64) {
	set := &ledger.SetTime{To: p.at(hour), Era: p.Era(), Why: "the clocks were wrong"}
	p.commit(&ledger.Batch{Commands: []*ledger.Command{{Does: &ledger.Command_SetTime{SetTime: set}}}})
}

func (p *planning) plansLike(lost *planning) {
	p.t.Helper()
	for hour := lost.Now() / hourS; hour <= lost.Now()/hourS+ledger.ScheduleHours; hour++ {
		got, want := ledger.Archive{Reader: p.disk}.Timetable(0, hour), ledger.Archive{Reader: lost.disk}.Timetable(0, hour)
		if want == nil || !bytes.Equal(msg.Encode(got), msg.Encode(want)) {
			p.t.Fatalf("it plans other contacts than it had published, %d hours ahead", hour-lost.Now()/hourS)
		}
	}
}

func TestAnOutageOfWeeksChangesNoPlanOfARestoredLedger(t *testing.T) {
	lost := newPlanning(t)
	restored := lost.restored()
	published, _ := authority(0).End(lost.disk)
	lost.leapTo(30 * 24)
	restored.leapTo(30 * 24)
	restored.plansLike(lost)
	if end, _ := authority(0).End(lost.disk); end-published > 2*ledger.ScheduleHours {
		t.Errorf("it has published %d notices, though most of those hours are over", end-published)
	}
}

func TestALeapThatLastsForDaysChangesNoPlanOfARestoredLedger(t *testing.T) {
	for _, leapHours := range []int64{100, 365 * 24} {
		lost := newPlanning(t)
		before := lost.restored()
		lost.leapTo(leapHours)
		lost.runFor(70)
		during := lost.restored()
		lost.setTo(70)
		lost.runFor(60)
		before.leapTo(130)
		before.plansLike(lost)
		during.setTo(130)
		during.plansLike(lost)
	}
}

func TestAnOutageOfOverAMonthChangesNoPlanOfARestoredLedger(t *testing.T) {
	lost := newPlanning(t)
	restored := lost.restored()
	lost.leapTo(40 * 24)
	now := restored.at(40 * 24)
	restored.commit(&ledger.Batch{Now: now, CountedFrom: now, Commands: new(kept).catchUp(0, lost.disk).pieces})
	restored.plansLike(lost)
}
