package trials

import (
	"context"
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// Each loan takes longer than an ask is given, and all together far longer than the patience with a lender.
func TestASlowLenderThatHonoursEveryAskUsesUpNoPatience(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1, Satellites: 4}, Links: links.Conditions{RTT: 1700 * time.Millisecond}})
	tr.awaitPartners()
	for i := range 12 {
		tr.granted(0, during(fmt.Sprint("order-", i), tr.hour(10+2*i), tr.shareJ()*11/10))
	}
}

// slowDown makes every round trip 3.5 s, longer than an ask is given.
func (tr trial) slowDown() {
	tr.Helper()
	tr.awaitPartners()
	tr.granted(0, during("before", tr.hour(8), tr.shareJ()*11/10))
	for rtt := 500 * time.Millisecond; rtt <= 3500*time.Millisecond; rtt += 500 * time.Millisecond { // a leap would look like a cut
		tr.fault(tr.accord.Slow(nil, links.Conditions{RTT: rtt}))
		<-time.After(time.Second)
	}
	<-time.After(12 * time.Second) // in which the link is timed again; nothing shows when
	tr.await(func(ctx context.Context) error {
		status, err := tr.desks[0].Status(ctx)
		return unless(err == nil && status.Partners[0].Link == "direct", err, "the link is %+v", status.Partners)
	})
}

// Not even an empty survey is answered within the time for which a silent lender is doubted.
func TestALenderIsNotTakenForDeafWithinOneRoundTrip(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.slowDown()
	tr.granted(0, during("patient", tr.hour(12), tr.shareJ()*11/10))
}

func TestASlowLendersNoCostsNoLaterOrderItsLoan(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.slowDown()
	order, err := tr.desks[0].Submit(tr.within(3*patience), during("below-its-floor", tr.hour(12), tr.shareJ()*199/100))
	tr.must(unless(order.State == client.Refused, err, "the order is %s", order.State))
	tr.granted(0, during("lendable", tr.hour(16), tr.shareJ()*11/10))
}

// From a connection's opening, its handshake takes one and a half round trips.
func TestASlowLinkComesBackAfterACut(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	tr.awaitStatus(0, "its partner as gone", func(s client.Status) bool { return s.Partners[0].Link == "none" })
	tr.fault(tr.accord.Slow(nil, links.Conditions{RTT: 3500 * time.Millisecond}))
	heal()
	tr.awaitStatus(0, "its partner as back", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
}
