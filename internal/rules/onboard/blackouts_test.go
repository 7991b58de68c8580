package onboard

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// closing is a segment of satellite 0's pilot, with a blackout between two times since the start.
func (g *ground) closing(version uint64, from, to int64) *msg.Signed {
	return g.sign(&msg.Segment{Blackouts: &msg.Closures{Version: version, Closures: []*msg.Closure{{Start: g.start + from, End: g.start + to}}}})
}

// An order runs from 10 s to 110 s, and the satellite hears of a blackout at 50 s.
func TestARunningOrderStopsAsABlackoutBegins(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int64
		lifted   bool
		endsAt   int64
		reason   string
	}{
		"it is still to come":       {80, 2000, false, 80, "cut_short"},
		"it has begun":              {20, 2000, false, 50, "cut_short"},
		"it is over":                {-1000, 50, false, 110, ""},
		"it begins with the end":    {110, 2000, false, 110, ""},
		"it is put off before then": {80, 2000, true, 110, ""},
	} {
		g := newGroundOf(t, 1)
		c, _ := g.checkedOut(t, g.start)
		var ends []Entry
		note := func(out Output) {
			for _, e := range out.Log {
				if e.Event == Finished {
					ends = append(ends, e)
				}
			}
		}
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, LaneNumber: 1, Start: g.start + 10, DurationS: 100}}}))
		runUntil(c, g.start+50, note)
		note(c.Receive(Moment{Now: g.start + 50}, g.closing(1, test.from, test.to)))
		if test.lifted {
			note(c.Receive(Moment{Now: g.start + 60}, g.closing(2, 400, 2000)))
		}
		runUntil(c, g.start+200, note)
		if len(ends) != 1 || ends[0].At != g.start+test.endsAt || ends[0].Reason != test.reason {
			t.Errorf("%s: the order ended as %+v", name, ends)
		}
	}
}

// The pilot closes the satellite and is cut off. The satellite loses its disk, and then hears the two other nations.
// They know of no blackout, so it sees just what it would had there been none, and must run their orders.
func TestABlackoutThatOnlyItsPilotKnowsOfIsLostWithTheDisk(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	c.Receive(Moment{Now: g.start}, g.closing(1, 0, 7200))
	const boot = 1
	c, _ = g.boot(t, boot, g.start, nil)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 2, Boot: boot}))
	for block := range g.charter.Dealt(0, 1, g.start+600, g.start+3600) {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: block.End - 1, DurationS: 1}}}))
		break
	}
	ran := false
	runUntil(c, g.start+1800, func(out Output) { ran = ran || started(out) })
	if !ran {
		t.Error("a partner's order did not run, though the pilot might never have closed the satellite")
	}
	c.Receive(Moment{Now: g.start + 1800}, g.closing(1, 0, 7200))
	if _, closed := c.firstClosed(g.start+1800, g.start+7200); !closed {
		t.Error("the pilot's next contact does not close it again")
	}
}

func TestOnlyASatellitesOwnMemoRestoresABlackout(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	c.Receive(Moment{Now: g.start}, g.closing(1, 0, 7200))
	genuine := c.memoOf(0)
	altered := slices.Clone(genuine)
	altered[len(altered)-1] ^= 1
	c, _ = g.boot(t, 1, g.start, nil)
	for _, memo := range [][]byte{nil, genuine[:10], genuine[:64], altered, genuine} {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: 1, BlackoutsMemos: [][]byte{memo}}))
		if _, closed := c.firstClosed(g.start, g.start+7200); closed != slices.Equal(memo, genuine) {
			t.Errorf("after the memo %x, closed is %v", memo, closed)
		}
	}
}
