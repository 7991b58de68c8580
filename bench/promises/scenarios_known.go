package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// The scenarios that repeat what once went wrong: each is a kind of request or fault that showed a bug in the journal.

// onePlace has a nation order the same few places far more often than one sighting can take: in batches and all at once,
// cut off and not.
func onePlace(r *Play) {
	r.load(0, 20, spread(30))
	r.fault(2, 18, cut(0))
	for i, n := range []int{0, 1, 0, 1} {
		r.until(8 + 3*float64(i))
		reqs, place := make([]Request, 160), []float64{float64(r.random.IntN(360) - 180), float64(66 + r.random.IntN(12))}
		for j := range reqs {
			reqs[j] = Request{ID: r.id("o"), Target: place, NotBefore: r.clock() + hour, NotAfter: r.clock() + 12*hour,
				Duration: 8, Energy: 1600, Storage: 800, Acknowledge: "in_turn"}
		}
		if i < 2 {
			r.send(batch(n, reqs), i)
			continue
		}
		for j, req := range reqs {
			r.spawn(&r.desks, func() { r.send(order(n, req), j) })
		}
	}
}

// oddFields sends acts that can't be undone with a field in another case, repeated, null or empty. None may be taken.
func oddFields(r *Play) {
	r.load(0, 10, spread(40))
	r.until(3)
	h := r.clock() + 5*hour
	for i, odd := range [][2]string{
		{"/v1/orders", `{"id":"odd-a","Satellite":2,"duration_s":4}`},
		{"/v1/orders", `{"id":"odd-b","satellite":2,"duration_s":4,"If_Short":"queue"}`},
		{"/v1/orders", `{"id":"odd-c","satellite":2,"satellite":3,"duration_s":4}`},
		{"/v1/orders", `{"id":"odd-d","target":[null,70],"duration_s":4}`},
		{"/v1/orders", `{"id":"odd-e","satellite":2,"duration_s":4,"not_after":null}`},
		{"/v1/batches", `{"Orders":[{"id":"odd-f","satellite":2,"duration_s":4}]}`},
		{"/v1/deeds", fmt.Sprintf(`{"id":"odd-g","Receiver":2,"satellite":3,"hour":"%v","energy_j":100}`, h)},
		{"/v1/deeds", fmt.Sprintf(`{"id":"odd-h","receiver":2,"Satellite":3,"hour":"%v","energy_j":100}`, h)},
		{"/v1/deeds", fmt.Sprintf(`{"id":"odd-i","receiver":null,"satellite":3,"hour":"%v","energy_j":100}`, h)},
		{"/v1/motions", `{"Kind":"grant","nation":2,"mandate":1}`},
		{"/v1/motions", `{"kind":"revoke","Nation":2,"mandate":1}`},
		{"/v1/motions", `{"kind":"revoke","nation":2,"mandate":1,"satellites":[]}`},
		{"/v1/tokens", `{"name":"odd-j","Role":"read"}`},
		{"/stapi/products/imaging/orders", `{"datetime":"../..","geometry":{"type":"Point","coordinates":[null,70]}}`},
	} {
		op := "bad_order"
		if odd[0][:3] != "/v1" {
			op = "bad_stapi"
		}
		r.insist(post(op, 1, odd[0], verbatim(odd[1])).tagged(odd[1]), i)
	}
}

// verbatim is a body that is sent as it is written.
type verbatim string

func (v verbatim) MarshalJSON() ([]byte, error) { return []byte(v), nil }

// satelliteClocks restarts satellites with clocks that are behind or ahead, half of them with empty disks too.
// The load goes on for long enough to see that each works again.
func satelliteClocks(r *Play) {
	m := spread(50)
	m.InTurn = 0.8
	r.load(0, 64, m)
	for s, by := range []int64{-300, -300, -3000, -3000, 400, 400, 24 * hour, year} {
		t := 14 + r.some(3)
		r.fault(t, 0.3, hit([]string{"kill", "wipe"}[s%2], satellite(s)))
		r.fault(t+0.1, 6, skew(satellite(s), by))
	}
}

// slowNation puts all replicas of a nation behind: nation 0 while they run, and nation 1 as they restart.
// The satellites then come back empty, and as far behind.
func slowNation(r *Play) {
	const behind = -3000
	m := spread(90)
	m.InTurn = 0.8
	r.load(0, 38, m)
	for i := range replicas {
		r.fault(18, 17, skew(replica(0, i), behind))
		r.fault(17.5, 1.5, hit("kill", replica(1, i)))
		r.fault(18, 17, skew(replica(1, i), behind))
	}
	for s := range r.spare() {
		t := 21 + r.some(6)
		r.fault(t, 0.3, hit("wipe", satellite(s)))
		r.fault(t+0.1, 10, skew(satellite(s), behind))
	}
}

// deafLeaders cuts one leader from all stations, and another from all partners. Their siblings reach everyone,
// so once it has had 5 s to go through one of them, nothing is excused.
func deafLeaders(r *Play) {
	r.load(0, 40, spread(60))
	r.until(6)
	for n, do := range []string{"no_stations", "no_partners"} {
		p := r.leader(n)
		r.fault(6, 34, Fault{Do: do, Nations: []int{n}, By: int64(p.Index)})
		r.fault(6, 5, hit("detour", p))
	}
}

// mixedDisks restores an old backup into one replica of nation 0, whose other two go on with their newer disks. Nation 1 is
// restored whole, with its desks kept away, and runs through some elections. Then two of its newer disks are put back.
// In the end the restored disks are taken away, as the runbook says. Most disks were never lost, so no order may be.
func mixedDisks(r *Play) {
	r.load(0, 36, spread(60))
	r.until(5)
	backup := func(n int) string { return r.path(fmt.Sprint("backup-", n)) }
	for n := range 2 {
		check(os.WriteFile(backup(n), r.insist(get("backup", n, "/v1/backup"), 0).Answer, 0o600))
	}
	r.at(12, func() {
		p := r.leader(0)
		defer r.strike(hit("odd_disk", p))()
		restart := r.strike(hit("wipe", p))
		r.boreal("restore", backup(0), "--data", r.disk(p), "--keep-token-file", r.path("token-0"))
		restart()
		r.until(22)
		r.strike(hit("wipe", p))()
	})
	r.until(10)
	all := []Proc{replica(1, 0), replica(1, 1), replica(1, 2)}
	for _, p := range all {
		defer r.strike(hit("odd_disk", p))()
	}
	restart := func(meanwhile func()) {
		r.down(all...)
		meanwhile()
		for _, p := range all {
			r.up(p)
		}
	}
	restart(func() {
		r.shut.Store(1, true)
		for _, p := range all {
			check(os.Rename(r.disk(p), r.disk(p)+".newer"))
		}
		r.boreal("restore", backup(1), "--data", r.disk(all[0]), "--keep-token-file", r.path("token-1"))
	})
	for _, t := range []float64{14, 17, 20} {
		r.until(t)
		restart(func() {})
	}
	r.until(23)
	restart(func() {
		for _, p := range all[1:] {
			check(os.RemoveAll(r.disk(p)))
			check(os.Rename(r.disk(p)+".newer", r.disk(p)))
		}
		r.shut.Delete(1)
	})
	r.until(29)
	r.strike(hit("wipe", all[0]))()
}

// strangers fills a leader's API with more idle connections than it holds, and every replica's other port with silent ones.
// A follower restarts meanwhile, and desks that have a token go on calling on new connections.
func strangers(r *Play) {
	r.load(0, 22, spread(40))
	r.until(2)
	p := r.leader(0)
	var held sync.Map
	var callers sync.WaitGroup
	call := func(address string, times int, say string) {
		r.spawn(&callers, func() {
			for range times {
				if conn, err := net.DialTimeout("tcp", address, time.Second); err == nil {
					io.WriteString(conn, say)
					held.Store(conn, true)
				} else if r.now() > r.begun+10 {
					return
				}
			}
		})
	}
	call(r.api[p], 8300, "")
	call(r.api[p], 8300, "GET /healthz HTTP/1.1\r\nHost: stranger\r\n\r\n")
	for i := range replicas {
		call(r.address[replica(0, i)], 600, "")
	}
	callers.Wait()
	r.strike(hit("kill", sibling(p, 1)))()
	for sleep(r.ctx, 4); r.now() < r.begun+20 && sleep(r.ctx, 0.3); {
		r.http.CloseIdleConnections()
		for i := range replicas {
			r.once(get("policy", 0, "/v1/policy").tagged("among strangers"), i)
		}
	}
	for conn := range held.Range {
		conn.(net.Conn).Close()
	}
}
