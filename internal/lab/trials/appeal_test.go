package trials

import (
	"encoding/base64"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// Nation 0 has three stations. Its replicas restart after two of those have died, so nothing that they say leaves the nation.
// Among four nations the partners agree on the ruling without it. Among two, it counts its own vote.
func TestACentreThatHasLostItsKeepersGoesOnByItsPartnersVote(t *testing.T) {
	long(t)
	for _, nations := range []int{2, 4} {
		t.Run(fmt.Sprint(nations, " nations"), func(t *testing.T) { appealAmong(t, nations) })
	}
}

func appealAmong(t *testing.T, nations int) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: nations, Replicas: 1, Stations: 3 * nations}})
	tr.awaitPartners()
	before := tr.granted(0, during("before", tr.hour(50), 1))
	tr.kill(launch.Station(0))
	tr.kill(launch.Station(nations))
	public, private := charter.NewKey()
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(0), "next.key"), private))
	tr.kill(launch.AllReplicas(0))()
	tr.awaitStatus(0, "that it lacks keepers", func(s client.Status) bool { return len(s.Copy.Missing) == 2 })

	boreal := func(nation int, args ...string) string {
		args = append(args, "--token", tr.accord.Token(nation), "--endpoint", strings.Join(tr.accord.APIs(nation), ","), "--keys", filepath.Dir(tr.accord.CharterPath()))
		out, _ := exec.CommandContext(tr.ctx(), launchtest.Binary(tr), args...).CombinedOutput()
		return string(out)
	}
	if said := boreal(0, "roster", "remove-station", "0"); !strings.Contains(said, "boreal keepers appeal") {
		tr.Fatal("the removal of a dead keeper got:", said)
	}
	said := boreal(0, "keepers", "appeal", fmt.Sprint(2*nations), "--key", base64.StdEncoding.EncodeToString(public))
	asked := regexp.MustCompile(`boreal motion grant (\d+) --key (\S+) --reason "(.*)"`).FindStringSubmatch(said)
	if asked == nil {
		tr.Fatal("the appeal got:", said)
	}
	for partner := 1; partner < nations; partner++ {
		tr.Log(boreal(partner, "motion", "grant", asked[1], "--key", asked[2], "--reason", asked[3]))
	}
	tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready && s.Halted == "" && len(s.Copy.Missing) == 0 })
	after := tr.granted(0, during("after", tr.hour(51), 1))
	if now, err := tr.desks[0].Order(tr.ctx(), "before"); err != nil || now.State != before.State || !now.Window.Start.Equal(before.Window.Start) {
		tr.Errorf("the earlier order is %+v (%v)", now, err)
	}
	tr.awaitClaim(1, 0, after.Serial, after.State)
}
