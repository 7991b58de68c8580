package ledger

// Two branches of one life (branches.go) can each change the same list of closures. So each of the nation's own lists names
// the versions that it came from, and each closure the version that added it. A list that lacks a closure has then lifted
// it if it came from that version, and has otherwise never had it. Only the ledger and its copy have these numbers.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// maxLineage bounds the earlier versions that a list names. It is taken to come from any that is older than those.
const maxLineage = 128

func cameFrom(list *msg.Closures, version uint64) bool {
	return version == list.Version || version < list.Earlier[0] || slices.Contains(list.Earlier, version)
}

// forked reports whether two lists are of one life, and neither came from the other. Those of ledger 42 don't say.
func forked(a, b *msg.Closures) bool {
	return len(a.GetEarlier()) > 0 && len(b.GetEarlier()) > 0 && a.Life == b.Life && !cameFrom(a, b.Version) && !cameFrom(b, a.Version)
}

// successor returns an empty list that comes from some others of one life.
func (l *Ledger) successor(of ...*msg.Closures) *msg.Closures {
	next := &msg.Closures{Kind: of[0].Kind, Subject: of[0].Subject, Life: of[0].Life, Version: l.Revision()}
	for _, list := range of {
		next.Version = max(next.Version, list.Version+1)
		next.Earlier = append(append(next.Earlier, list.Earlier...), list.Version)
	}
	slices.Sort(next.Earlier)
	next.Earlier = slices.Compact(next.Earlier)
	next.Earlier = next.Earlier[max(len(next.Earlier)-maxLineage, 0):]
	return next
}

// changedList returns this life's next version of one of the nation's lists. Each life's lineage starts from version 0.
func (l *Ledger) changedList(k flight.ListKey, to []*msg.Closure) *msg.Closures {
	had := l.closures.List(k)
	from := had
	if had == nil || had.Life != l.life.Mandate {
		from = &msg.Closures{Kind: k.Kind, Subject: int32(k.Subject), Life: l.life.Mandate}
	}
	next := l.successor(from)
	for _, c := range to {
		dated := decode(msg.Encode(c), new(msg.Closure))
		if !slices.Contains(had.GetClosures(), c) {
			dated.AddedIn = next.Version
		} else if from != had {
			dated.AddedIn = 0
		}
		next.Closures = append(next.Closures, dated)
	}
	return next
}

// joinBranches returns a list with what either of two forked ones has added, and neither has lifted.
func (l *Ledger) joinBranches(a, b *msg.Closures) *msg.Closures {
	base := slices.DeleteFunc(slices.Concat(a.Closures, b.Closures), func(c *msg.Closure) bool {
		return !cameFrom(a, c.AddedIn) || !cameFrom(b, c.AddedIn)
	})
	joined := l.successor(a, b)
	joined.Closures = mergeClosures(base, a.Closures, b.Closures)
	joined.Lasting, joined.Handover = a.Lasting || b.Lasting, cmp.Or(a.Handover, b.Handover)
	return joined
}
