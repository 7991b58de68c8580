package replica

// A restore goes on from the backup's last entry, and a second founding from the first, so each uses terms and indexes
// again that other disks may hold with other contents. Raft would take the two logs for one. So every founding and
// restore begins a history, with a random id:
//
//   - Replicas hear Raft's messages, proposals and snapshots only from their own history, and count only its answers.
//   - A disk that has taken part in one history never joins another, and is never overwritten by it. Only an operator
//     knows which is to end. Until then a majority that is serving goes on, and nobody else starts.
//   - Any other disk joins the history that its roll call shows: it is empty, or just as a founding or a restore left it.
//   - The id's last bits are a checksum of the rules under which the history began, and replicas with other rules stay out.

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

const rulesBits = 1<<24 - 1

func newHistory() uint64 { return max(rand.Uint64(), rulesBits+1) }

// under returns a history's id as it is under some rules.
func under(rules string, history uint64) uint64 {
	return history&^rulesBits | uint64(crc32.Checksum([]byte(rules), crc32.MakeTable(crc32.Castagnoli)))&rulesBits
}

// beginUnder completes the id of a history that has yet to begin, since a founding knows no rules.
func (l *raftLog) beginUnder(rules string) error {
	last := l.last()
	return l.changeHead(func(head *replicapb.Head) {
		if head.Seed && !holdsHistory(head, last) {
			head.History = under(rules, head.History)
		}
	})
}

// holdsHistory reports whether a log has anything that a founding or the same backup would not give again.
func holdsHistory(head *replicapb.Head, last position) bool {
	return last.index > founding.index && !(head.Seed && last.index == head.BaseIndex)
}

// chooseHistory says which history the asker is to be part of, or 0 if there is none. If several disks were founded or
// restored for one start, all askers choose the same one.
func chooseHistory(answers []*replicapb.Answer, self int) uint64 {
	if answers[self].Bound {
		return answers[self].History
	}
	const free, seed, bound = 0, 1, 2
	weight := func(a *replicapb.Answer) int {
		switch {
		case a.GetBound():
			weight := bound
			for _, other := range answers {
				if other.GetSettled() && other.History == a.History {
					weight++
				}
			}
			return weight
		case a.GetSeed():
			return seed
		}
		return free
	}
	best := slices.MaxFunc(answers, func(a, b *replicapb.Answer) int {
		return cmp.Or(cmp.Compare(weight(a), weight(b)), cmp.Compare(a.GetLastTerm(), b.GetLastTerm()),
			cmp.Compare(a.GetLastIndex(), b.GetLastIndex()), cmp.Compare(a.GetHistory(), b.GetHistory()))
	})
	if weight(best) == free {
		return 0
	}
	return best.History
}

// join makes this replica part of a history. Raft has not started, so nothing else uses the log or the machine.
func (l *loop) join(history uint64) error {
	l.history = history
	if err := l.disk.raiseFormat(); err != nil {
		return err
	}
	if l.disk.log.currentHead().History == history {
		return nil
	}
	if l.disk.log.last().index > founding.index { // a founded disk is how any log may begin
		l.config.Log.Warn("dropping the backup that was restored here, to copy the other replicas' history")
		if err := l.empty(); err != nil {
			return err
		}
	}
	return l.disk.log.join(history)
}

// empty replaces the log and the state with those of an empty disk.
func (l *loop) empty() error {
	name, at, err := l.disk.createState(startAt(position{}))
	if err != nil {
		return err
	}
	if err := l.disk.log.save(&raftpb.Message{Snapshot: describeSnapshot(at, l.config.Members, name)}); err != nil {
		return err
	}
	l.applied = at
	return l.disk.replaceState(name)
}
