package web

import (
	"context"
	"net/http"
	"slices"
	"time"
)

var (
	// unheldRoutes tell of no order, quota or setting of the nation's, or are what it needs to get a quorum of stations back.
	// Asking for a new life halts the ledger, which then sends no copy.
	unheldRoutes = []string{"status", "list-claims", "get-claim", "versions", "upgrade", "recover", "appeal", "list-stations", "list-rosters", "signed-rosters", "roster-heard"}
	// stationRoutes change who makes the quorum, which may be had only afterwards. Every handshake passes such a change on.
	stationRoutes = []string{"add-station", "add-keeper", "change-station", "remove-station"}
	// urgentRoutes take effect even while they can't be confirmed.
	urgentRoutes = []string{"revoke-token", "set-time", "change-replica"}
	// haltRoutes are the writes that a halted ledger answers for itself. It takes a vote only for its own new life, which is of no use
	// to other disks, and repeats a cancellation only if the copy bears that out.
	haltRoutes = []string{"propose", "vote", "cancel-order", "cancel-orders"}
)

// confirmed runs a handler, and returns once a quorum of the nation's stations has all that its answer may rest on.
func (s *server) confirmed(ctx context.Context, to route, handle func() error) error {
	switch {
	case slices.Contains(unheldRoutes, to.id):
		return handle()
	case to.id == "whoami":
		return s.namingTheKeys(s.confirmRead(ctx, handle))
	case !to.writes():
		return s.confirmRead(ctx, handle)
	}
	wasHalted := s.node.Halted()
	err := s.confirmWrite(ctx, to, handle)
	if (wasHalted || s.node.Halted()) && !slices.Contains(haltRoutes, to.id) {
		return unconfirmed(err)
	}
	return err
}

func (s *server) confirmRead(ctx context.Context, handle func() error) error {
	if err := s.awaitCopy(ctx); err != nil { // a halt opens the gate
		return err
	}
	return s.node.Confirm(ctx, handle)
}

func (s *server) confirmWrite(ctx context.Context, to route, handle func() error) error {
	switch {
	case slices.Contains(stationRoutes, to.id):
		safe, err := s.confirmBriefly(ctx, handle)
		if err == nil && !safe && !s.node.RosterKept(ctx) {
			return errRosterUnkept
		}
		return err
	case to.id == "change-replica" && len(s.charter.Nations[s.nation].Replicas) == 1: // its stations shut it out as they hear, so it asks them first
		if !s.node.ReplacedAlone() && !s.node.Reread(ctx) {
			return unavailable.say("too few of this nation's stations answer to keep the change of its only replica, so nothing was changed: start them, or relist the replica")
		}
		_, err := s.confirmBriefly(ctx, handle)
		return err
	case !slices.Contains(urgentRoutes, to.id):
		if err := s.node.CheckQuorum(); err != nil {
			return err
		}
	}
	return s.node.Confirm(ctx, handle)
}

var errRosterUnkept = unavailable.say("that is in force on these disks, but neither most stations nor a partner have it yet, so it can be lost: save the roster, start the stations, and send it again")

// confirmBriefly runs a handler that may itself take the quorum away.
func (s *server) confirmBriefly(ctx context.Context, handle func() error) (safe bool, err error) {
	soon, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	unsafe := s.node.Confirm(soon, func() error { err = handle(); return err })
	return unsafe == nil, err
}

// unconfirmed answers for a halted nation, whose disks may be old, and may yet be replaced by newer ones.
func unconfirmed(err error) error {
	if err == nil {
		return halted.say("that is in force on these disks, but a halted nation sends no copy and so can't confirm it: do it again once the halt is over")
	} else if explain(err).Status == http.StatusNotFound {
		return halted.say("%v, but a halted nation's disks may be old: do it again once the halt is over", err)
	}
	return err
}
