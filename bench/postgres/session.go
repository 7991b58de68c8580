package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/orbit"
)

// A Session is one connection. Its statements are prepared, so that each call
// is a single round trip.
type Session struct{ conn *pgx.Conn }

// Connect opens a session, through dial if that is not nil.
func (s *Server) Connect(ctx context.Context, dial pgconn.DialFunc) (*Session, error) {
	config, err := pgx.ParseConfig(s.url())
	if err != nil {
		return nil, err
	}
	if dial != nil {
		config.DialFunc = dial
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err = conn.Prepare(ctx, "book", "CALL book($1, $2, $3, $4, $5, $6, $7, $8, $9, NULL, NULL)"); err == nil {
		_, err = conn.Prepare(ctx, "cancel", "SELECT cancel($1, $2)")
	}
	return &Session{conn}, err
}

// Book asks for a window in the first of the chances that has one. They stand
// in for the order's own satellite, target and range. A refusal is a nil grant.
func (s *Session) Book(ctx context.Context, order *workload.Order, chances []orbit.Opportunity) (*Grant, error) {
	satellites, from, to := make([]int32, len(chances)), make([]int64, len(chances)), make([]int64, len(chances))
	for i, chance := range chances {
		satellites[i], from[i], to[i] = int32(chance.Satellite), chance.Start, chance.End
	}
	for {
		var satellite *int
		var start *int64
		err := s.conn.QueryRow(ctx, "book", order.Nation, order.ID, satellites, from, to,
			order.DurationS, order.EnergyJ, order.StorageMB, order.Acknowledge != workload.InTurn).Scan(&satellite, &start)
		if lostRace(err) {
			continue
		}
		if err != nil || start == nil {
			return nil, err
		}
		return &Grant{order.Nation, order.ID, *satellite, *start, *start + order.DurationS}, nil
	}
}

// lostRace is a retry that met its own first try, or two orders for targets
// that locked their satellites in opposite turns.
func lostRace(err error) bool {
	const uniqueViolation, deadlock = "23505", "40P01"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code == uniqueViolation || failure.Code == deadlock)
}

// Cancel reports whether it was in time to take a grant back.
func (s *Session) Cancel(ctx context.Context, key workload.Key) (cancelled bool, err error) {
	err = s.conn.QueryRow(ctx, "cancel", key.Nation, key.ID).Scan(&cancelled)
	return cancelled, err
}
