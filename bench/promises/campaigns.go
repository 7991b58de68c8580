package main

import (
	"fmt"
	"math/rand/v2"
)

// Campaigns: their shapes in the API, and the scenarios that send them.

type CampaignRequest struct {
	ID        string   `json:"id"`
	Geometry  Geometry `json:"geometry"`
	NotBefore Stamp    `json:"not_before"`
	NotAfter  Stamp    `json:"not_after"`
	Every     int64    `json:"every_s,omitempty"`
	Duration  int64    `json:"duration_s"`
}

type Geometry struct {
	Type        string `json:"type"`
	Coordinates any    `json:"coordinates"`
}

type Campaign struct {
	ID, State, Reason string
	Created           Stamp
	Scenes, Rounds    int
	Coverage          struct{ Covered, Planned, Pending, Missing int }
}

type Scenes struct {
	Round    int
	Features []*Scene
}

type Scene struct {
	Geometry   struct{ Coordinates [][][2]float64 }
	Properties struct {
		Center                [2]float64
		Status, Order, Reason string
		Due                   Stamp
	}
}

func campaigns(r *Play) {
	r.load(0, 36, spread(30))
	r.keepWatching()
	r.troubleDesks()
	r.loseDesksDisks()
	r.runCampaigns(48, r.Nations)
}

// loseDesksDisks adds to troubleDesks: a replica, a station and a satellite lose their disks, and one nation's replicas all die at once.
func (r *Play) loseDesksDisks() {
	r.fault(16.5, 0.5, hit("wipe", replica(2, leader)))
	r.fault(10+r.some(15), 1, hit("wipe", station(r.random.IntN(r.Stations))))
	r.fault(20+r.some(10), 0.5, hit("wipe", satellite(5)))
	for i := range replicas {
		r.fault(17, 1, hit("kill", replica(0, i)))
	}
}

func deskChaos(r *Play) {
	m := everyday(10)
	m.Urgent = 0.5
	r.load(0, 50, m)
	r.keepWatching()
	r.changeOrders(m)
	r.runCampaigns(20, r.Nations)
	r.sendFiles(20)
	chaos(r)
}

// lostCampaigns loses the disks when some scenes have run, and others are on board or yet to be ordered.
func lostCampaigns(r *Play) {
	r.load(0, 40, spread(20))
	r.keepWatching()
	r.runCampaigns(30, 1)
	r.until(21 + r.some(2))
	r.loseDisks(0, "node", "found")
	r.until(26)
	r.beginNewLife(2, 3, 4)
}

// runCampaigns starts so many in half a minute, at the first few nations.
func (r *Play) runCampaigns(count, nations int) {
	for i := range count {
		r.at(1+30*float64(i)/float64(count), func() {
			r.spawn(&r.desks, func() { r.runCampaign(i%nations, r.dice("campaign", i)) })
		})
	}
}

// runCampaign starts a triangle or a repeated point, sends it again, and follows it. It cancels one in four.
func (r *Play) runCampaign(n int, dice *rand.Rand) {
	lon, lat := 340*dice.Float64()-170, 64+14*dice.Float64()
	plan := CampaignRequest{ID: r.id("campaign"), NotBefore: r.clock() + hour/3, Duration: 2 + dice.Int64N(4)}
	plan.NotAfter = plan.NotBefore + 2*hour
	plan.Geometry = Geometry{"Polygon", [][][2]float64{{{lon, lat}, {lon + 2 + 7*dice.Float64(), lat}, {lon + 3, lat + 0.5 + 2*dice.Float64()}, {lon, lat}}}}
	switch dice.IntN(4) {
	case 0:
		plan.Geometry, plan.Every = Geometry{"Point", [2]float64{lon, lat}}, hour/2
	case 1:
		plan.Every = hour
	}
	start, path := post("start_campaign", n, "/v1/campaigns", plan), "/v1/campaigns/"+plan.ID
	c := r.insist(start, dice.IntN(replicas))
	if !c.ok() {
		return
	}
	rounds := as[Campaign](c.Answer, nil).Rounds
	r.campaigns.Store(idKey{n, plan.ID}, rounds)
	cancelAt := dice.IntN(20)
	for i := 0; i < 12 && sleep(r.hurry, 5*dice.Float64()); i++ {
		if i == cancelAt && i < 5 {
			r.insist(post("cancel_campaign", n, path+"/cancel", nil), dice.IntN(replicas))
		}
		if i == 2 {
			r.once(start, dice.IntN(replicas))
			plan.Duration++
			r.once(post("start_campaign", n, "/v1/campaigns", plan).tagged("other contents"), dice.IntN(replicas))
		}
		r.once(get("campaign", n, path), dice.IntN(replicas))
		r.once(get("scenes", n, fmt.Sprint(path, "/scenes?round=", dice.IntN(rounds))), dice.IntN(replicas))
	}
}

// readCampaigns comes before the final list of orders, which so has every order that a scene names.
func (r *Play) readCampaigns() {
	for key, rounds := range r.campaigns.Range {
		n, path := key.(idKey).Nation, "/v1/campaigns/"+key.(idKey).ID
		r.insist(get("campaign", n, path).tagged("final"), n)
		for round := range rounds.(int) {
			r.insist(get("scenes", n, fmt.Sprint(path, "/scenes?round=", round)).tagged("final"), round)
		}
	}
}
