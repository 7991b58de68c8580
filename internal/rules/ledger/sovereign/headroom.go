package sovereign

import (
	"errors"
	"sort"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// ErrFloor means that a loan would take the nation below its floor.
var ErrFloor = errors.New("the nation would keep too little of that hour")

// HeadroomOf returns a lender's headroom in one slot, given the room of the slot's group.
func HeadroomOf(model *charter.Satellite, held Holding, room []int64) *Headroom {
	kept, here := held.Kept, make([]int64, len(room))
	addFitting(here, 1, model, kept)
	h := &Headroom{Kept: kept.Time, ShortestS: model.SlewS + typical[model.Kind].shortestS, Budget: model.Budget, Room: room}
	keepS := int64(0)
	for i := range here {
		// This slot must keep room for the orders that the rest of the group has none for.
		lengthS, needed := h.ShortestS+int64(i), max(0, here[i]-max(0, room[i]))
		h.Windows, keepS = append(h.Windows, windowsIn(kept.Time, lengthS)-needed), max(keepS, needed*(lengthS-model.SlewS))
	}
	if keepS > 0 {
		h.Budget = escrow.Plus(held.Besides, escrow.Excess(kept.Budget, escrow.Scale(typical[model.Kind].perS, keepS, 1)))
	}
	return h
}

// A Headroom says exactly which loans of one slot leave a lender its floor. It is the error of a loan
// that would not. The lender passes it on, so that the borrower can work out what to ask for instead.
type Headroom struct {
	Budget charter.Budget // the most that may go
	Kept   escrow.Runs    // the seconds that count towards the floor
	// Windows has, for each length from ShortestS up, how many fewer claims of that length Kept may come to hold.
	Windows   []int64
	ShortestS int64
	// Room has, for each such length, by how many orders the whole group is above the floor.
	Room []int64
}

func (h *Headroom) Error() string { return ErrFloor.Error() }
func (h *Headroom) Unwrap() error { return ErrFloor }

// Allows reports whether some seconds may go.
func (h *Headroom) Allows(time escrow.Runs) bool {
	before, after := h.cutBy(time)
	for i, spare := range h.Windows {
		if lengthS := h.ShortestS + int64(i); windowsIn(before, lengthS)-windowsIn(after, lengthS) > spare {
			return false
		}
	}
	return true
}

// Without returns the headroom that is left once some seconds have gone.
func (h *Headroom) Without(time escrow.Runs) *Headroom {
	before, after := h.cutBy(time)
	left := &Headroom{Budget: h.Budget, Kept: h.Kept.Minus(time), ShortestS: h.ShortestS}
	for i, spare := range h.Windows {
		lengthS := h.ShortestS + int64(i)
		left.Windows = append(left.Windows, spare-windowsIn(before, lengthS)+windowsIn(after, lengthS))
	}
	return left
}

// cutBy returns the kept runs from the first that some seconds touch to the last, with those seconds and without.
func (h *Headroom) cutBy(time escrow.Runs) (before, after escrow.Runs) {
	if len(time) == 0 {
		return nil, nil
	}
	before = h.Kept[sort.Search(len(h.Kept), func(i int) bool { return h.Kept[i].End > time[0].Start }):]
	before = before[:sort.Search(len(before), func(i int) bool { return before[i].Start >= time[len(time)-1].End })]
	return before, before.Minus(time)
}

func windowsIn(runs escrow.Runs, lengthS int64) (windows int64) {
	for _, run := range runs {
		windows += run.Len() / lengthS
	}
	return windows
}
