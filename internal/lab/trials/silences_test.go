package trials

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// promptly sends an order of nation 0, which must have its answer within two seconds.
func (tr trial) promptly(request client.Request) client.Order {
	tr.Helper()
	watch := hosttest.Start()
	order := tr.submit(0, request)
	took := watch.Elapsed()
	if tr.Logf("%s is %s after %v. %s", order.ID, order.State, took.Round(time.Millisecond), order.Advice); watch.Over(tr, 2*time.Second) {
		tr.Errorf("order %s waited for %v", order.ID, took)
	}
	return order
}

// waitsFor sends a request, and a twin that may be queued. Both must be told who is missing.
// The function that it returns sees both granted, once those are back.
func (tr trial) waitsFor(request client.Request, reason string, missing client.Missing) (thenGranted func()) {
	tr.Helper()
	twin := request
	twin.ID, twin.IfShort = request.ID+"-queued", client.Queue
	refused, queued := tr.promptly(request), tr.promptly(twin)
	for state, o := range map[client.State]client.Order{client.Refused: refused, client.Queued: queued} {
		if o.State != state || o.Reason != reason || o.Retryable != (state == client.Refused) || !reflect.DeepEqual(o.Missing, &missing) {
			tr.Fatalf("order %s is %s %s, retryable: %v, missing %+v", o.ID, o.State, o.Reason, o.Retryable, o.Missing)
		}
	}
	return func() {
		tr.Helper()
		tr.await(func(ctx context.Context) error {
			o, err := tr.desks[0].Order(ctx, twin.ID)
			return unless(o.Window != nil, err, "order %s is still %s %s", o.ID, o.State, o.Reason)
		})
		tr.denied(0, request, client.Refused, reason) // a late copy
		tr.granted(0, refused.NextAttempt())
	}
}

// ofNation1 asks for a second of a block that nation 1 holds, some hours ahead.
func (tr trial) ofNation1(id string, hours int) (r client.Request) {
	for block := range tr.accord.Charter.Dealt(0, 1, tr.hour(hours).Unix(), tr.hour(hours+1).Unix()) {
		if block.End-block.Start >= 4 {
			r = during(id, time.Unix(block.Start, 0).UTC(), 1)
			r.NotAfter, r.DurationS = time.Unix(block.End, 0).UTC(), 1
		}
	}
	return r
}

func TestAPartnerThatIsPausedOrSlowCausesNoFinalRefusal(t *testing.T) {
	long(t)
	// It is judged by the wall clock, so it runs beside no other trial.
	tr := attend(t, launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 3, Replicas: 1, Satellites: 1}, Links: links.Conditions{RTT: 80 * time.Millisecond}}))
	tr.awaitPartners()
	tr.await(func(ctx context.Context) error {
		page, err := tr.desks[0].Passes(ctx, client.PassFilter{From: tr.hour(2), To: tr.hour(8)})
		return unless(slices.ContainsFunc(page.Items, func(p client.Pass) bool { return p.Nation == 0 && p.Reachable }), err, "the nation has no pass")
	})

	resume, over := tr.pause(launch.AllReplicas(1)), time.After(4*time.Second)
	thenGranted := tr.waitsFor(tr.ofNation1("paused", 30), "partner_unreachable", client.Missing{Partners: []int{1}})
	<-over
	resume()
	thenGranted()

	// A sudden delay may look like a silence, until the first slow message comes.
	tr.fault(tr.accord.Slow(nil, links.Conditions{RTT: 3 * time.Second}))
	slowed, order := hosttest.Start(), tr.submit(0, tr.ofNation1("slow", 32))
	if order.Window == nil && slowed.Over(t, 2*time.Second) { // a loan takes two round trips
		t.Errorf("it waited %v for a no", slowed.Elapsed())
	}
	tr.await(func(context.Context) error {
		if order.Retryable {
			order = tr.submit(0, order.NextAttempt())
		}
		return unless(!order.Retryable, nil, "it is still refused: %s", order.Advice)
	})
	if t.Logf("over the slow link, it is %s after %v", order.State, slowed.Elapsed().Round(time.Millisecond)); order.Window == nil {
		t.Errorf("it is refused for good: %s", order.Advice)
	}
}

func TestAStationThatIsDownForSecondsCausesNoFinalRefusal(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1, Replicas: 1, Stations: 3, Satellites: 12}})
	var pass client.Pass // at station 0, of a satellite that no other station could reach in time
	tr.await(func(ctx context.Context) error {
		page, err := tr.desks[0].Passes(ctx, client.PassFilter{From: tr.now(), To: tr.now().Add(2 * time.Hour)})
		rival := func(p client.Pass) bool {
			return p.Satellite == pass.Satellite && p.Station != 0 && p.Start.Before(pass.End.Add(20*time.Minute))
		}
		return unless(slices.ContainsFunc(page.Items, func(p client.Pass) bool {
			pass = p
			ahead := p.Start.Sub(tr.now())
			return p.Station == 0 && p.Reachable && ahead > 30*time.Minute && ahead < 80*time.Minute && !slices.ContainsFunc(page.Items, rival)
		}), err, "there is no pass")
	})
	after := func(id string, from time.Time) client.Request {
		return client.Request{ID: id, Satellite: &pass.Satellite, NotBefore: from, NotAfter: from.Add(20 * time.Minute), DurationS: 4, Acknowledge: client.InTurn}
	}
	restart := tr.kill(launch.Station(0))
	<-time.After(6 * time.Second) // the length of the fault
	thenGranted := tr.waitsFor(after("near", pass.End), "station_unreachable", client.Missing{Stations: []int{0}})
	for _, ifShort := range []client.IfShort{client.Refuse, client.Queue} {
		far := after("far-"+string(ifShort), tr.hour(30))
		if far.IfShort = ifShort; tr.promptly(far).Window == nil {
			t.Errorf("order %s has no window", far.ID)
		}
	}
	restart()
	thenGranted()
}
