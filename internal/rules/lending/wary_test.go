package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// Nation 1 has all of its share, and has said that it is at its floor. Nation 2 has only its cushion.
func TestACushionIsAskedForBeforeWhatAFloorProbablyKeeps(t *testing.T) {
	a := newAccordOf(t, 3)
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	a.Submit(2, a.Request(1, a.FreeJ(2)-1000))
	a.Nations[0].Memory.NoteFloor(a.Now, lending.Source{Lender: 1, Slot: a.Slot}, &msg.Spare{FloorRoom: make([]int64, 7)})
	if asks := a.asksFor(0, a.Request(5, 1000)); len(asks) != 1 || asks[2] == nil {
		t.Errorf("it asks %v", asks)
	}
	if asks := a.asksFor(0, a.Request(5, 20_000)); asks[1] == nil {
		t.Errorf("for more than the cushion, it asks %v", asks)
	}
}
