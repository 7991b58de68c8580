package mirror_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// A giver publishes nation 1's deeds, and remembers their bodies.
type giver struct {
	*rig
	number uint64
	last   map[escrow.Slot]uint64
	bodies map[escrow.Slot][][]byte
}

func newGiver() *giver {
	return &giver{rig: newRig(), last: map[escrow.Slot]uint64{}, bodies: map[escrow.Slot][][]byte{}}
}

func (g *giver) give(t rapid.TB, slot escrow.Slot, spans int) {
	g.number++
	d := &msg.Deed{
		Id: &msg.DeedID{Giver: 1, Number: g.number}, After: &msg.DeedID{Giver: 1, Number: g.last[slot]},
		Receiver: 2, Satellite: int32(slot.Satellite), Hour: slot.Hour,
	}
	for range spans {
		d.Time = append(d.Time, &msg.Seconds{OffsetS: 3000, LengthS: 200, Epoch: 1})
	}
	body := msg.Encode(d)
	g.last[slot], g.bodies[slot] = g.number, append(g.bodies[slot], body)
	logOf(1).AppendDeeds(g.owners, []*msg.Signed{{Body: body, Signature: make([]byte, 64)}})
	if err := g.catchUp(1); err != nil {
		t.Fatal(err)
	}
}

// check reads a slot's deeds one further each time. It returns how many came from the store, which alone has signatures.
func (g *giver) check(t rapid.TB, slot escrow.Slot) (stored int) {
	all := g.DeedsIn(slot, make([]uint64, 3))
	if !slices.EqualFunc(all, g.bodies[slot], func(d mirror.Deed, body []byte) bool { return bytes.Equal(d.Signed.Body, body) }) {
		t.Fatalf("%v has %d deeds, which are not the %d given", slot, len(all), len(g.bodies[slot]))
	}
	for i, d := range all {
		rest := g.DeedsIn(slot, []uint64{0, d.Number, 0})
		if !slices.EqualFunc(rest, all[i+1:], func(a, b mirror.Deed) bool { return a.Number == b.Number && bytes.Equal(a.Signed.Body, b.Signed.Body) }) {
			t.Fatalf("%v has %d deeds after number %d, which are not the last %d", slot, len(rest), d.Number, len(all)-i-1)
		}
		if len(d.Signed.Signature) > 0 {
			stored++
		}
	}
	return stored
}

func TestASlotsDeedsAreTheSameFromMemoryAndAfterARestart(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		g, restarted := newGiver(), false
		for range rapid.IntRange(1, 12).Draw(t, "deeds") {
			slot := escrow.Slot{Satellite: rapid.IntRange(0, 1).Draw(t, "satellite"), Hour: rapid.Int64Range(1, 2).Draw(t, "hour")}
			g.give(t, slot, rapid.IntRange(0, 20).Draw(t, "spans"))
			if rapid.IntRange(0, 9).Draw(t, "restart") == 9 {
				g.restart()
				restarted = true
			}
			if stored := g.check(t, slot); stored > 0 && !restarted {
				t.Fatalf("%d new deeds were read from the store", stored)
			}
		}
	})
}

func TestAFloodOfDeedsIsLeftInTheStore(t *testing.T) {
	g, stored := newGiver(), 0
	for i := range 60 { // 200 kB each
		g.give(t, escrow.Slot{Hour: int64(i / 4)}, 20_000)
	}
	for slot := range g.bodies {
		stored += g.check(t, slot)
	}
	if stored < 15 || stored > 25 {
		t.Errorf("%d of 60 deeds came from the store, where memory has room for about 40", stored)
	}
}
