package control_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/world/msg"
)

func TestARefusalNamesWhatPartnersLackToo(t *testing.T) {
	if knownbug.Open(t, 310, `refused for NO_ENERGY`) {
		return
	}
	a := newAccordOf(t, 3)
	taken := a.order(1, a.Request(5, 0)).Order.Window()
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	r.NotBefore, r.NotAfter = taken.Start, taken.End
	if reason := a.order(0, r).Order.Reason; reason != msg.Reason_NO_TIME {
		t.Errorf("its seconds are taken and partners have energy, but it is refused for %v", reason)
	}
}
