package health

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// A rig is a detector of two partners, and its clock.
type rig struct {
	*testing.T
	*Detector
	now time.Duration
}

// newRig has just heard partner 0 on an ordinary link. Partner 1 is Down.
func newRig(t *testing.T) *rig {
	r := &rig{T: t, now: time.Hour, Detector: NewDetector(time.Hour, 2, PartnerBeat)}
	r.run(UnknownAtMost)
	r.echo(80 * ms)
	return r
}

func (r *rig) echo(roundTrip time.Duration) {
	r.Heard(r.now, 0, 0)
	r.Measured(0, roundTrip)
}

func (r *rig) run(length time.Duration) {
	for end := r.now + length; r.now < end; r.Tick(r.now) {
		r.now = min(r.now+TickEvery, end)
	}
}

func (r *rig) want(peer int, want State, when string) {
	r.Helper()
	if got := r.State(r.now, peer); got != want {
		r.Errorf("%s, partner %d is %v and not %v", when, peer, got, want)
	}
}

func TestAPeerIsUnknownAtFirst(t *testing.T) {
	r := &rig{T: t, Detector: NewDetector(0, 2, PartnerBeat)}
	r.GiveUp(1)
	r.want(0, Unknown, "at the start")
	r.want(1, Down, "once given up")
	r.run(UnknownAtMost - ms)
	r.want(0, Unknown, "while it may yet be called")
	r.run(ms)
	r.want(0, Down, "never heard")
}

func TestACutIsKnownWithinTwoSeconds(t *testing.T) {
	r := newRig(t)
	r.run(2 * PartnerBeat)
	r.want(0, Up, "with one heartbeat missing")
	r.run(PartnerBeat)
	r.want(0, Unknown, "with two missing")
	r.run(time.Second)
	r.want(0, Down, "1.75 s into a cut")
	r.echo(80 * ms)
	r.want(0, Up, "heard again")
}

func TestTimeoutsFollowTheRoundTrip(t *testing.T) {
	r := newRig(t)
	r.run(3 * time.Second)
	r.echo(3 * time.Second)
	r.run(2 * time.Second)
	r.want(0, Up, "on a slow link")
	r.run(3 * time.Second)
	r.want(0, Unknown, "within two round trips")
	for range 8 {
		r.echo(80 * ms)
	}
	r.run(DownAfter)
	r.want(0, Down, "once the link has been fast again")
	r.echo(time.Hour)
	r.run(2 * LongestRoundTrip)
	r.want(0, Down, "however slowly it has answered")
}

func TestOurOwnPauseIsNobodysSilence(t *testing.T) {
	r := newRig(t)
	r.now += 2 * time.Second
	r.want(0, Up, "on waking")
	r.want(1, Down, "after a short pause")
	r.now += time.Minute
	r.want(1, Unknown, "after a pause in which it may have come back")
	r.run(RedialWithin - ms)
	r.want(0, Unknown, "while it is called anew")
	r.run(ms)
	r.want(0, Down, "when that has failed")
	r.want(1, Down, "when that has failed")
}

func TestAStarvedProcessNeitherCountsOnAPeerNorGivesItUp(t *testing.T) {
	r := newRig(t)
	for range 20 {
		r.now += time.Second
		r.Tick(r.now)
	}
	r.want(0, Unknown, "starved")
	r.want(1, Unknown, "starved")
}

func TestSignsOfLifePutOffDownButNotForEver(t *testing.T) {
	r := newRig(t)
	for range UnknownAtMost/PartnerBeat - 1 {
		r.Expect(r.now, 0)
		r.run(PartnerBeat)
	}
	r.want(0, Unknown, "while it is expected")
	r.run(PartnerBeat)
	r.Expect(r.now, 0)
	r.want(0, Down, "expected for too long")
}

func TestOldNewsIsNoSignOfLife(t *testing.T) {
	r := newRig(t)
	r.Heard(r.now, 0, time.Minute)
	r.want(0, Up, "after older news")
	r.run(DownAfter)
	r.Heard(r.now, 0, DownAfter)
	r.want(0, Down, "heard, but not hearing us")
}

func TestLinksGetTimeToComeBackOneByOne(t *testing.T) {
	r := newRig(t)
	r.Reconnecting(r.now)
	r.want(1, Unknown, "as our cut ends")
	r.run(DownAfter)
	r.want(1, Down, "later")
}

func TestOnlyOneLongPauseLeavesNewsUnreadAndOnlyForAMoment(t *testing.T) {
	d, now := NewDetector(0, 1, TickEvery), time.Duration(0)
	waking := func(steps int, each time.Duration) (count int) {
		for range steps {
			if now += each; d.Waking(now) {
				count++
			}
		}
		return count
	}
	if n := waking(20, longPause/2); n != 0 {
		t.Errorf("a starved process was waking %d times", n)
	}
	if waking(1, 2*longPause) != 1 || waking(int(wakingFor/TickEvery), TickEvery) == 0 || waking(20, TickEvery) != 0 {
		t.Error("it was not waking for just a moment after a long pause")
	}
}
