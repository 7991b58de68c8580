package governance

// A vote that has lapsed here may have carried at a partner that has not been heard since. So the
// nation goes on telling satellites of it until it has heard them all.

import (
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

func lapsedKey(motion msg.Digest) []byte { return append([]byte{lapsedPrefix}, motion[:]...) }

func (g *State) loadLapsed(r store.Reader) {
	g.lapsed = map[msg.Digest]*Motion{}
	for _, value := range keyspace.Scan(r, lapsedPrefix) {
		own := keyspace.Decode(value, new(msg.Signed))
		g.keepLapsed(own)
	}
}

func (g *State) keepLapsed(own *msg.Signed) {
	motion := keyspace.Decode(own.Body, new(msg.Vote)).Motion
	m := &Motion{ID: escrow.MotionID(motion), Motion: motion, Votes: make([]*msg.Signed, len(g.charter.Nations))}
	m.Votes[g.self], g.lapsed[m.ID] = own, m
}

// HasLapsed reports whether any lapsed vote of the nation's own is kept.
func (g *State) HasLapsed() bool { return len(g.lapsed) > 0 }

// Lapsed reports whether a motion from MayHaveCarried stands only for such a vote.
func (g *State) Lapsed(m *Motion) bool { return g.lapsed[m.ID] == m }

// ForgetLapsed drops the lapsed votes that no partner can have made a certificate of. The nation
// must have read all that each partner had published by some hour, by the partner's own clock.
func (g Council) ForgetLapsed(s store.Store, readTo int64) {
	published := readTo - ClockSlackHours // or later
	for _, id := range slices.SortedFunc(maps.Keys(g.lapsed), msg.Digest.Compare) {
		if vote := keyspace.Decode(g.lapsed[id].Votes[g.self].Body, new(msg.Vote)); vote.LastHour < published && !g.stands(vote, published) {
			delete(g.lapsed, id)
			s.Delete(lapsedKey(id))
		}
	}
}

// withLapsed yields all motions in no order, and those for which only a lapsed vote of the nation's own is kept.
func (g *State) withLapsed() iter.Seq[*Motion] {
	return func(yield func(*Motion) bool) {
		for _, m := range g.motions {
			if !yield(m) {
				return
			}
		}
		for id, m := range g.lapsed {
			if known := g.motions[id]; (known == nil || known.Ruling == nil && known.Votes[g.self] == nil) && !g.mandates.Void(m.Motion) && !yield(m) {
				return
			}
		}
	}
}

// MayHaveCarried returns, in no order, the motions that the nation may have helped to carry without its knowing. Of those
// that need a place in the sequence, that is only the one on which it is locked, whichever it has voted for.
// lockedOn is that one's subject.
func (g Council) MayHaveCarried(lockedOn []byte) (motions []*Motion) {
	for m := range g.withLapsed() {
		if m.Ruling == nil && m.Votes[g.self] != nil && !g.mandates.Sequenced(m.Motion) {
			motions = append(motions, m)
		}
	}
	if locked := escrow.MotionIn(lockedOn); g.mandates.CheckMotion(locked) == nil {
		motions = append(motions, &Motion{ID: escrow.MotionID(locked), Motion: locked})
	}
	return motions
}
