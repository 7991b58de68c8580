package audit

import (
	"iter"
	"math"
	"net/http"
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
	Served    bool // it ran, or is granted and was still ahead at the end
	Withdrawn bool // it was cancelled or revoked
	Needless  bool // it was turned down though quota was free; see the type of that name

	history *orderHistory
	answer  *record.Exchange // the first; nil if there was none
}

// Waits sums up some waits, in milliseconds of wall time.
type Waits struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// SumUp sorts waits and takes their percentiles, by nearest rank.
func SumUp(waits []time.Duration) Waits {
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	at := func(percent int) float64 {
		return math.Round(float64(waits[(len(waits)*percent+99)/100-1])/1e3) / 1e3
	}
	return Waits{N: len(waits), P50: at(50), P99: at(99), Max: at(100)}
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
	// PooledP99 is WorstP99, but a class of under 500 orders is pooled with the others.
	PooledP99 float64 `json:"pooled_worst_p99"`
}

// Figures are those of a drill's report that need only the record. Unless they
// say otherwise, they are about scored orders.
type Figures struct {
	Orders        int `json:"orders"`
	Granted       int `json:"granted"`
	Unanswered    int `json:"unanswered"`
	AllOrders     int `json:"all_orders"`
	AllUnanswered int `json:"all_unanswered"`

	WaitMs ClassWaits `json:"wait_ms"`
	// BorrowedInRoundTrip is the part of borrowed grants that took less than one.
	BorrowedInRoundTrip float64 `json:"borrowed_in_round_trip"`

	// Waited is the part of orders that took a round trip or more.
	Waited float64 `json:"waited"`
	Local
	Needless

	// LostToCuts counts the due grants that were lost to a cut which could not yet be noticed.
	// Ran holds them against the Accord, and RanButForCuts leaves them out.
	LostToCuts    int     `json:"lost_to_cuts"`
	RanButForCuts float64 `json:"ran_but_for_cuts"`

	// Spoiled counts the due grants that a blackout or a burn stood in the way of, and that did not run.
	// Ran holds them against the Accord too. RanButForSpoiled leaves out both kinds.
	Spoiled          int     `json:"spoiled"`
	RanButForSpoiled float64 `json:"ran_but_for_spoiled"`

	Ran      float64        `json:"ran"`
	Refusals map[string]int `json:"refusals"` // by reason
	Expiries map[string]int `json:"expiries"` // by reason
	// AllExpiries is about the whole run.
	AllExpiries map[string]int `json:"all_expiries"`

	Asks          uint64 `json:"asks"`               // while scored orders were due
	MostAsks      uint64 `json:"most_asks_a_second"` // between any two nations, in the whole run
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
	// TurnedAway counts the 429s of the whole run.
	TurnedAway int    `json:"turned_away"`
	Burst      *Burst `json:"burst,omitempty"`

	CatchUp
	Reunion
	Returns        []Return `json:"returns,omitempty"`
	PeakReplicaMiB float64  `json:"peak_replica_mib"`
	Cores          float64  `json:"cores"`
}

func (e *evidence) fates() []Fate {
	borrowed := e.borrowed()
	fates := make([]Fate, 0, len(e.histories))
	for _, s := range e.histories {
		if s.request == nil {
			continue
		}
		fate := Fate{
			Nation: s.nation, ID: s.id, Request: s.request, Due: s.due, Wait: Forever, history: s,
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
			_, expired := s.expiry() // as no_record, it may have run, but its owner has nothing to show for it
			fate.Served = !expired && (s.ran != nil || s.last.State == record.Executed || ahead && !fate.Withdrawn && !e.spoiled(s))
		}
		fates = append(fates, fate)
	}
	return fates
}

// borrowed finds the grants that a charter share alone could not have covered.
func (e *evidence) borrowed() map[*orderHistory]bool {
	borrowed := map[*orderHistory]bool{}
	for _, grants := range e.grants {
		for _, s := range grants {
			for block := range e.dealAt(s.grantedBy).Deal(s.last.Satellite, e.claimed(s.last.Grant).start, s.last.End()) {
				if block.Nation != s.nation {
					borrowed[s] = true
				}
			}
		}
		for key, charged := range byHour(grants) {
			for nation, own := range e.byNation(charged) {
				for s, used := range claiming(own) {
					if exceeds(usedBy(s, used), e.dealAt(s.grantedBy).Share(key.satellite, nation, key.hour)) {
						borrowed[s] = true
					}
				}
			}
		}
	}
	return borrowed
}

// usedBy leaves out a resource of which an order uses none, since it takes nobody past a limit on that.
func usedBy(s *orderHistory, used charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: used.EnergyJ * min(1, s.last.EnergyJ), StorageMB: used.StorageMB * min(1, s.last.StorageMB)}
}

func (e *evidence) measure(fates []Fate) Figures {
	f := Figures{
		AllOrders: len(fates), Refusals: map[string]int{}, Expiries: map[string]int{}, AllExpiries: map[string]int{},
		Deeds: len(e.deeds), CatchUp: e.catchUp(fates), Returns: e.returns(), PeakReplicaMiB: e.Run.PeakReplicaMiB, Cores: e.Run.Cores,
	}
	var late, heldBack []time.Duration
	var quick, waited, due, ran int
	for _, fate := range fates {
		f.AllUnanswered += count(fate.Wait == Forever)
		if fate.history.heldBack > 0 {
			heldBack = append(heldBack, fate.history.heldBack)
		}
		reason, expired := fate.history.expiry()
		if expired {
			f.AllExpiries[reason]++
		}
		if !fate.Scored {
			continue
		}
		s := fate.history
		f.Orders++
		late = append(late, s.late)
		f.Granted += count(s.granted())
		f.Unanswered += count(fate.Wait == Forever)
		quick += count(fate.Class == Borrowed && fate.Wait < e.Run.RoundTrip)
		waited += count(fate.Wait >= e.Run.RoundTrip)
		if e.wasDue(s) {
			f.LostToCuts += count(!fate.Served && e.lostToCut(s))
			f.Spoiled += count(!fate.Served && e.spoiled(s) && !e.lostToCut(s))
			due++
			ran += count(fate.Served)
		}
		switch {
		case s.last == nil && fate.Class == Refused:
			f.Refusals["invalid"]++
		case s.last == nil:
		case s.last.State == record.Refused:
			f.Refusals[s.last.Reason]++
		case expired:
			f.Expiries[reason]++
		}
	}
	w := classWaits(fates)
	f.Waited, f.RanButForCuts = float64(waited)/float64(max(1, f.Orders)), part(ran, due-f.LostToCuts)
	f.RanButForSpoiled = part(ran, due-f.LostToCuts-f.Spoiled)
	h := e.newHoldings()
	f.Local, f.Needless, f.Burst = h.local(fates), h.needless(fates), h.burst(fates)
	f.Reunion = h.reunion(fates)
	f.WaitMs, f.BorrowedInRoundTrip, f.Ran = w, part(quick, w.Borrowed.N), part(ran, due)
	for at, asks := range Asks(e.Pulses) {
		if e.Run.ScoreFrom <= at && at <= e.Run.ScoreTo+time.Second/2 { // a pulse tells of the time before it
			f.Asks += asks
		}
	}
	for i := range e.Exchanges {
		f.TurnedAway += count(e.Exchanges[i].Status == http.StatusTooManyRequests)
	}
	f.MostAsks = e.mostAsks()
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

// mostAsks is the most that two nations sent each other within a second, as nearly as pulses tell.
func (e *evidence) mostAsks() (most uint64) {
	byPair, counted := map[[2]int][]step[uint64]{}, map[[2]int]*record.Pulse{}
	for nation, pulses := range e.pulses {
		for _, p := range pulses {
			before := counted[[2]int{nation, p.Replica}]
			counted[[2]int{nation, p.Replica}] = p
			for partner, asks := range p.AsksTo {
				if before != nil && before.Asks <= p.Asks && partner < len(before.AsksTo) { // or else it has restarted
					asks -= min(asks, before.AsksTo[partner])
				}
				if pair := [2]int{min(nation, partner), max(nation, partner)}; asks > 0 {
					byPair[pair] = append(byPair[pair], step[uint64]{p.Answered, asks})
				}
			}
		}
	}
	for _, news := range byPair {
		slices.SortFunc(news, byTime)
		oldest, sum := 0, uint64(0)
		for _, n := range news {
			for sum += n.value; news[oldest].from <= n.from-time.Second; oldest++ {
				sum -= news[oldest].value
			}
			most = max(most, sum)
		}
	}
	return most
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// part is some divided by all. It is 1 if all is 0, since nothing was missed.
func part(some, all int) float64 {
	if all == 0 {
		return 1
	}
	return float64(some) / float64(all)
}
