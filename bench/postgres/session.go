package postgres

import (
	"cmp"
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
	if _, err = conn.Prepare(ctx, "book", "CALL book($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, NULL, NULL)"); err == nil {
		_, err = conn.Prepare(ctx, "cancel", "CALL cancel($1, $2, NULL)")
	}
	return &Session{conn}, err
}

// Book asks for a window in the first of the chances that has one. They stand in for the order's
// own satellite, target and range. An order that is refused or queued has a nil grant.
func (s *Session) Book(ctx context.Context, order *workload.Order, chances []orbit.Opportunity) (*Grant, error) {
	return s.book(ctx, order, chances, cmp.Or(order.IfShort, workload.Refuse))
}

// Try is Book for a caller that has further chances. If none of these has a window, nothing is saved.
func (s *Session) Try(ctx context.Context, order *workload.Order, chances []orbit.Opportunity) (*Grant, error) {
	return s.book(ctx, order, chances, "more")
}

func (s *Session) book(ctx context.Context, order *workload.Order, chances []orbit.Opportunity, ifShort string) (*Grant, error) {
	satellites, from, to := make([]int32, len(chances)), make([]int64, len(chances)), make([]int64, len(chances))
	for i, chance := range chances {
		satellites[i], from[i], to[i] = int32(chance.Satellite), chance.Start, chance.End
	}
	var satellite *int
	var start *int64
	call := func() error {
		return s.conn.QueryRow(ctx, "book", order.Nation, order.ID, satellites, from, to, order.DurationS, order.EnergyJ, order.StorageMB,
			order.Acknowledge != workload.InTurn, order.Priority == workload.Urgent, ifShort).Scan(&satellite, &start)
	}
	err := call()
	const uniqueViolation = "23505"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == uniqueViolation {
		err = call() // another sending of this order was saved meanwhile, so this reads its answer
	}
	if err != nil || start == nil {
		return nil, err
	}
	return &Grant{order.Nation, order.ID, *satellite, *start, *start + order.DurationS}, nil
}

// Cancel reports whether it was in time to take back a grant or a queued order.
func (s *Session) Cancel(ctx context.Context, key workload.Key) (cancelled bool, err error) {
	err = s.conn.QueryRow(ctx, "cancel", key.Nation, key.ID).Scan(&cancelled)
	return cancelled, err
}
