package lending

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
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
				smallest := v.worthGiving(n.smallest)
				add(&msg.Want{EnergyJ: budget.EnergyJ, StorageMb: budget.StorageMB, SmallestJ: smallest.EnergyJ, SmallestMb: smallest.StorageMB})
			}
			if missed := v.Declined.missed[from]; len(missed) > 0 {
				add(&msg.Want{Time: spans(missed)})
			} else if n.durationS > 0 {
				if time := v.spareTime(lender, slot).Intersect(r.usable(slot, n)).First(n.durationS); len(time) > 0 {
					add(&msg.Want{Time: spans(time)})
				}
			}
		}
	}
	return asks
}

// usable returns the runs of a slot that could hold a window, or its part in that hour. A floor may spare scraps, and no window.
func (r *Round) usable(slot escrow.Slot, n need) escrow.Runs {
	hour := escrow.Hour(slot.Hour)
	return slices.DeleteFunc(r.anyones(slot).Within(n.within), func(run escrow.Run) bool {
		return run.Len() < n.durationS && run.Start > hour.Start && run.End < hour.End
	})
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
	within    escrow.Run // spans all their ranges, since an answer says nothing of the seconds before those that were tried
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
			if n.budget = escrow.Most(n.budget, lacking); !hasTime {
				if n.durationS == 0 {
					n.durationS, n.within = d.DurationS, d.Range
				}
				n.durationS = min(n.durationS, d.DurationS)
				n.within = escrow.Run{Start: min(n.within.Start, d.Range.Start), End: max(n.within.End, d.Range.End)}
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
		if trials = append(trials, gift); len(gift.Time) > 0 {
			// If those seconds can't be spared, some later ones may be.
			slot := escrow.Slot{Satellite: int(gift.Satellite), Hour: gift.Hour}
			later := escrow.Runs{{Start: gift.Time[0].Start, End: escrow.Hour(slot.Hour).End}}
			rest := give(borrower, slot, escrow.Bundle{Time: later})
			rest.InPart, rest.Trial = true, true
			trials = append(trials, rest)
		}
	}
	return trials
}

// Limits returns the answer to a survey: the budgets that the floor cuts, as cut, and the seconds that it cuts, with
// those that it allows of the rest of their hour as their margin.
func Limits(trials []*ledger.Give, results []ledger.Result) (limits []*msg.Want) {
	for i := 0; i < len(results); i++ {
		trial, result := trials[i], results[i]
		limit := &msg.Want{Satellite: trial.Satellite, Hour: trial.Hour}
		cut := errors.Is(result.Err, ledger.ErrFloor)
		if len(trial.Time) > 0 {
			allowed := addSeconds(nil, result.Deed)
			cut = cut || result.Deed != nil && runsOf(trial.Time, trial.Hour).Len() > allowed.Len()
			if i++; i < len(results) { // the trial of the rest of the hour
				allowed = addSeconds(allowed, results[i].Deed)
			}
			limit.Time, limit.Margin = trial.Time, spans(allowed)
		} else if d := result.Deed; d != nil {
			limit.EnergyJ, limit.StorageMb = d.Budget.EnergyJ, d.Budget.StorageMB
			cut = d.Budget != charter.Budget{EnergyJ: trial.EnergyJ, StorageMB: trial.StorageMb}
		}
		if cut {
			limits = append(limits, limit)
		}
	}
	return limits
}

func addSeconds(runs escrow.Runs, d *escrow.Deed) escrow.Runs {
	if d != nil {
		for _, tenure := range d.Time {
			runs.Add(tenure.Run)
		}
	}
	return runs
}

// runsOf reads spans that may be hostile.
func runsOf(spans []*msg.Span, hour int64) (runs escrow.Runs) {
	for _, span := range spans[:min(len(spans), escrow.HourS)] {
		runs.Add(escrow.Run{Start: span.GetStart(), End: span.GetEnd()}.Clip(escrow.Hour(hour)))
	}
	return runs
}

// Limit notes a lender's answer to a survey. By lying, it can only have itself passed over.
func (d *Declined) Limit(lender int, limits []*msg.Want) {
	for _, limit := range limits[:min(len(limits), surveyWants)] {
		from := source{lender, slotOf(limit)}
		w := d.withheld[from]
		if len(limit.GetTime()) > 0 {
			// Earlier seconds were not tried this time.
			rest := runsOf([]*msg.Span{{Start: limit.Time[0].GetStart(), End: escrow.Hour(limit.Hour).End}}, limit.Hour)
			w.floor = w.floor.Minus(rest)
			for _, run := range rest.Minus(runsOf(limit.Margin, limit.Hour)) {
				w.floor.Add(run)
			}
		} else {
			w.most = new(escrow.NotNegative(charter.Budget{EnergyJ: limit.GetEnergyJ(), StorageMB: limit.GetStorageMb()}))
		}
		d.withheld[from] = w
	}
}
