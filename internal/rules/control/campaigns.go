package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

const (
	campaignsEvery = 200 * time.Millisecond
	loansEvery     = 10 * time.Millisecond
	restFactor     = 3
	maxRemembered  = 1024
)

// expectedErrors need no report. The next read of the ledger deals with them.
var expectedErrors = []error{ledger.ErrLookFurther, ledger.ErrSceneNotPending, ledger.ErrHalted, ledger.ErrNotReady}

// A campaigner turns campaigns into orders. It submits one order at a time, as a desk would, and then rests
// restFactor times as long as that took. So it slows down by itself when the replica is busy.
type campaigner struct {
	*Leader
	served uint64         // the campaign that had the last turn
	tries  map[string]int // by order id, how often it was proposed; each try brings more sightings

	proposed   bool
	proposedAt time.Duration
}

func (c *campaigner) Step(now time.Duration, last ledger.Result) ChoreStep {
	if c.proposed {
		c.proposed = false
		if last.Err != nil && !slices.ContainsFunc(expectedErrors, func(err error) bool { return errors.Is(last.Err, err) }) {
			return ChoreStep{Rest: time.Second, Err: fmt.Errorf("a campaign is held up: %w", last.Err)}
		}
		return ChoreStep{Rest: min(restFactor*(now-c.proposedAt), time.Second)}
	}
	campaign, work := c.choose()
	command := &ledger.Command{Does: &ledger.Command_TendCampaign{TendCampaign: campaign.GetSerial()}}
	switch r := work.Order; {
	case r != nil:
		command = &ledger.Command{By: campaign.Sender(), Does: &ledger.Command_Submit{Submit: c.config.Sight(r, c.tries[r.Id])}}
		if c.tries[r.Id]++; len(c.tries) > maxRemembered {
			clear(c.tries)
		}
	case work.Busy:
		return ChoreStep{Rest: loansEvery}
	case !work.Tend:
		return ChoreStep{Rest: campaignsEvery}
	}
	c.served, c.proposed, c.proposedAt = campaign.Serial, true, now
	return ChoreStep{Propose: command}
}

// choose returns the campaign of the highest priority that has work. Those of one priority take turns, so
// that a small one doesn't wait for a large one.
func (c *campaigner) choose() (chosen *ledger.Campaign, work ledger.Work) {
	c.config.Look(func(l *ledger.Ledger) {
		active := l.ActiveCampaigns()
		slices.SortFunc(active, func(a, b *ledger.Campaign) int {
			return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Serial-c.served-1, b.Serial-c.served-1))
		})
		for _, chosen = range active {
			if work = l.CampaignWork(chosen.Serial); work != (ledger.Work{}) {
				return
			}
		}
	})
	return chosen, work
}
