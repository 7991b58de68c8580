package keeperset

// A centre (the nation's replicas) that has lost its keepers can't tell that from a cut, and nor can keepers that have lost their centre.
// If both went on, they would grant the same seconds under one mandate. So the nation chooses beforehand which may.
//
// By default the keepers may: a recovery can begin from a quorum of them at any time. The centre must then never make itself a quorum that
// misses theirs. So it gives a keeper notice, and sees that become safe, before it removes it. It needs that to relist one too, unless
// all whose listings are in doubt are a minority: an empty machine is filled only once every keeper, or a whole majority, has answered.
//
// Once a quorum knows that the centre is chosen, no recovery begins, and the centre is free to do without notice. Any copy of its disks
// stays so, whatever the nation chooses later. So recoveries stay barred until the nation has another key.
// A life that has begun with most keepers lost is free too, until a quorum has it. Its partners have voted, and have ended every other site.
//
// spec/alone.pml is the model.

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The errors of MayRecover.
var (
	ErrCentreChosen = errors.New("the nation has chosen that its centre goes on alone, so its keepers can't")
	ErrKeyUnchanged = errors.New("the nation's centre has been free to go on alone under the present charter key, so its keepers can't until that is replaced")
	ErrNoKeeper     = errors.New("the nation has no keeper, or was about to remove or move its only one")
	ErrUnkeptLife   = errors.New("the nation's life began without most of its keepers, and was still free to remove them")
)

// MayRecover says why a ledger that was rebuilt from the keepers' log must not go on under its mandate, if there is a reason.
// The set and the charter are that ledger's own. The set may be nil.
func (s *Set) MayRecover(c *charter.Charter, nation int) error {
	groups := s.Quorum(c, nation).Groups
	switch {
	case s.GetAlone().GetCentre():
		return ErrCentreChosen
	case s.GetAlone().GetBarred():
		return ErrKeyUnchanged
	case s.GetUnkeptLife():
		return ErrUnkeptLife
	case groups == nil || slices.ContainsFunc(groups, func(group []int32) bool { return len(group) == 1 && slices.Contains(s.GetNoticed(), group[0]) }):
		return ErrNoKeeper
	}
	return nil
}

func (s *Set) free() bool { return s.GetAlone().GetFree() || s.GetUnkeptLife() }

// chooseAlone changes a clone, and says how.
func (s *Set) chooseAlone(centre bool, revision uint64) (did string) {
	if centre == s.Alone.GetCentre() {
		return ""
	}
	s.Alone = &Alone{Version: max(revision, s.Alone.GetVersion()+1), Centre: centre, Barred: true}
	if centre {
		return "chose that the centre goes on alone"
	}
	return "chose that the keepers go on alone, once the nation has another charter key"
}

// NewKey follows a ruling that has given the nation another charter key.
func (st *State) NewKey(s store.Store) {
	if alone := st.Set.GetAlone(); alone.GetBarred() && !alone.Centre {
		next := st.Set.clone()
		next.Alone = &Alone{Version: alone.Version + 1}
		st.save(s, next)
	}
}

// NeedsNotice reports whether a notice to a station must be safe, before that is removed, or else given another key or address.
// It is given the changes that the nation's roster has had.
func (s *Set) NeedsNotice(c *charter.Charter, nation int, changes []*msg.RosterChange, station int32, removes bool) bool {
	q := s.Quorum(c, nation)
	if s.free() || !q.Has(station) {
		return false
	}
	doubted := append(slices.Clone(s.GetNoticed()), station)
	for _, change := range changes {
		if change.Version <= s.GetSafeRoster() {
			continue
		}
		switch does := change.Does.(type) {
		case *msg.RosterChange_Station:
			if does.Station.Site == nil {
				doubted = append(doubted, does.Station.Number)
			}
		case *msg.RosterChange_RemoveStation: // a recovery may still count a keeper that this ledger has dropped
			removes = removes || q.Has(does.RemoveStation) || slices.Contains(s.GetDropped(), does.RemoveStation)
		}
	}
	return removes || slices.ContainsFunc(q.Groups, func(group []int32) bool { return 2*len(without(group, doubted)) < len(group) })
}

// StationOf returns the station that a change of the roster adds, removes or relists, if there is one.
func StationOf(change *msg.RosterChange) (station int32, ok bool) {
	if removal, removes := change.Does.(*msg.RosterChange_RemoveStation); removes {
		return removal.RemoveStation, true
	}
	return change.GetStation().GetNumber(), change.GetStation() != nil
}

// FollowListing follows such a change by an administrator. A set with no group would follow the roster, so it is given the one that it had before.
func (st *State) FollowListing(s store.Store, before *charter.Charter, nation int, station int32) {
	next := st.Set.clone()
	if next.free() {
		return
	}
	counts := func(group *Group) bool { return len(without(group.Stations, next.Dropped)) > 0 }
	if founding := Founding(before, nation); founding != nil && !slices.ContainsFunc(next.Groups, counts) {
		next.Groups = []*Group{{Stations: founding}}
	}
	next.Noticed = without(next.Noticed, []int32{station})
	st.save(s, next)
}

// Without returns the quorum that the removal of a station would leave.
func (q Quorum) Without(station int32) (left Quorum) {
	left.Everyone = without(q.Everyone, []int32{station})
	for _, group := range q.Groups {
		if group = without(group, []int32{station}); len(group) > 0 {
			left.Groups = append(left.Groups, group)
		}
	}
	if left.Groups == nil && len(left.Everyone) > 0 {
		left.Groups = [][]int32{left.Everyone[:min(len(left.Everyone), MostKeepers)]}
	}
	return left
}
