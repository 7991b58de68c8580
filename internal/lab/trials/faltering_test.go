package trials

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Asks have connections of their own, which may come back later than the feeds' do.
func TestALenderThatIsHeardAgainAfterACutCanBeAsked(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}, Links: links.Conditions{RTT: 20 * time.Millisecond}})
	awaitLink := func(direct bool) {
		tr.await(func(ctx context.Context) error {
			status, err := tr.desks[0].Status(ctx)
			return unless(err == nil && (status.Partners[0].Link == "direct") == direct, err, "the link is %+v", status.Partners)
		})
	}
	const rounds = 30
	first, refused := tr.hour(10), 0
	for round := range rounds {
		heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
		awaitLink(false)
		heal()
		awaitLink(true)
		request := during(fmt.Sprint("order-", round), first.Add(time.Duration(2*round)*time.Hour), tr.shareJ()*11/10)
		if order := tr.submit(0, request); order.Window == nil {
			t.Logf("%s is %s %s, missing %+v", order.ID, order.State, order.Reason, order.Missing)
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d orders were refused for good, though the lender was heard directly and had the quota", refused, rounds)
	}
}

// undoAfter returns a channel that closes once the fault is over.
func (tr trial) undoAfter(length time.Duration, fault *launch.Fault) <-chan struct{} {
	over := make(chan struct{})
	timer := time.AfterFunc(length, func() { _ = fault.Undo(); close(over) })
	tr.Cleanup(func() { timer.Stop() })
	return over
}

// grantedDespiteStall demands a grant of nation 0's. A stall of its lender's may outlast the 2 s in which a desk
// is answered. The refusal must then name that lender, and the next attempt be granted once it is back.
func (tr trial) grantedDespiteStall(request client.Request, resumed <-chan struct{}) {
	tr.Helper()
	order := tr.submit(0, request)
	if order.Window != nil {
		return
	}
	if !order.Retryable || order.Reason != "partner_unreachable" || !slices.Equal(order.Missing.Partners, []int{1}) {
		tr.Fatalf("order %s is %s %s", order.ID, order.State, order.Reason)
	}
	<-resumed
	tr.awaitStatus(0, "its only witness as back", func(s client.Status) bool { return !s.TooFewWitnesses })
	request.Attempt++
	tr.granted(0, request)
}

// This is what a busy host does to the lending trials now and then.
func TestALenderThatStandsStillForAMomentStillLends(t *testing.T) {
	t.Parallel()
	for name, orderAfter := range map[string]time.Duration{"while it is being asked": 0, "before it is asked": 1200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}, Links: links.Conditions{RTT: 80 * time.Millisecond}})
			tr.awaitPartners()
			tr.granted(0, during("before", tr.hour(8), tr.shareJ()*3/2))
			<-time.After(4 * time.Second) // so that no stall of the borrower's own, at its start, makes it patient
			pause, err := tr.accord.Pause(tr.ctx(), launch.AllReplicas(1))
			tr.must(err)
			resumed := tr.undoAfter(1800*time.Millisecond, pause)
			<-time.After(orderAfter)
			tr.grantedDespiteStall(during("meanwhile", tr.hour(12), tr.shareJ()*3/2), resumed)
		})
	}
}

// The stalls add up to more than a lender's patience, but it lends after each of them.
func TestALenderThatOftenStandsStillForAMomentStillLends(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}, Links: links.Conditions{RTT: 20 * time.Millisecond}})
	tr.awaitPartners()
	first := tr.hour(10)
	tr.granted(0, during("before", first, tr.shareJ()*11/10))
	const stalls, standsFor, worksFor = 18, 2 * time.Second, 600 * time.Millisecond
	for stall := 1; stall <= stalls; stall++ {
		<-time.After(worksFor)
		pause, err := tr.accord.Pause(tr.ctx(), launch.AllReplicas(1))
		tr.must(err)
		tr.grantedDespiteStall(during(fmt.Sprint("in-stall-", stall), first.Add(time.Duration(2*stall)*time.Hour), tr.shareJ()*11/10), tr.undoAfter(standsFor, pause))
	}
}

// The lender is heard all the while, but its deed takes longer than all the tries of one ask. So it is on a starved machine.
func TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	im, hour := tr.impersonate(1, false), tr.hour(10)
	im.change(func() { im.answer = &msg.Answer{Spare: []*msg.Spare{{LastDeed: 1}}} })
	tr.awaitStatus(0, "the impostor is heard", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
	const deedTakes = 6 * time.Second // and so outlasts one call of the desk's too
	defer time.AfterFunc(deedTakes, func() { im.publish(deedNotice(im.sign(deed(1, 1, 0, hour, tr.shareJ())))) }).Stop()
	tr.granted(0, during("slow", hour, tr.shareJ()*3/2))
}

func TestAReplicaThatHasJustStartedWaitsToHearItsLenders(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}, Links: links.Conditions{RTT: 300 * time.Millisecond}})
	tr.awaitPartners()
	tr.granted(0, during("before", tr.hour(8), tr.shareJ()*3/2))
	tr.kill(launch.AllReplicas(0))()
	tr.granted(0, during("at-once", tr.hour(12), tr.shareJ()*3/2))
}

func TestALenderThatOnlyPromisesCannotPutOffARefusalForEver(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	im := tr.impersonate(1, false)
	im.change(func() { im.answer = &msg.Answer{Spare: []*msg.Spare{{LastDeed: 1 << 60}}} })
	tr.awaitStatus(0, "the impostor is heard", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
	order, err := tr.desks[0].Submit(tr.within(2*patience), during("in-vain", tr.hour(10), tr.shareJ()*3/2))
	tr.must(unless(order.State == client.Refused, err, "the order is %s", order.State))
}

// Its heartbeats must not keep it in doubt for the 20 s that a lender gets which can be called.
func TestALenderThatIsHeardButCannotHearCountsAsSilent(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	im := tr.impersonate(1, false)
	im.publish(deedNotice(im.sign(deed(1, 1, 0, tr.hour(20), 1))))
	tr.awaitStatus(0, "the impostor is heard", func(s client.Status) bool { return s.Partners[0].Link == "direct" && s.Partners[0].Feeds.Deeds > 0 })
	im.goDeaf()
	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second) // by the wall clock, as those 20 s are
	defer cancel()
	order, err := tr.desks[0].Submit(ctx, during("unheard", tr.hour(10), tr.shareJ()*3/2))
	tr.must(unless(order.State == client.Refused, err, "the order is %s", order.State))
}
