package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// all describes every campaign that is kept, in an order that doesn't depend on where each is stored.
func (c campaigning) all() string {
	var lines []string
	for saved := range c.archive().Campaigns().All(0) {
		lines = append(lines, fmt.Sprintf("%s: %d covered, %d missing, cancelled %t, by a new life %t",
			saved.OrderID(0, 1), saved.Progress.Covered, saved.Progress.Missing, saved.Cancelled, saved.ByNewLife))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// loseAll has the nation start from nothing. It reads its copy before its new life begins, or only after.
func (c campaigning) loseAll(elsewhere *kept, late bool) {
	c.restore(0, store.NewMemory())
	if c.readBack(0, &kept{head: elsewhere.head}); !late {
		c.takePieces(0, elsewhere)
	}
	c.newLife(0)
	c.takePieces(0, elsewhere)
}

// The stations have dropped the pieces with the campaign's start, and with its first round's orders.
func TestACampaignOutlastsTheStationsOldestPieces(t *testing.T) {
	for _, late := range []bool{false, true} {
		c := campaigning{acquainted(t), t}
		s := c.draft("seasonal", 3, 1, 1+100*24, 1)
		s.EveryS = 50 * 24 * hourS
		c.must(c.begin(s).Err)
		c.cancelOrder(c.orderAll("seasonal")[1].Request.Id)
		c.pass(0)
		c.waitHours(3)
		c.pass(0)
		elsewhere := c.copyOf(0)
		elsewhere.pieces = nil
		c.waitHours(25)
		c.loseAll(elsewhere.catchUp(0, c.nations[0].store), late)

		if got, want := c.all(), "seasonal~1.0.0.1: 2 covered, 1 missing, cancelled true, by a new life true"; got != want {
			t.Fatalf("read late: %t; the new life has %q, want %q", late, got, want)
		}
		saved := c.archive().Campaigns().Find("seasonal")
		if scene := c.archive().Campaigns().Scenes(saved, 0)[1]; scene.Reason != "cancelled" || scene.Tries != 1 {
			t.Errorf("the missing scene is %v", scene)
		}
		c.compareTwins()
	}
}

// One of its rounds never had an order, so the orders alone don't show that it finished.
func TestACampaignThatHasEndedComesBackAsItWas(t *testing.T) {
	for _, how := range []string{"in order", "backwards", "late", "late and backwards", "sent again to a new station"} {
		c := campaigning{acquainted(t), t}
		s := c.draft("finished", 1, 0, 4, 1)
		s.EveryS = 2 * hourS
		c.must(errors.Join(c.begin(s).Err, c.begin(c.draft("cancelled", 1, 20, 30, 1)).Err))
		c.orderAll("cancelled")
		elsewhere := c.copyOf(0)
		c.must(c.do(0, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: "cancelled"}}).Err)
		c.waitHours(2)
		c.orderAll("finished")
		elsewhere.catchUp(0, c.nations[0].store)
		c.pass(0)
		c.waitHours(5)
		c.pass(0)
		c.want("finished", "1 covered, 0 planned, 1 missing, ended")
		want, ended := c.all(), c.now
		if elsewhere.catchUp(0, c.nations[0].store); strings.HasSuffix(how, "backwards") {
			slices.Reverse(elsewhere.pieces)
		} else if how == "sent again to a new station" {
			elsewhere.pieces = nil
			c.do(0, &ledger.Command{Does: new(ledger.Command_Recopy)})
			for range 3 {
				progress := &ledger.CopyProgress{Position: elsewhere.head.Position}
				c.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Copy: progress}}})
				elsewhere.catchUp(0, c.nations[0].store)
			}
		}
		c.now += 600
		c.loseAll(elsewhere, strings.HasPrefix(how, "late"))
		if got := c.all(); got != want || c.archive().Campaigns().Find("finished").Ended != ended {
			t.Errorf("%s: the new life has\n%s\nand the former had\n%s\nwhich ended at %d: %v", how, got, want, ended, c.archive().Campaigns().Find("finished"))
		}
		c.compareTwins()
	}
}

// Each branch gives the serial 1 to a campaign of its own, and both use the id "both".
func TestTheCampaignsOfTwoBranchesAreAllKept(t *testing.T) {
	for _, late := range []bool{false, true} {
		c := campaigning{acquainted(t), t}
		fork := c.nations[0].store.Clone()
		c.must(errors.Join(c.begin(c.draft("theirs", 2, 1, 2, 1)).Err, c.begin(c.draft("both", 1, 50, 60, 1)).Err))
		c.orderAll("theirs")
		c.pass(0)
		elsewhere := c.copyOf(0)

		c.restore(0, fork)
		c.now++
		c.must(errors.Join(c.begin(c.draft("ours", 1, 50, 60, 1)).Err, c.begin(c.draft("both", 3, 60, 70, 1)).Err))
		if c.readBack(0, &kept{head: elsewhere.head}); !late {
			c.takePieces(0, elsewhere)
		}
		c.waitHours(3)
		c.newLife(0)
		c.takePieces(0, elsewhere)
		c.passes(0)
		want := `both~2.0.0.1: 0 covered, 0 missing, cancelled true, by a new life true
both~2.0.0.1: 0 covered, 0 missing, cancelled true, by a new life true
ours~1.0.0.1: 0 covered, 0 missing, cancelled true, by a new life true
theirs~1.0.0.1: 2 covered, 0 missing, cancelled true, by a new life true`
		if got := c.all(); got != want || c.archive().Campaigns().Find("both").Plan.Scenes != 3 {
			t.Errorf("read late: %t; the new life has\n%s", late, got)
		}
		c.compareTwins()
	}
}

func TestAHaltedLedgerVouchesForNoCampaign(t *testing.T) {
	c := newCampaigning(t)
	s := c.draft("a", 1, 20, 30, 1)
	c.must(c.begin(s).Err)
	c.restoreMarked(0, c.nations[0].store)
	if got := c.begin(s); !errors.Is(got.Err, ledger.ErrHalted) {
		t.Errorf("a retry got %+v", got)
	}
}

// A satellite that is added to the fleet can raise a default between a campaign and its retry.
func TestACampaignsRetryMayHaveOtherDefaults(t *testing.T) {
	c := newCampaigning(t)
	begin := func(energyJ int64, source ledger.Request_Source) error {
		s := c.draft("a", 1, 20, 30, 0)
		s.Template = msg.Encode(&ledger.Request{DurationS: 10, EnergyJ: energyJ, EnergySource: source})
		return c.begin(s).Err
	}
	c.must(begin(100, ledger.Request_DEFAULT))
	if err := begin(200, ledger.Request_DEFAULT); err != nil {
		t.Errorf("the same request got %v", err)
	}
	if err := begin(200, ledger.Request_GIVEN); !errors.Is(err, ledger.ErrConflict) {
		t.Errorf("another got %v", err)
	}
}

// The leap passes some rounds, and brings others within the horizon, or passes them all.
func TestSettingTheTimeBackRevivesTheRoundsThatALeapPassed(t *testing.T) {
	for _, leapDays := range []int64{4, 12} {
		c := newCampaigning(t)
		s := c.draft("daily", 1, 2, 2+10*24, 1)
		s.EveryS = 24 * hourS
		c.must(c.begin(s).Err)
		c.nations[0].leadS = leapDays * 24 * hourS
		c.tick(0)
		if c.orderAll("daily"); c.archive().Campaigns().Find("daily").Progress.Missing < 3 {
			t.Fatalf("the leap has left %s", c.all())
		}
		c.nations[0].leadS = 0
		c.must(c.do(0, &ledger.Command{By: "admin", Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: c.now, Why: "a leap"}}}).Err)
		for hour := int64(0); hour <= 11*24; hour += 2 {
			c.waitHours(hour)
			c.pass(0)
			c.orderAll("daily")
			c.pass(0)
		}
		c.want("daily", "10 covered, 0 planned, 0 missing, ended")
	}
}

func TestNoMalformedCampaignIsTakenFromTheCopy(t *testing.T) {
	c := newCampaigning(t)
	backup := c.nations[0].store.Clone()
	c.must(c.begin(c.draft("a", 2, 20, 30, 1)).Err)
	var piece ledger.Records
	for _, spoil := range []func(*campaign.Copy){
		func(k *campaign.Copy) { k.Campaign = nil },
		func(k *campaign.Copy) { k.Area = nil },
		func(k *campaign.Copy) { k.Campaign.Serial = 0 },
		func(k *campaign.Copy) { k.Campaign.Plan.Scenes = 0 },
		func(k *campaign.Copy) { k.Campaign.Template = []byte{0xff} },
		func(k *campaign.Copy) { k.Endings = []uint32{1} },
		func(k *campaign.Copy) { k.Endings, k.Tries = []uint32{2}, []uint32{1} },
		func(k *campaign.Copy) { k.Endings, k.Tries = []uint32{1, 1, 1}, []uint32{1, 1, 1} },
	} {
		kept := c.archive().Campaigns().Copy(1)
		spoil(kept)
		piece.Campaigns = append(piece.Campaigns, kept)
	}
	c.restoreMarked(0, backup)
	if c.must(c.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: &piece}})).Err); c.all() != "" {
		t.Errorf("it took %s", c.all())
	}
}
