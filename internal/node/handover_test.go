package node

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A handOverCounter is a log that counts how often its replica has tried to make way.
type handOverCounter struct{ atomic.Int32 }

func (c *handOverCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("so it makes way")) {
		c.Add(1)
	}
	return len(line), nil
}

// A follower stands in for the leader, since Raft ignores its hand-overs. The real leader is the sibling that has the key.
func TestAFailedHandOverRefusesNothingThatTheSiblingCouldSendUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		under := new(memnet.Network)
		c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 1})
		if err != nil {
			t.Fatal(err)
		}
		for i := range c.Nations[0].Replicas {
			c.Nations[0].Replicas[i].Address = under.Address()
		}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)

		var group []*Node
		for i, key := range keys.Replicas[0] {
			dir := t.TempDir()
			if err := replica.Found(dir); err != nil {
				t.Fatal(err)
			}
			n, err := Open(Config{
				Charter: c, Replica: i, Key: key, NationKey: keys.Nations[0], Dir: dir, Network: under,
				Clock: clock.Fixed(clock.Setting{Mission: c.Start}), Log: slog.New(slog.DiscardHandler),
			})
			if err != nil {
				t.Fatal(err)
			}
			running.Go(func() { _ = n.Run(t.Context()) })
			t.Cleanup(running.Wait)
			group = append(group, n)
		}
		leader := leaderOf(t, group)
		follower := group[(leader.config.Replica+1)%len(group)]
		public, private := charter.NewKey()
		setKey := func(to ed25519.PrivateKey) {
			leader.keys.mu.Lock()
			defer leader.keys.mu.Unlock()
			leader.keys.keys[string(public)] = to
		}
		setKey(private)
		grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: public}
		leader.look(func(l *ledger.Ledger) { grant = l.Governance().Propose(grant, true, false) })
		certificate := &msg.Certificate{Votes: []*msg.Signed{leader.accord.Sign(keys.Nations[0], &msg.Vote{Motion: grant})}} // as if the others had since lost the key
		until(t, "the new key is granted", func() bool {
			_, _ = leader.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
			satellites, _ := follower.keyless()
			return satellites > 0
		})

		tries, missingKeys := new(handOverCounter), new(atomic.Pointer[[][]byte])
		n := &Node{
			charter: c, config: follower.config, machine: follower.machine, keys: follower.keys, feed: follower.feed, endpoint: follower.endpoint, replica: follower.replica,
			log: slog.New(slog.NewTextHandler(tries, nil)),
		}
		running.Go(func() { n.handOverIfUnfit(t.Context(), missingKeys) })
		until(t, "it tries to make way", func() bool { return tries.Load() > 0 })
		until(t, "it tries again", func() bool { return tries.Load() > 1 })
		if missingKeys.Load() != nil {
			t.Error("orders would be refused for a key that a sibling has")
		}
		setKey(nil)
		until(t, "a key that nobody has is missing", func() bool { return missingKeys.Load() != nil })
	})
}

func TestTheLeadNeverGoesRoundInACircle(t *testing.T) {
	bestFirst := []*wire.Fitness{{}, {Mirrorless: true}, {Keyless: 1}, {Keyless: 1, Mirrorless: true}, {Keyless: 240}}
	for i, a := range bestFirst {
		for j, b := range bestFirst {
			if fitter(a, b) != (i < j) {
				t.Errorf("{%v} is fitter than {%v}: %v", a, b, i >= j)
			}
		}
	}
}
