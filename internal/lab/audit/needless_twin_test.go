package audit

import (
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// A twin makes a random history in ticks of half a wall second, and keeps a whole copy of who
// holds and claims what after each. It judges a refusal by trying every start against every copy.
type twin struct {
	*scene
	random *rand.Rand
	first  int64 // the first of the two hours that it uses
	states []*twinState
	due    map[int][]func() // by tick
	epochs [twinSatellites][2 * 3600]uint32
}

const (
	twinTick       = 500 * milli
	twinSatellites = 2 // the imagers of its fleet
	twinReachS     = 200
)

type twinState struct {
	holder  [twinSatellites][2 * 3600]int8
	claimed [twinSatellites][2 * 3600]bool
	held    [twinSatellites][2][3]int64 // joules, by hour and nation
	used    [twinSatellites][2][3]int64
	grants  []*actor
	moving  []twinDeed
}

type twinDeed struct {
	record.Deed
	tick int
}

func newTwin(t *testing.T, seed uint64) *twin {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 3})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	began := c.Start.Unix()
	tw := &twin{
		scene:  &scene{Record: &record.Record{Charter: c, Run: record.Run{Began: began, Speed: 60, ScoreTo: 100 * sec, Ended: 100 * sec, Read: 101 * sec}}},
		random: rand.New(rand.NewPCG(seed, 0)), first: began + 3600*[]int64{0, 0, 6}[seed%3], due: map[int][]func(){},
	}
	now := new(twinState)
	for satellite := range twinSatellites {
		for block := range c.Deal(satellite, tw.first, tw.first+2*3600) {
			for t := block.Start; t < block.End; t++ {
				now.holder[satellite][t-tw.first] = int8(block.Nation)
			}
		}
		share := c.Share(satellite, 0).EnergyJ
		now.held[satellite] = [2][3]int64{{share, share, share}, {share, share, share}}
		for i := range int64(30) {
			start := began + 120 + 30*(5*i+tw.random.Int64N(5)) // so that its cutoff is on a tick
			tw.Contacts = append(tw.Contacts, record.Contact{Station: tw.random.IntN(3), Satellite: satellite, Start: start, End: start + 300 + tw.random.Int64N(300)})
		}
	}
	tw.states = append(tw.states, now)
	from := twinTick*time.Duration(tw.random.IntN(80)) + milli
	tw.cut(tw.random.IntN(3), from, from+20*sec)
	return tw
}

func (tw *twin) now() *twinState { return tw.states[len(tw.states)-1] }

func (tw *twin) later(do func()) int {
	tick := len(tw.states) + tw.random.IntN(6)
	tw.due[tick] = append(tw.due[tick], do)
	return tick
}

// somewhere is a time near the turn of the hour, counted from the first hour's start.
func (tw *twin) somewhere() int64 { return 3600 - twinReachS + tw.random.Int64N(2*twinReachS) }

func (tw *twin) lendSome(at time.Duration) {
	now, satellite, start := tw.now(), tw.random.IntN(twinSatellites), tw.somewhere()
	giver, hour := int(now.holder[satellite][start]), start/3600
	if giver == nobody {
		return
	}
	d := record.Deed{Giver: giver, Receiver: (giver + 1 + tw.random.IntN(2)) % 3, Satellite: satellite, Hour: tw.first/3600 + hour}
	if greedy := tw.Faults[0].Nations[0]; giver != greedy { // it drains the others to their floors
		d.Receiver = greedy
	} else if tw.random.IntN(3) > 0 {
		return
	}
	d.EnergyJ = tw.random.Int64N(now.held[satellite][hour][giver] - now.used[satellite][hour][giver] + 1)
	now.held[satellite][hour][giver] -= d.EnergyJ
	for t, end := start, min(start+tw.random.Int64N(1<<tw.random.IntN(13)), (hour+1)*3600); t < end; t++ {
		if int(now.holder[satellite][t]) == giver && !now.claimed[satellite][t] {
			now.holder[satellite][t] = nobody
			tw.epochs[satellite][t]++
			d.Time = append(d.Time, record.Seconds{Start: tw.first + t, LengthS: 1, Epoch: tw.epochs[satellite][t]})
		}
	}
	d.Number = tw.deeds[giver] + 1
	now.moving = append(now.moving, twinDeed{d, len(tw.states) - 1})
	tw.move(d, at, twinTick*time.Duration(tw.later(func() {
		now := tw.now()
		now.receive(d, tw.first)
		now.moving = slices.DeleteFunc(now.moving, func(m twinDeed) bool { return m.Giver == giver && m.Number == d.Number })
	})))
}

func (s *twinState) receive(d record.Deed, first int64) {
	s.held[d.Satellite][d.Hour-first/3600][d.Receiver] += d.EnergyJ
	for _, second := range d.Time {
		s.holder[d.Satellite][second.Start-first] = int8(d.Receiver)
	}
}

func (tw *twin) grantSome(at time.Duration) {
	now, satellite, start := tw.now(), tw.random.IntN(twinSatellites), tw.somewhere()
	nation := int(now.holder[satellite][start])
	for t := start; t < start+4; t++ {
		if nation == nobody || int(now.holder[satellite][t]) != nation || now.claimed[satellite][t] {
			return
		}
	}
	a := tw.draft(nation, satellite, tw.first+start)
	a.EnergyJ, a.StorageMB = tw.random.Int64N((now.held[satellite][start/3600][nation]-now.used[satellite][start/3600][nation])/4+1), 0
	cancelled := tw.random.IntN(2) == 0
	if !cancelled || tw.random.IntN(2) == 0 {
		a.State, a.LaneNumber = record.Held, 0
	}
	claim := func(sign int64) {
		now := tw.now()
		now.used[satellite][start/3600][nation] += sign * a.EnergyJ
		for t := start; t < start+4; t++ {
			now.claimed[satellite][t] = sign > 0
		}
		if now.grants = slices.DeleteFunc(now.grants, func(other *actor) bool { return other == a }); sign > 0 {
			now.grants = append(now.grants, a)
		}
	}
	claim(1)
	a.submit(at).answer().Answered = at
	if cancelled {
		tw.later(func() {
			claim(-1)
			at := twinTick * time.Duration(len(tw.states)-1)
			a.cancel(at).answer().Answered = at
		})
	}
}

func (tw *twin) refuseSome(at time.Duration) {
	a := tw.draft(tw.random.IntN(3), tw.random.IntN(twinSatellites), tw.first+tw.somewhere())
	a.DurationS, a.EnergyJ, a.StorageMB = 1+tw.random.Int64N(1<<tw.random.IntN(7)), tw.random.Int64N(1<<(12+tw.random.IntN(6))), 0
	a.refuse(at + 100*milli).answer().Answered = at + 200*milli + twinTick*time.Duration(tw.random.IntN(2))
	a.request.NotAfter = a.request.NotBefore + a.request.DurationS + tw.random.Int64N(40)
}

func (tw *twin) play(ticks int) {
	for tick := 1; tick < ticks+8; tick++ {
		now := *tw.now()
		now.grants, now.moving = slices.Clone(now.grants), slices.Clone(now.moving)
		tw.states = append(tw.states, &now)
		for _, do := range tw.due[tick] {
			do()
		}
		if at := twinTick * time.Duration(tick); tick > 2 && tick < ticks {
			for _, do := range []func(time.Duration){tw.lendSome, tw.grantSome, tw.refuseSome} {
				for range tw.random.IntN(3) {
					do(at)
				}
			}
		}
	}
}

// earliest is the first start that a nation's lane, and contacts at some nations' stations, allow.
func (tw *twin) earliest(s *twinState, nation, satellite int, at time.Duration, stations []int) int64 {
	start := int64(1 << 62)
	for _, c := range tw.Contacts {
		if c.Satellite == satellite && slices.Contains(stations, c.Station) && tw.Run.Wall(c.Start-tw.Charter.CutoffS) > at {
			start = min(start, c.End)
		}
	}
	for _, g := range s.grants {
		if g.Nation == nation && g.Satellite == satellite && g.LaneNumber > 0 {
			start = max(start, g.End())
		}
	}
	return start - tw.first
}

// fit counts the orders of one duration that fit what a nation has left of its share of an hour, less a window, with some energy.
func (tw *twin) fit(s *twinState, nation, satellite int, hour, from int64, less run, energyJ, durationS int64) (n int64) {
	length := int64(0)
	for t := max(from, hour*3600); t < (hour+1)*3600; t++ {
		if length++; int(s.holder[satellite][t]) != nation || int(tw.states[0].holder[satellite][t]) != nation || s.claimed[satellite][t] || less.start <= t && t < less.end {
			length = 0
		}
		if length == durationS {
			n, length = n+1, 0
		}
	}
	share := tw.Charter.Share(satellite, nation)
	return min(n, max(0, min(energyJ, share.EnergyJ)-s.used[satellite][hour][nation])/(200*durationS), share.StorageMB/(100*durationS))
}

// mayLend reports whether a lender's floor allows a loan of a window and some energy.
func (tw *twin) mayLend(x *record.Exchange, lender int, hour int64, window run, energyJ int64) bool {
	satellite, last := *x.Request.Satellite, tw.states[x.Answered/twinTick]
	oneIn := []int64{4, 2}[count(tw.first+hour*3600 > tw.Run.Mission(x.Sent-sec)+6*3600)]
	for durationS := int64(2); durationS <= 8; durationS++ {
		from, heldJ := tw.earliest(last, lender, satellite, x.Answered, []int{lender}), last.held[satellite][hour][lender]
		lost := tw.fit(last, lender, satellite, hour, from, run{}, heldJ, durationS) - tw.fit(last, lender, satellite, hour, from, window, heldJ-energyJ, durationS)
		for tick := (x.Sent - sec) / twinTick; lost > 0 && tick <= x.Answered/twinTick; tick++ {
			var held, share int64
			for each := range twinSatellites {
				s, dealt := tw.states[tick], tw.states[0]
				from := tw.earliest(s, lender, each, tick*twinTick+milli, []int{lender})
				held += tw.fit(s, lender, each, hour, from, run{}, s.held[each][hour][lender], durationS)
				share += tw.fit(dealt, lender, each, hour, 0, run{}, dealt.held[each][hour][lender], durationS)
			}
			if (held-lost)*oneIn < share {
				return false
			}
		}
	}
	return true
}

func (tw *twin) needless(x *record.Exchange, floors bool) bool {
	r, satellite, firstTick := x.Request, *x.Request.Satellite, int((x.Sent-sec)/twinTick)
	side, cut := []int{0, 1, 2}, tw.Faults[0]
	if cut.From <= x.Answered && cut.To > x.Sent-2*sec {
		side = slices.DeleteFunc(side, func(n int) bool { return (n == cut.Nations[0]) != (x.Nation == cut.Nations[0]) })
	}
	var states []*twinState
	for _, s := range tw.states[firstTick : x.Answered/twinTick+1] {
		s = new(*s)
		for _, d := range s.moving {
			if d.Receiver == x.Nation && d.tick > firstTick && slices.Contains(side, d.Giver) {
				s.receive(d.Deed, tw.first)
			}
		}
		states = append(states, s)
	}
	last := states[len(states)-1]
	var keptJ [2][3]int64
	for hour := range int64(2) {
		for _, n := range side {
			if freeJ := last.held[satellite][hour][n] - last.used[satellite][hour][n]; floors && n != x.Nation {
				keptJ[hour][n] = int64(sort.Search(int(freeJ), func(keptJ int) bool { return tw.mayLend(x, n, hour, run{}, freeJ-int64(keptJ)) }))
			}
		}
	}
	serves := func(window run) bool {
		hour, lenders := window.start/3600, map[[2]int64]bool{}
		for _, s := range states {
			var spareJ int64
			for _, n := range side {
				spareJ += max(0, s.held[satellite][hour][n]-s.used[satellite][hour][n]-keptJ[hour][n])
			}
			if spareJ < r.EnergyJ || window.start < tw.earliest(s, x.Nation, satellite, x.Answered, side) {
				return false
			}
			for t := window.start; t < window.end; t++ {
				if s.claimed[satellite][t] || !slices.Contains(side, int(s.holder[satellite][t])) {
					return false
				}
				lenders[[2]int64{int64(last.holder[satellite][t]), t / 3600}] = true
			}
		}
		for l := range lenders {
			if floors && int(l[0]) != x.Nation && !tw.mayLend(x, int(l[0]), l[1], window, 0) {
				return false
			}
		}
		return true
	}
	for start := r.NotBefore - tw.first; start+r.DurationS <= r.NotAfter-tw.first; start++ {
		if serves(run{start, start + r.DurationS}) {
			return true
		}
	}
	return false
}

func TestNeedlessAgreesWithItsNaiveTwin(t *testing.T) {
	seeds := uint64(3)
	if os.Getenv("BOREAL_LONG") != "" {
		seeds = 60
	}
	var refused, needless, floored int
	for seed := range seeds {
		tw := newTwin(t, seed)
		tw.play(110)
		for _, fate := range tw.audit(t).Fates {
			if fate.Class != Refused {
				continue
			}
			want := tw.needless(fate.answer, true)
			if fate.Needless != want {
				t.Errorf("seed %d: %+v of nation %d, sent at %v: needless is %v, and in the twin %v", seed, fate.Request, fate.Nation, fate.Due, fate.Needless, want)
			}
			refused, needless, floored = refused+1, needless+count(want), floored+count(!want && tw.needless(fate.answer, false))
		}
	}
	t.Logf("of %d refusals, %d were needless, and floors alone excused %d", refused, needless, floored)
	if needless < refused/10 || needless > refused*9/10 || floored < refused/100 {
		t.Error("that tests too little")
	}
}
