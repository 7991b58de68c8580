package web

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOrderThatWaitsIsNotSaidToBeUnknown(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	saved, batch := store.NewMemory(), &ledger.Batch{Now: c.Start.Unix()}
	l, err := ledger.Load(c, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	for hour := batch.Now / escrow.HourS; len(batch.Commands) < 3; hour++ {
		contact := &msg.Contact{Start: hour*escrow.HourS + 300, End: hour*escrow.HourS + 600}
		batch.Commands = append(batch.Commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour, Contacts: []*msg.Contact{contact}}}})
	}
	short := &ledger.Request{Id: "short", DurationS: 1, EnergyJ: c.Share(0, 0, 0).EnergyJ + 1}
	batch.Commands = append(batch.Commands, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: short, Patient: true}}})
	if results := l.Apply(saved, batch).Results; results[3].Waits == "" {
		t.Fatalf("it doesn't wait: %+v", results)
	}
	for id, status := range map[string]int{"short": 503, "other": 404} {
		if _, err := (&server{charter: func() *charter.Charter { return c }}).findOrder(ledger.Archive{Reader: saved}, id); toProblem(err).Status != status {
			t.Errorf("looking for %s gave %d, want %d", id, toProblem(err).Status, status)
		}
	}
}
