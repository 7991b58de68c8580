package feed

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

func TestARelayCannotKeepAPartnerFreshForLongerThanItsOwnLinkWould(t *testing.T) {
	written := time.UnixMilli(1 << 40)
	heartbeat := &chain.Extension{Head: &msg.Head{WallMs: written.UnixMilli()}}
	var direct, relayed logState
	direct.heard(written, heartbeat, 1, true)
	relayed.heard(written.Add(silenceTimeout), heartbeat, 2, false)
	for since := silenceTimeout; since < maxRelayLag; since += 100 * time.Millisecond {
		now := written.Add(since)
		if relayed.relayed(now) != direct.inTouch(now) || direct.relayed(now) || relayed.inTouch(now) {
			t.Errorf("after %v, a relayed heartbeat is fresh: %v, and a direct one: %v", since, relayed.relayed(now), direct.inTouch(now))
		}
	}
}
