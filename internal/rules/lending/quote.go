package lending

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Source is one slot of one lender.
type Source struct {
	Lender int
	escrow.Slot
}

// Compare orders sources by slot and then lender.
func (s Source) Compare(other Source) int {
	return cmp.Or(s.Slot.Compare(other.Slot), s.Lender-other.Lender)
}

// A Quote is what a lender has said that it can spare of a slot. It is newer than the mirror, and also
// shows what the mirror can't: the lender's floor, and what it keeps for its own waiting orders.
// By lying in one, a lender can only have itself passed over, or asked in vain.
type Quote struct {
	spare    escrow.Bundle
	floor    *floor // nil unless it keeps some of those seconds
	later    bool
	lastDeed uint64
	credits  int
}

// Quotes has the quotes that a Market believes.
type Quotes map[Source]*Quote

// NewQuote reads a lender's word on an hour, which may be hostile or nil.
func NewQuote(s *msg.Spare, hour int64) *Quote {
	const mostLengths = 64
	q := &Quote{later: s.GetLater() || s.GetUnwitnessed(), lastDeed: s.GetLastDeed(), credits: int(s.GetCredits())}
	if s == nil || s.Refused {
		q.credits = math.MaxInt
	}
	q.spare.Time = runsOf(s.GetTime(), hour)
	q.spare.Budget = escrow.NotNegative(charter.Budget{EnergyJ: s.GetEnergyJ(), StorageMB: s.GetStorageMb()})
	if f := s.GetFloor(); f != nil {
		q.floor = &floor{Headroom: &ledger.Headroom{
			Kept: runsOf(f.Kept, hour), ShortestS: min(max(f.ShortestS, 1), escrow.HourS), Windows: f.Windows[:min(len(f.Windows), mostLengths)],
		}}
	}
	return q
}

// A Standing says whether a refusal may rest on a quote.
type Standing int

const (
	// Firm means that it may: lender and borrower have seen the same deeds.
	Firm Standing = iota
	// Early means that a deed which the lender had made has yet to reach our ledger. Only that will show who has the quota now.
	Early
	// Provisional means that the lender must be asked again: it said so, or quota was on its way to it.
	Provisional
)

// Standing judges a quote by what the ledger knows now.
func (v View) Standing(from Source, q *Quote) Standing {
	switch {
	case q.later || q.credits < v.deedsTo(from):
		return Provisional
	case q.lastDeed == 0 || slices.ContainsFunc(v.Ledger.Book().Newest(from.Slot), func(id escrow.DeedID) bool {
		return id.Giver == from.Lender && id.Number >= q.lastDeed
	}):
		return Firm
	}
	return Early
}

// deedsTo counts the deeds of a slot that have credited a nation, or soon will.
func (v View) deedsTo(to Source) (count int) {
	l := v.Ledger
	for _, d := range l.Book().Deeds(to.Satellite, to.Hour) {
		if d.Receiver == to.Lender && d.Standing == escrow.Honoured && (!d.Pending() || d.ID.Number <= v.LastGiven(to.Slot)) {
			count++
		}
	}
	return count
}

// A floor is a lender's headroom, with a cache of the windows that it rules out.
type floor struct {
	*ledger.Headroom
	barred map[int64]escrow.Runs // starts, by the windows' length
}

// barredStarts returns where a window of some length can't start, since it would take too much of the lender's seconds.
func (f *floor) barredStarts(seconds escrow.Runs, durationS int64) escrow.Runs {
	barred, known := f.barred[durationS]
	if known {
		return barred
	}
	start := int64(0)
	for _, run := range seconds.Intersect(f.Kept) {
		for start = max(start, run.Start-durationS+1); start < run.End; start++ {
			if !f.Allows(seconds.Within(escrow.Run{Start: start, End: start + durationS})) {
				barred.Add(escrow.Run{Start: start, End: start + 1})
			}
		}
	}
	if f.barred == nil {
		f.barred = map[int64]escrow.Runs{}
	}
	f.barred[durationS] = barred
	return barred
}

// runsOf reads spans that may be hostile.
func runsOf(spans []*msg.Span, hour int64) (runs escrow.Runs) {
	for _, span := range spans[:min(len(spans), escrow.HourS)] {
		runs.Add(escrow.Run{Start: span.GetStart(), End: span.GetEnd()}.Clip(escrow.Hour(hour)))
	}
	return runs
}

func spans(runs escrow.Runs) (spans []*msg.Span) {
	for _, run := range runs {
		spans = append(spans, &msg.Span{Start: run.Start, End: run.End})
	}
	return spans
}

// union returns the seconds that are in any of some sets.
func union(sets ...escrow.Runs) (all escrow.Runs) {
	runs := slices.Concat(sets...)
	slices.SortFunc(runs, func(a, b escrow.Run) int { return cmp.Compare(a.Start, b.Start) })
	for _, run := range runs {
		all.Add(run)
	}
	return all
}
