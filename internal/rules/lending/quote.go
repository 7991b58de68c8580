package lending

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/sovereign"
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
	claimed  escrow.Runs // by the mirror, when it came; see Beside
	floor    *floor      // nil unless it keeps some of those seconds
	later    bool
	refused  bool // it would lend none of the slot, whatever it held
	lastDeed uint64
	credits  int
	// Unwitnessed says that the lender's deeds there get no quorum.
	Unwitnessed bool
	// AwaitsOurs says that the deed with no quorum is not the lender's, but one of the nation's to the lender.
	AwaitsOurs bool
	asGiven    *Quote // if this one has promised quota added
}

// Quotes has the quotes that a Market believes.
type Quotes map[Source]*Quote

// mostLengths bounds the lengths of order that a lender may give counts for.
const mostLengths = 64

// NewQuote reads a lender's word on an hour, which may be hostile or nil.
func NewQuote(s *msg.Spare, hour int64) *Quote {
	q := &Quote{later: s.GetLater() || s.GetUnwitnessed(), lastDeed: s.GetLastDeed(), credits: int(s.GetCredits())}
	q.Unwitnessed = s.GetUnwitnessed()
	if s == nil || s.Refused {
		q.refused, q.credits = true, math.MaxInt
	}
	q.spare.Time = runsOf(s.GetTime(), hour)
	q.spare.Budget = escrow.NotNegative(charter.Budget{EnergyJ: s.GetEnergyJ(), StorageMB: s.GetStorageMb()})
	if f := s.GetFloor(); f != nil {
		q.floor = &floor{Headroom: &sovereign.Headroom{
			Kept: runsOf(f.Kept, hour), ShortestS: min(max(f.ShortestS, 1), escrow.HourS), Windows: f.Windows[:min(len(f.Windows), mostLengths)],
		}}
	}
	return q
}

// Beside notes what the mirror shows claimed as a quote comes. If the mirror later shows that such a second is free, its order has
// been cancelled, and the mirror is the newer of the two. Otherwise only a survey would find that second, a round trip before its loan.
func (v View) Beside(from Source, q *Quote) *Quote {
	if !q.refused && !q.later && v.mirrors(from.Lender) {
		q.claimed = v.Mirror.Claimed(from.Lender, from.Satellite, from.Hour)
	}
	return q
}

// Promising returns the quote as its lender gave it, plus what that has debited for the nation and has yet to come.
func (q *Quote) Promising(promised escrow.Bundle) *Quote {
	if q = cmp.Or(q.asGiven, q); promised.Empty() {
		return q
	}
	more := *q
	more.asGiven, more.spare = q, escrow.Bundle{Time: union(q.spare.Time, promised.Time), Budget: escrow.Plus(q.spare.Budget, promised.Budget)}
	if q.floor != nil {
		headroom := *q.floor.Headroom
		headroom.Kept = headroom.Kept.Minus(promised.Time)
		more.floor = &floor{Headroom: &headroom}
	}
	return &more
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
	case q.refused && v.Partners[from.Lender].Unread: // it names no deed, and may yet have made us a gift
		return Early
	case q.lastDeed == 0 || slices.ContainsFunc(v.Ledger.Book().Newest(from.Slot), func(id escrow.DeedID) bool {
		return id.Giver == from.Lender && id.Number >= q.lastDeed
	}):
		return Firm
	}
	return Early
}

// WithStalls returns a quote as unwitnessed if its lender awaits a deed of the nation's that has stalled.
// No refusal may rest on that quote, and to ask again would bring no other.
func (v View) WithStalls(from Source, q *Quote) *Quote {
	l := v.Ledger
	if q.Unwitnessed || !l.Stalled(from.Slot) || q.credits >= v.deedsTo(from) ||
		!slices.ContainsFunc(l.Book().Deeds(from.Satellite, from.Hour), func(d *escrow.Deed) bool { return d.Receiver == from.Lender && d.Pending() }) {
		return q
	}
	stalled := *q
	stalled.Unwitnessed, stalled.AwaitsOurs = true, true
	return &stalled
}

// blocked reports whether a lender refuses a whole slot although its terms allow a loan, and the nation knows of a cause.
// Either the lender is out of deeds there, or it has had an earlier mandate, which may have left the hour uncleared.
func (v View) blocked(from Source, q *Quote) bool {
	if !q.refused || !v.mirrors(from.Lender) {
		return false
	}
	mandate, _ := v.Ledger.Mandates().Current(from.Lender, from.Satellite)
	if mandate > escrow.FirstMandate {
		return true
	}
	deeds, bytes := 0, 0
	for _, d := range v.Ledger.Book().Deeds(from.Satellite, from.Hour) {
		if d.ID.Giver == from.Lender {
			deeds, bytes = deeds+1, bytes+d.Signed.WireBytes()
		}
	}
	return deeds >= escrow.MaxDeeds || bytes > escrow.MaxDeedBytes/2 // the size of the deed that didn't fit is not known
}

// deedsTo counts the deeds of a slot that have credited a nation, or soon may. One that has stalled can still go at any moment.
func (v View) deedsTo(to Source) (count int) {
	l := v.Ledger
	for _, d := range l.Book().Deeds(to.Satellite, to.Hour) {
		if d.Receiver == to.Lender && d.Standing == escrow.Honoured && (!d.Pending() || d.ID.Number < l.FirstUnsignable(to.Slot)) {
			count++
		}
	}
	return count
}

// A floor is a lender's headroom, with a cache of the windows that it rules out.
type floor struct {
	*sovereign.Headroom
	barred map[int64]escrow.Runs // starts, by the windows' length
}

// firstAllowed returns the first of some starts at which a window of some length would not take too much of the lender's seconds, or else their end.
// It judges no start beyond that, since each takes a microsecond and an hour has thousands.
func (f *floor) firstAllowed(seconds escrow.Runs, starts escrow.Run, slewS, durationS int64) int64 {
	first, barred := starts.End, f.barred[durationS]
	for untried := range barred.Gaps(starts) {
		for start := untried.Start; start < min(untried.End, first); start++ {
			if claim := (escrow.Run{Start: start - slewS, End: start + durationS}); len(f.Kept.Meeting(claim)) == 0 || f.Allows(seconds.Within(claim)) {
				first = start
			}
		}
	}
	if first > starts.Start {
		if barred.Add(escrow.Run{Start: starts.Start, End: first}); f.barred == nil {
			f.barred = map[int64]escrow.Runs{}
		}
		f.barred[durationS] = barred
	}
	return first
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
	if half := len(sets) / 2; half > 1 {
		return union(sets[:half]...).Plus(union(sets[half:]...))
	}
	for _, set := range sets {
		if len(set) > 0 {
			all = all.Plus(set)
		}
	}
	return all
}
