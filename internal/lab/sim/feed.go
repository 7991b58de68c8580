package sim

import (
	"errors"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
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
	return position
}

// follow has the nation sent what it lacks of a feed: by its owner, and also by
// the others if the link to the owner is poor, or the last try brought nothing.
// A real follower goes by silence alone.
func (n *nation) follow(f feed) {
	if n.down || f.Nation == n.index {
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
	mayBeOld := owner == n.restored && (owner.twin.Says().Awaits(n.index, 0) || owner.twin.Halted() != "" && len(owner.ownVoices()) > 0)
	if !owner.down && n.links[owner.index][n.index].cut == 0 && !mayBeOld {
		n.fetch(f, owner, chain.Log(f).Publish(owner.disk, n.charter, owner.key, have, 0, owner.ownVoices()...))
	}
	if !owner.down && n.links[owner.index][n.index] == (link{}) && n.position(f) >= last.end {
		return
	}
	for _, relay := range n.nations {
		if relay != n && relay != owner && !relay.down && relay.position(f) > n.position(f) {
			chunk, err := chain.Log(f).Relay(relay.copyOf(f), n.charter, have)
			must(err)
			n.Tally["chunks relayed"]++
			n.fetch(f, relay, chunk)
		}
	}
}

func (n *nation) fetch(f feed, source *nation, chunk *msg.Chunk) {
	check := func(err error) {
		if errors.Is(err, chain.ErrReplacedKey) {
			n.showCertificates(n.nations[f.Nation])
		}
		if err != nil && !errors.Is(err, chain.ErrGap) && !errors.Is(err, chain.ErrReplacedKey) && n.whole(f.Nation) {
			n.fail("honest_is_believed", "nation %d refused a chunk of nation %d's %v log: %v", n.index, f.Nation, f.Kind, err)
		}
	}
	n.send(source.index, n.index, n.whileUp(func() {
		if f.Kind == msg.Log_CLAIMS {
			_, refused, err := n.mirror.Accept(f.Nation, chunk, n.ledger.Mandates().Voices().Of(f.Nation)...)
			if errors.Is(err, chain.ErrDisowned) && source.index == f.Nation {
				n.mirror.Erase(f.Nation)
			}
			check(errors.Join(refused, err))
			return
		}
		if source.index != f.Nation && !n.whole(f.Nation) {
			if _, err := chain.Log(f).Check(n.disk, n.charter, chunk); errors.Is(err, chain.ErrForked) {
				return // only its owner's word may erase a copy
			}
		}
		hear := &ledger.Hear{Nation: int32(f.Nation), Chunk: chunk}
		if _, err := chain.Log(f).Check(n.disk, n.charter, chunk); err == nil {
			ledger.InspectChunk(n.ledger, n.disk, f.Nation, ledger.DeedsIn(chunk)).Complete(hear)
			n.Tally["deeds heard without a check"] += len(hear.Unchecked)
		}
		if len(n.record.Notices) > 0 {
			hear.RuledOut = flight.RuledOut(n.ledger.Charter(), n.ledger.Orbits().Sky(), n.ledger.FliesFresh(), chunk)
		}
		n.propose(&ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}, func(r ledger.Result) { check(r.Err) })
	}), nil)
}

// showCertificates tells a partner of the rulings about it, past the logs, as a node does every second. Two nations that
// have each heard only of the other's new key would otherwise refuse each other's logs.
func (n *nation) showCertificates(partner *nation) {
	if n.down || n.ledger.Halted() != "" {
		return
	}
	for _, m := range n.ledger.Governance().Motions() {
		if m.Ruling != nil && int(m.Motion.Nation) == partner.index {
			shown := &ledger.Command{Does: &ledger.Command_Certificate{Certificate: m.Ruling.Certificate}}
			n.send(n.index, partner.index, partner.whileUp(func() { partner.propose(shown, nil) }), nil)
		}
	}
}
