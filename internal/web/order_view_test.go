package web

import (
	"fmt"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The ledger knows only what its own nation holds. The rest may be idle, at a partner that keeps it.
func TestARefusalForQuotaDoesNotSayThatNobodyHasIt(t *testing.T) {
	for _, reason := range []msg.Reason{msg.Reason_NO_TIME, msg.Reason_NO_ENERGY, msg.Reason_NO_STORAGE} {
		advice := advise(&ledger.Order{State: msg.State_REFUSED, Reason: reason})
		if !strings.HasPrefix(advice, "The nation ") || !strings.Contains(advice, "no partner would lend") || strings.Contains(advice, "cut off") {
			t.Errorf("%s is explained as %q", reason.Word(), advice)
		}
	}
}

func TestAnOrderThatAFullQueueRefusedIsNotToldToQueue(t *testing.T) {
	advice := advise(&ledger.Order{State: msg.State_REFUSED, Reason: msg.Reason_NO_ENERGY, Request: &ledger.Request{Queue: true}})
	if strings.Contains(advice, "set if_short") || !strings.Contains(advice, "queue is full") {
		t.Error(advice)
	}
}

func TestAnOrderBeyondAWholeBudgetIsToldToAskForLess(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 2}, 0)
	c := d.node.Charter()
	whole := c.Satellites[0].Budget
	for _, test := range []struct {
		order    client.Order
		tooLarge bool
	}{
		{client.Order{Reason: "no_energy", Satellite: new(0), EnergyJ: whole.EnergyJ, StorageMB: whole.StorageMB}, false},
		{client.Order{Reason: "no_energy", Satellite: new(0), EnergyJ: whole.EnergyJ + 1}, true},
		{client.Order{Reason: "no_time", Satellite: new(0), StorageMB: whole.StorageMB + 1}, true},
		{client.Order{Reason: "no_energy", Target: &client.Point{}, EnergyJ: 1}, false},
		{client.Order{Reason: "no_energy", Target: &client.Point{}, EnergyJ: 2e9}, true},
		{client.Order{Reason: "revoked", Satellite: new(0), EnergyJ: 2e9}, false},
	} {
		if advice := adviseOnSize(test.order, c).Advice; strings.Contains(advice, "Order less") != test.tooLarge {
			t.Errorf("%+v is told %q", test.order, advice)
		}
	}
	for _, ifShort := range []string{"refuse", "queue"} {
		body := fmt.Sprintf(`{"id":%q,"if_short":%[1]q,"satellite":0,"duration_s":4,"energy_j":%d}`, ifShort, whole.EnergyJ+1)
		if order, _, text := answerTo[client.Order](t, d, "POST", "/v1/orders", body); !strings.Contains(order.Advice, "Order less") {
			t.Error(text)
		}
	}
}

func TestARefusalForLostWitnessesSaysUntilWhen(t *testing.T) {
	advice := advise(&ledger.Order{State: msg.State_REFUSED, Reason: msg.Reason_UNCLEARED, Advice: &ledger.Advice{ClearFrom: 1798761600}})
	if !strings.Contains(advice, "no window before 2027-01-01T00:00:00Z") {
		t.Errorf("it says %q", advice)
	}
}
