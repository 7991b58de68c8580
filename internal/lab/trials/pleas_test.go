package trials

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// When a cut ends, its links come back one by one. Here the lender's other witness comes back only after the first ask.
func TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Replicas: 1}})
	_, err := tr.desks[bystander].SetPolicy(tr.ctx(), client.Policy{ReservePercent: 100})
	tr.must(err)
	tr.awaitPartners()
	healFirst, healLast := tr.fault(tr.accord.Cut([]int{giver}, links.Reset)), tr.fault(tr.accord.Cut([]int{bystander}, links.Reset))
	tr.awaitStatus(giver, "too few witnesses", func(s client.Status) bool { return s.TooFewWitnesses })
	request := during("short", tr.hour(10), tr.shareJ()*3/2)
	tr.denied(giver, request, client.Refused, "partner_unreachable")

	healFirst()
	tr.awaitStatus(receiver, "the lender", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
	// Once the bystander's policy is old news, the bystander is missing too, and that gives the reason.
	no := tr.submit(receiver, request)
	alsoSilent := no.Reason == "partner_unreachable" && slices.Equal(no.Missing.Partners, []int{bystander})
	if !no.Retryable || !slices.Equal(no.Missing.Unwitnessed, []int{giver}) || no.Reason != "witnesses_unreachable" && !alsoSilent {
		t.Fatalf("the order is %s %s, and misses %+v", no.State, no.Reason, no.Missing)
	}
	if deeds := tr.deeds(giver, request.NotBefore); len(deeds) > 0 {
		t.Errorf("the lender has debited %+v", deeds)
	}
	healLast()
	tr.awaitStatus(giver, "enough witnesses", func(s client.Status) bool { return !s.TooFewWitnesses })
	tr.awaitPartners() // until the borrower hears that witness too, it goes by the lender's last heartbeat
	request.Attempt++
	tr.granted(receiver, request)
}

// It hears one partner of two, and needs both for a deed. Its siblings reach both.
func TestALeaderThatReachesTooFewWitnessesPleadsThroughItsSiblings(t *testing.T) {
	long(t)
	tr, leadAstray := startAstray(t, launch.Config{})
	leadAstray(func(c *charter.Charter) {
		for replica := range c.Nations[bystander].Replicas {
			c.Nations[bystander].Replicas[replica].Address = fmt.Sprint("127.0.0.1:", 1+replica)
		}
	})
	gift := client.Gift{ID: "witnessed", Receiver: receiver, Hour: tr.hour(20), EnergyJ: 7}
	had := tr.held(receiver, receiver, gift.Hour)
	tr.give(giver, gift)
	tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
}
