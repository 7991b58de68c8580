package missiontime_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger/missiontime"
)

const dayS, start = 24 * 60 * 60, 1_000_000

// leapt returns a clock that has just leapt a year, from a day after the start.
func leapt(t *testing.T) missiontime.Clock {
	c, to := missiontime.Clock{Now: start + dayS, CountedFrom: start}, int64(start+366*dayS)
	if !c.Count(missiontime.Reading{Now: to, CountedFrom: to}, start, true) {
		t.Error("the leap is no gap")
	}
	c.Now = to
	return c
}

func TestALeapSettlesOnlyAfterAMonth(t *testing.T) {
	c := leapt(t)
	from := c.Now
	for _, step := range []struct{ days, settledDays int64 }{{30, 31}, {31, 397}} {
		now := from + step.days*dayS
		gap := c.Count(missiontime.Reading{Now: now, CountedFrom: from}, start, true)
		if c.Now = now; gap || c.Settled() != start+step.settledDays*dayS {
			t.Errorf("%d days after the leap, gap is %t and the clock is %+v", step.days, gap, c)
		}
	}
}

func TestSettingTheTimeBackRaisesTheVersion(t *testing.T) {
	c := leapt(t)
	era, wrong, version := c.Era, c.Now, c.LeastVersion(c.Era, c.Now)
	if back := c.Set(start + 2*dayS); !back || c.Now != start+2*dayS || c.Settled() != start+dayS {
		t.Errorf("back is %t, and the clock is %+v", back, c)
	}
	if c.LeastVersion(c.Era, c.Now) <= version || c.LeastVersion(era, wrong) != 0 {
		t.Error("the version went back, or heeds a batch of the old era")
	}
}
