package web

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func TestAFarDateIsRefusedForWhatItIs(t *testing.T) {
	_, handler := startHandler(t)
	for _, c := range []struct{ path, body, want string }{
		{"/v1/satellites/0/close", `{"end":"9999-12-31T00:00:00Z"}`, "no end to close it until it is opened"},
		{"/v1/fleet-changes", `{"retire":[0],"retire_at":"2001-01-01T00:00:00Z"}`, "over a day ago"},
	} {
		if w := ask(t.Context(), handler, http.MethodPost, c.path, c.body); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%s got %d %s", c.body, w.Code, w.Body)
		}
	}
}

func TestNoSatelliteIsProposedWithASealKeyThatSealsNothing(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	described := client.NewSatellite{Elements: string(orbit.OMM([]orbit.Entry{{Name: "Lark", Elements: c.Satellites[0].Orbit}})), SealKey: c.Satellites[0].SealKey}
	if _, wrong := newSatellite(c, described, 0); wrong != nil {
		t.Fatal(wrong)
	}
	described.SealKey = make([]byte, 32)
	if _, wrong := newSatellite(c, described, 0); wrong == nil {
		t.Error("a key of zeros is taken")
	}
}

func TestAGrantThatMayLackTheBestAngleSaysSo(t *testing.T) {
	o := &ledger.Order{Request: &ledger.Request{Image: &ledger.Image{BestAngle: true}}, State: msg.State_ACCEPTED, Start: 100}
	if view := viewOrder(o, 0, 0); view.Advice != "" || view.Missing != nil {
		t.Errorf("one that has it shows %+v", view)
	}
	o.History = []*ledger.Event{{State: msg.State_QUEUED}}
	if view := viewOrder(o, 0, 0); !strings.Contains(view.Advice, "may not be the steepest") {
		t.Errorf("one that was queued shows %+v", view)
	}
	o.PassedOver = &ledger.Missing{Partners: []int32{1}}
	if view := viewOrder(o, 0, 0); view.Retryable || view.Missing == nil || !slices.Equal(view.Missing.Partners, []int{1}) || !strings.Contains(view.Advice, "steeper") {
		t.Errorf("one that passed over a lender shows %+v", view)
	}
}

func TestATokenMayKeepTheByteOrderMarkOfItsFile(t *testing.T) {
	s, _ := startHandler(t)
	r := httptest.NewRequest(http.MethodGet, "/v1/status", nil)
	r.Header.Set("Authorization", "Bearer \uFEFF"+testToken)
	if _, wrong := s.authenticate(r); wrong != nil {
		t.Error(wrong)
	}
}

func TestAWatchOfOneOrderPassesOverAFormerLifesNamesake(t *testing.T) {
	order := func(serial uint64, state msg.State) *ledger.Order {
		return &ledger.Order{Serial: serial, State: state, Request: &ledger.Request{Id: "a"}, History: []*ledger.Event{{}}}
	}
	const ofALaterLife = 1 << 50
	filter, followed := watchFilter{id: "a"}, order(ofALaterLife, msg.State_ACCEPTED)
	if filter.matches(order(1, msg.State_EXPIRED), followed) || !filter.matches(order(ofALaterLife, msg.State_EXPIRED), followed) {
		t.Error("it doesn't send just its own order's ending")
	}
}
