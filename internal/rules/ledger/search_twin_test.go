package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var searchSeeds = flag.Uint64("search-seeds", 60, "how many random ledgers the search is compared on")

// A cluttered ledger has a thin uplink, scattered orders, and gifts of which some are too hard to prove.
type cluttered struct {
	*world
	random   *rand.Rand
	hour     int64 // the first of the two that it clutters
	shredded escrow.Run
}

func newWorldWithUplink(t *testing.T, bitS int64) *world { return newSlewingWorld(t, bitS, 0) }

func newSlewingWorld(t failer, bitS, slewS int64) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err != nil {
		t.Fatalf("%v", err)
	}
	c.UplinkBitS, c.Satellites[0].SlewS = bitS, slewS
	if err := keys.SignAll(c); err != nil {
		t.Fatalf("%v", err)
	}
	return newWorldOf(t, c, keys)
}

func newCluttered(t *testing.T, seed uint64, slewS int64) cluttered {
	random := rand.New(rand.NewPCG(seed, 0))
	w := cluttered{world: newSlewingWorld(t, []int64{24, 80, 120, 200, 400}[random.IntN(5)], slewS), random: random}
	w.hour = w.start/hourS + []int64{0, 1, 3, 12}[random.IntN(4)] // the timetables end after hour 12
	w.spreadNews()
	for range 4 + random.IntN(16) {
		w.clutter()
	}
	w.shred()
	return w
}

func (w cluttered) clutter() {
	partner, hour := 1+w.random.IntN(nations-1), w.hour+w.random.Int64N(2)
	switch w.random.IntN(6) {
	case 0:
		w.chain(partner, 0, hour, 1+w.random.IntN(8), 1)
	case 1, 2, 3:
		giver, receiver := partner, 0
		if w.random.IntN(4) == 0 {
			giver, receiver = 0, partner
		}
		if free := w.nations[giver].Free(0, hour).Time; len(free) > 0 {
			run := free[w.random.IntN(len(free))]
			run.End -= w.random.Int64N(run.Len()) * w.random.Int64N(2)
			w.must(w.give(giver, &ledger.Give{Receiver: int32(receiver), Hour: hour, Time: []*msg.Span{{Start: run.Start, End: run.End}}}).Err)
			w.must(w.hear(receiver, giver, false))
		}
	default:
		from := hour*hourS + w.random.Int64N(hourS)
		for range 1 + w.random.IntN(12) {
			w.order(0, &ledger.Request{NotBefore: from, NotAfter: from + 900, DurationS: 1 + w.random.Int64N(20), Acknowledge: ledger.Request_IN_TURN})
		}
	}
}

// shred has a partner give one run in pieces, in any order. The later a piece is given, the longer is its proof.
func (w *cluttered) shred() {
	const pieces = 8
	free := w.nations[1].Free(0, w.hour+1).Time
	w.shredded = free[w.random.IntN(len(free))]
	lengthS := w.shredded.Len() / pieces
	for _, i := range w.random.Perm(pieces * int(min(lengthS, 1))) {
		start := w.shredded.Start + int64(i)*lengthS
		w.must(w.give(1, &ledger.Give{Hour: w.hour + 1, Time: []*msg.Span{{Start: start, End: start + lengthS}}}).Err)
	}
	w.must(w.hear(0, 1, false))
}

func (w cluttered) request() *ledger.Request {
	r := &ledger.Request{NotBefore: w.hour*hourS + w.random.Int64N(2*hourS), DurationS: 1 + w.random.Int64N([]int64{5, 60, 200}[w.random.IntN(3)])}
	r.NotAfter = r.NotBefore + r.DurationS + w.random.Int64N([]int64{100, 400, 1500}[w.random.IntN(3)])
	switch w.random.IntN(4) {
	case 0:
		r.NotBefore, r.NotAfter, r.DurationS = w.shredded.Start, w.shredded.End, 1+w.random.Int64N(1+w.shredded.Len()/4)
	case 1: // its last window is the first after a contact
		r.NotAfter = (r.NotBefore+600)/1200*1200 + 600 + r.DurationS
	}
	if w.random.IntN(3) == 0 {
		r.EnergyJ = w.charter.Share(0, 0).EnergyJ + w.random.Int64N(8)
	}
	return r
}

// holds reports, second by second, whether the nation has the free quota for a window.
func holds(free map[int64]escrow.Bundle, r *ledger.Request, start, slewS int64) bool {
	for s := start - slewS; s < start+r.DurationS; s++ {
		if !slices.ContainsFunc(free[s/hourS].Time, func(run escrow.Run) bool { return run.Start <= s && s < run.End }) {
			return false
		}
	}
	return free[start/hourS].Budget.EnergyJ >= r.EnergyJ
}

// compareWithBruteForce tries each window of a request's range by itself, which takes no search. It returns what kind of case that was.
func (w cluttered) compareWithBruteForce(t *testing.T, r *ledger.Request) string {
	l := w.nations[0]
	p, told := l.Place(r, nil), l.Explain(r, nil, nil)
	if told.Reason == msg.Reason_SEARCH_INCOMPLETE {
		return "incomplete"
	}
	free := map[int64]escrow.Bundle{}
	for hour := r.NotBefore/hourS - 1; hour <= r.NotAfter/hourS; hour++ {
		free[hour] = l.Free(0, hour)
	}
	granted, passed, shortfalls := p.Reason == msg.Reason_NO_REASON, false, p.Shortfalls(r)
	if granted && (p.Start < r.NotBefore || p.Start+r.DurationS > r.NotAfter) {
		t.Fatalf("%v is granted %s", r, w.clock(p.Start))
	}
	for start := r.NotBefore; start+r.DurationS <= r.NotAfter; start++ {
		one := &ledger.Request{NotBefore: start, NotAfter: start + r.DurationS, DurationS: r.DurationS, EnergyJ: r.EnergyJ}
		alone, held := l.Place(one, nil), holds(free, r, start, w.charter.Satellites[0].SlewS)
		fits := alone.Reason == msg.Reason_NO_REASON
		borrows := slices.ContainsFunc(shortfalls, func(d ledger.Demand) bool { return d.Range.Start <= start && one.NotAfter <= d.Range.End })
		passed = passed || held && !fits && start >= max(l.Earliest(0), l.LaneEnd(0)) && (!granted || start < p.Start)
		wrong := ""
		switch {
		case fits && !held || alone.Short() && held:
			wrong = "is misjudged by itself"
		case granted && start == p.Start && !fits:
			wrong = "is granted, and does not fit"
		case granted:
		case fits:
			wrong = "fits, and was not found"
		case borrows && len(alone.Shortfalls(one)) == 0:
			wrong = "is borrowed for in vain"
		case !borrows && len(alone.Shortfalls(one)) > 0 && ledger.HasRoomForALoan(l.Ledger, r, start):
			wrong = "lacks only a loan, and is not borrowed for"
		}
		if wrong != "" {
			t.Fatalf("%v is placed as %+v. Its window at %s %s: %+v", r, p, w.clock(start), wrong, alone)
		}
	}
	return fmt.Sprintf("granted: %v, borrows: %v, passed free quota: %v", granted, len(shortfalls) > 0, passed)
}

func TestTheSearchFindsWhateverABruteForceDoes(t *testing.T) {
	for _, slewS := range []int64{0, 3} {
		t.Run(fmt.Sprint("slew of ", slewS), func(t *testing.T) { searchAgainstBruteForce(t, slewS) })
	}
}

func searchAgainstBruteForce(t *testing.T, slewS int64) {
	kinds := map[string]int{}
	for seed := range *searchSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newCluttered(t, seed, slewS)
			for range 60 {
				kinds[w.compareWithBruteForce(t, w.request())]++
			}
			w.compareTwins()
		})
	}
	if t.Log(kinds); len(kinds) < 6 && !t.Failed() {
		t.Error("some kinds of case never came up")
	}
}

// A refusal during a silence is held against what the same ledger says once the silence is over.
func TestARefusalIsFinalOnlyIfNoAnswerWouldHaveHelped(t *testing.T) {
	final, helped := 0, 0
	for seed := range *searchSeeds {
		w := newCluttered(t, seed, 0)
		l := w.nations[0]
		for range 60 {
			r := w.request()
			silent := slices.DeleteFunc([]int32{0, 1, 2}, func(int32) bool { return w.random.IntN(3) == 0 })
			w.silence(0, silent...)
			told, borrowed := l.Explain(r, nil, nil), l.Place(r, nil).Shortfalls(r)
			w.silence(0)
			back := l.Place(r, nil)
			switch {
			case told.Reason == msg.Reason_NO_REASON:
			case slices.ContainsFunc(told.Missing.GetStations(), func(s int32) bool { return !slices.Contains(silent, s) }):
				t.Fatalf("seed %d: %v names %v, though only %v are silent", seed, r, told.Missing, silent)
			case told.Missing != nil:
				if back.Reason == msg.Reason_NO_REASON {
					helped++
				}
			case back.Reason == msg.Reason_NO_REASON || len(borrowed) == 0 && len(back.Shortfalls(r)) > 0:
				t.Fatalf("seed %d: %v is refused for good as %v, and once %v are back it is %+v", seed, r, told.Reason, silent, back)
			default:
				final++
			}
		}
	}
	if final == 0 || helped == 0 {
		t.Errorf("%d refusals were final, and %d orders were helped", final, helped)
	}
}
