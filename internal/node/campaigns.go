package node

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	campaignsEvery = 200 * time.Millisecond
	// scenesPerTurn are sent at once. Campaigns take turns, so that a small one doesn't wait for a large one.
	scenesPerTurn = 16
)

// orderScenes is the leader's duty of turning campaigns into orders, which it submits as a desk would.
func (n *Node) orderScenes(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for busy := false; ctx.Err() == nil && (busy || clock.Pause(ctx, campaignsEvery)); {
		var active []*campaign.Campaign
		n.look(func(l *ledger.Ledger) { active = l.Campaigns().Active() })
		busy = false
		for _, c := range active {
			began := time.Now()
			switch worked, err := n.serveCampaign(ctx, c); {
			case ctx.Err() != nil:
				return
			case err != nil:
				warnings.Do(func() { n.log.Warn("a campaign is held up", "campaign", c.Id, "error", err) })
			case worked:
				// A rest as long as the work needs no rate to be tuned, and lengthens by itself when the replica is busy.
				busy = clock.Pause(ctx, min(time.Since(began), time.Second))
			}
		}
	}
}

func (n *Node) serveCampaign(ctx context.Context, c *campaign.Campaign) (worked bool, err error) {
	var requests []*ledger.Request
	var tend *ledger.Command
	n.look(func(l *ledger.Ledger) { requests, tend = l.CampaignWork(c, scenesPerTurn) })
	ctx, cancel := context.WithTimeout(ctx, submitWithin)
	defer cancel()
	if tend != nil {
		_, err = n.propose(ctx, tend)
	}
	// In a batch, each would be decided only after the one before.
	var orders errgroup.Group
	for _, r := range requests {
		orders.Go(func() error {
			_, err := n.Submit(ctx, r, campaign.Sender)
			return ignore(err, ledger.ErrSceneNotPending)
		})
	}
	return tend != nil || requests != nil, cmp.Or(orders.Wait(), err)
}

var (
	activeCampaigns = prometheus.NewDesc("boreal_campaigns", "Campaigns that have not ended.", nil, nil)
	campaignScenes  = prometheus.NewDesc("boreal_campaign_scenes", "The scenes of those campaigns, in all their rounds.", []string{"status"}, nil)
)

func (n *Node) collectCampaigns(emit func(*prometheus.Desc, int64, ...string)) {
	var active []*campaign.Campaign
	n.look(func(l *ledger.Ledger) { active = l.Campaigns().Active() })
	var covered, planned, missing, pending int32
	for _, c := range active {
		covered, planned, missing, pending = covered+c.Progress.Covered, planned+c.Progress.Planned, missing+c.Progress.Missing, pending+c.Unordered()
	}
	emit(activeCampaigns, int64(len(active)))
	for status, scenes := range map[string]int32{"covered": covered, "planned": planned, "missing": missing, "pending": pending} {
		emit(campaignScenes, int64(scenes), status)
	}
}
