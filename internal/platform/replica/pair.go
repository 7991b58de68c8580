package replica

// With one of three dead, a replica that starts can't get the answers that a roll call needs. So the two that are left
// pair up beforehand, and so do the last three of five. Each member saves every stage before it shows it:
//
//   - PLEDGED: it exchanges Raft messages only within the pair, so every quorum that it is in is the whole pair.
//   - PAIRED: it has seen all members pledged at one instant, and has caught up with what they held then. It therefore
//     holds all that they have ever confirmed. A roll call is over once all the other members answer so.
//   - PARTING: it no longer answers for the others, but keeps its pledge until none of them relies on that.
//
// A paired member also saves how far all have applied the log. A member whose log ends before that has forgotten, and counts
// in a roll call as if it were paired. Only a minority forgets at a time, and a pair is a majority. So either the asker's
// disk is current, or that of another member is, which then can only have answered as paired.
//
// A pledge never ends by a timeout, since a silent member may still answer for this one. It survives an old disk too,
// because the roll call shows it. So a pair with a dead member stops, even if the outsider returns: three replicas can't
// bear that as well, while disks may be old. spec/pair.pml is the model, and pairing.go polls and saves.

import (
	"math"
	"math/bits"
	"slices"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// A set has a bit for each member in it.
type set uint32

func only(member int) set         { return 1 << member }
func (s set) has(member int) bool { return s&only(member) != 0 }
func (s set) size() int           { return bits.OnesCount32(uint32(s)) }

func (s set) members() (members []int) {
	for ; s != 0; s &= s - 1 {
		members = append(members, bits.TrailingZeros32(uint32(s)))
	}
	return members
}

// A round is the answers to one roll call or poll, by member, with the asker's own. A member that did not answer has nil.
type round []*replicapb.Answer

// who returns the members that answered, and whose answers pass a test.
func (r round) who(test func(*replicapb.Answer) bool) (found set) {
	for member, answer := range r {
		if answer != nil && test(answer) {
			found |= only(member)
		}
	}
	return found
}

// of drops the answers from other histories.
func (r round) of(history uint64) round {
	r = slices.Clone(r)
	for member, answer := range r {
		if answer.GetHistory() != history {
			r[member] = nil
		}
	}
	return r
}

func (r round) answered() set { return r.who(func(*replicapb.Answer) bool { return true }) }
func (r round) running() set  { return r.who((*replicapb.Answer).GetRunning) }
func (r round) settled() set  { return r.who((*replicapb.Answer).GetSettled) }

// reached returns who is in a pair, at some stage or a higher one.
func (r round) reached(pair set, stage replicapb.Pair_Stage) set {
	return r.who(func(a *replicapb.Answer) bool { return set(a.Pair.GetMembers()) == pair && a.Pair.GetStage() >= stage })
}

// forgot returns the members of a pair whose logs lack a committed entry that they once had.
func (r round) forgot(pair set) set {
	var held uint64
	for _, member := range r.reached(pair, replicapb.Pair_PAIRED).members() {
		held = max(held, r[member].Pair.Held)
	}
	return pair & r.who(func(a *replicapb.Answer) bool { return !a.Settled && a.LastIndex < held })
}

// upholding returns the members of a pair that are paired, or have forgotten and so are no evidence that it has parted.
func (r round) upholding(pair set) set {
	return r.reached(pair, replicapb.Pair_PAIRED) | r.forgot(pair)
}

// covers reports whether all the other members of some pair answer for self.
func (r round) covers(self int) bool {
	return slices.ContainsFunc(r.pairsWith(self), func(pair set) bool { return r.upholding(pair)|only(self) == pair })
}

func (r round) pairsWith(self int) (pairs []set) {
	for _, answer := range r {
		if pair := set(answer.GetPair().GetMembers()); pair.has(self) && !slices.Contains(pairs, pair) {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// displaced reports whether a replica whose disk is known to be current is paired with others. Any two majorities meet,
// so only one pair can stand at a time.
func (r round) displaced(pair set) bool {
	return r.who(func(a *replicapb.Answer) bool {
		return a.Settled && a.Pair.GetStage() == replicapb.Pair_PAIRED && set(a.Pair.Members) != pair
	}) != 0
}

// releases reports whether no other member of a pair can be relying on self's pledge.
func (r round) releases(pair set, self int) bool {
	others := pair &^ only(self)
	unbound := others & r.settled() &^ r.reached(pair, replicapb.Pair_PARTING)
	return unbound != 0 || r.displaced(pair) || r.answered()&^r.reached(pair, replicapb.Pair_PLEDGED)&^r.forgot(pair)&others == others
}

// owed returns the pairs to which a starting replica may be pledged, whatever its own disk says.
func (r round) owed(self int) []set {
	return slices.DeleteFunc(r.pairsWith(self), func(pair set) bool { return r.releases(pair, self) })
}

// resumed returns how a starting replica takes up a pair that it owes. Its disk may be from before the pair last parted,
// so it stays paired only if the others are.
func (r round) resumed(pair set, self int) *replicapb.Pair {
	if r.reached(pair, replicapb.Pair_PAIRED).has(self) && r.upholding(pair) == pair {
		return r[self].Pair
	}
	return atStage(pair, replicapb.Pair_PLEDGED)
}

func atStage(pair set, stage replicapb.Pair_Stage) *replicapb.Pair {
	return &replicapb.Pair{Members: uint32(pair), Stage: stage}
}

// wanting returns who has caught up, and would pair up with just these members.
func (r round) wanting(pair set) set {
	return r.who(func(a *replicapb.Answer) bool { return a.Settled && set(a.Company) == pair })
}

// allPledged reports whether every member of self's pair has caught up since its start, and is pledged.
func (r round) allPledged(self int) bool {
	pair := set(r[self].Pair.GetMembers())
	return pair != 0 && r.settled()&r.reached(pair, replicapb.Pair_PLEDGED) == pair
}

// unchanged reports whether no member of a pair has started, heard of a start or changed its stage since an earlier round.
// What that round showed was then all true at one instant.
func (r round) unchanged(pair set, earlier round) bool {
	return earlier != nil && !slices.ContainsFunc(pair.members(), func(member int) bool {
		return r[member].GetSession() != earlier[member].GetSession()
	})
}

// holdsAll reports whether self has saved a term and a log as good as any that the pair had in an earlier round.
func (r round) holdsAll(pair set, self int, earlier round) bool {
	return !slices.ContainsFunc(pair.members(), func(member int) bool {
		return r[self].SavedTerm < earlier[member].Term || lastOf(r[self]).before(lastOf(earlier[member]))
	})
}

// appliedByAll returns an index that is committed, and on the disk of every member of a pair. It is 0 if one is silent.
func (r round) appliedByAll(pair set) uint64 {
	index := uint64(math.MaxUint64)
	for _, member := range pair.members() {
		index = min(index, r[member].GetApplied(), r[member].GetLastIndex())
	}
	return index
}

// nextPair returns what a running replica's pair is to be after a poll, or nil for none. If pledged is not nil, it is an
// earlier poll for which allPledged held.
func (r round) nextPair(self int, leads bool, pledged round) *replicapb.Pair {
	now := r[self].Pair
	pair := set(now.GetMembers())
	bound, relying := r.reached(pair, replicapb.Pair_PARTING), r.reached(pair, replicapb.Pair_PLEDGED)
	switch now.GetStage() {
	case replicapb.Pair_APART:
		pair = set(r[self].Company)
		free := r.reached(0, replicapb.Pair_APART) | r.reached(pair, replicapb.Pair_PLEDGED)
		if pair.size() == len(r)/2+1 && r.wanting(pair)&free == pair {
			return atStage(pair, replicapb.Pair_PLEDGED)
		}
	case replicapb.Pair_PARTING:
		// The leader is the last to leave, so by the time that an outsider has caught up, any replica may die.
		if r.releases(pair, self) && (!leads || bound == only(self)) {
			return nil
		}
	default:
		// While a member is silent nobody could be released, and that member may yet need the others' word.
		needless := r.answered()&pair == pair && (r.running()&^pair != 0 || bound != relying)
		declined := pair&r.settled()&^bound&^r.wanting(pair) != 0
		if needless || declined || r.displaced(pair) {
			return atStage(pair, replicapb.Pair_PARTING)
		}
		if now.Stage == replicapb.Pair_PAIRED || r.unchanged(pair, pledged) && r.holdsAll(pair, self, pledged) {
			return &replicapb.Pair{Members: now.Members, Stage: replicapb.Pair_PAIRED, Held: max(now.Held, r.appliedByAll(pair))}
		}
	}
	return now
}
