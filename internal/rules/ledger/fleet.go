package ledger

// A change of the fleet comes from the sequence, a partner's log or a handshake. The nation publishes it before anything that
// names a new satellite, so a reader of its log always has the satellite first.

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/msg"
)

// FleetProposals returns the next changes of the fleet that have votes.
func (l *Ledger) FleetProposals() []fleet.Proposal {
	return l.fleetVotes.Open(l.rosters.Fleet(), l.hour())
}

// voteOnFleet records and publishes the nation's own vote. To repeat it once its change has carried does nothing.
func (l *Ledger) voteOnFleet(change *msg.FleetChange, by string) error {
	f, id := l.rosters.Fleet(), fleet.ID(change)
	switch {
	case slices.ContainsFunc(f.Rulings(), func(r fleet.Ruling) bool { return fleet.ID(r.Change) == id }):
		return nil
	case l.halted():
		return l.Ready()
	case !l.timed:
		return errUntimed
	case change.Number != f.Next():
		return invalid("change", "another change of the fleet has carried since this one was proposed: propose it again")
	}
	vote := &msg.FleetVote{Change: change, Hour: l.hour()}
	if err := l.fleetVotes.Take(l.store, f, l.self, vote); err != nil {
		return invalid("change", "%v", err)
	}
	l.publish(&msg.Notice{About: &msg.Notice_FleetVote{FleetVote: vote}})
	l.note(by, "vote", "for %s", fleet.Describe(change))
	return nil
}

// changeFleet takes in the rulings that are next, from any source.
func (l *Ledger) changeFleet(rulings ...*msg.Assents) error {
	had := len(l.rosters.Fleet().Rulings())
	after, err := l.rosters.Merge(roster.FleetChain(rulings...))
	if after == l.rosters {
		return err
	}
	l.rosters, l.charter = after, after.Charter()
	l.book.Follow(l.charter)
	l.groups = sovereign.NewGroups(l.charter.Satellites)
	saved := roster.FleetChain()
	for i, r := range after.Fleet().Rulings() {
		if saved.Fleet = append(saved.Fleet, r.Assents); i >= had {
			l.sequence.Decide(l.store, r.Assents)
			l.passOn(r)
			l.note("", "ruling", "the nations signed ruling %d: %s", r.Assents.Place, fleet.Describe(r.Change))
		}
	}
	l.store.Set(key(rosterPrefix), msg.Encode(saved))
	l.addLanes()
	for i, satellite := range l.charter.Satellites {
		if satellite.RetiredAt != 0 {
			l.spoilage.suspect(l.store, &l.lanes[i], maxTime)
		}
	}
	return err
}

// addLanes follows a ruling that has added satellites. A thief or a former life may have heard of them first, so each begins
// as the others did after the nation's last reinstatement or new life.
func (l *Ledger) addLanes() {
	first := len(l.lanes)
	if l.lanes = append(l.lanes, newLanes(l.charter.Satellites)[first:]...); first == len(l.lanes) {
		return
	}
	for i := first; i < len(l.lanes); i++ {
		ln := &l.lanes[i]
		if l.noteReinstatement(ln); l.life.Mandate != 0 {
			l.life.FencedFromHour = append(l.life.FencedFromHour, unfenced)
			l.life.save(l.store)
			l.suspectFormerLife(ln)
		}
		ln.FittedBy = l.Now() + fittingS
		l.saveLane(ln)
		l.touch(ln)
		l.needRecheck(i) // so that the leader fits it into the hours that are planned already
	}
	l.contactsChanged()
	l.testifyAgain()
}

// fittingS is how long contacts with an added satellite, or for a fresh orbit, are awaited. A nation that finds no gap publishes nothing.
const fittingS = escrow.HourS

// fitting reports whether a nation may yet fit an added satellite into the hours that it has published.
func (l *Ledger) fitting(ln *lane, nation int) bool {
	return l.Now() < ln.FittedBy && !slices.ContainsFunc(ln.contacts, func(c Contact) bool { return l.charter.Stations[c.Station].Nation == nation })
}

// retiredBefore reports whether a satellite retires before a request could end, if that started as soon as a range allows.
func (l *Ledger) retiredBefore(satellite int, r *Request, allowed escrow.Run) bool {
	return max(allowed.Start, l.Now())+r.DurationS > l.charter.Satellites[satellite].ServesUntil()
}

// passOn gives a ruling to the partners, and to the nation's copy, whose keepers may hear of it in no other way.
func (l *Ledger) passOn(r fleet.Ruling) {
	l.publish(&msg.Notice{About: &msg.Notice_FleetRuling{FleetRuling: r.Assents}})
	l.copier.changes().Fleet = []*msg.Assents{r.Assents}
	l.copier.flush(l.store, l.totals, nil)
}

// republishFleet keeps the rulings and the nation's vote within the part of the log that is retained.
func (l *Ledger) republishFleet() {
	for _, r := range l.rosters.Fleet().Rulings() {
		l.passOn(r)
	}
	if vote := l.fleetVotes.Of(l.rosters.Fleet(), l.self, l.hour()); vote != nil {
		l.publish(&msg.Notice{About: &msg.Notice_FleetVote{FleetVote: vote}})
	}
}

// errFleetBehind answers an order whose search saw a satellite that the ledger lacks.
var errFleetBehind = fmt.Errorf("%w: it has yet to hear of a new satellite", ErrNotReady)
