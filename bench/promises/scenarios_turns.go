package main

import (
	"fmt"
	"sync"
)

// More scenarios that repeat what once went wrong: turns in a lane, orders that are cut short, new keys and full rooms.

// leftOut never says how an order is to be acknowledged. Each nation orders far ahead, alone, in a batch and through STAPI,
// and then wants the same satellite sooner. Leaders die meanwhile.
func leftOut(r *Play) {
	r.load(0, 20, Mix{Rate: 20, InTurn: 1, Ahead: hour})
	for n := range r.Nations {
		r.fault(4+r.some(10), 2, hit("kill", replica(n, leader)))
	}
	r.eachNation(func(n int) {
		dice := r.dice("left out", n)
		request := func(s int, ahead Stamp) Request {
			return Request{ID: r.id("o"), Satellite: &s, NotBefore: r.clock() + ahead, NotAfter: r.clock() + ahead + 3*hour, Duration: 4, Energy: 800, Storage: 400}
		}
		far := func() Stamp { return Stamp(7+dice.IntN(50)) * hour }
		for i := range 12 {
			r.until(2 + 1.4*float64(i))
			s := i / 3 * 2
			switch i % 3 {
			case 0:
				r.send(order(n, request(s, far())), i)
				r.send(order(n, request(s, hour)), i+1)
			case 1:
				r.send(batch(n, []Request{request(s+1, hour), request(s+1, far()), request(s+1, hour), request(s+1, far())}), i)
			case 2:
				id, from := r.id("stapi"), r.clock()+far()
				q := post("stapi", n, "/stapi/products/imaging/orders", map[string]any{"datetime": fmt.Sprint(from, "/", from+12*hour),
					"geometry": map[string]any{"type": "Point", "coordinates": []int{dice.IntN(360) - 180, 75}}}).tagged(id)
				q.Header = [2]string{"Idempotency-Key", id}
				r.insist(q, i)
				c := r.insist(get("get", n, "/v1/orders/"+id), i+1)
				if o := as[Order](c.Answer, nil); c.ok() && o.Satellite != nil {
					r.send(order(n, request(*o.Satellite, hour)), i+2)
				}
			}
		}
	})
}

// cutShort gives each satellite one long order, and kills it, pauses it or takes its disk in the middle of that.
func cutShort(r *Play) {
	r.load(0, 30, spread(40))
	r.until(1)
	for s := range r.spare() {
		from := r.clock() + hour + Stamp(r.random.IntN(1800))
		c := r.send(order(s%r.Nations, Request{ID: r.id("o"), Satellite: &s, NotBefore: from, NotAfter: from + 1200,
			Duration: 180, Energy: 1800, Storage: 900, Acknowledge: "in_turn"}), s)
		if o := c.Results[0].Order; o != nil && o.Window != nil {
			r.fault(r.wall(o.Window.Start+90)-r.begun, 0.3+r.some(3), hit([]string{"kill", "pause", "kill", "pause", "wipe"}[s%5], satellite(s)))
		}
	}
}

// newKey follows the runbook for a stolen key. Nation 0 hears nation 4 only through others until well after that, and nation 3
// is cut off through both votes. The leader of nation 4 then dies, and one of nation 1's replicas loses its disk.
func newKey(r *Play) {
	r.load(0, 46, spread(60))
	r.fault(3, 33, Fault{Do: "cut_link", Nations: []int{0, 4}})
	r.fault(5, 15, cut(3))
	r.until(8)
	undo := r.strike(Fault{Do: "revoke", Nations: []int{4}})
	r.rule("revoke", 4, 1, 0, 1, 2)
	key := r.makeKey("mandate-2.key")
	r.until(13)
	r.carry(map[string]any{"kind": "grant", "nation": 4, "mandate": 2, "key": key}, 0, 1, 2)
	undo()
	r.fault(24, 2, hit("kill", replica(4, leader)))
	r.fault(27, 1, hit("wipe", replica(1, 0)))
}

// fullRoom has nation 0 give nation 1 scraps until it is told that there is no room for more. It then gives to nation 2.
func fullRoom(r *Play) {
	const end = 50
	first := r.clock().Hour() + 12*hour
	give := func(to int) *Call {
		i := r.ids.Add(1)
		s, h := int(i)%r.Satellites, Stamp(i)/Stamp(r.Satellites)
		gift := Gift{fmt.Sprint("gift-", i), to, s, first + h%56*hour, Amounts{Energy: 1 + int64(h/56)}}
		return r.insist(post("gift", 0, "/v1/deeds", gift).tagged(fmt.Sprint("scrap for ", to)), r.leader(0).Index)
	}
	r.load(0, 10, spread(30))
	var givers sync.WaitGroup
	for range 14 {
		r.spawn(&givers, func() {
			for r.now() < r.begun+end && r.ctx.Err() == nil && give(1).ok() {
			}
		})
	}
	givers.Wait()
	t := r.now() - r.begun
	r.load(t, t+8, spread(40))
	r.fault(t+1, 1, hit("kill", replica(0, leader)))
	for i := range 6 {
		r.until(t + float64(i))
		give(1)
		give(2)
	}
}
