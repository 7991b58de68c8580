package node

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A refusal is final, so a station should get as long as a lender does. The only contact in the order's range is a partner's.
func TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment(t *testing.T) {
	ln, keys := lineToAStation(t)
	n, saved := ln.courier.node, store.NewMemory()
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

	n.vigil = newVigil(len(n.charter.Nations), 0, func(int) bool { return true })
	c := newCourier(n)
	c.began = c.began.Add(-time.Hour)
	c.lines[0].lastHeard = time.Now().Add(time.Hour) // however slowly this test runs
	order := func(id string, silence time.Duration) ledger.Result {
		n.vigil.beatAt, c.lines[1].lastHeard = time.Now().Add(time.Hour), time.Now().Add(-silence) // the leader has not stalled
		tick := c.survey()
		tick.NoticeS = leastNoticeS
		apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
		request := &ledger.Request{Id: id, DurationS: 1, NotAfter: now + escrow.HourS, Acknowledge: ledger.Request_NOW}
		return apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	}
	if result := order("before", -time.Hour); result.Order.GetStart() == 0 {
		t.Fatalf("while the station is heard, an order gets %+v", result)
	}
	during := order("during", 2*time.Second)
	if result := order("after", -time.Hour); result.Order.GetStart() == 0 {
		t.Fatalf("once the station is heard again, an order gets %+v", result)
	}
	if during.Order.GetState() == msg.State_REFUSED {
		t.Errorf("the order was refused for good, %v, after 2 s of silence", during.Order.Reason)
	}
}

// surveyWhile has a leader of the reference Accord tick for a while, and returns for how long of it each station was in doubt.
func surveyWhile(t *testing.T, lasts time.Duration, silent func(station int, at time.Duration) bool) (inDoubt map[int32]time.Duration) {
	return surveyEvery(t, tickInterval, lasts, silent)
}

func surveyEvery(t *testing.T, interval, lasts time.Duration, silent func(station int, at time.Duration) bool) (inDoubt map[int32]time.Duration) {
	n := referenceNode(t)
	synctest.Test(t, func(*testing.T) {
		n.vigil, inDoubt = newVigil(len(n.charter.Nations), 0, func(int) bool { return true }), map[int32]time.Duration{}
		c := newCourier(n)
		for at := time.Duration(0); at < lasts; at += interval {
			for station, line := range c.lines {
				if !silent(station, at) {
					line.lastHeard = time.Now()
				}
			}
			n.vigil.beat()
			if tick := c.survey(); tick.Surveyed {
				for _, station := range tick.Doubted {
					inDoubt[station] += interval
				}
			}
			time.Sleep(interval)
		}
	})
	return inDoubt
}

func TestAStationThatStaysSilentIsSoonNoLongerInDoubt(t *testing.T) {
	inDoubt := surveyWhile(t, time.Minute, func(station int, at time.Duration) bool { return station == 1 && at > 10*time.Second })
	if len(inDoubt) != 1 || inDoubt[1] != hearAgainWithin {
		t.Errorf("in doubt: %v", inDoubt)
	}
}

// The leader keeps missing beats. So only the patience ends the doubt about the station.
func TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved(t *testing.T) {
	const lasts = 2 * time.Minute
	inDoubt := surveyEvery(t, 3*vigilEvery, lasts, func(station int, at time.Duration) bool { return station == 1 && at > 10*time.Second })
	if inDoubt[1] < mostPatience || inDoubt[1] > mostPatience+lasts/5 {
		t.Errorf("in doubt: %v", inDoubt)
	}
}

func TestANewLeaderWaitsAsLongForAStationThatItHasYetToHear(t *testing.T) {
	inDoubt := surveyWhile(t, time.Minute, func(station int, _ time.Duration) bool { return station == 1 })
	if inDoubt[1] == 0 || inDoubt[1] > hearAgainWithin {
		t.Errorf("in doubt: %v", inDoubt)
	}
}

func TestAnElectionPutsNoLostStationInDoubtAgain(t *testing.T) {
	n, apply := firstOfThreeNations(t)
	n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start.Add(2 * time.Second)})
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: []int32{1, 2}, Doubted: []int32{2}}}})
	synctest.Test(t, func(t *testing.T) {
		n.vigil = newVigil(3, 0, func(int) bool { return true })
		c := newCourier(n)
		n.look(c.inherit)
		if doubted := c.doubt([]int32{1, 2}); !slices.Equal(doubted, []int32{2}) {
			t.Errorf("in doubt: %v", doubted)
		}
	})
}

// The stations of one partner take turns to be silent for 4 s. At the end, one of another partner's is silent too.
func TestStationsThatKeepFalteringHoldUpRefusalsOnlyPartOfTheTime(t *testing.T) {
	const lasts, turn = 10 * time.Minute, 4 * time.Second
	byNation := map[int][]int{}
	for i, station := range referenceNode(t).charter.Stations {
		byNation[station.Nation] = append(byNation[station.Nation], i)
	}
	faltering, honest := byNation[1], byNation[2][0]
	inDoubt := surveyWhile(t, lasts, func(station int, at time.Duration) bool {
		return station == faltering[int(at/turn)%len(faltering)] || station == honest && at > lasts-2*turn
	})
	var heldUp time.Duration
	for _, station := range faltering {
		heldUp += inDoubt[int32(station)]
	}
	if heldUp < mostPatience || heldUp > mostPatience+lasts/5+tickInterval {
		t.Errorf("they held refusals up for %v of ten minutes", heldUp)
	}
	if got := inDoubt[int32(honest)]; got != hearAgainWithin {
		t.Errorf("the other partner's station was in doubt for %v", got)
	}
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
			n.sky, n.ration, n.vigil = n.charter.NewSky(), newRation(), newVigil(3, 0, func(int) bool { return false })
			n.borrower = &borrower{memory: lending.NewMemory(n.charter)}
			now := n.charter.Start.Unix()
			seen := n.sky.Opportunities(15, 80, now+4*escrow.HourS, now+n.charter.HorizonS, 2)[1]
			contact := &msg.Contact{Station: 1, Start: seen.Start - 600, End: seen.Start + c.endsS}
			if err := apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: contact.Start / escrow.HourS, Contacts: []*msg.Contact{contact}}}}).Err; err != nil {
				t.Fatal(err)
			}
			try := func(id string, doubted ...int32) ledger.Result {
				request := &ledger.Request{Id: id, Target: &msg.Point{LonDeg: 15, LatDeg: 80}, NotBefore: contact.Start, DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: []int32{0}, Doubted: doubted}}})
				s := &submission{node: n, request: request, last: true, sighter: &sighter{node: n, request: request, allowed: request.Range(now, n.charter.HorizonS)}}
				if err := s.plan(t.Context()); err != nil {
					t.Fatal(err)
				}
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true}}})
				return apply(s.command())
			}
			if got := try("a", 0); errors.Is(got.Err, ledger.ErrNotReady) != c.waits || !c.waits && got.Order.GetReason() != msg.Reason_NO_ENERGY {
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
		want       msg.Reason // or to be told to try again
	}{
		"the lane is closed":          {doubted: 1, behindLane: true, want: msg.Reason_BEHIND_LANE},
		"it has no contact in time":   {doubted: 1, lost: []int32{0}, want: msg.Reason_STATION_UNREACHABLE},
		"it has the only one in time": {doubted: 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, apply := firstOfThreeNations(t)
			n.charter.Satellites[0].Kind = charter.Imaging
			n.sky, n.ration, n.vigil = n.charter.NewSky(), newRation(), newVigil(3, 0, func(int) bool { return false })
			now := n.charter.Start.Unix()
			request := &ledger.Request{Id: "a", Target: &msg.Point{LonDeg: 15, LatDeg: 80}, DurationS: 1, NotBefore: now + 1200, NotAfter: now + 24*escrow.HourS}
			if c.behindLane {
				far := &ledger.Request{Id: "far", DurationS: 1, NotBefore: request.NotAfter, Acknowledge: ledger.Request_NOW}
				if got := apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: far}}}); got.Order.GetStart() == 0 {
					t.Fatalf("the far order gets %+v", got)
				}
			}
			survey := func(doubted ...int32) {
				tick := &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: append([]int32{c.doubted}, c.lost...), Doubted: doubted}
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
			}
			survey(c.doubted)
			s := &submission{node: n, request: request, last: true, sighter: &sighter{node: n, request: request, allowed: request.Range(now, n.charter.HorizonS)}}
			if err := s.plan(t.Context()); err != nil {
				t.Fatal(err)
			}
			survey() // so that only the search can hold the order up
			got := apply(s.command())
			if got.Order.GetReason() != c.want || errors.Is(got.Err, ledger.ErrNotReady) != (c.want == msg.Reason_NO_REASON) {
				t.Errorf("the order is %v (%v)", got.Order, got.Err)
			}
		})
	}
}

// The order needs more than the nation's share, nobody lends, and the station has no contact at all.
func TestAnOrderForAPlaceThatLacksQuotaWaitsForNoStationThatCannotHelp(t *testing.T) {
	n, apply := firstOfThreeNations(t)
	n.charter.Satellites[0].Kind = charter.Imaging
	n.sky, n.ration, n.vigil = n.charter.NewSky(), newRation(), newVigil(3, 0, func(int) bool { return false })
	n.borrower = &borrower{memory: lending.NewMemory(n.charter)}
	request := &ledger.Request{Id: "a", Target: &msg.Point{LonDeg: 15, LatDeg: 80}, DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: []int32{1}, Doubted: []int32{1}}}})
	s := &submission{node: n, request: request, last: true, sighter: &sighter{node: n, request: request, allowed: request.Range(n.charter.Start.Unix(), n.charter.HorizonS)}}
	if err := s.plan(t.Context()); err != nil {
		t.Fatal(err)
	}
	if got := apply(s.command()); got.Order.GetState() != msg.State_REFUSED {
		t.Errorf("the order is %v (%v)", got.Order, got.Err)
	}
}
