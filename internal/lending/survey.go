package lending

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// The mirror doesn't show a lender's floor, and to find it by asking takes a round trip for each hour and lender.
// So a round that keeps falling short sends a survey: it asks all lenders at once what their floors allow of all
// the hours that its orders could use. Nothing is given for that.

const (
	// SurveyAfter is how often a round falls short before it sends a survey.
	SurveyAfter = mostDeclines / 2
	// surveyWants has room for the seconds and the budget of each hour of the usual horizon.
	surveyWants = 160
)

// Survey returns an ask for each lender about the hours that orders could use, and that the view's Declined has not
// had it asked about. Each order is given by its shortfalls.
func (v View) Survey(orders [][]ledger.Demand) map[int]*msg.Ask {
	r, asks := NewRound(v), map[int]*msg.Ask{}
	slots, needs := r.needs(orders)
	for _, slot := range slots {
		for lender := range v.Ledger.Charter().Nations {
			from := source{lender, slot}
			if v.Declined.surveyed[from] || !r.willing(lender, slot) {
				continue
			}
			if v.Declined.surveyed[from] = len(asks[lender].GetWants())+2 <= surveyWants; !v.Declined.surveyed[from] {
				continue
			}
			add := func(want *msg.Want) {
				if want.Satellite, want.Hour = int32(slot.Satellite), slot.Hour; asks[lender] == nil {
					asks[lender] = &msg.Ask{Survey: true}
				}
				asks[lender].Wants = append(asks[lender].Wants, want)
			}
			n := needs[slot]
			if budget := escrow.Least(n.budget, v.lendableBudget(lender, slot)); budget != (charter.Budget{}) {
				add(&msg.Want{EnergyJ: budget.EnergyJ, StorageMb: budget.StorageMB, SmallestJ: n.smallest.EnergyJ, SmallestMb: n.smallest.StorageMB})
			}
			if n.durationS > 0 {
				if time := v.spareTime(lender, slot).Within(n.within).First(n.durationS); len(time) > 0 {
					add(&msg.Want{Time: spans(time)})
				}
			}
		}
	}
	return asks
}

// Hopeless reports whether an order may be refused once its round is over: nobody is left who could lend to it, and
// the surveys had room for it. That is not asked of a round's first order, so that every round settles one at least.
func (v View) Hopeless(shortfalls []ledger.Demand, first bool) bool {
	leftOut := func(d ledger.Demand) bool {
		for hour := d.Range.Start / escrow.HourS; hour*escrow.HourS < d.Range.End; hour++ {
			for lender := range v.Ledger.Charter().Nations {
				if asked, due := v.Declined.surveyed[source{lender, escrow.Slot{Satellite: d.Satellite, Hour: hour}}]; due && !asked {
					return true
				}
			}
		}
		return false
	}
	return !NewRound(v).Add(shortfalls) && (first || !slices.ContainsFunc(shortfalls, leftOut))
}

// A need is the most budget that any order lacks in one slot, and the shortest window.
type need struct {
	budget    charter.Budget
	smallest  charter.Budget // of the orders themselves
	durationS int64
	within    escrow.Run
}

// needs also returns the slots, with the first order's first.
func (r *Round) needs(orders [][]ledger.Demand) (slots []escrow.Slot, needs map[escrow.Slot]need) {
	needs = map[escrow.Slot]need{}
	for _, d := range slices.Concat(orders...) {
		for hour := d.Range.Start / escrow.HourS; hour*escrow.HourS+d.DurationS <= d.Range.End; hour++ {
			slot := escrow.Slot{Satellite: d.Satellite, Hour: hour}
			lacking := escrow.Excess(d.Budget, r.view.freeBudget(r.self, slot))
			hasTime := slices.ContainsFunc(r.own(slot), func(run escrow.Run) bool { return run.Clip(d.Range).Len() >= d.DurationS })
			if hasTime && lacking == (charter.Budget{}) {
				break // its loan has come
			}
			n, known := needs[slot]
			if !known {
				slots = append(slots, slot)
			}
			n.smallest = escrow.Smallest(n.smallest, d.Budget)
			if n.budget = escrow.Most(n.budget, lacking); !hasTime && (n.durationS == 0 || d.DurationS < n.durationS) {
				n.durationS, n.within = d.DurationS, d.Range
			}
			needs[slot] = n
		}
	}
	return slots, needs
}

// Trials returns the gifts for a lender's ledger to try for a partner's survey, which may be hostile.
func (v View) Trials(borrower int, survey *msg.Ask) (trials []*ledger.Give) {
	gifts, _ := v.Answer(borrower, &msg.Ask{Wants: survey.Wants[:min(len(survey.Wants), surveyWants)]})
	for _, gift := range gifts {
		if gift.Least != nil {
			gift = gift.Least
		}
		gift.Trial = true
		trials = append(trials, gift)
	}
	return trials
}

// Limits returns the answer to a survey: the seconds that the floor withholds, and the budgets that it cuts, as cut.
func Limits(trials []*ledger.Give, results []ledger.Result) (limits []*msg.Want) {
	for i, result := range results {
		trial := trials[i]
		limit := &msg.Want{Satellite: trial.Satellite, Hour: trial.Hour}
		switch d := result.Deed; {
		case errors.Is(result.Err, ledger.ErrFloor):
			limit.Time = trial.Time
		case d != nil && d.Budget != charter.Budget{EnergyJ: trial.EnergyJ, StorageMB: trial.StorageMb}:
			limit.EnergyJ, limit.StorageMb = d.Budget.EnergyJ, d.Budget.StorageMB
		default:
			continue
		}
		limits = append(limits, limit)
	}
	return limits
}

// Limit notes a lender's answer to a survey. By lying, it can only have itself passed over.
func (d *Declined) Limit(lender int, limits []*msg.Want) {
	for _, limit := range limits[:min(len(limits), surveyWants)] {
		from := source{lender, slotOf(limit)}
		w := d.withheld[from]
		if len(limit.GetTime()) > 0 {
			// Earlier seconds were not tried, and those that it could not use if it were cut off are no part of its floor.
			hour := escrow.Hour(limit.GetHour())
			w.time.Add(escrow.Run{Start: limit.Time[0].GetStart(), End: hour.End}.Clip(hour))
		} else {
			w.most = new(escrow.NotNegative(charter.Budget{EnergyJ: limit.GetEnergyJ(), StorageMB: limit.GetStorageMb()}))
		}
		d.withheld[from] = w
	}
}
