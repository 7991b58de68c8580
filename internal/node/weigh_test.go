package node

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// The replica hears no partner. The nation's only contact is at station 0, and ends at 1,200 s.
func TestASearchSaysThatASightingCannotBeHadOnlyIfAnOrderWouldBeRefused(t *testing.T) {
	for name, c := range map[string]struct {
		borrows, cutOff, planning bool
		unreachable, doubted      []int32
		want                      Offer
		waits                     bool
	}{
		"the replica has just started":         {borrows: true, want: Offer{Reason: msg.Reason_NO_ENERGY, Lendable: true}},
		"the nation is cut off":                {borrows: true, cutOff: true, want: Offer{Reason: msg.Reason_NO_ENERGY}},
		"it is being cut off":                  {borrows: true, cutOff: true, unreachable: []int32{1}, doubted: []int32{1}, want: Offer{Reason: msg.Reason_NO_ENERGY}},
		"it has a window, whatever is doubted": {planning: true, unreachable: []int32{1}, doubted: []int32{1}},
		"the station is in doubt":              {unreachable: []int32{0}, doubted: []int32{0}, waits: true},
		"the station is lost":                  {unreachable: []int32{0}, want: Offer{Reason: msg.Reason_NO_PASS}},
		"other contacts are being planned":     {unreachable: []int32{0}, planning: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, apply := withAnImager(t)
			apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: c.unreachable, UnknownStations: c.doubted}}})
			if !c.planning {
				planUpTo(t, n, apply, ledger.ScheduleHours+1)
			}
			request := &ledger.Request{Id: "a", Target: &msg.Point{}, DurationS: 1}
			if c.borrows {
				request.EnergyJ = n.charter.Share(0, 0).EnergyJ + 1
			}
			view := control.View{Ledger: n.machine.ledger, Mirror: n.feed, Partners: make([]health.Partner, 3)}
			if c.cutOff {
				view.Partners = slices.Repeat([]health.Partner{{State: health.Down}}, 3)
			}
			start := n.charter.Start.Unix() + 5*escrow.HourS
			if offer, sure := weigh(view, request, orbit.Opportunity{Start: start, End: start + 600}, nil); sure == c.waits || sure && offer != c.want {
				t.Errorf("it says %+v, and is sure: %t", offer, sure)
			}
		})
	}
}
