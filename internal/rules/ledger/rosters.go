package ledger

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Rosters returns every nation's, as far as this one has committed them.
func (l *Ledger) Rosters() *roster.Set { return l.rosters }

func (l *Ledger) loadRosters(r store.Reader) {
	var chains []*msg.RosterChain
	for _, value := range scan(r, rosterPrefix) {
		chains = append(chains, decode(value, new(msg.RosterChain)))
	}
	rosters, err := roster.Founding(l.charter).Merge(chains...)
	if err != nil {
		damaged(err)
	}
	l.rosters, l.charter = rosters, rosters.Charter()
}

// changeOwnRoster lets only the first through of two changes that follow the same version. The second would undo it, if it brought a new charter key.
// checked says that a quorum of the stations has shown the ledger to be current.
func (l *Ledger) changeOwnRoster(signed *msg.SignedRosterChange, by string, checked bool) error {
	change, err := l.rosters.OpenProposal(l.self, signed.GetChange())
	if err != nil {
		return err
	}
	removal, removes := change.Does.(*msg.RosterChange_RemoveStation)
	if removes && l.halted() {
		return errRemovalInHalt
	}
	before := l.charter
	if err := l.takeRoster(&msg.RosterChain{Nation: int32(l.self), Changes: []*msg.SignedRosterChange{signed}}, by); err != nil || l.halted() {
		return err
	}
	if station, ok := keeperset.StationOf(change); ok {
		l.copier.keepers.FollowListing(l.store, before, l.self, station)
	}
	if !removes {
		return nil
	} else if checked {
		l.noteSpared(removal.RemoveStation)
		l.copier.changes().Spared = l.life.Spared
	}
	return l.changeKeepers(&keeperset.Change{Does: &keeperset.Change_Drop{Drop: removal.RemoveStation}}, "")
}

// takeRoster takes in changes of any nation's roster, or of the fleet.
func (l *Ledger) takeRoster(offered *msg.RosterChain, by string) error {
	if len(offered.Fleet) > 0 {
		return l.changeFleet(offered.Fleet...)
	}
	before, nation := l.rosters, int(offered.Nation)
	after, err := before.Merge(offered)
	if after == before {
		return err
	}
	l.rosters, l.charter = after, after.Charter()
	l.store.Set(key(rosterPrefix, uint64(nation)), msg.Encode(after.News(nil, nation, 0)[0]))
	if nation == l.self {
		l.copier.changes().Roster = true
		l.noteRemovals(before.Charter())
	}
	had := before.Changes(nation)
	for i, change := range after.Changes(nation) {
		if i >= len(had) || !bytes.Equal(msg.Encode(had[i]), msg.Encode(change)) {
			l.note(by, "roster", "version %d of %s: %s", change.Version, l.charter.Nations[nation].Name, roster.Describe(change))
		}
	}
	if !slices.EqualFunc(before.Charter().Stations, l.charter.Stations, func(a, b charter.Station) bool { return a.OutOfService == b.OutOfService }) {
		l.reloadContacts()
		l.touchAll()
	}
	return nil
}
