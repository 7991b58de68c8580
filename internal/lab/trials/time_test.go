package trials

import (
	"context"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
)

func TestABadTimeServerIsFollowedOnlyWithNoSecondOpinionAndCanBeUndone(t *testing.T) {
	long(t)
	const aheadS = 300 * 24 * 3600
	tr := start(t, launch.Config{Speed: passSpeed})
	truth := func() time.Time { return time.Unix(tr.accord.Clock().Now(), 0) }
	right := func(s client.Status) bool { return s.Ready && s.MissionTime.Sub(truth()).Abs() < time.Hour }
	restart := func() { tr.kill(launch.AllReplicas(0))() }
	mend := tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), aheadS))

	tr.step("running replicas ignore it", func(tr trial) {
		tr.awaitStatus(0, "that its machine is ahead", func(s client.Status) bool { return s.ClockAheadS > aheadS/2 && right(s) })
		tr.granted(0, during("running", tr.hour(8), 1))
		if _, err := tr.desks[0].SetTime(tr.ctx(), truth(), "too soon"); client.CodeOf(err) != client.CodeConflict {
			tr.Errorf("setting the time before the clocks are mended gave %v", err)
		}
	})
	tr.step("partners hold back replicas that start with it", func(tr trial) {
		restart()
		tr.granted(0, during("restarted", tr.hour(8), 1))
		tr.awaitStatus(0, "the right time", right)
	})
	tr.step("a cut-off nation that starts with it goes on granting", func(tr trial) {
		heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
		restart()
		tr.awaitStatus(0, "next year", func(s client.Status) bool { return s.Ready && s.MissionTime.Sub(truth()) > aheadS/2*time.Second })
		tr.granted(0, client.Request{ID: "astray", Satellite: new(0), DurationS: 1, Acknowledge: client.Now})
		heal()
		mend()
		tr.awaitStatus(0, "that its partners are behind", func(s client.Status) bool { return s.Partners[0].ClockAheadS < -aheadS/2 })
	})
	tr.step("an administrator sets it back", func(tr trial) {
		tr.await(func(ctx context.Context) error { // until the replicas have read each other's mended clocks
			_, err := tr.desks[0].SetTime(ctx, truth(), "the time server is mended")
			return err
		})
		tr.awaitStatus(0, "no alarm", func(s client.Status) bool { return right(s) && s.ClockAheadS == 0 && s.Partners[0].ClockAheadS == 0 })
		tr.awaitOrder(0, "astray", client.Cancelled, "")
		tr.granted(0, during("after", tr.hour(4), 1))
		tr.awaitOrder(0, "after", client.Executed, "")
	})
}
