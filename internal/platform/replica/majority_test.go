package replica

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
)

func TestASoundMajorityAnswersWhileOneOfAPairIsCutOff(t *testing.T) {
	if knownbug.Open(t, 543, `paired up while the rest were away`) {
		return
	}
	withGroup(t, 3, func(g *group) {
		g.network.cut(2, 0, 1)
		pass(time.Minute)
		g.network.cut(0, 1)
		g.network.join(2, 1)
		pass(5 * time.Second)
		g.awaitReady(1, 2)
	})
}

func TestFourOfFiveGoOnAfterTwoOfThemRestart(t *testing.T) {
	if knownbug.Open(t, 630, `until it hears from replicas \[4\]`) {
		return
	}
	withGroup(t, 5, func(g *group) {
		g.crash(4)
		pass(time.Minute)
		g.crash(0)
		g.crash(1)
		g.start(0)
		g.start(1)
		g.awaitReady(0, 1, 2, 3)
	})
}
