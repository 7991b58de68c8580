package web

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/roster"
)

// do commits a command in the caller's name.
func (s *server) do(ctx context.Context, command *ledger.Command) (ledger.Result, error) {
	command.By = callerOf(ctx).Name
	return s.node.Do(ctx, command)
}

// read, browse and catchUp see every write that was answered before them, and
// that includes the revocation of the caller's own token.
func (s *server) read(ctx context.Context, read func(*ledger.Ledger)) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return s.peek(read)
}

func (s *server) browse(ctx context.Context, read func(ledger.Archive) error) error {
	_ = s.awaitCopy(ctx) // the archive has the last word
	return s.node.Browse(ctx, func(archive ledger.Archive) error {
		if err := s.stillLive(ctx); err != nil {
			return err
		}
		if archive.AwaitsCopy() {
			return errReadingCopy
		} else if err := archive.CheckNotReplaced(); err != nil {
			return err
		}
		return store.ReadUntil(archive.Reader, func() error { return hungUp(ctx) }, func(r store.Reader) error { return read(ledger.Archive{Reader: r}) })
	})
}

// hungUp fails once a request's caller has gone. One that has only run out of time may still want its answer.
func hungUp(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	return nil
}

func (s *server) catchUp(ctx context.Context) error {
	if err := s.node.Barrier(ctx); err != nil {
		return err
	}
	return s.stillLive(ctx)
}

// catchUpOnQuota fails for a halted nation, whose book may still show as its own what it has given away.
func (s *server) catchUpOnQuota(ctx context.Context) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	if why := s.node.Status().Halted; why != "" {
		return halted.say("this nation can't say who holds what, so ask a partner: %s", why)
	}
	return nil
}

// peek reads this replica's copy as it is. Orders wait meanwhile.
func (s *server) peek(read func(*ledger.Ledger)) error {
	return s.node.Peek(func(l *ledger.Ledger) error { read(l); return nil })
}

// fieldNames has the API's name for each field that the ledger calls otherwise.
var fieldNames = map[string]string{"to": "receiver", "time": "windows", "retention": "retention_s", "in_turn": "acknowledge"}

// explain turns any error into what the client should hear.
func explain(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	if wrong, ok := errors.AsType[*ledger.InvalidError](err); ok {
		return invalid.about(cmp.Or(fieldNames[wrong.Field], wrong.Field), "%s", wrong.Why)
	}
	if wrong, ok := errors.AsType[*roster.InvalidError](err); ok {
		return invalid.about(wrong.Field, "%s", wrong.Why)
	}
	if wrong, ok := errors.AsType[*keeperset.InvalidError](err); ok {
		return invalid.about("stations", "%s", wrong.Why)
	}
	if wrong, ok := errors.AsType[*campaign.InvalidError](err); ok {
		return invalid.about(wrong.Field, "%s", wrong.Why)
	}
	is := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case is(ledger.ErrTokenRevoked):
		return errRevokedToken
	case is(ledger.ErrAnotherDesks):
		return forbidden.say("%v", err)
	case is(ledger.ErrNotFound):
		return notFound.say("%v", err)
	case is(ledger.ErrNewsGone):
		return gone.say("%v; watch afresh, and list the orders to catch up", err)
	case is(ledger.ErrNoRoomForToken):
		return overloaded.say("%v; send it with another token, or have the retention shortened", err)
	case is(ledger.ErrConflict, ledger.ErrNotFree, ledger.ErrStalled, ledger.ErrNoRoom, ledger.ErrRevoked, ledger.ErrNoKey, ledger.ErrNotHalted, ledger.ErrCannotSetTime, ledger.ErrPolicyChanged, escrow.ErrTooManyDeeds):
		return conflict.say("%v", err)
	case is(node.ErrRosterUnsafe, ledger.ErrNotOurs, access.ErrWriteRefused, access.ErrWriteReused, campaign.ErrTooMany):
		return conflict.say("%v", err)
	case is(ledger.ErrHalted):
		return halted.say("%v", err)
	case is(node.ErrOverloaded, ledger.ErrTooManyWaiting):
		return overloaded.say("%v; try again in a second", err)
	case is(node.ErrUnavailable, ledger.ErrUndecided, ledger.ErrNotReady):
		return unavailable.say("%v; send the same request again, to any replica", err)
	case is(context.DeadlineExceeded, context.Canceled):
		return unavailable.say("this replica had no answer in time; send the same request again, to any replica")
	}
	return internal.say("%v", err)
}
