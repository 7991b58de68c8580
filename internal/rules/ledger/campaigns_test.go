package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A campaigning world has nation 0 run campaigns, with a leader who sees every scene all the time.
type campaigning struct {
	*world
	*testing.T
}

func newCampaigning(t *testing.T) campaigning {
	c := campaigning{newWorld(t), t}
	t.Cleanup(c.compareTwins)
	return c
}

func (c campaigning) archive() ledger.Archive { return ledger.Archive{Reader: c.nations[0].store} }

// draft is a campaign of ten-second scenes, between two hours since the start.
func (c campaigning) draft(id string, scenes int, fromHour, toHour, energyJ int64) *campaign.Start {
	s := &campaign.Start{
		Id: id, Area: &campaign.Area{Geometry: []byte(id)}, NotBefore: c.start + fromHour*hourS, NotAfter: c.start + toHour*hourS,
		DurationS: 10, Template: msg.Encode(&ledger.Request{DurationS: 10, EnergyJ: energyJ}),
	}
	for i := range scenes {
		s.Area.Centres = append(s.Area.Centres, float64(i)/100, 60)
	}
	return s
}

func (c campaigning) begin(s *campaign.Start) ledger.Result {
	return c.do(0, &ledger.Command{By: "desk", Does: &ledger.Command_StartCampaign{StartCampaign: s}})
}

func (c campaigning) submit(r *ledger.Request) ledger.Result {
	submit := &ledger.Submit{Request: r, Sightings: []*ledger.Sighting{{Start: r.NotBefore, End: r.NotAfter}}}
	return c.do(0, &ledger.Command{By: campaign.Sender, Does: &ledger.Command_Submit{Submit: submit}})
}

// next tends a campaign until it has an order to send, if it has.
func (c campaigning) next(id string) *ledger.Request {
	for {
		requests, tend := c.nations[0].CampaignWork(c.archive().Campaigns().Find(id), 1)
		if requests != nil {
			return requests[0]
		} else if tend == nil {
			return nil
		}
		c.do(0, tend)
	}
}

func (c campaigning) orderAll(id string) (orders []*ledger.Order) {
	for r := c.next(id); r != nil; r = c.next(id) {
		result := c.submit(r)
		c.must(result.Err)
		orders = append(orders, result.Order)
	}
	return orders
}

func (c campaigning) waitHours(hours int64) { c.wait(c.start + hours*hourS) }

func (c campaigning) want(id, progress string) {
	c.Helper()
	got := c.archive().Campaigns().Find(id)
	p := got.Progress
	text := fmt.Sprintf("%d covered, %d planned, %d missing", p.Covered, p.Planned, p.Missing)
	if got.Ended != 0 {
		text += ", ended"
	}
	if text != progress {
		c.Fatalf("campaign %s has %s; want %s", id, text, progress)
	}
}

func (c campaigning) cancelOrder(id string) {
	c.must(c.do(0, &ledger.Command{By: "desk", Does: &ledger.Command_Cancel{Cancel: id}}).Err)
}

// hog takes all of the nation's energy in an hour.
func (c campaigning) hog(id string, hour int64) *ledger.Order {
	result := c.submit(&ledger.Request{
		Id: id, NotBefore: c.start + hour*hourS, NotAfter: c.start + (hour+1)*hourS, DurationS: 10, EnergyJ: c.charter.Share(0, 0).EnergyJ,
		Acknowledge: ledger.Request_IN_TURN,
	})
	c.must(result.Err)
	return result.Order
}

func TestACampaignIsKnownByItsIDUntilRetentionHasPassed(t *testing.T) {
	c := newCampaigning(t)
	s := c.draft("a", 2, 1, 2, 1)
	first := c.begin(s).Campaign
	c.orderAll("a")
	c.pass(0)
	c.waitHours(3)
	c.pass(0)
	c.want("a", "2 covered, 0 planned, 0 missing, ended")
	if again := c.begin(s); again.Err != nil || again.Campaign.Serial != first.Serial {
		t.Fatalf("a late retry got %+v", again)
	}
	other := c.draft("a", 2, 24*31, 24*31+9, 1)
	if err := c.begin(other).Err; !errors.Is(err, ledger.ErrConflict) {
		t.Fatalf("other contents got %v", err)
	}

	// Its orders outlast it by a horizon, and must not be taken for those of the next one.
	c.waitHours(24 * 31)
	for key := range c.nations[0].store.Scan(nil, nil) {
		if key[0] == '4' && string(key) != "4l" {
			t.Errorf("%q is still there", key)
		}
	}
	c.must(c.begin(other).Err)
	c.orderAll("a")
	if c.want("a", "0 covered, 2 planned, 0 missing"); len(c.orders(0)) != 4 {
		t.Errorf("there are %d orders", len(c.orders(0)))
	}
}

func TestRoundsAreOrderedAsTheHorizonReachesThem(t *testing.T) {
	c := newCampaigning(t)
	s := c.draft("weekly", 1, 0, 7*24, 1)
	s.EveryS = 6 * hourS
	c.must(c.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: 24 * hourS}}}).Err)
	c.must(c.begin(s).Err)
	var orders []*ledger.Order
	for hour := int64(0); hour <= 7*24; hour++ {
		c.waitHours(hour)
		orders = append(orders, c.orderAll("weekly")...)
		c.pass(0)
		if want := min(28, int(hour+72)/6); len(orders) != want {
			t.Fatalf("by hour %d it has %d orders, not %d", hour, len(orders), want)
		}
	}
	for round, o := range orders {
		if (o.Start-c.start)/s.EveryS != int64(round) {
			t.Errorf("round %d was granted %s", round, c.clock(o.Start))
		}
	}
	if c.want("weekly", "28 covered, 0 planned, 0 missing, ended"); c.archive().Order(orders[0].Serial) != nil {
		t.Error("the first order should have been forgotten long ago")
	}
}

func TestAnOldLeadersOrderIsTurnedAway(t *testing.T) {
	c := newCampaigning(t)
	c.must(c.begin(c.draft("a", 2, 20, 30, 1)).Err)
	first := c.next("a")
	granted := c.submit(first).Order
	if again := c.submit(first).Order; again.Serial != granted.Serial {
		t.Errorf("the same try made order %d, and then %d", granted.Serial, again.Serial)
	}
	second := c.next("a")
	first.Id, first.Scene.Number = "a~1.0.0.2", 2
	if err := c.submit(first).Err; !errors.Is(err, ledger.ErrSceneNotPending) {
		t.Errorf("a second try at a planned scene got %v", err)
	}
	c.must(c.begin(c.draft("b", 1, 20, 30, 1)).Err)
	c.next("b")
	c.do(0, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: "a"}})
	if err := c.submit(second).Err; !errors.Is(err, ledger.ErrSceneNotPending) {
		t.Errorf("an order for a cancelled campaign got %v", err)
	}
}

func TestASceneThatMayHaveRunIsNotOrderedAgain(t *testing.T) {
	for _, diskLost := range []bool{false, true} {
		c := newCampaigning(t)
		c.must(c.begin(c.draft("a", 1, 1, 20, 1)).Err)
		c.orderAll("a")
		if c.tick(0); diskLost {
			c.pass(0)
		}
		if c.waitHours(2); diskLost {
			c.reboot(onboard.Disk{})
		}
		c.pass(0)
		c.waitHours(3)
		again, reason := c.orderAll("a"), c.orders(0)[0].Reason
		if diskLost && (reason != msg.Reason_NO_RECORD || again != nil) || !diskLost && (reason != msg.Reason_MISSED || len(again) != 1) {
			t.Errorf("after %s it was ordered again as %v", reason, again)
		}
	}
}

func TestARefusedSceneIsOrderedAgainAFewTimes(t *testing.T) {
	c := newCampaigning(t)
	c.must(c.begin(c.draft("a", 1, 0, 24, 1)).Err)
	c.must(c.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
		Id: "closes the lane", NotBefore: c.start + 30*hourS, DurationS: 1, Acknowledge: ledger.Request_NOW,
	}}}}).Err)
	var times []string
	for ; c.now <= c.start+24*hourS; c.wait(c.now + 300) {
		for range c.orderAll("a") {
			times = append(times, c.clock(c.now)[:len(c.clock(c.now))-3])
		}
	}
	if got, want := strings.Join(times, " "), "0:00 0:10 0:30 1:10 2:30 5:10 10:30 16:30 20:15 22:10 23:05 23:35 23:50"; got != want {
		t.Errorf("it was ordered at %s; want %s", got, want)
	}
	c.want("a", "0 covered, 0 planned, 1 missing, ended")
}

func TestRoundsThatPassedInAnOutageAreMissing(t *testing.T) {
	c := newCampaigning(t)
	s := c.draft("a", 100, 0, 3, 1)
	s.EveryS = hourS
	c.must(c.begin(s).Err)
	c.waitHours(2)
	if orders := c.orderAll("a"); len(orders) != 100 || orders[0].Request.Id != "a~1.2.0.1" {
		t.Errorf("it sent %d orders", len(orders))
	}
	if missing := c.archive().Campaigns().Find("a").Progress.Missing; missing != 200 {
		t.Errorf("%d scenes are missing", missing)
	}
}

func TestCancellingACampaignCancelsItsOrdersAFewAtATime(t *testing.T) {
	c := newCampaigning(t)
	c.hog("hog", 40)
	c.must(c.begin(c.draft("short", 1, 40, 41, 1)).Err)
	short := c.next("short")
	sightings := []*ledger.Sighting{{Start: short.NotBefore, End: short.NotAfter}}
	if c.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: short, Sightings: sightings}}}).Waits != 1 {
		t.Fatal("its order should wait for a loan")
	}
	c.must(c.begin(c.draft("a", 150, 20, 30, 1)).Err)
	c.orderAll("a")
	c.do(0, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: "a"}})
	c.want("a", "0 covered, 22 planned, 128 missing")
	c.orderAll("a") // the desk has gone, and the leader goes on
	c.want("a", "0 covered, 0 planned, 150 missing, ended")

	c.do(0, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: "short"}})
	c.cancelOrder("hog")
	c.do(0, &ledger.Command{Does: &ledger.Command_Decide{Decide: &ledger.Decide{Turn: 1, Sightings: sightings}}})
	for _, o := range c.orders(0) {
		if o.State != msg.State_CANCELLED || c.nations[0].Waitlist().Has(1) {
			t.Fatalf("order %s is %s", o.Request.Id, o.State)
		}
	}
}

func TestAShortSceneIsGrantedOnceQuotaComesFree(t *testing.T) {
	c := newCampaigning(t)
	c.hog("hog", 20)
	c.must(c.begin(c.draft("a", 50, 20, 21, 1)).Err)
	c.orderAll("a")
	c.want("a", "0 covered, 0 planned, 0 missing")
	c.cancelOrder("hog")
	c.waitHours(1)
	c.orderAll("a")
	c.want("a", "0 covered, 50 planned, 0 missing")
}

// The backup knows of no order, nor of the second campaign. The copy brings them back, but not whether any more were made.
func TestANewLifeCancelsItsCampaignsAndStillLearnsWhatRan(t *testing.T) {
	c := newCampaigning(t)
	s := c.draft("a", 2, 1, 241, 1)
	s.EveryS = 120 * hourS
	c.must(c.begin(s).Err)
	backup := c.nations[0].store.Clone()
	c.orderAll("a")
	c.must(c.begin(c.draft("lost", 1, 1, 2, 1)).Err)
	c.orderAll("lost")
	c.pass(0)
	kept := c.copyOf(0)
	c.waitHours(3)

	c.must(ledger.MarkRestored(backup))
	c.restore(0, backup)
	if r := c.next("a"); r != nil {
		t.Fatalf("a restored ledger wants to order %v", r)
	}
	c.readBack(0, kept)
	c.newLife(0)
	c.pass(0)
	c.want("a", "2 covered, 0 planned, 0 missing, ended")
	if got := c.archive().Campaigns().Find("a"); !got.ByNewLife {
		t.Errorf("it is %v", got)
	}
	c.want("lost", "1 covered, 0 planned, 0 missing, ended")
	c.must(c.begin(c.draft("next", 1, 10, 20, 1)).Err)
	if c.takePieces(0, kept); c.next("next") == nil {
		t.Error("the new life's own campaign orders nothing")
	}
}
