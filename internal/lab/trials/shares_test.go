package trials

import (
	"context"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

func giving(to int, percent int64, from time.Time) client.Change {
	return client.Change{GiveShare: &client.ShareGift{To: to, Percent: percent, From: from}}
}

func TestAShareIsGivenWhileItsReceiverIsCutOff(t *testing.T) {
	const giver, away = 0, 3
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: 1})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{away}, links.Silent))
	from := tr.hour(10)

	tr.step("a bad gift is refused", func(tr trial) {
		tr.granted(giver, during("booked", from.Add(-time.Hour), 1))
		tr.refuses(giver, giving(away, 50, from.Add(-time.Hour)), "give from "+from.Format(time.RFC3339))
		tr.refuses(giver, giving(away, 101, from), "100")
		tr.refuses(giver, giving(giver, 50, from), "another nation")
		tr.refuses(giver, giving(away, 50, from.Add(time.Minute)), "on the hour")
	})
	tr.step("one that its giver's orders overtake says so, and waits", func(tr trial) {
		id := tr.amend(giver, giving(1, 50, from))
		tr.granted(giver, during("meanwhile", from, 1))
		tr.sign(id, 1, 2)
		if a := tr.awaitAmendment(id, client.AmendmentSigned, giver); !strings.Contains(a.WaitsFor, "too near") {
			tr.Errorf("it is %+v", a)
		}
		from = from.Add(time.Hour)
	})
	tr.step("the next carries, and nobody can spend it yet", func(tr trial) {
		rival := tr.amend(giver, giving(2, 100, from))
		tr.carry(giving(away, 100, from), giver, 1, 2)
		tr.awaitAmendment(rival, client.AmendmentConflict, giver)
		tr.refuses(giver, giving(2, 1, from), "has none")
		tr.denied(away, during("unaware", from, 2*tr.shareJ()), client.Refused, "no_energy")
		tr.granted(away, during("own", from, 1))
	})
	tr.step("the receiver hears, and has both shares without borrowing", func(tr trial) {
		heal()
		tr.awaitEditions(1, away)
		tr.fault(tr.accord.Cut([]int{away}, links.Silent))
		if o := tr.granted(away, during("both", from, 2*tr.shareJ()-1)); o.Borrowed {
			tr.Errorf("it counts as borrowed: %+v", o)
		}
	})
	tr.checkSaved()
}

func (tr trial) awaitEditions(edition, nation int) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		amendments, err := tr.desks[nation].Amendments(ctx)
		return unless(len(amendments) >= edition && amendments[edition-1].Edition == edition, err, "nation %d has %+v", nation, amendments)
	})
}

func TestANationLeavesItsShareToANewcomer(t *testing.T) {
	long(t)
	const leaver, away, newcomer = 0, 3, 4
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: passSpeed})
	tr.awaitPartners()
	tr.carry(client.Change{AdmitNation: &client.NewNation{
		Name: "Havnor", Key: publicOf(tr.freshKey()),
		Replicas: []client.NewReplica{{Address: tr.freshAddress(), API: tr.freshAddress(), Key: publicOf(tr.freshKey())}},
	}}, 0, 1, 2, 3)
	tr.must(tr.accord.Join(tr.ctx(), 0))
	tr.desks = append(tr.desks, launchtest.Client(t, tr.accord, newcomer))
	tr.awaitPartners()
	before := tr.accord.Processes()
	heal := tr.fault(tr.accord.Cut([]int{away}, links.Silent))
	tr.carry(giving(newcomer, 100, tr.hour(4)), leaver, 1, 2, newcomer)

	tr.step("the newcomer's own share runs, beside that of a nation that has not heard", func(tr trial) {
		hour := tr.hour(5)
		tr.granted(away, during("unaware", hour, tr.shareJ()))
		if o := tr.granted(newcomer, during("own", hour, tr.shareJ())); o.Borrowed {
			tr.Errorf("it counts as borrowed: %+v", o)
		}
		tr.awaitOrder(newcomer, "own", client.Executed, "")
		tr.awaitOrder(away, "unaware", client.Executed, "")
	})
	heal()
	tr.step("half goes onward, and some back", func(tr trial) {
		tr.carry(giving(1, 50, tr.hour(5)), newcomer, 1, 2, away)
		tr.awaitEditions(3, 1)
		tr.carry(giving(leaver, 50, tr.hour(6)), 1, 2, away, leaver)
	})
	tr.noneRestartedSince(before)
	tr.step("a satellite that loses its disk learns the shares again", func(tr trial) {
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Satellite(0)))()
		hour := tr.hour(7)
		for nation, quarters := range map[int]int64{leaver: 3, 1: 3, newcomer: 2} {
			if o := tr.granted(nation, during("after", hour, tr.shareJ()*quarters/4)); o.Borrowed {
				tr.Errorf("it counts as borrowed: %+v", o)
			}
		}
		for _, nation := range []int{leaver, 1, newcomer} {
			tr.awaitOrder(nation, "after", client.Executed, "")
		}
	})
	tr.judge()
}
