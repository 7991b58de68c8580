package node

import (
	"testing"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The only contact in the order's range is a partner's.
func TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment(t *testing.T) {
	ln, keys := lineToAStation(t)
	n, saved := ln.node, store.NewMemory()
	now := n.charter.Start.Unix()
	l, err := ledger.Load(n.charter, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	apply := func(command *ledger.Command) ledger.Result {
		return l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command}}).Results[0]
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, n.charter, keys.Nations[1], 0, 0)}}})

	bubble.Test(t, func(t *testing.T) {
		w := termRig{stations: newStations(n)}
		var request *ledger.Request
		order := func(id string, heard ...int) ledger.Result {
			tick, _ := w.tickFor(health.DownAfter-tickInterval, tickInterval, heard...)
			tick.NoticeS = leastNoticeS
			apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
			request = &ledger.Request{Id: id, DurationS: 1, NotAfter: now + escrow.HourS, Acknowledge: ledger.Request_NOW}
			return apply(&ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: request}}})
		}
		if result := order("before", 0, 1); result.Order.GetStart() == 0 {
			t.Fatalf("while the station is heard, an order gets %+v", result)
		}
		if result := order("during", 0); result.Waits == 0 || !l.AwaitsNews(request, nil) {
			t.Errorf("after 1.5 s of silence, an order does not wait for the station: %+v", result)
		}
		if result := order("after", 0, 1); result.Order.GetStart() == 0 {
			t.Fatalf("once the station is heard again, an order gets %+v", result)
		}
	})
}

// An order for a place brings only some of its sightings to the ledger. Others may have room, now that the station is back.
// Both stations are the nation's own. The first, whose contact ends at 1,200 s, is unreachable while the sightings are picked.
func TestAnOrderForAPlaceThatLacksQuotaIsNotRefusedByASearchThatLackedAStationThatCouldHelp(t *testing.T) {
	for name, c := range map[string]struct {
		endsS int64 // the second station's contact, from the sighting's start
		waits bool
	}{
		"the station widens the range in which to borrow": {endsS: 1, waits: true},
		"the other opens the whole sighting":              {endsS: 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, apply := firstOfThreeNations(t)
			n.charter.Satellites[0].Kind, n.charter.Stations[1].Nation = charter.Imaging, 0
			refly(n, apply)
			now := n.charter.Start.Unix()
			seen := n.Sky().Opportunities(15, 80, now+4*escrow.HourS, now+n.charter.HorizonS, 2)[1]
			contact := &msg.Contact{Station: 1, Start: seen.Start - 600, End: seen.Start + c.endsS}
			if err := apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: contact.Start / escrow.HourS, Contacts: []*msg.Contact{contact}}}}).Err; err != nil {
				t.Fatal(err)
			}
			planUpTo(t, n, apply, ledger.ScheduleHours+1)
			try := func(id string, doubted ...int32) ledger.Result {
				request := &ledger.Request{Id: id, Target: &msg.Point{LonDeg: 15, LatDeg: 80}, NotBefore: contact.Start, DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: doubted, UnknownStations: doubted}}})
				return decide(t, n, apply, request)
			}
			if got := try("a", 0); (got.Waits != 0) != c.waits || !c.waits && got.Order.GetReason() != msg.Reason_NO_ENERGY {
				t.Fatalf("after a search with a station in doubt, the order is %v (%v)", got.Order, got.Err)
			}
			if got := try("b"); got.Order.GetState() != msg.State_REFUSED || got.Order.GetReason() != msg.Reason_NO_ENERGY {
				t.Errorf("after a search with none, it is %v (%v)", got.Order, got.Err)
			}
		})
	}
}

// A station is in doubt while the sightings are picked. The nation's own contact ends at 1,200 s.
func TestAStationInDoubtHoldsUpOnlyTheOrdersForPlacesThatItCouldHelp(t *testing.T) {
	for name, c := range map[string]struct {
		doubted    int32
		lost       []int32
		behindLane bool
		want       msg.Reason // or to wait
	}{
		"the lane is closed":          {doubted: 1, behindLane: true, want: msg.Reason_BEHIND_LANE},
		"it has no contact in time":   {doubted: 1, lost: []int32{0}, want: msg.Reason_STATION_UNREACHABLE},
		"it has the only one in time": {doubted: 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, apply := firstOfThreeNations(t)
			n.charter.Satellites[0].Kind = charter.Imaging
			refly(n, apply)
			now := n.charter.Start.Unix()
			request := &ledger.Request{Id: "a", Target: &msg.Point{LonDeg: 15, LatDeg: 80}, DurationS: 1, NotBefore: now + 1200, NotAfter: now + 24*escrow.HourS}
			if c.behindLane {
				far := &ledger.Request{Id: "far", DurationS: 1, NotBefore: request.NotAfter, Acknowledge: ledger.Request_NOW}
				if got := apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: far}}}); got.Order.GetStart() == 0 {
					t.Fatalf("the far order gets %+v", got)
				}
			}
			probe := func(doubted ...int32) {
				tick := &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: append([]int32{c.doubted}, c.lost...), UnknownStations: doubted}
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
			}
			probe(c.doubted)
			got := decide(t, n, apply, request)
			if got.Order.GetReason() != c.want || (got.Waits != 0) != (c.want == msg.Reason_NO_REASON) {
				t.Errorf("the order is %v (%v)", got.Order, got.Err)
			}
		})
	}
}

// The order needs more than the nation's share, nobody lends, and the station has no contact at all.
func TestAnOrderForAPlaceThatLacksQuotaWaitsForNoStationThatCannotHelp(t *testing.T) {
	n, apply := firstOfThreeNations(t)
	n.charter.Satellites[0].Kind = charter.Imaging
	refly(n, apply)
	request := &ledger.Request{Id: "a", Target: &msg.Point{LonDeg: 15, LatDeg: 80}, DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: []int32{1}, UnknownStations: []int32{1}}}})
	if got := decide(t, n, apply, request); got.Order.GetState() != msg.State_REFUSED {
		t.Errorf("the order is %v (%v)", got.Order, got.Err)
	}
}
