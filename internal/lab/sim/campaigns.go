package sim

import (
	"errors"
	"net/http"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A campaigner is one campaign's desk, and the part of the leader that orders its scenes.
type campaigner struct {
	*nation
	id               string
	saved, cancelled bool // as the desk was told
	cancelSent       time.Duration
	sent             map[string]time.Duration // when each order first was
}

func (w *world) planCampaigns() {
	if !w.hasCampaigns() {
		return
	}
	for range w.number(2, 4) {
		c := &campaigner{nation: pick(w, w.habit.greedy, pick(w, w.nations...)), id: w.newID(), sent: map[string]time.Duration{}}
		w.campaigners = append(w.campaigners, c)
		w.after(w.between(opening, w.closing/2), c.start)
		w.every(beat, c.whileUp(c.orderScenes))
	}
}

// start sends the campaign twice, and may later cancel it. Each of its scenes has a place of its own.
func (c *campaigner) start() {
	template := &ledger.Request{DurationS: c.number(1, 30), EnergyJ: c.number(0, c.charter.Satellites[0].Budget.EnergyJ/pick[int64](c.world, 3, 100))}
	start := &campaign.Start{
		Id: c.id, Area: new(campaign.Area), EveryS: pick[int64](c.world, 0, escrow.HourS/2, escrow.HourS), DurationS: template.DurationS, Template: msg.Encode(template),
		NotAfter: c.record.Run.Mission(c.closing),
	}
	c.newID()
	for scene := range c.number(1, pick[int64](c.world, 4, 20)) {
		start.Area.Centres = append(start.Area.Centres, float64(scene)+0.5, float64(c.ids)/100)
	}
	send := func(command *ledger.Command) {
		c.propose(command, func(r ledger.Result) {
			if errors.Is(r.Err, ledger.ErrConflict) {
				c.fail("campaigns_survive", "nation %d took a retry of campaign %s for another", c.index, c.id)
			}
			c.saved, c.cancelled = c.saved || r.Err == nil, c.cancelled || r.Campaign.GetCancelled()
		})
	}
	for range 2 {
		c.after(c.between(0, 2*time.Second), c.whileUp(func() { send(&ledger.Command{Does: &ledger.Command_StartCampaign{StartCampaign: start}}) }))
	}
	if c.chance(0.3) {
		c.after(c.between(0, hour), c.whileUp(func() {
			c.cancelSent = c.now
			send(&ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: c.id}})
		}))
	}
}

// orderScenes sometimes sends an order only much later, as a leader would that was paused while holding it.
func (c *campaigner) orderScenes() {
	saved := c.archive().Campaigns().Find(c.id)
	if saved == nil {
		return
	}
	requests, tend := c.ledger.CampaignWork(saved, 4)
	if tend != nil {
		c.propose(tend, nil)
	}
	for _, r := range requests {
		if _, again := c.sent[r.Id]; !again {
			c.sent[r.Id], c.sightings[r.Id] = c.now, c.inventSightings(max(r.NotBefore, c.mission()), r.NotAfter)
		}
		c.after(pick(c.world, 0, 0, c.between(0, hour)), c.whileUp(func() {
			c.submit(c.admitOf(r, c.sightings[r.Id]), func(result ledger.Result) {
				if errors.Is(result.Err, ledger.ErrSceneNotPending) {
					c.Tally["late orders for scenes turned away"]++
				}
			})
		}))
	}
}

// recordOrders records the campaign's orders as if a desk had sent them, since the auditor knows only desks.
func (c *campaigner) recordOrders(changed []*ledger.Order) {
	for _, o := range changed {
		if campaign.Of(o.Request.Id) != c.id {
			continue
		}
		x := record.Exchange{Nation: c.index, ID: o.Request.Id, Answered: c.now, Status: http.StatusOK, Order: c.orderOf(o)}
		switch {
		case len(o.History) == 1:
			x.Verb, x.Request, x.Sent = record.Submit, requestOf(o.Request), c.sent[x.ID]
			if c.cancelled && c.whole(c.index) {
				c.fail("cancelled_orders_nothing", "nation %d made order %s after it had said that its campaign was cancelled", c.index, x.ID)
			}
		case c.cancelSent != 0 && o.History[len(o.History)-1].By == campaign.Sender:
			x.Verb, x.Sent = record.Cancel, c.cancelSent
		default:
			continue
		}
		x.Due, x.Ready = x.Sent, x.Sent
		c.record.Exchanges = append(c.record.Exchanges, x)
	}
}

// check compares each scene with what the satellites' own logs say that they imaged.
func (c *campaigner) check() {
	archive := c.archive().Campaigns()
	saved := archive.Find(c.id)
	if saved == nil && c.saved && c.whole(c.index) {
		c.fail("campaigns_survive", "nation %d has lost campaign %s", c.index, c.id)
	}
	if saved == nil || !c.whole(c.index) {
		return
	}
	centres, counts := archive.Area(saved).Centres, map[campaign.Scene_Status]int32{}
	for round := range saved.Plan.Rounds {
		for i, s := range archive.Scenes(saved, round) {
			runs, reason := c.imaged([2]float64(centres[2*i:]), saved.Plan.Round(round)), s.GetReason()
			ran := s.GetStatus() == campaign.Scene_COVERED || reason == "data_lost" || reason == "off_time"
			if runs > 1 || ran != (runs == 1) && reason != "no_record" && reason != "cut_short" {
				c.fail("scenes_run_once", "scene %d of round %d of nation %d's %s ran %d times, and is %v", i, round, c.index, c.id, runs, s)
			}
			if counts[s.GetStatus()]++; ran && s.Tries > 1 {
				c.Tally["scenes covered at a later try"]++
			}
		}
	}
	c.Tally["scenes covered"] += int(saved.Progress.Covered)
	if p := saved.Progress; saved.Ended == 0 || p.Covered != counts[campaign.Scene_COVERED] || p.Missing != counts[campaign.Scene_MISSING] ||
		counts[campaign.Scene_PLANNED] > 0 || !saved.Cancelled && counts[campaign.Scene_PENDING] > 0 {
		c.fail("comes_to_rest", "nation %d's campaign is %v, and its scenes are %v", c.index, saved, counts)
	}
}

func (c *campaigner) imaged(place [2]float64, during escrow.Run) (times int) {
	for _, e := range c.record.SatelliteLog {
		if e.Event == onboard.Executed && e.Nation == c.index && e.Command.Target != nil && *e.Command.Target == place &&
			during.Start <= e.Command.Start && e.Command.Start < during.End {
			times++
		}
	}
	return times
}
