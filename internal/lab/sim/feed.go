package sim

import (
	"errors"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// A feed is one log of one nation.
type feed chain.Log

// A fetch is the last time that a feed was sent, and how far it reached then.
type fetch struct {
	at  time.Duration
	end uint64
}

// claimsPause makes mirrors lag, as they may, and saves most of the signatures.
const claimsPause = 2 * time.Second

// copyOf returns the store in which the nation has its own log, or a partner's.
func (n *nation) copyOf(f feed) store.Reader {
	if f.Kind == msg.Log_CLAIMS && f.Nation != n.index {
		return n.mirrorDisk
	}
	return n.disk
}

func (n *nation) position(f feed) uint64 {
	position, _ := chain.Log(f).End(n.copyOf(f))
	if f.Nation == n.index {
		position += chain.Log(f).Offset(n.ledger.Charter())
	}
	return position
}

// follow sends the nation what it lacks of a feed. The owner sends it, and so do the others if the link to the owner
// is poor or the last try brought nothing. A real follower turns to others only when the owner is silent.
func (n *nation) follow(f feed) {
	if n.down || f.Nation == n.index || n.strangers(n.index, f.Nation) {
		return
	}
	owner, have, last := n.nations[f.Nation], n.position(f), n.fetched[f]
	end := owner.position(f)
	switch {
	case have == end:
		return
	case f.Kind == msg.Log_CLAIMS && n.now < last.at+claimsPause:
		return
	case end == last.end && n.now < last.at+timeout:
		return
	}
	n.fetched[f] = fetch{n.now, end}
	if have > 0 && n.chance(0.1) {
		have = n.random.Uint64N(have) // a cursor from long ago
		delete(n.fetched, f)
	}
	if !owner.down && !owner.ledger.Dormant() && n.links[owner.index][n.index].cut == 0 {
		n.fetch(f, owner, chain.Log(f).Publish(owner.disk, owner.ledger.Charter(), owner.key, have, 0), nil)
	}
	if !owner.down && n.links[owner.index][n.index] == (link{}) && n.position(f) >= last.end {
		return
	}
	for _, relay := range n.nations {
		if relay != n && relay != owner && !relay.down && relay.position(f) > n.position(f) {
			chunk, err := chain.Log(f).Relay(relay.copyOf(f), relay.ledger.Charter(), have)
			must(err)
			n.Tally["chunks relayed"]++
			n.fetch(f, relay, chunk, nil)
		}
	}
}

// fetch sends the nation a chunk. If that is lost or leaves a gap, missed is called, unless it is nil.
func (n *nation) fetch(f feed, source *nation, chunk *msg.Chunk, missed func()) {
	check := func(err error) {
		early := errors.Is(err, chain.ErrGap) || (n.amends() || n.gives()) && (errors.Is(err, chain.ErrAhead) || errors.Is(err, chain.ErrFormerKey))
		if errors.Is(err, chain.ErrAhead) {
			delete(n.fetched, f) // a real follower keeps the chunk, and takes it as soon as the ruling has come
		}
		if early && missed != nil {
			missed()
		}
		if err != nil && !early && n.intact(f.Nation) {
			n.fail("honest_is_believed", "nation %d refused a chunk of nation %d's %v log: %v", n.index, f.Nation, f.Kind, err)
		}
	}
	n.send(source.index, n.index, n.whileUp(func() {
		if n.strangers(n.index, f.Nation) {
			return // it was restored meanwhile, and no stream outlasts that
		}
		if f.Kind == msg.Log_CLAIMS {
			_, refused, err := n.mirror.Accept(f.Nation, chunk)
			check(errors.Join(refused, err))
			return
		}
		// A real node checks the head's signature before it proposes. Nobody forges in a lifelike world.
		hear := &ledger.Hear{Nation: int32(f.Nation), Chunk: chunk, Checked: n.lifelike}
		n.propose(&ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}, func(r ledger.Result) { check(r.Err) })
	}), missed)
}
