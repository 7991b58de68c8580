// Package keeperset says which of a nation's stations are its keepers: those whose flush makes a change safe. The others are
// spares, which are sent everything and don't count. It knows nothing of what they hold.
//
// A set changes in two steps. First it is joint, and needs a majority of the old keepers and one of the new. Once that is
// safe, the old ones are let go. So most keepers of every set have heard of the next, and whoever reads a quorum of the
// newest set that it has heard of has read all that was ever confirmed, however old the set was that it began with.
//
// set.go has the quorums, state.go the ledger's part, and plan.go what the leader aims at. spec/keepers.pml is their model.
// alone.go and appeal.go say who goes on when the replicas and their keepers have lost each other.
package keeperset

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// MostKeepers is the size of the largest group.
const MostKeepers = 9

// Stations returns a nation's keepers and spares: all its stations that have an address, with or without an antenna.
func Stations(c *charter.Charter, nation int) (numbers []int32) {
	for number, s := range c.Sites() {
		if s.Nation == nation && s.Address != "" {
			numbers = append(numbers, int32(number))
		}
	}
	return numbers
}

// Founding returns the keepers of a nation that has had no set: those of its first nine stations that have an address.
func Founding(c *charter.Charter, nation int) (numbers []int32) {
	seen := 0
	for number, s := range c.Sites() {
		if s.Nation != nation {
			continue
		}
		if seen++; seen <= MostKeepers && s.Address != "" {
			numbers = append(numbers, int32(number))
		}
	}
	return numbers
}

// A Quorum is a set, read with a roster. A nation that has no station has no group.
type Quorum struct {
	Groups [][]int32
	// Everyone is those that may hold a confirmed change. Whoever has heard them all has no more to learn, though too few
	// of them have kept their disks. That is every station, since any may have been a keeper in a set that the reader lacks.
	Everyone []int32
}

// Quorum may be called on nil. A keeper that the roster has removed counts as dead until it is dropped, since a roster travels
// faster than a set: a ledger with an old set would otherwise take the one that is left of it for a majority.
func (s *Set) Quorum(c *charter.Charter, nation int) (q Quorum) {
	for _, group := range s.GetGroups() {
		if left := without(group.Stations, s.Dropped); len(left) > 0 {
			q.Groups = append(q.Groups, left)
		}
	}
	if founding := Founding(c, nation); q.Groups == nil && founding != nil {
		q.Groups = [][]int32{founding}
	}
	if q.Groups != nil {
		q.Everyone = Stations(c, nation)
	}
	return q
}

func without(all, some []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(all), func(station int32) bool { return slices.Contains(some, station) })
}

// Joint reports whether a change has begun and not ended.
func (s *Set) Joint() bool { return len(s.GetGroups()) > 1 }

// Has reports whether a station is a keeper.
func (q Quorum) Has(station int32) bool {
	return slices.ContainsFunc(q.Groups, func(group []int32) bool { return slices.Contains(group, station) })
}

// Keepers returns the members of all groups, in order.
func (q Quorum) Keepers() []int32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(q.Groups...))))
}

// Reached returns the most that a majority of every group has, or 0 if there is no group.
func (q Quorum) Reached(has func(station int32) uint64) (least uint64) {
	for i, group := range q.Groups {
		amounts := make([]uint64, 0, MostKeepers)
		for _, station := range group {
			amounts = append(amounts, has(station))
		}
		slices.Sort(amounts)
		if most := amounts[(len(amounts)-1)/2]; i == 0 || most < least {
			least = most
		}
	}
	return least
}

// MetBy reports whether some stations are a majority of every group, and there is one.
func (q Quorum) MetBy(among func(station int32) bool) bool {
	return q.Reached(func(station int32) uint64 {
		if among(station) {
			return 1
		}
		return 0
	}) == 1
}

// Newer returns the set to go by, of two that a recovery has found. Two of one rank come from rival ledgers, and either may have
// been safe, so the result has the groups of both. It changes neither, and returns s itself if the other adds nothing.
func (s *Set) Newer(other *Set) *Set {
	next := s.clone()
	switch cmp.Or(cmp.Compare(other.GetLife(), s.GetLife()), cmp.Compare(other.GetEpoch(), s.GetEpoch())) {
	case 1:
		next.Life, next.Epoch, next.Groups, next.Dropped = other.Life, other.Epoch, slices.Clone(other.Groups), slices.Clone(other.Dropped)
	case 0:
		for _, group := range other.GetGroups() {
			if !slices.ContainsFunc(next.Groups, func(g *Group) bool { return slices.Equal(g.Stations, group.Stations) }) {
				next.Groups = append(next.Groups, group)
			}
		}
		next.Dropped = append(next.Dropped, without(other.GetDropped(), next.Dropped)...)
	}
	if other.GetChoice().GetVersion() > next.Choice.GetVersion() {
		next.Choice = other.Choice
	}
	if other.GetAlone().GetVersion() > next.Alone.GetVersion() {
		next.Alone = other.Alone
	}
	if next.sameAs(s) {
		return s
	}
	return next
}

func (s *Set) clone() *Set {
	return &Set{
		Life: s.GetLife(), Epoch: s.GetEpoch(), Groups: slices.Clone(s.GetGroups()), Dropped: slices.Clone(s.GetDropped()), Choice: s.GetChoice(),
		Alone: s.GetAlone(), Noticed: slices.Clone(s.GetNoticed()), SafeRoster: s.GetSafeRoster(), Appeal: s.GetAppeal(), UnkeptLife: s.GetUnkeptLife(),
	}
}

// sameAs is for a set that has been made from the other.
func (s *Set) sameAs(other *Set) bool {
	return s.Life == other.GetLife() && s.Epoch == other.GetEpoch() && len(s.Groups) == len(other.GetGroups()) &&
		len(s.Dropped) == len(other.GetDropped()) && s.Choice == other.GetChoice() && s.Alone == other.GetAlone()
}
