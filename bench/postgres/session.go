package postgres

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/orbit"
)

// A Session is one connection. Its statements are prepared, and calls may overlap:
// each is sent at once, behind those still unanswered. So every call is a single round
// trip, even when a desk sends more orders together than the server can have connections.
type Session struct {
	conn         *pgx.Conn
	book, cancel *pgconn.StatementDescription

	sending  sync.Mutex
	lastRead chan struct{} // closed once the latest call has read its answer; guarded by sending
}

// warmUp has a new server process read its catalogues and plan its queries, so that no
// order pays for that. It books a second and takes it back.
const warmUp = `BEGIN;
	SELECT may_fit(0, satellite, ends, ends + 1, 1, 1, 1), place(0, pg_backend_pid()::text, satellite, ends, ends + 1, 1, 1, 1, true)
	FROM (SELECT * FROM contacts ORDER BY satellite, ends DESC LIMIT 1) AS contact;
	ROLLBACK`

// Connect opens a session, through dial if that is not nil.
func (s *Server) Connect(ctx context.Context, dial pgconn.DialFunc) (*Session, error) {
	config, err := pgx.ParseConfig(s.url())
	if err != nil {
		return nil, err
	}
	if dial != nil {
		config.DialFunc = dial
	}
	session := &Session{lastRead: make(chan struct{})}
	close(session.lastRead)
	if session.conn, err = pgx.ConnectConfig(ctx, config); err != nil {
		return nil, err
	}
	if _, err = session.conn.Exec(ctx, warmUp); err != nil {
		return nil, err
	}
	if session.book, err = session.conn.Prepare(ctx, "book", "CALL book($1, $2, $3, $4, $5, $6, $7, $8, $9, NULL, NULL)"); err == nil {
		session.cancel, err = session.conn.Prepare(ctx, "cancel", "SELECT cancel($1, $2)")
	}
	return session, err
}

// call runs a statement that gives one row, and returns the row as text, with "" for null.
// It speaks the protocol itself because pgx lets only one goroutine use a pipeline.
// If ctx ends first, the session is of no further use.
func (s *Session) call(ctx context.Context, statement *pgconn.StatementDescription, args ...any) (row []string, err error) {
	wire := s.conn.PgConn().Frontend()
	defer context.AfterFunc(ctx, func() { s.conn.PgConn().Conn().SetDeadline(time.Now()) })()

	s.sending.Lock()
	turn, read := s.lastRead, make(chan struct{})
	s.lastRead = read
	defer close(read)
	var query pgx.ExtendedQueryBuilder
	if err = query.Build(s.conn.TypeMap(), statement, args); err == nil {
		wire.SendBind(&pgproto3.Bind{PreparedStatement: statement.Name, ParameterFormatCodes: query.ParamFormats, Parameters: query.ParamValues})
		wire.SendExecute(&pgproto3.Execute{})
		wire.SendSync(&pgproto3.Sync{})
		err = wire.Flush()
	}
	s.sending.Unlock()

	<-turn
	var failure error
	for err == nil {
		var message pgproto3.BackendMessage
		message, err = wire.Receive()
		switch message := message.(type) {
		case *pgproto3.DataRow:
			for _, value := range message.Values {
				row = append(row, string(value))
			}
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return row, failure
		}
	}
	return nil, errors.Join(failure, err)
}

// Book asks for a window in the first of the chances that has one. They stand
// in for the order's own satellite, target and range. A refusal is a nil grant.
func (s *Session) Book(ctx context.Context, order *workload.Order, chances []orbit.Opportunity) (*Grant, error) {
	satellites, from, to := make([]int32, len(chances)), make([]int64, len(chances)), make([]int64, len(chances))
	for i, chance := range chances {
		satellites[i], from[i], to[i] = int32(chance.Satellite), chance.Start, chance.End
	}
	for {
		row, err := s.call(ctx, s.book, order.Nation, order.ID, satellites, from, to,
			order.DurationS, order.EnergyJ, order.StorageMB, order.Acknowledge != workload.InTurn)
		if lostRace(err) {
			continue
		}
		if err != nil || row[1] == "" {
			return nil, err
		}
		satellite, badSatellite := strconv.Atoi(row[0])
		start, badStart := strconv.ParseInt(row[1], 10, 64)
		return &Grant{order.Nation, order.ID, satellite, start, start + order.DurationS}, errors.Join(badSatellite, badStart)
	}
}

// BookAll asks in one call for orders that are like one, but for their ids and satellites.
// Each gets its grant, or the zero Grant if it is refused.
func (s *Session) BookAll(ctx context.Context, orders []Grant, like *workload.Order, from, to int64) ([]Grant, error) {
	ids, satellites := make([]string, len(orders)), make([]int32, len(orders))
	for i, o := range orders {
		ids[i], satellites[i] = o.ID, int32(o.Satellite)
	}
	var starts []int64
	err := s.conn.QueryRow(ctx, "CALL book_all($1, $2, $3, $4, $5, $6, $7, $8, $9, NULL)", like.Nation, ids, satellites, from, to,
		like.DurationS, like.EnergyJ, like.StorageMB, like.Acknowledge != workload.InTurn).Scan(&starts)
	grants := make([]Grant, len(starts))
	for i, start := range starts {
		if start != 0 {
			grants[i] = Grant{like.Nation, ids[i], orders[i].Satellite, start, start + like.DurationS}
		}
	}
	return grants, err
}

// lostRace is a retry that met its own first try.
func lostRace(err error) bool {
	const uniqueViolation = "23505"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == uniqueViolation
}

// Cancel reports whether it was in time to take a grant back.
func (s *Session) Cancel(ctx context.Context, key workload.Key) (cancelled bool, err error) {
	row, err := s.call(ctx, s.cancel, key.Nation, key.ID)
	return err == nil && row[0] == "t", err
}
