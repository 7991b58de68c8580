package main

import (
	"fmt"
	"slices"
	"strings"
)

// Charters with uneven shares or named witnesses: their scenarios, the check of small shares, and their plants.

// Terms is how a scenario's charter differs from the plain draft.
type Terms struct {
	Fleet     string  `json:",omitempty"` // left out: the reference one
	Shares    []int64 `json:",omitempty"` // left out: equal ones
	Witnesses [][]int `json:",omitempty"` // left out: the next six nations
}

func commas[T any](format string, values []T) string {
	var parts []string
	for _, v := range values {
		parts = append(parts, fmt.Sprintf(format, v))
	}
	return strings.Join(parts, ",")
}

// flags are for "boreal charter new". It gives none that is not needed, since earlier releases lack some.
func (t Terms) flags() (flags []string) {
	if t.Fleet != "" {
		flags = append(flags, "--fleet", t.Fleet)
	}
	if t.Shares != nil {
		flags = append(flags, "--shares", commas("%d", t.Shares))
	}
	if t.Witnesses != nil {
		var nations []int
		for n := range t.Witnesses {
			nations = append(nations, n)
		}
		flags = append(flags, "--names", commas("Nation%d", nations))
	}
	return flags
}

func (t Terms) nameWitnesses(draft string) string {
	for n, witnesses := range t.Witnesses {
		entry := fmt.Sprintf("  - name: Nation%d\n", n)
		draft = strings.Replace(draft, entry, entry+"    witnesses: ["+commas("Nation%d", witnesses)+"]\n", 1)
	}
	return draft
}

// dealtHours is how much of the deal must be read. Equal shares repeat within an hour.
func (t Terms) dealtHours() int {
	if t.Shares == nil {
		return 1
	}
	return 54 // about four rotations of the smallest share
}

// Deal is what the charter gives each nation of one slot.
type Deal struct {
	Holders []int8    // of each second
	Held    []Amounts // by nation
}

func (f *Facts) deal(start Stamp, holdings []Holding) Deal {
	d := Deal{slices.Repeat([]int8{-1}, hour), make([]Amounts, f.Nations)}
	for _, n := range holdings {
		d.Held[n.Nation] = n.Held
		for _, r := range n.Runs {
			for s := r.Start; s < r.Start+r.Length; s++ {
				d.Holders[s-start] = int8(n.Nation)
			}
		}
	}
	return d
}

// smallShares cuts off the nation with 0.25%, which then orders more than fits in each of its pieces of three hours.
// The one with 0.75% orders as much as the large ones do, so it lives on loans. Leaders of both die.
func smallShares(r *Play) {
	const small, smallest = 3, 4
	r.fault(0, 50, cut(smallest))
	r.load(2, 50, only(everyday(40), 0, 0, 1, 1, 2, 2, small, small, smallest))
	r.fault(6.1, 2, hit("kill", replica(smallest, leader)))
	r.fault(10+r.some(20), 2, hit("kill", replica(small, leader)))
	r.fault(10+r.some(20), 2, hit("pause", replica(0, leader)))
	r.until(6)
	for s := range r.imagers() {
		path := fmt.Sprintf("/v1/satellites/%d/quota?hours=3&from=%v", s, missionStart+2*hour)
		for _, h := range as[Quota](r.insist(get("quota", smallest, path), s).Answer, nil).Hours {
			if slices.ContainsFunc(h.Nations, func(n Holding) bool { return n.Nation == smallest && n.Held.Energy > 0 }) {
				reqs := make([]Request, 14)
				for i := range reqs {
					reqs[i] = Request{ID: r.id("o"), Satellite: &s, NotBefore: h.Hour, NotAfter: h.Hour + hour, Duration: 4, Energy: 800, Storage: 400, Acknowledge: "in_turn"}
				}
				r.send(batch(smallest, reqs).tagged("piece"), s)
			}
		}
	}
}

// checkSmallShares: over some rotations every nation is dealt its share, in pieces that are of use. One that is cut off can fill nine tenths of each.
// Whether those orders run is for orders_run.
func checkSmallShares(f *Facts, v *Finding) {
	var weights int64
	for _, share := range f.Terms.Shares {
		weights += share
	}
	for n, share := range f.Terms.Shares {
		var dealt, all Amounts
		for slot, d := range f.uneven {
			if slot.Satellite < f.imagers() {
				held, budget := d.Held[n], f.Fleet[slot.Satellite]
				dealt, all = dealt.plus(held, 1), all.plus(Amounts{hour, budget.Energy, budget.Storage}, 1)
				v.expect(held == Amounts{} || held.Seconds >= 42 && Amounts{0, 42 * 200, 42 * 100}.within(held), "%v: nation %d is dealt a scrap of %+v", slot, n, held)
			}
		}
		fair := func(part, whole int64) bool {
			return 97*whole*share <= 100*part*weights && 100*part*weights <= 103*whole*share
		}
		v.expect(fair(dealt.Seconds, all.Seconds) && fair(dealt.Energy, all.Energy) && fair(dealt.Storage, all.Storage),
			"nation %d has %d parts in %d, and is dealt %+v of %+v", n, share, weights, dealt, all)
	}
	slots, filled := f.bySlot(), 0
	for _, c := range f.tagged("batch", "piece") {
		l := f.ByID[idKey{c.Nation, c.Requests[0].ID}]
		if room := f.room(l, l.answer()); room.Contact && room.NoLane {
			slot, granted := Slot{*l.Request.Satellite, l.Request.NotBefore}, int64(0)
			for _, g := range slots[slot] {
				if g.Nation == c.Nation {
					granted += g.Energy
				}
			}
			filled++
			v.expect(10*granted >= 9*f.share(slot, c.Nation).Energy, "%v: nation %d could grant only %d J of its piece", slot, c.Nation, granted)
		}
	}
	if f.Terms.Shares != nil {
		v.expect(filled > 0, "no piece was ordered whole")
		v.Figure = fmt.Sprint(filled, " pieces were ordered whole")
	}
}

var sharePlants = []Plant{
	{"small_shares", "a small nation misses its turns on a satellite", func(f *Facts) {
		hours := f.tagged("quota", "deal")[0].Quota.Hours
		for i := range hours {
			drop(&hours[i].Nations, func(n Holding) bool { return n.Nation >= 3 })
		}
	}},
	{"small_shares", "a piece has no storage", func(f *Facts) {
		for _, h := range f.tagged("quota", "deal")[0].Quota.Hours[:14] {
			h.Nations[len(h.Nations)-1].Held.Storage = 0
		}
	}},
	{"small_shares", "half of each piece is refused", (*Facts).refuseHalfOfEachPiece},
	{"cut_off_grants", "half of each piece is refused", (*Facts).refuseHalfOfEachPiece},
	{"within_quota", "a small nation grants an equal share", func(f *Facts) {
		for _, c := range f.tagged("batch", "piece") {
			rewrite(f.ByID[idKey{c.Nation, c.Requests[0].ID}], func(o *Order) { o.Energy = 40_000 })
		}
	}},
}

func (f *Facts) refuseHalfOfEachPiece() {
	for _, c := range f.tagged("batch", "piece") {
		for _, req := range c.Requests[:5] {
			rewrite(f.ByID[idKey{c.Nation, req.ID}], func(o *Order) { o.State, o.Reason, o.Window = "refused", "no_energy", nil })
		}
	}
}

// nearWitnesses makes two regions of nine nations, the even and the odd. Each nation names its own region first.
func nearWitnesses() [][]int {
	lists := make([][]int, 9)
	for n := range lists {
		for _, region := range []int{n % 2, 1 - n%2} {
			for i := 1; i < len(lists); i++ {
				if w := (n + i) % len(lists); w%2 == region && len(lists[n]) < 6 {
					lists[n] = append(lists[n], w)
				}
			}
		}
	}
	return lists
}

// namedWitnesses first cuts off the even region, which has quorums only by its names. The second cut leaves nation 0
// four of the next six nations, but only three of its witnesses. Every nation gives to its own side in each.
func namedWitnesses(r *Play) {
	r.listDeeds(2)
	r.load(1, 54, Mix{Rate: 15, Exact: 1, Queue: 0.15, Ahead: 2 * hour})
	for i, sides := range [][2][]int{{{0, 2, 4, 6, 8}, {1, 3, 5, 7}}, {{0, 1, 3, 5, 6}, {2, 4, 7, 8}}} {
		t := 3 + 32*float64(i)
		r.fault(t, 20, cut(sides[0]...))
		r.fault(t+r.some(1), 1, hit("kill", replica(4+i, leader)))
		for _, side := range sides {
			for j, n := range side {
				r.at(t+5, func() {
					r.insist(post("gift", n, "/v1/deeds", Gift{r.id("gift"), side[(j+1)%len(side)], r.spare(), r.clock() + 20*hour, Amounts{Energy: 1000}}), j)
				})
			}
		}
	}
}

// showGift changes how nation 0 lists the gift that it made in one of the two cuts.
func (f *Facts) showGift(cut int, pending bool) {
	gifts := slices.DeleteFunc(f.tagged("gift", ""), func(c *Call) bool { return c.Nation != 0 })
	for _, list := range f.deedLists()[0] {
		if d := list.ByID[gifts[cut].Deeds[0].DeedID]; d != nil && list.Got < gifts[cut].Sent+15 {
			d.Pending = pending
		}
	}
}

var witnessPlants = []Plant{
	{"witnesses", "a deed waits for the next six nations, though it has its named witnesses", func(f *Facts) { f.showGift(0, true) }},
	{"witnesses", "the next six nations countersign in place of the named ones", func(f *Facts) { f.showGift(1, false) }},
}
