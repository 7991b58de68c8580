package workload

import (
	"math"
	"slices"
)

// exactSlackS is the most by which an exact range is longer than its order.
const exactSlackS = 3 * minute

// exact leaves the fleet nearly empty, so hardly any order has a reason to be refused.
// But most want seconds that are dealt to a partner, and no forecast can say which.
func exact(seed uint64) *script {
	const orders = 6000
	s := newScript(scoredUntil(hour, 3*hour+10*minute), seed)
	for range orders {
		at := s.draw(span{0, hour})
		order := s.newOrder(s.random.IntN(s.Header.Nations), s.random.IntN(s.Header.Imagers()), typicalImage, s.duration(typicalImage))
		order.setRange(at+s.draw(span{hour, 2 * hour}), s.random.Int64N(exactSlackS+1))
		s.add(Event{At: at, Order: order})
	}
	return s
}

// setRange opens the range at a time, and makes it slackS longer than the order.
func (o *Order) setRange(opens float64, slackS int64) {
	o.NotBefore = int64(math.Ceil(opens))
	o.NotAfter = o.NotBefore + o.DurationS + slackS
}

// plans sends each plan at one instant, and half of them in no order of time. No two
// are for the same satellite, so every order fits.
func plans(seed uint64) *script {
	const count, lastOrder = 120, 2 * hour
	s := newScript(scoredUntil(lastOrder, 4*hour), seed)
	for _, satellite := range s.random.Perm(s.Header.Satellites)[:count] {
		at := s.draw(span{0, lastOrder})
		of := typicalImage
		if satellite >= s.Header.Imagers() {
			of = typicalRelay
		}
		orders := s.plan(s.random.IntN(s.Header.Nations), satellite, s.hourToPlan(at, s.chance(0.1)), 1, func() size { return of })
		if s.chance(0.5) {
			s.shuffle(orders)
		}
		for _, order := range orders {
			s.add(Event{At: at, Order: order})
		}
	}
	return s
}

// daysAhead is the lead of an order that reaches far beyond the end of a drill.
var daysAhead = span{6 * hour, 66 * hour}

// hourToPlan is the hour after next, which leaves time for a contact, or one days ahead.
func (s *script) hourToPlan(at float64, far bool) int64 {
	if far {
		return int64(at+s.draw(daysAhead)) / hour
	}
	return int64(at)/hour + 2
}

// An amount is some of the three things that an order uses.
type amount struct{ seconds, energyJ, storageMB int64 }

// What one satellite of the reference fleet has in an hour.
var (
	imagerHour = amount{hour, 252_000, 128_000}
	relayHour  = amount{hour, 144_000, 16_000}
)

// plan fills a part of a satellite's hour, by whichever budget runs out first. Each range
// is exactly its order's window. They are scattered over the hour, in order of time.
func (s *script) plan(nation, satellite int, inHour int64, part float64, sizes func() size) []*Order {
	left := imagerHour
	if satellite >= s.Header.Imagers() {
		left = relayHour
	}
	scaled := func(n int64) int64 { return int64(float64(s.Header.pooled(n)) * part) }
	left = amount{int64(hour * part), scaled(left.energyJ), scaled(left.storageMB)}
	var orders []*Order
	idleS := int64(hour)
	for {
		of := sizes()
		durationS := min(s.duration(of), left.seconds, left.energyJ/of.energyW, left.storageMB/of.storageMBS)
		if durationS == 0 {
			break
		}
		order := s.newOrder(nation, satellite, of, durationS)
		left = amount{left.seconds - durationS, left.energyJ - order.EnergyJ, left.storageMB - order.StorageMB}
		orders, idleS = append(orders, order), idleS-durationS
	}
	idleBefore := make([]int64, len(orders))
	for i := range idleBefore {
		idleBefore[i] = s.random.Int64N(idleS + 1)
	}
	slices.Sort(idleBefore)
	var busyS int64
	for i, order := range orders {
		order.setRange(float64(inHour*hour+idleBefore[i]+busyS), 0)
		busyS += order.DurationS
	}
	return orders
}

// pooled is what the nations have of a budget between them, since each share is rounded down.
func (h Header) pooled(budget int64) (sum int64) {
	var weights int64
	for _, share := range h.Shares {
		weights += int64(share)
	}
	for _, share := range h.Shares {
		sum += budget * int64(share) / weights
	}
	return sum
}

func (s *script) shuffle(orders []*Order) {
	s.random.Shuffle(len(orders), func(i, j int) { orders[i], orders[j] = orders[j], orders[i] })
}
