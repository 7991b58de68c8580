package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// A World is the size of a worldwide Accord. Its shares, links, crises and faults are alike at every size, and are
// spread over its length.
type World struct {
	Scale // PerHour is the peak
	Speed float64
}

// Worlds has the built-in ones, by name. At its speed, the small one sends about as many orders a wall second as the other.
var Worlds = map[string]World{
	"world":       {Scale{Nations: 36, Satellites: 5000, Stations: 500, PerHour: 1_000_000, Ends: 30 * minute}, 1},
	"world-small": {Scale{Nations: 12, Satellites: 360, Stations: 60, PerHour: 72_000, Ends: 50 * minute}, 15},
}

const (
	calmPart = 0.1 // of the peak's orders, those that are sent whatever the crises do

	// These are parts of a world's length.
	peakBegins, peakEnds      = 0.26, 0.56
	firstReturn, secondReturn = 0.64, 0.78
)

// worldCrises says when each lasts, in parts of a world's length.
var worldCrises = []span{{0.08, 0.6}, {0.16, 0.7}, {0.24, 1}}

// bookingLead is how far ahead the history's orders were booked. Its mean is 50 hours, so 50 hours' worth are still open.
var bookingLead = span{33 * hour, 67 * hour}

const (
	westEurope = iota
	northEurope
	southEurope
	america
	asia
	oceania
)

var (
	// worldRegions is dealt to the nations in turn, from the largest down.
	worldRegions = []int{america, westEurope, westEurope, asia, southEurope, america, northEurope, oceania, southEurope, westEurope, northEurope, southEurope}
	worldRTTMs   = [][]float64{
		westEurope:  {10, 30, 25, 80, 230, 270},
		northEurope: {30, 15, 40, 100, 250, 290},
		southEurope: {25, 40, 20, 110, 240, 280},
		america:     {80, 100, 110, 20, 160, 200},
		asia:        {230, 250, 240, 160, 30, 120},
		oceania:     {270, 290, 280, 200, 120, 30},
	}
)

// Generate makes the workload.
func (w World) Generate(seed uint64) (*Workload, error) {
	if w.Nations < 7 || w.Nations > 100 {
		return nil, errors.New("a world needs 7 to 100 nations")
	}
	if err := w.check(calmPart * bookingLead.most); err != nil {
		return nil, err
	}
	return w.script(seed).finish(), nil
}

// shares gives the first nation 50% and the last 0.25%. Between the second and the last they fall by one ratio.
func (w World) shares() []int {
	const half = 200
	for ratio := 1.0; ; ratio += 0.0001 {
		shares, rest := make([]int, w.Nations), 0
		for nation := 1; nation < w.Nations; nation++ {
			shares[nation] = int(math.Round(math.Pow(ratio, float64(w.Nations-1-nation))))
			rest += shares[nation]
		}
		if rest >= half {
			shares[0], shares[1] = half, shares[1]-(rest-half)
			slices.SortFunc(shares, func(a, b int) int { return b - a })
			return shares
		}
	}
}

func (w World) header() Header {
	h := Header{
		Nations: w.Nations, Satellites: w.Satellites, Stations: w.Stations, Speed: w.Speed, RTTMs: 80, MbitS: 100, Ends: w.Ends,
		Keepers: 2, // as docs/deploy.md advises
		Shares:  w.shares(), RegionRTTMs: worldRTTMs, SlowNations: []SlowNation{{Nation: w.Nations * 2 / 3, RTTMs: 600, MbitS: 10}},
	}
	for nation := range w.Nations {
		h.Regions = append(h.Regions, worldRegions[nation%len(worldRegions)])
	}
	return h
}

// worldMixes draws the character of the calm traffic and then of each crisis, as `random` draws its own.
// But a crisis always has a focus, and one to three hungry nations.
func worldMixes(seed uint64) []trafficMix {
	mixes := make([]trafficMix, 1+len(worldCrises))
	for i := range mixes {
		c := drawMix(seed*uint64(len(mixes)) + uint64(i))
		if c.hungry, c.hungerPart, c.focusPart = min(max(c.hungry, 1), 3), max(c.hungerPart, 0.5), max(c.focusPart, 0.5); i == 0 {
			c.hungry, c.hungerPart, c.focusPart = 0, 0, 0
		}
		c.spells, c.focusMoves = 0, false
		mixes[i] = c
	}
	return mixes
}

func (w World) describe(seed uint64) string {
	parts := []string{fmt.Sprintf("%d nations, shares %v", w.Nations, w.shares())}
	for i, c := range worldMixes(seed) {
		name := "calm"
		if i > 0 {
			name = fmt.Sprintf("crisis %d, with %d hungry for %.0f%% of it", i, c.hungry, 100*c.hungerPart)
		}
		parts = append(parts, name+c.describeOrders())
	}
	return strings.Join(parts, " | ")
}

func (w World) script(seed uint64) *script {
	s := newScript(w.header(), seed)
	const largest = 0
	smallest, slow := w.Nations-1, s.Header.SlowNations[0].Nation
	others := slices.DeleteFunc(s.random.Perm(w.Nations), func(n int) bool { return n == largest || n == smallest || n == slow })
	// Two nations are away, and a twelfth are cut off at the peak. More would leave most lenders of a small world without witnesses.
	away, cutOff := others[:2], append([]int{smallest}, others[2:]...)[:max(1, w.Nations/12)]
	present := slices.Concat([]int{largest, slow}, others[2:])

	mixes := worldMixes(seed)
	calm := s.newTraffic(mixes[0], s.lastSend())
	calm.book(calmPart * w.PerHour)
	calm.sendAtRate(0, calmPart*w.PerHour, nil)
	var hungry []int
	for i, when := range worldCrises {
		crisis := s.newTraffic(mixes[1+i], min(when.most*w.Ends, s.lastSend()))
		for _, n := range s.random.Perm(len(present))[:crisis.hungry] {
			hungry = append(hungry, present[n])
		}
		crisis.sendAtRate(when.least*w.Ends, (1-calmPart)*w.PerHour/float64(len(worldCrises)), hungry[len(hungry)-crisis.hungry:])
	}

	peak := span{peakBegins * w.Ends, peakEnds * w.Ends}
	for _, nation := range cutOff {
		s.fault(peak.least, Fault{Do: Cut, Nations: []int{nation}, For: math.Round(peak.most - peak.least)})
	}
	calm.askForShare(smallest, peak)
	s.darkenStations(peak)
	s.strikeLeaders(peak, hungry, present)
	for i, absence := range []struct{ awayS, returns float64 }{{6 * hour, firstReturn}, {72 * hour, secondReturn}} {
		returns := math.Round(absence.returns * w.Ends)
		s.fault(returns-absence.awayS, Fault{Do: Cut, Nations: away[i : i+1], For: absence.awayS})
		s.needLoans(away[i], span{returns - 0.01*w.Ends, returns + 0.1*w.Ends}, 0.02*w.PerHour)
	}
	return s
}

// darkenStations kills a fifth of the stations together, for the second half of a span.
func (s *script) darkenStations(during span) {
	forS := math.Round((during.most - during.least) / 2)
	for _, station := range s.random.Perm(s.Header.Stations)[:s.Header.Stations/5] {
		s.fault(during.most-forS, Fault{Do: Kill, Station: &station, For: forS})
	}
}

// strikeLeaders kills or freezes one every minute, and one in three is a hungry nation's. An election takes
// wall time, so under a fast clock they are 15 wall seconds apart.
func (s *script) strikeLeaders(during span, hungry, all []int) {
	gapS := max(minute, 15*s.Header.Speed)
	for i, at := 0, during.least+gapS/4; at < during.most; i, at = i+1, at+gapS {
		among := all
		if i%3 == 0 {
			among = hungry
		}
		s.fault(at, Fault{Do: []string{Kill, Pause}[i%2], Nation: new(among[s.random.IntN(len(among))]), Replica: new(Leader), For: gapS / 3})
	}
}

// needLoans has a nation ask for nearly exact seconds, which are mostly its partners'.
func (s *script) needLoans(nation int, during span, perHour float64) {
	exact := s.routine(perHour)
	exact.from, exact.to, exact.nations = during.least, during.most, only(s.Header.Nations, nation)
	exact.habits = []habit{{1, InTurn, span{hour, 2 * hour}, span{0, exactSlackS}}}
	s.send(exact)
}

// sendAtRate paces the desks by the number of their orders, until the traffic's last.
func (t *traffic) sendAtRate(from, perHour float64, hungry []int) {
	for at := from; at < t.lastOrder; {
		nation, before := t.byShare.draw(t.random), t.orders
		if t.chance(t.hungerPart) {
			nation = t.oneOf(hungry)
		}
		t.sendNext(at, nation, t.turns[0])
		at += float64(t.orders-before) * hour / perHour
	}
}

// typicalOrder is for any satellite. A relay's is long, so a relay gets a quarter as many.
func (t *traffic) typicalOrder(nation int) *Order {
	relay, of := t.chance(1.0/21), typicalImage
	if relay {
		of = typicalRelay
	}
	return t.newOrder(nation, t.anySatellite(relay), of, t.duration(of))
}

// book adds the history: those orders of the last days whose ranges are still ahead. Desks plan within their shares, so
// each range is also long enough for its nation's share of an imager to supply roomFor orders.
func (t *traffic) book(perHour float64) {
	const roomFor, imagesAnHour = 12, 250
	for at := -bookingLead.most; at < 0; at += t.random.ExpFloat64() * hour / perHour {
		opens := at + t.draw(bookingLead)
		if opens < 0 {
			continue
		}
		order := t.typicalOrder(t.byShare.draw(t.random))
		slackS := span{hour, 4 * hour}.anyScale(t.random)
		moreS := max(0, roomFor*hour/(imagesAnHour*t.Header.SharePart(order.Nation))-slackS)
		opens = max(0, opens-moreS)
		order.setRange(opens, int64(min(slackS+moreS, at+71*hour-opens)))
		t.add(Event{At: at, Order: order})
	}
}

// askForShare has a nation ask for as much as its share of the fleet supplies during a span. Any time in the next day will do.
func (t *traffic) askForShare(nation int, during span) {
	for at := during.least; at < during.most; {
		order := t.typicalOrder(nation)
		order.setRange(at, 24*hour)
		t.add(Event{At: at, Order: order})
		at += t.Header.fleetSeconds(order) / t.Header.SharePart(nation)
	}
}
