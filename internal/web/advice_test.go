package web

import (
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestARefusalNamesItsCauseAndWhatWouldHelp(t *testing.T) {
	c, err := charter.Draft(charter.Size{})
	if err != nil {
		t.Fatal(err)
	}
	want := map[ledger.Shortage_Cause][]string{
		ledger.Shortage_UNKNOWN:       {"wider range"},
		ledger.Shortage_TAKEN:         {"claimed", "another time"},
		ledger.Shortage_CUT_OFF:       {"Brennia and Corvany, which can't be reached", "queue"},
		ledger.Shortage_POLICY:        {"policy of Brennia and Corvany", "administrator"},
		ledger.Shortage_FLOOR:         {"across the fleet", "another hour"},
		ledger.Shortage_REVOKED:       {"revoked", "another satellite"},
		ledger.Shortage_TOO_LARGE:     {"more energy than the satellite has in an hour, which is 252000 J", "split"},
		ledger.Shortage_NOT_DELIVERED: {"did not come", "again"},
	}
	for number, name := range ledger.Shortage_Cause_name {
		cause := ledger.Shortage_Cause(number)
		o := &ledger.Order{
			Request: &ledger.Request{DurationS: 4}, State: msg.State_REFUSED, Reason: msg.Reason_NO_ENERGY,
			Advice: &ledger.Advice{Shortage: &ledger.Shortage{Cause: cause, Partners: []int32{1, 2}}},
		}
		view, known := viewOrder(c, c.NewSky(), o, 0, 0), cause != ledger.Shortage_UNKNOWN
		if known && (string(view.Cause) != strings.ToLower(name) || !slices.Equal(view.Partners, []int{1, 2}) || strings.Contains(view.Advice, "wider")) {
			t.Errorf("%s is shown as %q of %v: %s", name, view.Cause, view.Partners, view.Advice)
		}
		if len(want[cause]) == 0 || slices.ContainsFunc(want[cause], func(words string) bool { return !strings.Contains(view.Advice, words) }) {
			t.Errorf("%s: got %q, want it to say %q", name, view.Advice, want[cause])
		}
		// A queued order keeps its advice when it ends for some other reason.
		if o.State, o.Reason = msg.State_EXPIRED, msg.Reason_REVOKED; viewOrder(c, c.NewSky(), o, 0, 0).Cause != "" {
			t.Errorf("%s is still shown for an order that was revoked", name)
		}
	}
}
