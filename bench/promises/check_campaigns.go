package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// The checks of campaigns, and their plants. Which scene ran is taken from the targets in the satellites' logs.

// started gives the first sending of each campaign.
func (f *Facts) started() map[idKey]*Call {
	started := map[idKey]*Call{}
	for _, c := range slices.Backward(f.ByOp["start_campaign"]) {
		started[idKey{c.Nation, c.Plan.ID}] = c
	}
	return started
}

// gatherScenes gives each order of a campaign the request that the campaign implies, so that all checks of orders judge it too.
func (f *Facts) gatherScenes() {
	started := f.started()
	for _, l := range f.Lives {
		o := l.last()
		if o == nil || started[idKey{l.Nation, o.Campaign}] == nil {
			continue
		}
		l.Campaign, l.Unknown = started[idKey{l.Nation, o.Campaign}], false
		plan := l.Campaign.Plan
		round := plan.round(plan.roundAt(o.NotAfter - 1))
		l.Request = Request{ID: l.ID, Target: o.Target, NotBefore: round.Start, NotAfter: round.End,
			Duration: plan.Duration, Energy: 200 * plan.Duration, Storage: 100 * plan.Duration, Acknowledge: "in_turn"}
		for _, c := range f.ByOp["cancel_campaign"] {
			if c.pathPart(3) == plan.ID {
				l.Cancel = min(l.Cancel, c.Sent)
			}
		}
	}
}

// period is the length of a round. The campaigns here leave no remainder.
func (p CampaignRequest) period() Stamp {
	if p.Every == 0 {
		return p.NotAfter - p.NotBefore
	}
	return Stamp(p.Every)
}

func (p CampaignRequest) roundAt(t Stamp) int { return int((t - p.NotBefore) / p.period()) }
func (p CampaignRequest) round(i int) Window {
	return Window{p.NotBefore + Stamp(i)*p.period(), p.NotBefore + Stamp(i+1)*p.period()}
}

// roundsPassed counts the rounds of a request that were over when the campaign was created. It has only the rest.
func (p CampaignRequest) roundsPassed(created Stamp) int { return max(0, p.roundAt(created)) }

// firstShown gives the first answer that had a campaign.
func (f *Facts) firstShown(start *Call) *Call {
	return first(f.Calls, func(c *Call) bool { return c.ok() && c.Nation == start.Nation && c.Campaign.ID == start.Plan.ID })
}

func (c Campaign) ended() bool { return c.State != "active" && c.State != "cancelling" }

func (f *Facts) ordersOf(start *Call) []*Life {
	return slices.DeleteFunc(slices.Clone(f.Lives), func(l *Life) bool { return l.Campaign != start })
}

// checkCampaigns: one that was answered stays, adds up and ends truly. Once it is cancelled it orders no more.
func checkCampaigns(f *Facts, v *Finding) {
	started, shown := f.started(), map[idKey][]*Call{}
	for _, c := range f.Calls {
		key := idKey{c.Nation, c.Plan.ID}
		if c.Op == "campaign" || c.Op == "cancel_campaign" {
			key.ID = c.pathPart(3)
		}
		start, is, count := started[key], c.Campaign, c.Campaign.Coverage
		if start == nil || !c.firm() {
			continue
		} else if c.Tag == "other contents" {
			v.expect(c.denied(), "%v took %s again with other contents", c, key.ID)
			continue
		} else if !v.expect(c.ok(), "%v denies %s: %s", c, key.ID, c.Problem.Detail) {
			continue
		}
		all, created := is.Scenes*is.Rounds, f.wall(is.Created)
		v.expect(created > start.Sent-1 && created < c.Got+1, "%v shows %s as created at %.2f s, though it was first sent at %.2f s", c, key.ID, created, start.Sent)
		v.expect(is.Rounds == start.Plan.roundAt(start.Plan.NotAfter)-start.Plan.roundsPassed(is.Created) && count.Covered+count.Planned+count.Pending+count.Missing == all &&
			(!is.ended() || count.Planned+count.Pending == 0) && (is.State != "complete" || count.Covered == all) && (is.State != "incomplete" || count.Missing > 0),
			"%v shows a campaign that doesn't add up: %+v", c, is)
		cancelled := is.State == "cancelling" || is.State == "cancelled"
		if life := f.fault(0, c.Got, about(c.Nation, "new_life")); life != nil && start.Got < f.loss(c.Nation) {
			v.expect(is.State != "active" || c.Sent < life.From+10, "%v shows %s as active in a new life", c, key.ID)
			cancelled = cancelled && is.Reason != "new_life"
		}
		v.expect(!cancelled || slices.ContainsFunc(f.ByOp["cancel_campaign"], func(x *Call) bool { return x.pathPart(3) == key.ID && x.Sent < c.Got }), "%v shows %s as cancelled, though nobody asked", c, key.ID)
		v.expect(c.Op != "cancel_campaign" || is.State != "active", "%v leaves %s active", c, key.ID)
		for _, earlier := range shown[key] {
			was := earlier.Campaign
			v.expect(was.Created == is.Created && was.Scenes == is.Scenes && (was.State == "active" || is.State != "active") && (!was.ended() || is.ended()), "%v shows %+v, which was %+v in %v", c, is, was, earlier)
		}
		if shown[key] = append(shown[key], c); is.State != "active" {
			f.checkStopped(v, c, f.ordersOf(start))
		}
	}
	for key, calls := range shown {
		v.expect(calls[len(calls)-1].Tag == "final", "%s of nation %d could not be read at the end", key.ID, key.Nation)
	}
}

// checkStopped judges the orders of a campaign that a call has shown to be cancelled or over. Serials rise, so
// one that is above that of a desk's later order was made later too.
func (f *Facts) checkStopped(v *Finding, c *Call, orders []*Life) {
	later := math.MaxInt
	for _, l := range f.Lives {
		if l.Nation == c.Nation && l.Final != nil && l.sent() > c.Got {
			later = min(later, l.Final.Serial)
		}
	}
	for _, l := range orders {
		v.expect(l.last().Serial < later, "%v was made after %v showed its campaign as %s", l, c, c.Campaign.State)
		for _, s := range l.Seen {
			if s.Sent > c.Got { // a new life needs no cancellation, since its ruling ends the former's orders
				v.expect(s.ended() || (s.Cancelling || c.Campaign.Reason == "new_life") && !c.Campaign.ended(), "%v stands in %v, after %v showed its campaign as %s", l, s.Call, c, c.Campaign.State)
			}
		}
	}
}

// checkScenes: no scene of a round runs twice, each one's status is true, none waits unordered, and together they cover the area.
func checkScenes(f *Facts, v *Finding) {
	type place struct {
		nation int
		target [2]float64
	}
	runs, started, ends := map[place][]*BoardEvent{}, f.started(), map[string]int{}
	for _, e := range f.Board {
		if e.Event == "executed" && e.Command.Target != nil {
			at := place{e.Nation, [2]float64(e.Command.Target)}
			runs[at] = append(runs[at], e)
		}
	}
	sky := orbits(f.Charter)
	for _, c := range f.ByOp["scenes"] {
		start := started[idKey{c.Nation, c.pathPart(3)}]
		round := start.Plan.round(start.Plan.roundsPassed(f.firstShown(start).Campaign.Created) + c.Scenes.Round)
		for i, scene := range c.Scenes.Features {
			s, l := scene.Properties, f.ByID[idKey{c.Nation, scene.Properties.Order}]
			name := fmt.Sprintf("scene %d of round %d of %s, which is %s %s in %v,", i, c.Scenes.Round, start.Plan.ID, s.Status, s.Reason, c)
			ran := slices.DeleteFunc(slices.Clone(runs[place{c.Nation, s.Center}]), func(e *BoardEvent) bool {
				return Stamp(e.Command.Start) < round.Start || Stamp(e.Command.Start) >= round.End
			})
			v.expect(len(ran) <= 1, "%s ran %d times", name, len(ran))
			if !v.expect(s.Order == "" || l != nil && l.Campaign == start && [2]float64(l.Request.Target) == s.Center && l.Request.NotAfter == round.End, "%s names an order that is not its own", name) {
				continue
			}
			switch s.Status {
			case "covered":
				v.expect(len(ran) > 0 && l != nil && l.Finish != nil && l.Finish.At <= c.Got, "%s had not run", name)
			case "planned":
				v.expect(l != nil && l.Grants != nil && !slices.ContainsFunc(l.Seen, func(x Sight) bool { return x.ended() && x.Got < c.Sent }), "%s has no open grant", name)
			case "pending":
				due := max(start.Sent, f.wall(s.Due))
				v.expect(len(ran) == 0 || ran[0].At > c.Sent, "%s had run", name)
				v.expect(c.Sent < due+10 || f.down(c.Nation, c.Sent-10+grace, c.Sent) || f.unstalled(due, c.Sent) < 10, "%s was due at %.1f s", name, due)
			case "missing":
				doubtful := slices.Contains([]string{"no_record", "cut_short", "off_time", "data_lost"}, s.Reason)
				v.expect(len(ran) == 0 || doubtful, "%s ran", name)
				if s.Reason == "not_visible" {
					v.expect(!f.inSight(sky, l.Request, l.Saved), "%s was in sight", name)
				} else if !doubtful && f.mission(c.Got) < round.End-hour/3 && f.fault(start.Sent+grace, c.Got, about(c.Nation, "new_life")) == nil {
					v.expect(slices.ContainsFunc(f.ByOp["cancel_campaign"], func(x *Call) bool { return x.pathPart(3) == start.Plan.ID }), "%s was given up early", name)
				}
			}
			if c.Tag == "final" {
				ends[s.Status]++
			}
		}
		if c.ok() && start.Plan.Geometry.Type == "Polygon" {
			v.expect(covers(c.Scenes.Features, start.Plan.Geometry), "%v leaves out a part of the area of %s", c, start.Plan.ID)
		}
	}
	if len(started) > 0 {
		v.expect(ends["covered"] > 0, "no scene was covered")
		v.Figure = tally(ends)
	}
}

// covers tries a grid of a triangle's points, its edges included.
func covers(scenes []*Scene, triangle Geometry) bool {
	const steps = 24
	corners := as[[][][2]float64](must(json.Marshal(triangle.Coordinates)), nil)[0]
	for i := 0.0; i <= steps; i++ {
		for j := 0.0; i+j <= steps; j++ {
			var p [2]float64
			for k := range p {
				p[k] = (i*corners[0][k] + j*corners[1][k] + (steps-i-j)*corners[2][k]) / steps
			}
			if !slices.ContainsFunc(scenes, func(s *Scene) bool { return inside(p, s.Geometry.Coordinates[0]) }) {
				return false
			}
		}
	}
	return true
}

// inside counts the edges of a closed ring that lie east of a point.
func inside(p [2]float64, ring [][2]float64) (odd bool) {
	for i, b := range ring[1:] {
		if a := ring[i]; a[1] > p[1] != (b[1] > p[1]) && p[0] < a[0]+(p[1]-a[1])/(b[1]-a[1])*(b[0]-a[0]) {
			odd = !odd
		}
	}
	return odd
}

// finalScene gives one of some status, and the reading that has it.
func (f *Facts) finalScene(status string) (*Scene, *Call) {
	is := func(s *Scene) bool { return s.Properties.Status == status }
	c := first(f.tagged("scenes", "final"), func(c *Call) bool { return len(c.Scenes.Features) > 4 && slices.ContainsFunc(c.Scenes.Features, is) })
	return first(c.Scenes.Features, is), c
}

func (f *Facts) coveringOrder() *Life {
	s, c := f.finalScene("covered")
	return f.ByID[idKey{c.Nation, s.Properties.Order}]
}

func (f *Facts) cancelledScene() *Life {
	return first(f.Lives, func(l *Life) bool { return l.Campaign != nil && l.Final.State == "cancelled" })
}

var lostCampaignPlants = []Plant{
	{"campaigns", "a campaign goes on in a new life", func(f *Facts) {
		for _, c := range f.Calls {
			if c.Campaign.Reason == "new_life" && c.Op != "cancel_campaign" {
				c.Campaign.State = "active"
			}
		}
	}},
	{"resumed_watch", "a watch is resumed across the loss", func(f *Facts) { drop(&f.Calls, func(c *Call) bool { return c.Status == 410 }) }},
}

var campaignPlants = []Plant{
	{"campaigns", "a campaign is forgotten", func(f *Facts) { f.final("campaign").Status = 404 }},
	{"campaigns", "a campaign that is sent again starts anew", func(f *Facts) { f.final("campaign").Campaign.Created++ }},
	{"campaigns", "a campaign lacks a round, and blames a late creation", func(f *Facts) {
		id := f.call("start_campaign", func(c *Call) bool { return c.Campaign.Rounds > 1 }).Campaign.ID
		for _, c := range f.Calls {
			if is := &c.Campaign; is.ID == id {
				is.Created, is.Rounds, is.Coverage.Pending = is.Created+3*hour/2, is.Rounds-1, is.Coverage.Pending-is.Scenes
			}
		}
	}},
	{"campaigns", "an id is taken with other contents", func(f *Facts) {
		f.call("start_campaign", func(c *Call) bool { return c.Tag != "" }).Status = 201
	}},
	{"campaigns", "a campaign with missing scenes is complete", func(f *Facts) {
		f.call("campaign", func(c *Call) bool { return c.Campaign.State == "incomplete" }).Campaign.State = "complete"
	}},
	{"campaigns", "a cancelled campaign orders on", func(f *Facts) { rewrite(f.cancelledScene(), func(o *Order) { o.Serial = 1e6 }) }},
	{"campaigns", "a cancelled campaign leaves an order standing", func(f *Facts) { end(f.cancelledScene(), "held", "") }},
	{"scenes", "a new leader orders a scene again, and both run", func(f *Facts) {
		run := *f.coveringOrder().Runs[0]
		command := *run.Command
		run.Command, command.Order = &command, 1e6
		f.Board = append(f.Board, &run)
	}},
	{"scenes", "a covered scene never ran", func(f *Facts) { f.unrun(f.coveringOrder()) }},
	{"scenes", "a scene that ran is missing", func(f *Facts) {
		s, _ := f.finalScene("covered")
		s.Properties.Status, s.Properties.Reason = "missing", "missed"
	}},
	{"scenes", "a scene in plain sight is given up", func(f *Facts) {
		drop(&f.Calls, func(c *Call) bool { return c.Op == "scenes" && c.Tag != "final" })
		for _, c := range f.tagged("scenes", "final") {
			s := &c.Scenes.Features[0].Properties
			if l := f.ByID[idKey{c.Nation, s.Order}]; s.Status == "covered" && l.Final.View.OffNadir < 30 {
				f.unrun(l)
				s.Status, s.Reason = "missing", "not_visible"
			}
		}
	}},
	{"scenes", "a scene is never ordered", func(f *Facts) { s, _ := f.finalScene("missing"); s.Properties.Status = "pending" }},
	{"scenes", "a part of the area has no scene", func(f *Facts) { _, c := f.finalScene("covered"); c.Scenes.Features = c.Scenes.Features[3:] }},
	{"answers_fit", "a scene is taken outside its round", func(f *Facts) {
		rewrite(f.coveringOrder(), func(o *Order) { o.Window = &Window{o.NotAfter, o.NotAfter + Stamp(o.Duration)} })
	}},
}
