package feed

import (
	"testing"
	"time"
)

func (d *stallDetector) pass(length time.Duration) {
	for range length / stallBeat {
		d.beat()
	}
}

// Some write is always under way, and each takes as long as on a badly starved machine.
func TestASlowMirrorIsNotTakenForOneThatHangs(t *testing.T) {
	var d stallDetector
	if d.pass(time.Minute); d.lags() || d.hangs() {
		t.Fatal("an idle mirror is thought to stand still")
	}
	d.begin()
	for range 100 {
		d.begin()
		if d.pass(1500 * time.Millisecond); d.lags() || d.hangs() {
			t.Fatal("a mirror that makes progress is thought to stand still")
		}
		d.end()
	}
	if d.pass(9 * time.Second); !d.lags() || d.hangs() {
		t.Errorf("after one long write, it lags: %v, and hangs: %v", d.lags(), d.hangs())
	}
	if d.pass(time.Second); !d.hangs() {
		t.Error("a write that never ends is not noticed")
	}
	if d.end(); d.hangs() || !d.lags() {
		t.Errorf("before it can have caught up, it lags: %v, and hangs: %v", d.lags(), d.hangs())
	}
	if d.pass(time.Second); d.lags() {
		t.Error("it lags for good")
	}
}
