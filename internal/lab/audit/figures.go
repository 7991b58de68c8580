package audit

import (
	"iter"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// Forever stands for the wait of an order that was never answered, since JSON
// has no infinity. It is a billion milliseconds.
const Forever = 1e9 * time.Millisecond

// A Class is a kind of answer.
type Class int

// The classes.
const (
	Own Class = iota
	Borrowed
	Refused
	Queued
)

// A Fate is what became of one order.
type Fate struct {
	Nation    int
	ID        string
	Request   *record.Request
	Due, Wait time.Duration
	Scored    bool
	// Class is that of its first answer. An order that never got one is put
	// with what it turned out to be, or with Own if it was never saved.
	Class     Class
	Grant     record.Grant
	Served    bool  // it ran, or is granted and was still ahead at the end
	Withdrawn bool  // it was cancelled or revoked
	Needless  bool  // it was turned down though quota was free; see the type of that name
	Lenders   []int // that its grant waited for

	held   bool
	story  *story
	answer *record.Exchange // the first; nil if there was none
}

// Held reports whether its grant was wholly on quota that its nation held when it was sent.
func (f *Fate) Held() bool { return f.held }

// Waits sums up some waits, in milliseconds of wall time.
type Waits struct {
	N    int     `json:"n"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// SumUp sorts waits and takes their percentiles, by nearest rank.
func SumUp(waits []time.Duration) Waits {
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	at := func(perMille int) float64 {
		return math.Round(float64(waits[(len(waits)*perMille+999)/1000-1])/1e3) / 1e3
	}
	return Waits{N: len(waits), P50: at(500), P99: at(990), P999: at(999), Max: at(1000)}
}

// ClassWaits has the waits of each class. Queued is no firm answer, so it has
// no part in WorstP99 and Max.
type ClassWaits struct {
	Own      Waits   `json:"own"`
	Borrowed Waits   `json:"borrowed"`
	Refused  Waits   `json:"refused"`
	Queued   Waits   `json:"queued"`
	WorstP99 float64 `json:"worst_p99"`
	Max      float64 `json:"max"`
}

// Figures are those of a drill's report that need only the record. Unless they
// say otherwise, they are about scored orders.
type Figures struct {
	Orders        int `json:"orders"`
	Granted       int `json:"granted"`
	Unanswered    int `json:"unanswered"`
	AllOrders     int `json:"all_orders"`
	AllUnanswered int `json:"all_unanswered"`
	// Booked counts the grants of the workload's history, which no other figure of orders includes.
	Booked int `json:"booked,omitempty"`

	WaitMs ClassWaits `json:"wait_ms"`
	// BorrowedInRoundTrip is the part of borrowed grants that took less than one.
	BorrowedInRoundTrip float64 `json:"borrowed_in_round_trip"`

	// Waited is the part of orders that took a round trip or more.
	Waited float64 `json:"waited"`
	Local
	Needless

	Ran      float64        `json:"ran"`      // the part of the grants that were due
	Refusals map[string]int `json:"refusals"` // by reason
	Expiries map[string]int `json:"expiries"` // by reason

	Asks          uint64 `json:"asks"` // while scored orders were due
	Deeds         int    `json:"deeds"`
	Cutoffs       int    `json:"cutoffs"`
	MissedCutoffs int    `json:"missed_cutoffs"`
	// MissedExamples tells the story of one order for each of the first few.
	MissedExamples []string `json:"missed_examples,omitempty"`

	// SentLateMs is how long after it was due the load generator got round to each order.
	SentLateMs Waits `json:"sent_late_ms"`
	// HeldBackMs is about the orders, scored or not, that waited in the drill because
	// too many calls were unanswered. Their waits include that, but the Accord was
	// spared their load, so with any of these the run was not an open loop.
	HeldBackMs Waits `json:"held_back_ms"`

	CatchUp
	Recoveries
	PeakReplicaMiB float64 `json:"peak_replica_mib"`
	Cores          float64 `json:"cores"`
}

func (e *evidence) fates() []Fate {
	borrowed := e.borrowed()
	fates := make([]Fate, 0, len(e.stories))
	for _, s := range e.stories {
		if s.request == nil || s.due < 0 {
			continue
		}
		fate := Fate{
			Nation: s.nation, ID: s.id, Request: s.request, Due: s.due, Wait: Forever, story: s,
			Scored: e.Run.ScoreFrom <= s.due && s.due <= e.Run.ScoreTo, Withdrawn: e.withdrawn(s),
		}
		answer := s.last
		for _, x := range s.exchanges {
			if x.Verb == record.Submit && (x.Order != nil || x.Rejected() && x.Due == s.due) {
				answer, fate.answer, fate.Wait = x.Order, x, x.Answered-s.due
				break
			}
		}
		switch {
		case answer == nil && fate.Wait == Forever:
		case answer == nil || answer.State == record.Refused:
			fate.Class = Refused
		case !answer.Granted():
			fate.Class = Queued
		case borrowed[s]:
			fate.Class = Borrowed
		}
		if s.granted() {
			fate.Grant = s.last.Grant
			ahead := e.Run.Wall(s.last.Start) >= e.Run.Ended && !s.last.State.Ended() && s.endingOnBoard() == nil && s.final != nil
			fate.Served = s.ran != nil || s.last.State == record.Executed || ahead && !fate.Withdrawn
		}
		fates = append(fates, fate)
	}
	return fates
}

// borrowed finds the grants that a charter share alone could not have covered.
func (e *evidence) borrowed() map[*story]bool {
	borrowed := map[*story]bool{}
	for _, grants := range e.grants {
		for key, charged := range byLiveHour(grants) {
			for _, s := range charged {
				for block := range e.Charter.Deal(s.last.Satellite, e.claimed(s.last.Grant).start, s.last.End()) {
					if block.Nation != s.nation {
						borrowed[s] = true
					}
				}
			}
			for nation, own := range e.byNation(charged) {
				share := e.Charter.DealtBudget(key.satellite, nation, key.hour)
				for s, used := range claiming(own) {
					if exceeds(usedBy(s, used), share) {
						borrowed[s] = true
					}
				}
			}
		}
	}
	return borrowed
}

// byLiveHour is byHour, without the hours that have only grants of the history. No figure is about those.
func byLiveHour(grants []*story) iter.Seq2[satelliteHour, []*story] {
	return func(yield func(satelliteHour, []*story) bool) {
		for key, charged := range byHour(grants) {
			if slices.ContainsFunc(charged, func(s *story) bool { return s.due >= 0 }) && !yield(key, charged) {
				return
			}
		}
	}
}

// usedBy leaves out a resource of which an order uses none, since it takes nobody past a limit on that.
func usedBy(s *story, used charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: used.EnergyJ * min(1, s.last.EnergyJ), StorageMB: used.StorageMB * min(1, s.last.StorageMB)}
}

func (e *evidence) measure(fates []Fate) Figures {
	f := Figures{
		AllOrders: len(fates), Refusals: map[string]int{}, Expiries: map[string]int{},
		Deeds: len(e.deeds), CatchUp: e.catchUp(fates), PeakReplicaMiB: e.Run.PeakReplicaMiB, Cores: e.Run.Cores,
	}
	var waits [Queued + 1][]time.Duration
	var late, heldBack []time.Duration
	var quick, waited, due, ran int
	for _, fate := range fates {
		f.AllUnanswered += count(fate.Wait == Forever)
		if fate.story.heldBack > 0 {
			heldBack = append(heldBack, fate.story.heldBack)
		}
		if !fate.Scored {
			continue
		}
		s := fate.story
		f.Orders++
		late = append(late, s.late)
		f.Granted += count(s.granted())
		f.Unanswered += count(fate.Wait == Forever)
		waits[fate.Class] = append(waits[fate.Class], fate.Wait)
		quick += count(fate.Class == Borrowed && fate.Wait < e.Run.RoundTrip)
		waited += count(fate.Wait >= e.Run.RoundTrip)
		if e.wasDue(s) {
			due++
			ran += count(fate.Served)
		}
		switch {
		case s.last == nil && fate.Class == Refused:
			f.Refusals["invalid"]++
		case s.last == nil:
		case s.last.State == record.Refused:
			f.Refusals[s.last.Reason]++
		case s.last.State == record.Expired:
			f.Expiries[s.last.Reason]++
		}
	}
	w := ClassWaits{Own: SumUp(waits[Own]), Borrowed: SumUp(waits[Borrowed]), Refused: SumUp(waits[Refused]), Queued: SumUp(waits[Queued])}
	w.WorstP99, w.Max = max(w.Own.P99, w.Borrowed.P99, w.Refused.P99), max(w.Own.Max, w.Borrowed.Max, w.Refused.Max)
	f.WaitMs, f.BorrowedInRoundTrip, f.Ran = w, part(quick, w.Borrowed.N), part(ran, due)
	h := e.newHoldings()
	f.Waited, f.Local, f.Needless = float64(waited)/float64(max(1, f.Orders)), h.local(fates), h.needless(fates)
	f.Recoveries = e.recoveries(fates)
	for _, s := range e.stories {
		f.Booked += count(s.due < 0 && s.granted())
	}
	for at, asks := range Asks(e.Pulses) {
		if e.Run.ScoreFrom <= at && at <= e.Run.ScoreTo+time.Second/2 { // a pulse tells of the time before it
			f.Asks += asks
		}
	}
	f.SentLateMs, f.HeldBackMs = SumUp(late), SumUp(heldBack)
	f.Cutoffs, f.MissedCutoffs, f.MissedExamples = e.cutoffs()
	return f
}

// Asks yields how many asks each pulse is the first to tell of, and when.
// The pulses of one replica must be in the order in which they were taken.
func Asks(pulses []record.Pulse) iter.Seq2[time.Duration, uint64] {
	return func(yield func(time.Duration, uint64) bool) {
		counted := map[[2]int]uint64{}
		for _, p := range pulses {
			before := counted[[2]int{p.Nation, p.Replica}]
			if p.Asks < before { // the process has restarted
				before = 0
			}
			counted[[2]int{p.Nation, p.Replica}] = p.Asks
			if p.Asks > before && !yield(p.Answered, p.Asks-before) {
				return
			}
		}
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// part is 1 of nothing: nothing was missed.
func part(some, all int) float64 {
	if all == 0 {
		return 1
	}
	return float64(some) / float64(all)
}
