package timekeeping

import (
	"testing"
)

func TestNothingIsDecidedJustAfterAThawUntilOthersHaveBeenAsked(t *testing.T) {
	thaw := func(g *group) {
		g.nowMs += frozenS * 1000
		for _, r := range g.replicas {
			r.startedMs += frozenS * 1000 // its monotonic clock stood still
		}
	}
	for name, c := range map[string]struct {
		leap           func(*group)
		heard          int
		waitS, behindS int64
	}{
		"thawed":                       {thaw, nations - 1, 1, 0},
		"thawed and cut off":           {thaw, 0, 3, frozenS},
		"a bad time server":            {func(g *group) { g.skew(frozenS, 0, 1, 2) }, nations - 1, 1, 0},
		"one wrong clock, and cut off": {func(g *group) { g.skew(frozenS, 0) }, 0, 1, 0},
	} {
		g := running(t)
		g.partners = times(nations-1, 0)
		g.wait(1)
		g.partners = times(c.heard, 0)
		if c.leap(g); !g.tell(0).Premature {
			t.Errorf("%s: it decides at once", name)
		}
		g.wait(c.waitS)
		if told := g.tell(0); told.Premature || apart(told.Now, g.nowMs/1000-c.behindS) > 1 {
			t.Errorf("%s: after %d s it is %d s ahead, and waits: %v", name, c.waitS, told.Now-g.nowMs/1000, told.Premature)
		}
	}
}
