package web

// A replica may lack what its nation has committed, and not know it. This file says what it may answer all the same.

import (
	"cmp"
	"context"
	"time"

	"accord.example/boreal/client"
)

// onCurrentFleet runs a handler that checks its input against this replica's fleet and rosters. The satellite or station that it
// finds missing may have been added at other replicas. So an input is called invalid only after a barrier, and if that brings
// news the handler runs again. A valid request pays nothing.
func (s *server) onCurrentFleet(ctx context.Context, handle func() error) error {
	known := s.node.Rosters()
	err := handle()
	if !isInvalid(err) {
		return err
	}
	soon, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := s.node.Barrier(soon); err != nil {
		return err
	}
	if s.node.Rosters() != known {
		return handle()
	}
	return err
}

// onSureFleet is onCurrentFleet for a route that no wait for the stations surrounds. The barrier doesn't show that all the disks are current.
func (s *server) onSureFleet(ctx context.Context, handle func() error) error {
	doubted := s.mayBeOld() // first, since what ends the doubt may bring a satellite
	err := s.onCurrentFleet(ctx, handle)
	if doubted && isInvalid(err) {
		return unavailable.say("%s; but %s", explain(err).Detail, unreadStations)
	}
	return err
}

// mayBeOld reports whether the nation's stations may have confirmed changes that the ledger lacks. It takes no lock.
func (s *server) mayBeOld() bool {
	return s.node.CheckCorroborated() != nil && !s.node.Halted() || s.node.AwaitsCopy()
}

const unreadStations = "this ledger has yet to read a majority of the nation's keepers, and may be an old one: send the same request again"

func isInvalid(err error) bool { return err != nil && explain(err).Code == client.CodeInvalid }

// trustTokensFor is how long a replica that has lost its majority goes by the tokens that it knows.
// It outlasts several elections.
const trustTokensFor = 10 * time.Second

// checkInTouch bounds how long a revoked token can read what needs no barrier, such as partners' orders.
func (s *server) checkInTouch(ctx context.Context) error {
	if s.node.ConfirmedWithin(trustTokensFor) {
		return s.stillLive(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return s.catchUp(ctx)
}

// vouchForReader is checkInTouch for partners' orders. They are not in the ledger, so nothing else holds them back
// while it may be an old one, which lacks the revocation of the caller's token.
func (s *server) vouchForReader(ctx context.Context) error {
	if err := s.checkInTouch(ctx); err != nil {
		return err
	}
	doubt := cmp.Or(s.checkNotRolledBack(ctx), s.awaitCopy(ctx))
	return cmp.Or(s.stillLive(ctx), doubt)
}
