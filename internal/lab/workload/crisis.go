package workload

import (
	"cmp"
	"math"
	"slices"
)

const (
	hotPart      = 0.8  // of a crisis's orders, the part for the hot satellites
	hungryPart   = 0.98 // of those, the part that the hungry nations send
	crisisBegins = 10 * minute

	// tightPerHour makes the demand on the hot satellites about what the
	// reference scheduler can grant on them when it is swamped.
	tightPerHour = 8_500
)

// A crisis turns most orders on the 5% of satellites that serve one region, and
// most of those come from one hungry nation. Half-way through, another nation
// wants another region. A third is cut off for half of the run. The zero crisis
// is the plain one, and each field varies it.
type crisis struct {
	header      *Header
	shares      []int // rising
	perHour     float64
	hungry      int  // nations at a time
	cutOff      int  // nations
	image       size // of the hot orders
	lendersTurn bool // the region stays, and all who lent become hungry for it
	overflights bool // hot orders can run only while their satellite is over the region
	killLeader  bool
}

func (c crisis) script(seed uint64) *script {
	s, _, _ := c.withCast(seed)
	return s
}

// withCast also returns the nations, the hungry ones first, and the hot satellites.
func (c crisis) withCast(seed uint64) (s *script, nations, hot []int) {
	header := accord(4 * hour)
	if c.header != nil {
		header = *c.header
	}
	header.Shares = slices.Clone(c.shares)
	s = newScript(header, seed)
	perHour, hungry := cmp.Or(c.perHour, accordPerHour), cmp.Or(c.hungry, 1)

	nations = s.random.Perm(header.Nations)
	if c.shares != nil {
		largest := header.Nations - 1
		nations = append([]int{0, largest}, slices.DeleteFunc(nations, func(n int) bool { return n == 0 || n == largest })...)
	}
	first, second := nations[:hungry], nations[hungry:2*hungry]
	regions := s.regions()
	if c.lendersTurn {
		second, regions[1] = nations[hungry:], regions[0]
	}

	s.send(s.routine(perHour * (1 - hotPart)))
	moves := header.Ends / 2
	for _, hunger := range []stream{
		s.hunger(crisisBegins, moves, perHour*hotPart, first, regions[0]),
		s.hunger(moves, s.lastSend(), perHour*hotPart, second, regions[1]),
	} {
		hunger.image = c.image
		if c.overflights {
			hunger.window = s.overflights()
			hunger.habits = []habit{{weight: 1, acknowledge: InTurn}}
		}
		s.send(hunger)
	}

	s.fault(header.Ends/4, Fault{Do: Cut, Nations: nations[2*hungry:][:cmp.Or(c.cutOff, 1)], For: header.Ends / 2})
	if c.killLeader {
		s.fault(s.peak(crisisBegins, moves), Fault{Do: Kill, Nation: &first[0], Replica: new(Leader), For: 20 * minute})
	}
	return s, nations, slices.Concat(regions[0], regions[1])
}

// region is the crisis ordered by place. The hunger passes to another nation and a
// third is cut off, as in the plain one, but the region stays.
func region(seed uint64) *script {
	const lastOrder, sideKm = 150 * minute, 2000
	s := newScript(scoredUntil(lastOrder, 4*hour), seed)
	nations, where := s.random.Perm(s.Header.Nations), s.someArea(sideKm)
	routine := s.routine(accordPerHour * (1 - hotPart))
	routine.to = lastOrder
	s.send(routine)
	for turn, when := range []span{{crisisBegins, lastOrder / 2}, {lastOrder / 2, lastOrder}} {
		hunger := s.hunger(when.least, when.most, accordPerHour*hotPart, nations[turn:turn+1], sequence(0, s.Header.Imagers()))
		hunger.area = &where
		s.send(hunger)
	}
	s.fault(lastOrder/4, Fault{Do: Cut, Nations: nations[2:3], For: lastOrder / 2})
	return s
}

// regions chooses two separate sets of imagers, each 5% of the fleet.
func (s *script) regions() [2][]int {
	imagers, n := s.random.Perm(s.Header.Imagers()), s.Header.Satellites/20
	return [2][]int{imagers[:n], imagers[n : 2*n]}
}

// hunger is the urgent orders for a region's satellites, nearly all from the hungry.
func (s *script) hunger(from, to, perHour float64, hungry, region []int) stream {
	nations := make([]float64, s.Header.Nations)
	for nation := range nations {
		nations[nation] = (1 - hungryPart) / float64(len(nations)-len(hungry))
	}
	for _, nation := range hungry {
		nations[nation] = hungryPart / float64(len(hungry))
	}
	satellites := make([]float64, s.Header.Satellites)
	for _, satellite := range region {
		satellites[satellite] = s.draw(span{0.8, 1.2})
	}
	return stream{
		from: from, to: to, perHour: perHour, habits: urgentHabits,
		nations: newLottery(nations), satellites: newLottery(satellites),
	}
}

// overflights gives each satellite a few minutes over the region once an orbit.
// An order asks for one of the next three.
func (s *script) overflights() func(int, float64) (float64, float64) {
	const orbitS = 99 * minute
	type overflight struct{ firstS, lengthS float64 }
	flights := make([]overflight, s.Header.Satellites)
	for i := range flights {
		flights[i] = overflight{s.draw(span{0, orbitS}), s.draw(span{2 * minute, 4 * minute})}
	}
	return func(satellite int, at float64) (notBefore, notAfter float64) {
		flight := flights[satellite]
		orbit := math.Ceil((at+20*minute-flight.firstS)/orbitS) + float64(s.random.IntN(3))
		notBefore = flight.firstS + orbit*orbitS
		return notBefore, notBefore + flight.lengthS
	}
}

// peak is the minute of [from, to) in which the desks are busiest.
func (s *script) peak(from, to float64) float64 {
	best := from
	for at := from; at < to; at += minute {
		if s.swell(at) > s.swell(best) {
			best = at
		}
	}
	return best
}
