package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// hardKinds is traffic that was chosen because it is hard to serve (journal/hard-workloads.md). The seed draws the
// sizes and the timing as well as the cast, so that a rule which is tuned to one seed fails on the next.
var hardKinds = []Builtin{
	{"long-ranges", "a crisis in which many `now` orders have ranges of over 12 hours", longRanges},
	{"place-bursts", "bursts of hundreds of places on a fleet that is filling, and many cancellations", placeBursts},
	{"plan-uploads", "nations take turns to upload plans of exact windows across the fleet", planUploads},
	{"tiny-shares", "12 nations and thousands of satellites, with the smallest hungry for places", tinyShares},
}

// firstHardSeed is the first seed of `random` that may draw a hard kind. Lower seeds are cited with their figures.
const firstHardSeed = 10_000

// randomKind is what a seed of `random` draws: one of the hard kinds, or else a trafficMix.
func randomKind(seed uint64) (hard Builtin, isHard bool) {
	drawn := rand.New(rand.NewPCG(seed, 0x4a2d)).IntN(3 * len(hardKinds))
	if seed < firstHardSeed || drawn >= len(hardKinds) {
		return Builtin{}, false
	}
	return hardKinds[drawn], true
}

func anyKind(seed uint64) *script {
	if hard, ok := randomKind(seed); ok {
		return hard.make(seed)
	}
	return drawMix(seed).script()
}

// hardEnds is two and a half wall minutes at the Accord's speed.
const hardEnds = 150 * minute

// skewed draws the chosen of n, the first most often: the kth has a weight of 1/k^exponent.
func skewed(n int, exponent float64, chosen []int) lottery {
	weights := make([]float64, n)
	for rank, i := range chosen {
		weights[i] = math.Pow(float64(rank+1), -exponent)
	}
	return newLottery(weights)
}

func (s *script) between(least, most int) int { return least + s.random.IntN(most-least+1) }

// cutOff has a nation alone for a quarter to a half of the run.
func (s *script) cutOff(nation int) {
	s.fault(s.draw(span{0.15, 0.35})*s.Header.Ends, Fault{Do: Cut, Nations: []int{nation}, For: math.Round(s.draw(span{0.25, 0.5}) * s.Header.Ends)})
}

// longRanges has desks say "now, but tomorrow would do". Such an order fits on its nation's own quota many hours ahead,
// and there it closes the lane on all the more pressing orders that follow.
func longRanges(seed uint64) *script {
	s := newScript(accord(hardEnds), seed)
	nations, spells := s.random.Perm(s.Header.Nations), s.between(2, 3)
	longPart, longestS := s.draw(span{0.62, 0.8}), s.draw(span{15 * hour, 21 * hour})
	habits := []habit{
		{longPart, Now, span{0, 10 * minute}, span{12*hour + minute, longestS}},
		{0.8 * (1 - longPart), Now, span{0, 10 * minute}, span{hour, 6 * hour}},
		{0.2 * (1 - longPart), InTurn, span{45 * minute, 4 * hour}, span{5 * minute, 3 * hour}},
	}
	s.send(s.routine(accordPerHour * (1 - hotPart)))
	region, spellS := s.regions()[0], (s.lastSend()-crisisBegins)/float64(spells)
	for i := range spells {
		from := crisisBegins + float64(i)*spellS
		if s.chance(0.3) {
			region = s.regions()[0]
		}
		hunger := s.hunger(from, from+spellS, accordPerHour*hotPart, nations[i:i+s.between(1, 2)], region)
		hunger.satellites, hunger.habits = skewed(s.Header.Satellites, s.draw(span{0.1, 0.5}), region), habits
		s.send(hunger)
	}
	s.cutOff(nations[len(nations)-1])
	s.about = fmt.Sprintf("%d spells of hunger; %.0f%% of hot orders are `now` with ranges of 12 to %.0f hours", spells, 100*longPart, longestS/hour)
	return s
}

// placeBursts has desks paste lists of places, most of them in a few areas, and withdraw part of each list later.
// The everyday orders and the earlier lists fill the imagers that see those areas, so each search goes further.
func placeBursts(seed uint64) *script {
	s := newScript(accord(hardEnds), seed)
	nations := s.random.Perm(s.Header.Nations)
	senders, areas := skewed(len(nations), s.draw(span{1, 2}), nations), s.someAreas(s.between(2, 4), span{300, 1500})
	mostPlaces, burstsPart, withdrawn := s.draw(span{600, 900}), s.draw(span{0.45, 0.6}), s.draw(span{0.15, 0.35})
	s.send(s.routine(accordPerHour * (1 - burstsPart) / 2))
	s.send(s.hunger(crisisBegins, s.lastSend(), accordPerHour*(1-burstsPart)/2, nations[:2], s.regions()[0]))

	habits := []habit{
		{35, Now, span{0, 10 * minute}, span{2 * hour, 8 * hour}},
		{45, InTurn, span{0, hour}, span{2 * hour, 8 * hour}},
		{20, InTurn, span{hour, 3 * hour}, span{20 * minute, 2 * hour}},
	}
	wordings, hottest := habitLottery(habits), skewed(len(areas), 1, sequence(0, len(areas)))
	for at := float64(crisisBegins); at < s.lastSend(); {
		places := span{200, mostPlaces}.anyScale(s.random)
		list := stream{satellites: only(s.Header.Satellites, 0), area: &areas[hottest.draw(s.random)]}
		nation, wording, overS := senders.draw(s.random), habits[wordings.draw(s.random)], s.draw(span{0.1, 1})*s.Header.Speed
		withdrawnPart, withdrawnAt := s.draw(span{0, 2 * withdrawn}), at+s.draw(span{5 * minute, 40 * minute})
		for range int(places) {
			order := s.order(list, at+s.draw(span{0, overS}), nation, wording)
			if s.chance(withdrawnPart) {
				s.add(Event{At: withdrawnAt + s.draw(span{0, overS}), Cancel: &Cancel{ID: order.ID, Nation: nation}})
			}
		}
		at += s.draw(span{0.3, 1.7}) * places * hour / (accordPerHour * burstsPart)
	}
	s.cutOff(nations[s.between(2, len(nations)-1)])
	s.about = fmt.Sprintf("%.0f%% of orders come in bursts of 200 to %.0f places, in %d areas; about %.0f%% of those are cancelled", 100*burstsPart, mostPlaces, len(areas), 100*withdrawn)
	return s
}

func (s *script) someAreas(n int, sideKm span) []area {
	areas := make([]area, n)
	for i := range areas {
		areas[i] = s.someArea(sideKm.anyScale(s.random))
	}
	return areas
}

// planUploads has each nation in its turn send what its own planner has worked out: exact windows on many satellites.
// Most of those seconds are dealt to partners. No two plans are for one hour of a satellite. Nobody is cut off: an upload
// that met the start of a cut would wait for the silent lender, and that would hide what uploads themselves cost.
func planUploads(seed uint64) *script {
	s := newScript(accord(hardEnds), seed)
	nations, popular := s.random.Perm(s.Header.Nations), skewed(s.Header.Satellites, s.draw(span{0.4, 0.9}), s.random.Perm(s.Header.Imagers()))
	mostOrders, plansPart := s.draw(span{1500, 2500}), s.draw(span{0.6, 0.8})
	appetites := make([]float64, len(nations))
	for nation := range appetites {
		appetites[nation] = span{0.3, 1}.anyScale(s.random)
	}
	appetites[nations[0]] = 1
	s.send(s.routine(accordPerHour * (1 - plansPart)))

	taken := map[satelliteHour]bool{}
	for turn, at := 0, s.draw(span{2 * minute, 10 * minute}); at < s.lastSend(); turn++ {
		nation := nations[turn%len(nations)]
		var orders []*Order
		for wanted := int(mostOrders * appetites[nation] * s.draw(span{0.7, 1})); len(orders) < wanted; {
			slot := satelliteHour{popular.draw(s.random), s.hourToPlan(at, false) + s.random.Int64N(6)}
			if !taken[slot] {
				taken[slot] = true
				orders = append(orders, s.plan(nation, slot.satellite, slot.hour, span{0.05, 0.6}.anyScale(s.random), func() size { return typicalImage })...)
			}
		}
		if s.chance(0.5) {
			s.shuffle(orders)
		}
		overS := s.draw(span{0.5, 2}) * s.Header.Speed
		for i, order := range orders {
			s.add(Event{At: at + overS*float64(i)/float64(len(orders)), Order: order})
		}
		at += s.draw(span{0.6, 1.4}) * float64(len(orders)) * hour / (accordPerHour * plansPart)
	}
	s.about = fmt.Sprintf("%.0f%% of orders come in uploads of up to %.0f exact windows, each within 2 wall seconds", 100*plansPart, mostOrders)
	return s
}

// tinyShares is the peak of `world`, cut down to what one machine can play. A share of 0.25% is less than one typical
// image in an imager's hour, so the hungry nations borrow for nearly every order, from lenders whose floors span the fleet.
func tinyShares(seed uint64) *script {
	const nations, begins = 12, 10
	s := newScript(Header{Nations: nations, Satellites: 4000 + 100*int(seed%11), Stations: 96, Replicas: 1, Speed: 1, RTTMs: 80, MbitS: 100, Ends: 100}, seed)
	cast, hungry := s.random.Perm(nations), s.between(2, 3)
	for _, nation := range cast[:hungry] {
		s.Header.Shares[nation] = s.between(1, 2)
	}
	for rank, share := range (World{Scale: Scale{Nations: nations}}).shares()[:nations-hungry] {
		s.Header.Shares[cast[nations-1-rank]] = share
	}
	perHour := s.draw(span{800_000, 1_000_000})
	nominal := perHour / s.swell(s.Header.Ends/2) // the run is too short for the swell to average out
	s.send(s.routine(0.2 * nominal))
	for i, where := range s.someAreas(hungry, span{300, 3000}) {
		s.send(stream{
			from: begins + s.draw(span{0, 15}), to: s.lastSend(), perHour: 0.8 * nominal * s.draw(span{0.7, 1.3}) / float64(hungry),
			nations: only(nations, cast[i]), satellites: only(s.Header.Satellites, 0), area: &where,
			habits: slices.Concat(urgentHabits, []habit{{s.draw(span{20, 60}), InTurn, span{0, hour}, span{3 * hour, 12 * hour}}}),
		})
	}
	s.about = fmt.Sprintf("%d satellites, shares %v; nations %v order by place, in %.0f orders an hour", s.Header.Satellites, s.Header.Shares, cast[:hungry], perHour)
	return s
}
