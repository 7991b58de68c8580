package clock

import (
	"testing"
	"time"
)

func TestAMarkIsCarriedOnlyWithinOneBootAndPace(t *testing.T) {
	setting := Setting{Mission: launchDay, Wall: time.Now().Round(0), Speed: 60}
	mark, ok := Fixed(setting).Mark(1000)
	if !ok {
		t.Skip("this system does not name its boot")
	}
	mark.SinceBoot -= time.Minute
	setting.SkewS = -1e6
	if nowMs, ok := Fixed(setting).Carry(mark); !ok || nowMs < 3_600_000 || nowMs > 2*3_600_000 {
		t.Errorf("a wall minute later, under a wrong clock, it has come to %d ms (%v); want an hour", nowMs, ok)
	}
	rebooted := mark
	rebooted.Boot = "another"
	if _, ok := Fixed(setting).Carry(rebooted); ok {
		t.Error("it was carried across a boot")
	}
	setting.Mission = setting.Mission.Add(time.Hour)
	if _, ok := Fixed(setting).Carry(mark); ok {
		t.Error("it was carried to another setting")
	}
}
