package sim

import "testing"

// Bug 1376. Every order of these desks is for a time that no contact comes before.
func TestARunWhoseOrdersWereAllRightlyRefusedStillShowsAGrant(t *testing.T) {
	for _, insists := range []bool{false, true} {
		w := newWorld(0, nil)
		w.found()
		w.closing = 2 * opening
		w.runUntil(opening)
		for _, n := range w.nations {
			r, _ := n.drawRequest(w.newID(), habit{longestS: 1})
			r.NotBefore, r.NotAfter = w.mission(), w.mission()+60
			n.pursue(r, nil)
		}
		if w.runUntil(w.closing + settling); insists {
			w.insist()
		}
		w.finish()
		if failed := len(w.Failures) > 0; failed == insists {
			t.Errorf("with insists %v, the failures are %v", insists, w.Failures)
		}
	}
}
