package sim

import (
	"errors"
	"net/http"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// FirstCampaignSeed is the first seed whose desks run campaigns too.
const FirstCampaignSeed = 1 << 40

func (w *world) planCampaigns() {
	if w.Seed < FirstCampaignSeed || w.Physical { // their sightings are made up, which a physical satellite would notice
		return
	}
	for range w.number(2, 5) {
		n := pick(w, w.desks.greedy, pick(w, w.nations...))
		w.after(w.between(opening, w.closing/2), n.whileUp(n.startCampaign))
	}
}

// startCampaign sends a campaign twice, and may later change its priority or cancel it. Each of its scenes has a
// place of its own.
func (n *nation) startCampaign() {
	id, budget := n.newID(), n.record.Charter.Satellites[0].Budget
	start := &ledger.StartCampaign{Area: new(ledger.Area), EveryS: pick[int64](n.world, 0, escrow.HourS/2, escrow.HourS), Request: &ledger.Request{
		Id: id, DurationS: n.number(1, 30), EnergyJ: n.number(0, budget.EnergyJ/pick[int64](n.world, 3, 100)), Priority: int32(n.number(-1, 1)),
		NotAfter: n.record.Run.Mission(n.closing) + n.number(0, n.charter.HorizonS-escrow.HourS/2),
	}}
	for scene := range n.number(1, pick[int64](n.world, 4, 40)) {
		start.Area.Centres = append(start.Area.Centres, float64(scene)+0.5, float64(n.ids)/100)
	}
	send := func(wait time.Duration, command *ledger.Command) {
		n.after(wait, n.whileUp(func() {
			n.cancelled[id] = n.cancelled[id] || command.GetCancelCampaign() != ""
			n.propose(command, func(r ledger.Result) {
				if errors.Is(r.Err, ledger.ErrConflict) {
					n.fail("campaigns_survive", "nation %d took a retry of campaign %s for another", n.index, id)
				} else if r.Err == nil {
					n.campaigns[id] = n.campaigns[id] || r.Campaign.Cancelled
				}
			})
		}))
	}
	for range 2 {
		send(n.between(0, 2*time.Second), &ledger.Command{Does: &ledger.Command_StartCampaign{StartCampaign: start}})
	}
	send(n.between(0, hour), &ledger.Command{Does: &ledger.Command_Prioritize{Prioritize: &ledger.Prioritize{Id: id, Campaign: true, Priority: int32(n.number(-9, 9))}}})
	if n.chance(0.3) {
		send(n.between(0, hour), &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: id}})
	}
}

// sightScene makes up sightings, as drawRequest does. Sometimes it also proposes the order again much later, as a
// leader would that was paused while holding it.
func (n *nation) sightScene(r *ledger.Request, tries int) *ledger.Submit {
	submit := &ledger.Submit{Request: r, Patient: true, MoreSightings: tries == 0 && n.chance(0.3)}
	for start := max(r.NotBefore, n.mission()); start < r.NotAfter; start += n.number(300, 2400) {
		if imager := n.random.IntN(len(n.satellites)); n.record.Charter.Satellites[imager].Kind == charter.Imaging && n.knows(imager) {
			submit.Sightings = append(submit.Sightings, &ledger.Sighting{Satellite: int32(imager), Start: start, End: min(start+n.number(60, 600), r.NotAfter)})
		}
	}
	if n.chance(0.2) {
		lives := len(n.record.Lives)
		n.after(n.between(0, hour), n.whileUp(func() {
			if len(n.record.Lives) > lives && n.reborn(n.index) {
				return // no proposal reaches a ledger from the replicas of a former life
			}
			submit.Sightings = n.known(submit.Sightings)
			n.propose(&ledger.Command{Does: &ledger.Command_Submit{Submit: submit}}, func(late ledger.Result) {
				if errors.Is(late.Err, ledger.ErrSceneNotPending) {
					n.Tally["late orders for scenes turned away"]++
				}
			})
		}))
	}
	return submit
}

// recordScene records a campaign's order as if a desk had sent it, since the auditor knows only desks.
func (n *nation) recordScene(o *ledger.Order) {
	x := record.Exchange{Nation: n.index, ID: o.Request.Id, Due: n.now, Ready: n.now, Sent: n.now, Answered: n.now, Status: http.StatusOK, Order: n.orderOf(o)}
	last := o.History[len(o.History)-1]
	switch asked := last.Kind == ledger.Event_CANCEL_ASKED || last.State == msg.State_CANCELLED && last.Pass == nil; {
	case len(o.History) == 1:
		x.Verb, x.Request = record.Submit, requestOf(o.Request)
		if n.campaigns[o.Request.CampaignID()] && n.intact(n.index) {
			n.fail("cancelled_orders_nothing", "nation %d made order %s after it had said that its campaign was cancelled", n.index, o.Request.Id)
		}
	case asked && n.cancelled[o.Request.CampaignID()]:
		x.Verb = record.Cancel
	default:
		return
	}
	n.record.Exchanges = append(n.record.Exchanges, x)
}

// checkCampaigns compares each campaign's scenes with what the satellites' own logs say that they imaged.
func (n *nation) checkCampaigns() {
	if !n.intact(n.index) {
		return
	}
	for id := range n.campaigns {
		if n.archive().FindCampaign(id) == nil {
			n.fail("campaigns_survive", "nation %d has lost campaign %s", n.index, id)
		}
	}
	for c := range n.archive().Campaigns(0) {
		centres, counts := n.archive().Area(c).Centres, map[ledger.Scene_Status]int32{}
		for round := range c.Plan.Rounds {
			for i, s := range n.archive().Scenes(c, round) {
				runs := n.imaged([2]float64(centres[2*i:]), c.Plan.Round(round))
				covered := s.GetStatus() == ledger.Scene_COVERED || s.GetState() == msg.State_EXECUTED
				unknown := s.GetReason() == msg.Reason_NO_RECORD || !covered && c.Cancelled && n.reborn(n.index) // a lost tail may have ordered it
				if runs > 1 || covered != (runs == 1) && !unknown {
					n.fail("scenes_run_once", "scene %d of round %d of nation %d's %s ran %d times, and is %v", i, round, n.index, c.Request.Id, runs, s)
				}
				counts[s.GetStatus()]++
				switch {
				case s.GetStatus() == ledger.Scene_COVERED && s.Tries > 1:
					n.Tally["scenes covered at a later try"]++
				case s.GetReason() == msg.Reason_NO_RECORD:
					n.Tally["scenes with no record"]++
				}
			}
		}
		n.Tally["scenes covered"] += int(c.Progress.Covered)
		if p := c.Progress; c.Ended == 0 || p.Covered != counts[ledger.Scene_COVERED] || p.Missing != counts[ledger.Scene_MISSING] ||
			counts[ledger.Scene_PLANNED]+counts[ledger.Scene_QUEUED] > 0 || !c.Cancelled && counts[ledger.Scene_PENDING] > 0 {
			n.fail("comes_to_rest", "nation %d's campaign is %v, and its scenes are %v", n.index, c, counts)
		}
	}
}

func (n *nation) imaged(place [2]float64, during escrow.Run) (times int) {
	for _, e := range n.record.SatelliteLog {
		if e.Event == onboard.Executed && e.Nation == n.index && e.Command.Target != nil && *e.Command.Target == place &&
			during.Start <= e.Command.Start && e.Command.Start < during.End {
			times++
		}
	}
	return times
}
