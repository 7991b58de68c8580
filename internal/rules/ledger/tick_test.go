package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const contactEveryS, contactS = 300, 60

// A fleet is the ledger of a lone nation, whose satellites all pass over its stations
// for the first minute of every five.
type fleet struct {
	*ledger.Ledger
	store *store.Memory
	now   int64
	sent  int
}

func newFleet(t failer, satellites int) *fleet {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Stations: satellites/4 + 1, Satellites: satellites})
	w := &world{t: t, charter: c}
	w.must(err)
	f := &fleet{store: store.NewMemory(), now: c.Start.Unix()}
	f.Ledger = w.load(0, f.store)
	for hour := f.now / hourS; hour < f.now/hourS+4; hour++ {
		timetable := &msg.Timetable{Hour: hour}
		for start := hour * hourS; start < (hour+1)*hourS; start += contactEveryS {
			timetable.Contacts = append(timetable.Contacts, contactsAt(start, satellites)...)
		}
		w.must(f.apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})[0].Err)
	}
	f.tick()
	return f
}

func contactsAt(start int64, satellites int) (contacts []*msg.Contact) {
	for satellite := range int32(satellites) {
		contacts = append(contacts, &msg.Contact{Station: satellite / 4, Satellite: satellite, Start: start, End: start + contactS})
	}
	return contacts
}

func (f *fleet) apply(commands ...*ledger.Command) []ledger.Result {
	return f.Apply(f.store, &ledger.Batch{Now: f.now, Commands: commands}).Results
}

func (f *fleet) tick() {
	f.apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 20}}})
}

// order sends orders of one second, for each satellite in turn.
func (f *fleet) order(count int, notBefore int64) {
	commands := make([]*ledger.Command, count)
	for i := range commands {
		f.sent++
		request := &ledger.Request{Id: fmt.Sprint(f.sent), Satellite: int32(f.sent % len(f.Charter().Satellites)), NotBefore: notBefore, DurationS: 1}
		commands[i] = &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}
	}
	f.apply(commands...)
}

// The log takes ticks and orders in turn, so in a flood a tick can't ask for another go:
// thousands more orders are granted first.
func TestGrantsThatOutnumberTicksAreStillSealedByTheirLastCutoff(t *testing.T) {
	f := newFleet(t, 64)
	for end := f.now + 3*contactEveryS; f.now < end; f.now += 20 {
		f.order(1500, 0)
		f.tick()
	}

	due, late := 0, 0
	for o := range (ledger.Archive{Reader: f.store}).Orders(ledger.Listing{}) {
		lastCutoff := (o.Start-contactS)/contactEveryS*contactEveryS - f.Charter().CutoffS
		if o.Start == 0 || lastCutoff >= f.now {
			continue
		}
		due++
		if last := o.History[len(o.History)-1]; last.State != msg.State_SEALED || last.At >= lastCutoff {
			late++
		}
	}
	if late > 0 || due < 50_000 {
		t.Errorf("of %d grants whose last cutoff has come, %d were not sealed before it", due, late)
	}
}

func TestAGrantCloseToItsLastCutoffWaitsForNoTick(t *testing.T) {
	for name, c := range map[string]struct {
		beforeCutoffS, delayS int64
		contact               int64 // that it is granted on, counting from the next
		saved                 msg.State
	}{
		"with time to spare":          {100, 0, 1, msg.State_ACCEPTED},
		"close":                       {25, 0, 1, msg.State_SEALED},
		"not close, in a slow log":    {100, 60, 1, msg.State_SEALED},
		"too close for that slow log": {25, 60, 2, msg.State_ACCEPTED},
	} {
		f := newFleet(t, 1)
		start := f.now
		submit := &ledger.Submit{Request: &ledger.Request{Id: "a", DurationS: 1}}
		answer := f.Apply(f.store, &ledger.Batch{
			Now: start + contactEveryS - f.Charter().CutoffS - c.beforeCutoffS, DelayS: c.delayS,
			Commands: []*ledger.Command{{Does: &ledger.Command_Submit{Submit: submit}}},
		}).Results[0].Order
		saved := ledger.Archive{Reader: f.store}.Find("a")
		if answer.State != msg.State_ACCEPTED || saved.State != c.saved || answer.Start != start+c.contact*contactEveryS+contactS {
			t.Errorf("%s: it was answered %v at +%d s, and saved as %v", name, answer.State, answer.Start-start, saved.State)
		}
	}
}

func TestATimetableTooLargeToPublishIsRefused(t *testing.T) {
	const satellites = 1000
	f := newFleet(t, satellites)
	timetable := &msg.Timetable{Hour: f.ScheduledTo()}
	for start := timetable.Hour * hourS; start < (timetable.Hour+1)*hourS; start += contactS {
		timetable.Contacts = append(timetable.Contacts, contactsAt(start, satellites)...)
	}
	if f.apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})[0].Err == nil {
		t.Error("it was taken")
	}
}

// Every replica does this ten times a second, while orders wait.
func BenchmarkTickWithNothingDue(b *testing.B) {
	const satellites = 2500
	f := newFleet(b, satellites)
	f.order(20*satellites, f.now+2*hourS)
	for b.Loop() {
		f.tick()
	}
}

// A grant is meant to be sealed in time for two of its nation's own contacts, so that it runs though one fails in a cut.
// The log takes ticks and orders in turn.
func TestAGrantInAFloodIsSealedInTimeForTwoOwnContacts(t *testing.T) {
	for _, grants := range []int{300, 1500} {
		f := newFleet(t, 64)
		cutoff, notBefore := f.now+contactEveryS-f.Charter().CutoffS, f.now+2*contactEveryS+contactS
		for f.now = cutoff - 60; f.now < cutoff; f.now += 10 {
			f.order(grants, notBefore)
			f.tick()
		}
		late := 0
		for o := range (ledger.Archive{Reader: f.store}).Orders(ledger.Listing{}) {
			if o.State == msg.State_ACCEPTED && o.History[0].At <= cutoff-30 {
				late++
			}
		}
		if late > 0 {
			t.Fatalf("with %d grants between ticks, %d were not sealed for the first of their two contacts", grants, late)
		}
	}
}

func TestATickSealsOnlyAsManyAsItIsAskedToUnlessTheyCannotWait(t *testing.T) {
	const orders, atOnce = 1000, 128
	f := newFleet(t, 8)
	f.order(orders, f.now+2*contactEveryS+contactS)
	sealed := func() int {
		tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 20, Orders: atOnce}}}
		return len(f.Apply(f.store, &ledger.Batch{Now: f.now, Commands: []*ledger.Command{tick}}).Changed)
	}
	if first, second := sealed(), sealed(); first != atOnce || second != atOnce {
		t.Errorf("with time to spare, ticks seal %d and %d", first, second)
	}
	f.now += contactEveryS - f.Charter().CutoffS - 30
	if rest := sealed(); rest != orders-2*atOnce {
		t.Errorf("just before their first cutoff, a tick seals %d", rest)
	}
}
