package workload

import (
	"math"
	"slices"
)

// A nation's desk keeps to deskRate of the fleet's capacity, and may run deskBurstS ahead
// of that. With one more plan on top, that is still under half of the fleet in any hour.
const (
	deskRate   = 0.47
	deskBurstS = 2 * minute
)

// traffic is a trafficMix being turned into orders.
type traffic struct {
	*script
	trafficMix
	byShare    lottery
	turns      []spell                // one more than the mix's spells: the first is the one that fades at the start
	deskBusyTo []float64              // by nation: when all that it has sent would be through, at deskRate
	taken      map[satelliteHour]bool // by a plan
	orders     int                    // so far
	inPlans    int                    // of those
	askedS     float64                // their fleetSeconds
}

// A spell is a stretch of time with the same hungry nations and the same focus.
type spell struct {
	hungry, imagers, relays []int
	area                    area
}

type satelliteHour struct {
	satellite int
	hour      int64
}

// script paces the desks by what their orders ask for, and not by their number, so that the load is as drawn whatever
// kinds of order make it up.
func (c trafficMix) script() *script { return c.scriptFor(scoredUntil(c.lastOrder, 4*hour)) }

func (c trafficMix) scriptFor(header Header) *script {
	header.Nations, header.Shares = len(c.shares), c.shares
	t := newScript(header, c.seed).newTraffic(c, c.lastOrder)
	t.addCuts()
	for at := 0.0; at < c.lastOrder; {
		spell := t.spellAt(at)
		nation, askedBeforeS := t.sender(at, spell), t.askedS
		t.sendNext(at, nation, spell)
		at += (t.askedS - askedBeforeS) / (c.load + (t.swell(at)-1)*min(c.load-leastLoad, 1-c.load))
	}
	return t.script
}

func (s *script) newTraffic(c trafficMix, lastOrder float64) *traffic {
	c.lastOrder = lastOrder
	t := &traffic{script: s, trafficMix: c, deskBusyTo: make([]float64, s.Header.Nations), taken: map[satelliteHour]bool{}}
	weights := make([]float64, s.Header.Nations)
	for nation, share := range s.Header.Shares {
		weights[nation] = float64(share) * t.draw(span{0.6, 1.4})
	}
	t.byShare = newLottery(weights)
	t.chooseSpells()
	return t
}

// sendNext sends a plan if too few orders have been in plans, and otherwise a batch.
func (t *traffic) sendNext(at float64, nation int, in spell) {
	if float64(t.inPlans) < t.planned*float64(t.orders) {
		t.inPlans += t.sendPlan(at, nation)
		return
	}
	for n := t.batch(); n > 0; n-- {
		if t.sendSingle(at, nation, in); t.atLimit(at, nation) {
			break
		}
	}
}

// fleetSeconds is how long the whole fleet takes to supply what an order needs most: time, energy or storage.
func (h Header) fleetSeconds(o *Order) float64 {
	imagers, relays := int64(h.Imagers()), int64(h.Satellites-h.Imagers())
	part := func(needed, ofImager, ofRelay int64) float64 {
		return float64(needed) / float64(imagers*ofImager+relays*ofRelay)
	}
	return hour * max(
		part(o.DurationS, imagerHour.seconds, relayHour.seconds),
		part(o.EnergyJ, imagerHour.energyJ, relayHour.energyJ),
		part(o.StorageMB, imagerHour.storageMB, relayHour.storageMB),
	)
}

func (t *traffic) chooseSpells() {
	hot := func(from, to int) []int {
		chosen := t.random.Perm(to - from)[:int(math.Ceil(t.hotPart*float64(to-from)))]
		for i := range chosen {
			chosen[i] += from
		}
		return chosen
	}
	var next spell
	for i := range t.spells + 1 {
		if i == 0 || t.focusMoves {
			next.imagers, next.relays = hot(0, t.Header.Imagers()), hot(t.Header.Imagers(), t.Header.Satellites)
			next.area = t.someArea(t.areaKm)
		}
		next.hungry = t.random.Perm(t.Header.Nations)[:t.hungry]
		t.turns = append(t.turns, next)
	}
}

// spellAt is the spell in force, or, ever more rarely as it fades, the one before.
func (t *traffic) spellAt(at float64) spell {
	whole, into := math.Modf(at / t.lastOrder * float64(t.spells))
	if into < t.gradual*t.random.Float64() {
		return t.turns[int(whole)]
	}
	return t.turns[int(whole)+1]
}

// sender chooses the nation that sends next. One whose desk is at its limit gives way to the idlest.
func (t *traffic) sender(at float64, in spell) int {
	nation := t.byShare.draw(t.random)
	if t.chance(t.hungerPart) {
		nation = t.oneOf(in.hungry)
	}
	if t.atLimit(at, nation) {
		return slices.Index(t.deskBusyTo, slices.Min(t.deskBusyTo))
	}
	return nation
}

func (t *traffic) atLimit(at float64, nation int) bool { return t.deskBusyTo[nation] > at+deskBurstS }

func (t *traffic) oneOf(choices []int) int { return choices[t.random.IntN(len(choices))] }

func (t *traffic) anySatellite(relay bool) int {
	if relay {
		return t.Header.Imagers() + t.random.IntN(t.Header.Satellites-t.Header.Imagers())
	}
	return t.random.IntN(t.Header.Imagers())
}

func (t *traffic) size(relay bool) size {
	of := t.image
	if relay {
		of = typicalRelay
	}
	if t.chance(t.long) {
		of.leastS, of.mostS = t.longBy*of.leastS, t.longBy*of.mostS
	}
	return of
}

// sendSingle sends an order that is in no plan. One for days ahead is never `now`,
// which would close its lane for the rest of the run.
func (t *traffic) sendSingle(at float64, nation int, in spell) {
	at = min(at+t.random.Float64(), t.lastOrder)
	relay, focused := t.chance(t.relay), t.chance(t.focusPart)
	satellite, where := t.anySatellite(relay), north
	switch {
	case focused && relay:
		satellite = t.oneOf(in.relays)
	case focused:
		satellite, where = t.oneOf(in.imagers), in.area
	}
	of := t.size(relay)
	order := t.newOrder(nation, satellite, of, t.duration(of))
	if !relay && t.chance(t.byPlace) {
		order.Satellite, order.Target = nil, t.point(where)
	}

	// Half of the wide ranges open at once, and half of the exact ones have no slack at all.
	lead, slackS := max(0, t.draw(span{-90 * minute, 90 * minute})), span{20 * minute, 4 * hour}.anyScale(t.random)
	if t.chance(t.exact) {
		lead, slackS = t.draw(span{40 * minute, 2 * hour}), max(0, t.draw(span{-exactSlackS, exactSlackS}))
	}
	if t.chance(t.far) {
		lead = t.draw(daysAhead)
	} else if t.chance(t.now) {
		order.Acknowledge = Now
	}
	order.setRange(at+lead, int64(slackS))
	t.sendOrder(at, order)
}

// sendPlan sends a plan for half to all of a satellite's hour. It looks for an hour that
// no other plan has, but in a crowded fleet plans collide.
//
// A plan goes out at one instant, unless it is `now`. Then its orders go a second apart,
// so that no scheduler can be in doubt about which came first. A shuffled plan is never
// `now`, since its first few orders would shut out the rest.
func (t *traffic) sendPlan(at float64, nation int) (sent int) {
	relay, far := t.chance(t.relay), t.chance(t.far)
	var slot satelliteHour
	for range 5 {
		if slot = (satelliteHour{t.anySatellite(relay), t.hourToPlan(at, far)}); !t.taken[slot] {
			break
		}
	}
	t.taken[slot] = true
	orders := t.plan(nation, slot.satellite, slot.hour, min(t.draw(span{0.5, 1.25}), 1), func() size { return t.size(relay) })
	shuffled := t.chance(t.shuffled)
	if shuffled {
		t.shuffle(orders)
	}
	now := !shuffled && !far && at+float64(len(orders)) < t.lastOrder && t.chance(t.now)
	for _, order := range orders {
		if now {
			order.Acknowledge = Now
			at++
		}
		t.sendOrder(at, order)
	}
	return len(orders)
}

func (t *traffic) sendOrder(at float64, order *Order) {
	fleetS := t.Header.fleetSeconds(order)
	t.orders, t.askedS = t.orders+1, t.askedS+fleetS
	t.deskBusyTo[order.Nation] = max(t.deskBusyTo[order.Nation], at) + fleetS/deskRate
	t.add(Event{At: at, Order: order})
	t.secondThoughts(at, order, t.cancelled)
}

// addCuts divides the time evenly, and puts one cut somewhere in each piece. Most cut
// off from one nation to half of them. A quarter cut one link, and half of those one way.
func (t *traffic) addCuts() {
	for i := range t.cuts {
		pieceS := t.lastOrder / float64(t.cuts)
		fault := Fault{Do: Cut, For: math.Ceil(pieceS * t.cutPart)}
		nations := t.random.Perm(t.Header.Nations)
		fault.Nations = nations[:int(span{1, float64(len(nations)/2 + 1)}.anyScale(t.random))]
		if t.chance(0.25) {
			fault.Do, fault.Nations, fault.OneWay = CutLink, nations[:2], t.chance(0.5)
		}
		t.fault(float64(i)*pieceS+t.draw(span{0, pieceS - fault.For}), fault)
	}
}
