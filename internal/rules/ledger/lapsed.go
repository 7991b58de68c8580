package ledger

import (
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A vote that has lapsed here may have carried at a partner that has not been heard since. So the
// nation goes on telling satellites of it until it has heard them all.

func lapsedKey(motion msg.Digest) []byte { return append([]byte{lapsedPrefix}, motion[:]...) }

func (l *Ledger) loadLapsed(r store.Reader) {
	l.lapsed = map[msg.Digest]*Motion{}
	for _, value := range scan(r, lapsedPrefix) {
		own := decode(value, new(msg.Signed))
		l.keepLapsed(own)
	}
}

func (l *Ledger) keepLapsed(own *msg.Signed) {
	motion := decode(own.Body, new(msg.Vote)).Motion
	m := &Motion{ID: escrow.MotionID(motion), Motion: motion, Votes: make([]*msg.Signed, len(l.charter.Nations))}
	m.Votes[l.self], l.lapsed[m.ID] = own, m
}

// forgetLapsed drops the lapsed votes that no partner can have made a certificate of. One that did
// would have published it before its timetable for this hour.
func (l *Ledger) forgetLapsed() {
	if len(l.lapsed) == 0 {
		return
	}
	for nation := range l.charter.Nations {
		if nation != l.self && l.archive().Timetable(nation, l.hour()) == nil {
			return
		}
	}
	published := l.hour() - ScheduleHours - clockSlackHours // or later
	for _, id := range slices.SortedFunc(maps.Keys(l.lapsed), msg.Digest.Compare) {
		if vote := decode(l.lapsed[id].Votes[l.self].Body, new(msg.Vote)); vote.LastHour < published && !l.stands(vote, published) {
			delete(l.lapsed, id)
			l.store.Delete(lapsedKey(id))
		}
	}
}

// withLapsed yields all motions in no order, and those for which only a lapsed vote of the nation's own is kept.
func (l *Ledger) withLapsed() iter.Seq[*Motion] {
	return func(yield func(*Motion) bool) {
		for _, m := range l.motions {
			if !yield(m) {
				return
			}
		}
		for id, m := range l.lapsed {
			if known := l.motions[id]; (known == nil || known.Ruling == nil && known.Votes[l.self] == nil) && !l.mandates.Void(m.Motion) && !yield(m) {
				return
			}
		}
	}
}

// mayHaveCarried returns, in no order, the motions that the nation may have helped to carry without its knowing. Of those
// that need a place in the sequence, that is only the one on which it is locked, whichever it has voted for.
func (l *Ledger) mayHaveCarried() (motions []*Motion) {
	for m := range l.withLapsed() {
		if m.Ruling == nil && m.Votes[l.self] != nil && !l.mandates.Sequenced(m.Motion) {
			motions = append(motions, m)
		}
	}
	if locked := escrow.MotionIn(l.sequence.Locked()); l.mandates.CheckMotion(locked) == nil {
		motions = append(motions, &Motion{ID: escrow.MotionID(locked), Motion: locked})
	}
	return motions
}
