package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// A lender's floor is reckoned for each group of satellites and hour, in typical orders. It counts
// how many of each length would fit what the lender has left of its share, unclaimed, and could still use alone, on all satellites of the group.
// No loan may bring a count below a quarter of that for the whole charter share, or below half if
// the hour is more than farAheadS away. A loan that lowers no count is always allowed.
const farAheadS = 6 * 3600

// groupsOf numbers each satellite's group. Each kind has one for every whole 32 of its satellites, or else one, and they are dealt out in turn.
func groupsOf(c *charter.Charter) (groups []int) {
	var all, dealt [len(typical)]int
	for i := range c.Satellites {
		all[c.Satellites[i].Kind]++
	}
	for i := range c.Satellites {
		kind := c.Satellites[i].Kind
		groups = append(groups, dealt[kind]%max(1, all[kind]/32))
		dealt[kind]++
	}
	return groups
}

type typicalOrder struct {
	durationS int64
	budget    charter.Budget
}

func typicalOrders(energyJ, storageMB, shortestS, longestS int64) (orders []typicalOrder) {
	for s := shortestS; s <= longestS; s++ {
		orders = append(orders, typicalOrder{s, charter.Budget{EnergyJ: s * energyJ, StorageMB: s * storageMB}})
	}
	return orders
}

var typical = [...][]typicalOrder{
	charter.Imaging: typicalOrders(200, 100, 2, 8),
	charter.Relay:   typicalOrders(50, 5, 10, 60),
}

// counts has room for a number for each typical order of either kind.
type counts [51]int32

// A groupHour is what one floor is about.
type groupHour struct {
	nation int
	kind   charter.Kind
	group  int
	hour   int64
}

// A floorCounts counts each typical order in what a nation holds, and in its charter share.
type floorCounts struct{ held, share counts }

func (t floorCounts) plus(other floorCounts, sign int32) floorCounts {
	for i := range t.held {
		t.held[i] += sign * other.held[i]
		t.share[i] += sign * other.share[i]
	}
	return t
}

// windows counts how many of a duration fit the seconds from a time on.
func windows(runs []run, from, durationS int64) (n int64) {
	for _, r := range runs {
		n += max(0, r.end-max(r.start, from)) / durationS
	}
	return n
}

// fitting counts how many of each typical order fit an account on a satellite from a time on.
func (a account) fitting(model *charter.Satellite, from int64) (n counts) {
	for i, o := range typical[model.Kind] {
		n[i] = int32(max(0, min(windows(a.runs, from, model.SlewS+o.durationS), a.held.EnergyJ/o.budget.EnergyJ, a.held.StorageMB/o.budget.StorageMB)))
	}
	return n
}

// kept returns what a nation has left of its charter share at some moment, and has not claimed. What partners have lent or given is no part of a floor.
func (h *holdings) kept(nation int, key satelliteHour, at time.Duration) account {
	s := h.slot(key)
	a, share := s.accounts[nation].at(at), s.accounts[nation][0].value
	left := account{held: plus(lesser(a.held, share.held), a.claimed, -1)}
	for _, held := range a.runs {
		for _, dealt := range share.runs {
			if both := (run{max(held.start, dealt.start), min(held.end, dealt.end)}); both.start < both.end {
				left.runs = append(left.runs, both)
			}
		}
	}
	var claimed []record.Seconds
	for i := range s.claims {
		if c := &s.claims[i]; c.nation == nation && c.from <= at && at < c.to {
			r := h.claimed(c.Grant)
			claimed = append(claimed, record.Seconds{Start: r.start, LengthS: r.end - r.start})
		}
	}
	left.runs = moved(left.runs, claimed, false)
	return left
}

// usableAlone is the first second of a satellite that a nation could use if it were cut off.
func (h *holdings) usableAlone(nation, satellite int, at time.Duration) int64 {
	own := func(station int) bool { return h.Charter.Stations[station].Nation == nation }
	return max(h.laneEnds(satellite)[nation].at(at), h.nextContact(satellite, at, own).End)
}

// replayFloor follows one floor's counts. A satellite's part of them changes only with the
// nation's account and claims there, with its lane, and as its own contacts go by.
func (h *holdings) replayFloor(key groupHour) timeline[floorCounts] {
	var differences []step[floorCounts]
	for satellite := range h.Charter.Satellites {
		model := &h.Charter.Satellites[satellite]
		if model.Kind != key.kind || h.groups[satellite] != key.group {
			continue
		}
		accounts := h.slot(satelliteHour{satellite, key.hour}).accounts[key.nation]
		var moments []time.Duration
		for _, s := range accounts {
			moments = append(moments, s.from)
		}
		for _, c := range h.slot(satelliteHour{satellite, key.hour}).claims {
			if c.nation != key.nation {
				continue
			}
			if moments = append(moments, c.from); c.to < never {
				moments = append(moments, c.to)
			}
		}
		var was int64
		for _, s := range h.laneEnds(satellite)[key.nation] {
			if end := min(max(s.value, key.hour*3600), (key.hour+1)*3600); end != was {
				moments, was = append(moments, s.from), end
			}
		}
		for _, c := range h.contacts[satellite] {
			if h.Charter.Stations[c.Station].Nation == key.nation {
				moments = append(moments, h.lastCall(c))
			}
		}
		slices.Sort(moments)
		var before floorCounts
		for _, at := range slices.Compact(moments) {
			from := h.usableAlone(key.nation, satellite, max(at, -time.Minute))
			if now := (floorCounts{h.kept(key.nation, satelliteHour{satellite, key.hour}, at).fitting(model, from), accounts[0].value.fitting(model, 0)}); now != before {
				differences, before = append(differences, step[floorCounts]{at, now.plus(before, -1)}), now
			}
		}
	}
	slices.SortFunc(differences, byTime)
	total := startingAs(floorCounts{})
	for _, d := range differences {
		total.set(d.from, total.last().plus(d.value, 1))
	}
	return total
}

// A reserve is what its floor obliges a lender to keep of one hour of one satellite: room
// for so many of each typical order. The zero reserve lets it lend everything.
type reserve struct {
	orders  counts
	kind    charter.Kind
	account account
	from    int64
	slewS   int64
}

// reserve takes the lender's account as it was at the end of a span, and the least room that the
// rest of the group gave it at any moment of that span.
func (h *holdings) reserve(lender int, key satelliteHour, during span) reserve {
	r := reserve{
		kind: h.Charter.Satellites[key.satellite].Kind, account: h.kept(lender, key, during.to),
		from: h.usableAlone(lender, key.satellite, during.to), slewS: h.slewS(key.satellite),
	}
	oneIn := int32(4)
	if key.hour*3600-h.Run.Mission(during.from) > farAheadS {
		oneIn = 2
	}
	here := r.account.fitting(&h.Charter.Satellites[key.satellite], r.from)
	for _, s := range h.floor(groupHour{lender, r.kind, h.groups[key.satellite], key.hour}).during(during) {
		for i := range typical[r.kind] {
			aboveFloor := s.value.held[i] - (s.value.share[i]+oneIn-1)/oneIn
			r.orders[i] = max(r.orders[i], here[i]-max(0, aboveFloor))
		}
	}
	return r
}

// budget is the energy and storage that must stay in the account.
func (r *reserve) budget() (kept charter.Budget) {
	for i, o := range typical[r.kind] {
		n := int64(r.orders[i])
		kept.EnergyJ, kept.StorageMB = max(kept.EnergyJ, n*o.budget.EnergyJ), max(kept.StorageMB, n*o.budget.StorageMB)
	}
	return kept
}

// spares reports whether the account's seconds in a window may leave it.
func (r *reserve) spares(window run) bool {
	for i, o := range typical[r.kind] {
		left := int32(0)
		for _, held := range r.account.runs {
			if left >= r.orders[i] {
				break
			}
			left += int32(windows([]run{{held.start, min(held.end, window.start)}, {max(held.start, window.end), held.end}}, r.from, r.slewS+o.durationS))
		}
		if left < r.orders[i] {
			return false
		}
	}
	return true
}
