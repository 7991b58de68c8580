package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
)

const (
	minute = 60
	hour   = 3600
)

// A span is a range from which a number is drawn evenly.
type span struct{ least, most float64 }

// A habit is one way in which a desk words an order.
type habit struct {
	weight      float64
	acknowledge string
	lead        span // from sending the order to not_before
	width       span // from not_before to not_after, beyond the order's duration
}

// A desk asks for `now` when it wants something soon, and for `in_turn` when it
// plans ahead, since it knows that an acknowledged order closes its lane.
var (
	routineHabits = []habit{
		{38, Now, span{0, 10 * minute}, span{2 * hour, 5 * hour}},            // as soon as possible
		{8, Now, span{0, 0}, span{20 * minute, 75 * minute}},                 // short notice
		{3, Now, span{60 * minute, 100 * minute}, span{5 * minute, 900}},     // one overflight, soon
		{27, InTurn, span{1 * hour, 4 * hour}, span{30 * minute, 3 * hour}},  // later today
		{21, InTurn, span{75 * minute, 5 * hour}, span{2 * minute, 600}},     // one overflight
		{3, InTurn, span{6 * hour, 60 * hour}, span{10 * minute, 10 * hour}}, // the coming days
	}
	urgentHabits = []habit{
		{30, Now, span{0, 10 * minute}, span{90 * minute, 3 * hour}},
		{10, Now, span{0, 0}, span{20 * minute, 75 * minute}},
		{30, InTurn, span{45 * minute, 2 * hour}, span{30 * minute, 2 * hour}},
		{30, InTurn, span{1 * hour, 3 * hour}, span{2 * minute, 10 * minute}},
	}
)

// A size is how long an order runs, and what it uses each second.
type size struct{ leastS, mostS, energyW, storageMBS int64 }

var (
	typicalImage = size{2, 8, 200, 100}
	typicalRelay = size{10, 60, 50, 5}
)

func (s *script) duration(of size) int64 { return of.leastS + s.random.Int64N(of.mostS-of.leastS+1) }

// A stream is the orders of one kind that desks send over a stretch of time.
type stream struct {
	from, to   float64
	perHour    float64
	nations    lottery
	satellites lottery
	habits     []habit
	image      size    // typicalImage if zero
	targetPart float64 // of wide imaging orders, the part that names a point instead of a satellite
	area       *area   // if set, every order names a point in it
	queuePart  float64 // the part that would rather be queued than refused
	// window, if set, replaces the range that the habit gave.
	window func(satellite int, at float64) (notBefore, notAfter float64)
}

// A lottery draws an index in proportion to its weight. It holds running totals.
type lottery []float64

func newLottery(weights []float64) lottery {
	totals, sum := make(lottery, len(weights)), 0.0
	for i, weight := range weights {
		sum += weight
		totals[i] = sum
	}
	return totals
}

func (l lottery) draw(random *rand.Rand) int {
	ticket := random.Float64() * l[len(l)-1]
	return sort.Search(len(l)-1, func(i int) bool { return l[i] > ticket })
}

// A script is a workload being made up.
type script struct {
	Workload
	random *rand.Rand
	sent   []int      // by nation, to number its ids
	phases [2]float64 // of the swell
	about  string     // what the seed drew, for a hard kind
}

func newScript(header Header, seed uint64) *script {
	header.fillDefaults()
	s := &script{
		Workload: Workload{Header: header},
		random:   rand.New(rand.NewPCG(seed, 0xb07ea1)),
		sent:     make([]int, header.Nations),
	}
	s.phases = [2]float64{s.random.Float64(), s.random.Float64()}
	return s
}

func (s *script) draw(from span) float64 {
	return from.least + s.random.Float64()*(from.most-from.least)
}

func (s *script) chance(part float64) bool { return s.random.Float64() < part }

// lastSend leaves ten wall seconds for the last answers and feeds to arrive.
func (s *script) lastSend() float64 { return s.Header.Ends - min(10*s.Header.Speed, s.Header.Ends/5) }

const greatestSwell = 1.45

// swell is how busy all desks are at a time. It averages 1.
func (s *script) swell(at float64) float64 {
	wave := func(periodS, phase float64) float64 { return math.Sin(2 * math.Pi * (at/periodS + phase)) }
	return 1 + 0.3*wave(55*minute, s.phases[0]) + 0.15*wave(11*minute, s.phases[1])
}

// meanBatch is the mean of what batch draws.
const meanBatch = 0.01*30 + 0.99*2

// batch is how many orders a desk sends together: a few, or now and then a whole plan.
func (s *script) batch() int {
	if s.chance(0.01) {
		return 10 + s.random.IntN(41)
	}
	return 1 + s.random.IntN(3)
}

// send adds a stream's orders, in batches whose rate follows the swell.
func (s *script) send(st stream) {
	habits := habitLottery(st.habits)
	gapS := hour * meanBatch / (st.perHour * greatestSwell)
	for at := st.from; ; {
		if at += s.random.ExpFloat64() * gapS; at >= st.to {
			return
		}
		if !s.chance(s.swell(at) / greatestSwell) {
			continue
		}
		nation := st.nations.draw(s.random)
		for range s.batch() {
			s.order(st, min(at+s.random.Float64(), st.to), nation, st.habits[habits.draw(s.random)])
		}
	}
}

func habitLottery(habits []habit) lottery {
	weights := make([]float64, len(habits))
	for i, h := range habits {
		weights[i] = h.weight
	}
	return newLottery(weights)
}

// order adds one order, and the second thoughts that may follow it.
func (s *script) order(st stream, at float64, nation int, h habit) *Order {
	satellite := st.satellites.draw(s.random)
	imaging := satellite < s.Header.Imagers()
	size := typicalRelay
	if imaging {
		size = cmp.Or(st.image, typicalImage)
	}
	durationS := s.duration(size)
	notBefore := at + s.draw(h.lead)
	notAfter := notBefore + s.draw(h.width) + float64(durationS)
	if st.window != nil {
		notBefore, notAfter = st.window(satellite, at)
	}
	order := s.newOrder(nation, satellite, size, durationS)
	order.NotBefore, order.NotAfter = int64(math.Ceil(notBefore)), int64(math.Ceil(notAfter))
	order.Acknowledge = h.acknowledge
	switch {
	case st.area != nil:
		order.Satellite, order.Target = nil, s.point(*st.area)
	case imaging && notAfter-notBefore >= hour && s.chance(st.targetPart):
		order.Satellite, order.Target = nil, s.point(north)
	}
	if s.chance(st.queuePart) {
		order.IfShort = Queue
	}
	s.add(Event{At: at, Order: order})
	s.secondThoughts(at, order, 0.02)
	return order
}

// newOrder is the nation's next order, in turn and as yet with no range.
func (s *script) newOrder(nation, satellite int, of size, durationS int64) *Order {
	s.sent[nation]++
	return &Order{
		ID: "o" + strconv.Itoa(s.sent[nation]), Nation: nation, Satellite: &satellite,
		DurationS: durationS, EnergyJ: durationS * of.energyW, StorageMB: durationS * of.storageMBS,
		Acknowledge: InTurn, IfShort: Refuse,
	}
}

// An area is a part of the world, in degrees.
type area struct{ longitude, latitude span }

// north is where the Accord's interests lie.
var north = area{span{-180, 180}, span{20, 78}}

// someArea is a square of the given side, somewhere between 45 and 70 degrees north.
func (s *script) someArea(sideKm float64) area {
	const kmADegree = 111
	latitude := s.draw(span{45, 70})
	halfHeight := sideKm / kmADegree / 2
	halfWidth := halfHeight / math.Cos(latitude*math.Pi/180)
	longitude := s.draw(span{-180 + halfWidth, 180 - halfWidth})
	return area{span{longitude - halfWidth, longitude + halfWidth}, span{latitude - halfHeight, latitude + halfHeight}}
}

func (s *script) point(in area) *[2]float64 {
	hundredths := func(degrees span) float64 { return math.Round(s.draw(degrees)*100) / 100 }
	return &[2]float64{hundredths(in.longitude), hundredths(in.latitude)}
}

// secondThoughts sends one order in a hundred again, and cancels the given part.
// Some cancellations come too late, and some are followed by a stray retry.
func (s *script) secondThoughts(at float64, order *Order, cancelledPart float64) {
	if s.chance(0.01) {
		s.add(Event{At: at + s.random.ExpFloat64()*minute, Order: order})
	}
	if s.chance(cancelledPart) {
		at += s.Header.Speed + s.random.ExpFloat64()*20*minute
		s.add(Event{At: at, Cancel: &Cancel{ID: order.ID, Nation: order.Nation}})
		if s.chance(0.1) {
			s.add(Event{At: at + s.draw(span{1, 5 * minute}), Order: order})
		}
	}
}

func (s *script) fault(at float64, fault Fault) { s.add(Event{At: at, Fault: &fault}) }

func (s *script) add(event Event) {
	if event.At <= s.lastSend() {
		event.At = math.Floor(event.At*1000) / 1000
		s.Events = append(s.Events, event)
	}
}

func (s *script) finish() *Workload {
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return &s.Workload
}

// routine is everyday traffic for the whole run. Some nations are busier than
// their shares and some satellites more popular than others. A relay order is
// long, so a relay gets a quarter as many.
func (s *script) routine(perHour float64) stream {
	nations := make([]float64, s.Header.Nations)
	for nation, share := range s.Header.Shares {
		nations[nation] = float64(share) * s.draw(span{0.6, 1.4})
	}
	satellites := make([]float64, s.Header.Satellites)
	for satellite := range satellites {
		satellites[satellite] = s.draw(span{0.6, 1.4})
		if satellite >= s.Header.Imagers() {
			satellites[satellite] /= 4
		}
	}
	return stream{
		to: s.lastSend(), perHour: perHour, habits: routineHabits, targetPart: 0.05,
		nations: newLottery(nations), satellites: newLottery(satellites),
	}
}

// only draws evenly among the chosen of n.
func only(n int, chosen ...int) lottery {
	weights := make([]float64, n)
	for _, i := range chosen {
		weights[i] = 1
	}
	return newLottery(weights)
}
