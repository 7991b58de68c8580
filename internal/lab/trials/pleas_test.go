package trials

import (
	"context"
	"fmt"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// When a cut ends, its links come back one by one. Here the lender's link to its other witness comes only after the first ask.
func TestAnOrderIsNotRefusedWhileItsLendersWitnessesComeBack(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Replicas: 1}})
	_, err := tr.desks[bystander].SetPolicy(tr.ctx(), client.Policy{ReservePercent: 100})
	tr.must(err)
	tr.awaitPartners()
	healFirst := tr.fault(tr.accord.CutLink(giver, receiver, false, links.Reset))
	tr.awaitStatus(giver, "too few witnesses", func(s client.Status) bool { return s.TooFewWitnesses })
	last, err := tr.accord.CutLink(giver, bystander, false, links.Reset)
	tr.must(err)
	tr.awaitStatus(giver, "both as lost", func(s client.Status) bool { return s.Partners[1].Link != "direct" })
	request := during("short", tr.hour(10), tr.shareJ()*3/2)
	tr.denied(giver, request, client.Refused, "no_energy") // so it has given up on both

	healFirst()
	tr.awaitStatus(receiver, "the lender", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
	go func(ctx context.Context) {
		defer last.Undo()
		for status := (client.Status{}); status.AsksSent < 2 && ctx.Err() == nil; {
			status, _ = tr.desks[receiver].Status(ctx)
		}
	}(tr.ctx())
	tr.granted(receiver, request)
}

// It hears one partner of two, and needs both for a deed. Its siblings reach both.
func TestALeaderThatReachesTooFewWitnessesMakesWay(t *testing.T) {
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
