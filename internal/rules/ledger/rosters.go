package ledger

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrRosterChanged means that another change to the nation's roster has come first.
var ErrRosterChanged = errors.New("the roster has changed meanwhile")

func withRosters(c *charter.Charter, r store.Reader) *charter.Charter {
	for _, value := range scan(r, rosterPrefix) {
		var err error
		if c, err = chartersync.Adopt(c, decode(value, new(msg.Signed))); err != nil {
			damaged(err)
		}
	}
	return c
}

// takeChanges takes in rulings and rosters, whoever brought them.
func (l *Ledger) takeChanges(changes *msg.Changes) error {
	err := l.takeRulings(changes.GetRulings()...)
	for _, roster := range changes.GetRosters() {
		_, refused := l.takeRoster(roster, "")
		err = cmp.Or(err, refused)
	}
	return err
}

// changeRoster takes the nation's own next roster. Of two that follow the same one, the first counts.
func (l *Ledger) changeRoster(roster *msg.Signed, by string) error {
	news, err := l.takeRoster(roster, by)
	if err == nil && !news {
		return ErrRosterChanged
	}
	return err
}

// takeRoster takes in one roster. A roster moves no quota, so nothing is reloaded, and a partner can't make orders
// wait by sending many.
func (l *Ledger) takeRoster(roster *msg.Signed, by string) (news bool, _ error) {
	was := l.charter
	next, err := chartersync.Adopt(was, roster)
	if next == was {
		return false, err
	}
	nation := int(decode(roster.Body, new(msg.Roster)).Nation)
	l.charter = next
	l.store.Set(key(rosterPrefix, uint64(nation)), msg.Encode(roster.Bare()))
	l.setUnreachable(l.totals.Unreachable)
	if nation == l.self && !slices.Equal(inService(was, nation), inService(next, nation)) {
		l.totals.ConditionsRevision++
	}
	l.note(by, "roster", "version %d of the roster of %s: %s", next.Nations[nation].Roster.Rank.Version(), next.Nations[nation].Name, chartersync.Describe(was, next, nation))
	return true, nil
}

func inService(c *charter.Charter, nation int) (stations []int) {
	for i := range c.Stations {
		if s := &c.Stations[i]; s.Nation == nation && s.InService() {
			stations = append(stations, i)
		}
	}
	return stations
}
