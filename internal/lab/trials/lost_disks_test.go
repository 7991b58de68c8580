package trials

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

func TestACutOffNationThatLosesAllItsDisksGoesOnAloneAndItsOrdersRun(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Nations: 3, Stations: 9}})
	tr.awaitPartners()
	given := tr.hour(60)
	held, gift := tr.held(1, 1, given), client.Gift{ID: "gift", Receiver: 1, Hour: given, EnergyJ: tr.shareJ()}
	tr.give(0, gift)
	tr.awaitHeld(1, 1, given, plus(held, 1, gift))
	tr.awaitStatus(0, "that its keepers have the log", func(s client.Status) bool { return s.Keepers.Logged })
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	token, err := tr.desks[0].CreateToken(tr.ctx(), "desk", client.Task)
	tr.must(err)
	tr.granted(0, during("before", tr.hour(6), 1))

	restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(0)))
	command := exec.Command(launchtest.Binary(t), "node", "recover", "--data", tr.dataDir(0, 1), "--charter", tr.accord.CharterPath(), "--nation", "0",
		"--replica", "1", "--key", filepath.Join(tr.accord.Dir(), "keys", "nation-0-replica-1.key"), "--nation-key", tr.accord.NationKeyPath(0))
	if said, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	restart()
	tr.awaitStatus(0, "that it serves", func(s client.Status) bool { return s.Ready && s.Halted == "" })
	tr.checkSaved()
	tr.granted(0, during("after", tr.hour(7), 1))
	tr.denied(0, during("twice", given, 1), client.Refused, "partner_unreachable")
	desk, err := client.New(client.Config{Endpoints: tr.accord.APIs(0), Token: token.Secret})
	tr.must(err)
	defer desk.Close()
	tr.await(func(ctx context.Context) error { _, err := desk.Order(ctx, "before"); return err })

	heal()
	tr.awaitPartners()
	held, gift = tr.held(2, 2, given), client.Gift{ID: "witnessed", Receiver: 2, Hour: given, EnergyJ: 1}
	tr.give(1, gift) // which needs the recovered nation for its witness
	tr.awaitHeld(2, 2, given, plus(held, 1, gift))
	tr.awaitOrder(0, "before", client.Executed, "")
	tr.awaitOrder(0, "after", client.Executed, "")
}
