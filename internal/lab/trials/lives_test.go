package trials

import (
	"os/exec"
	"slices"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// Each founds its logs again under its old key, and each is a witness that the other needs.
func TestTwoOfThreeNationsThatLoseTheirDisksSayUntilWhenAndBlameNobody(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 3, Stations: 3, Replicas: 1}})
	tr.awaitPartners()
	var restarts []func()
	for nation := range 2 {
		tr.granted(nation, during("saved", tr.hour(50), 1))
		tr.awaitCopy(nation)
	}
	for nation := range 2 {
		restarts = append(restarts, tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(nation))))
		if said, err := exec.Command(launchtest.Binary(t), "node", "found", "--data", tr.dataDir(nation, 0)).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	for _, restart := range restarts {
		restart()
	}
	for nation := range 2 {
		tr.awaitStatus(nation, "that it has read its copy", func(s client.Status) bool { return s.Ready && s.Halted != "" && !s.Life.ReadingCopy })
	}
	for nation := range 2 {
		tr.newLife(nation, 2, nation)
	}
	for nation := range 2 {
		tr.awaitStatus(nation, "whose record it lacks", func(s client.Status) bool {
			return !s.Life.UnclearedUntil.IsZero() && slices.Equal(s.Life.LostWitnesses, []int{1 - nation})
		})
		if order := tr.submit(nation, during("next", tr.hour(40), 1)); order.Reason != "uncleared" || order.Retryable {
			t.Errorf("nation %d says %+v", nation, order)
		}
	}
	for nation := range 3 {
		tr.awaitStatus(nation, "no incident", func(s client.Status) bool { return len(s.Incidents) == 0 })
	}
}
