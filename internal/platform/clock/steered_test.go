package clock_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
)

// A trio is a process's clock, a steered one on top of it, and the truth.
type trio struct {
	own, truth *clock.Clock
	*clock.Steered
}

func newTrio(skewS float64) trio {
	setting := clock.Setting{Mission: time.Unix(1_800_000_000, 0), Wall: time.Now(), Speed: 60}
	truth := clock.Fixed(setting)
	setting.SkewS = skewS
	own := clock.Fixed(setting)
	return trio{own, truth, clock.Steer(own)}
}

func (c trio) skew(byS float64) {
	setting := c.own.Setting()
	setting.SkewS = byS
	c.own.Set(setting)
}

func (c trio) expect(t *testing.T, errorS int64) {
	t.Helper()
	if got := c.Now() - c.truth.Now(); got != errorS {
		t.Fatalf("the steered clock is off by %d s, want %d", got, errorS)
	}
}

func TestSteeredSleepsThroughAJump(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(0)
		due := c.truth.Now() + 600
		time.AfterFunc(time.Second, func() { c.skew(3600) })
		if !c.SleepUntil(t.Context(), due*1000, nil) || c.truth.Now() != due {
			t.Fatalf("woke %d s early", due-c.truth.Now())
		}
		c.skew(-3600)
		c.expect(t, 0)
	})
}

func TestSteeredFollowsOnlyAQuorum(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(-900)
		c.Hear(0, c.truth.NowMilli()+1e9, 2)
		c.expect(t, -900)
		c.Hear(0, c.truth.NowMilli()+2e9, 2) // one liar has one voice
		c.expect(t, -900)
		c.Hear(1, c.truth.NowMilli(), 2)
		c.expect(t, 0)
		c.Hear(0, c.truth.NowMilli()+2e9, 2)
		c.expect(t, 0)
	})
}

func TestSteeredGoesBackOnlyForReadingsThatStayBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(0)
		for heldUpMs := int64(600_000); heldUpMs >= 0; heldUpMs -= 30_000 { // as after a pause
			c.Hear(0, c.truth.NowMilli()-heldUpMs, 1)
			c.expect(t, 0)
		}
		for _, heldUpMs := range []int64{90_000, 150_000, 60_000, 200_000} { // as on a starved machine
			c.Hear(0, c.truth.NowMilli()-heldUpMs, 1)
			c.SleepUntil(t.Context(), c.NowMilli()+60_000, nil)
			c.expect(t, 0)
		}
		c.Hear(0, c.truth.NowMilli()-900_000, 1)
		c.SleepUntil(t.Context(), c.NowMilli()+60_000, nil)
		c.Hear(0, c.truth.NowMilli()-900_000, 1)
		c.expect(t, -900)
	})
}

func TestSteeredTakesACorrectionThatAWitnessConfirms(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(900)
		c.skew(0)
		c.expect(t, 900)
		c.Hear(0, c.truth.NowMilli()-4000, 4)
		c.expect(t, 0)
	})
}

func TestSteeredFollowsAChangeOfSpeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(0)
		stopped := clock.Setting{Mission: time.Unix(1_900_000_000, 0)}
		c.own.Set(stopped)
		c.truth.Set(stopped)
		c.expect(t, 0)
	})
}

func TestSteeredOwnsUpToEverySetting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newTrio(0)
		for step := range 100 { // each too small to be cancelled
			c.skew(float64(step + 1))
			c.SleepUntil(t.Context(), c.NowMilli()+6000, nil)
		}
		c.expect(t, 100)
		c.Hear(0, c.truth.NowMilli()+900_000, 1)
		c.expect(t, 900)
		if now := c.Read(); now.MissionMs-now.SetMs != c.truth.NowMilli() {
			t.Errorf("it was set by 900 s, and says %d ms", now.SetMs)
		}
	})
}
