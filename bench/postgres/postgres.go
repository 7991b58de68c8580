// Package postgres is what an Accord would run without Boreal: one central
// PostgreSQL, with an exclusion constraint on windows and counters for budgets.
//
// It is durable but not replicated, it sends nothing to any satellite, and it
// signs nothing, all of which favours it in a comparison.
package postgres

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
)

var (
	//go:embed serve.sh
	serveScript string
	//go:embed schema.sql
	schema string
)

// Server is a PostgreSQL in a temporary folder. It is not safe for concurrent use.
type Server struct {
	Address string

	folder  string
	process *exec.Cmd
	output  bytes.Buffer
	exited  chan struct{}
	admin   *pgx.Conn
}

// Start runs a server on the given cores, in taskset's notation (empty for the caller's own), and loads a
// charter's fleet for a run of some mission hours. The caller must call Stop.
func Start(ctx context.Context, cores string, c *charter.Charter, hours int64) (*Server, error) {
	port, err := freePort()
	if err != nil {
		return nil, err
	}
	s := &Server{Address: net.JoinHostPort("127.0.0.1", port), exited: make(chan struct{})}
	if s.folder, err = os.MkdirTemp("", "bench-postgres-"); err != nil {
		return nil, err
	}
	command := []string{"sh", "-c", serveScript, "serve.sh", s.folder, port}
	if cores != "" {
		command = append([]string{"taskset", "-c", cores}, command...)
	}
	s.process = exec.Command(command[0], command[1:]...)
	s.process.Stdout, s.process.Stderr = &s.output, &s.output
	if err := s.process.Start(); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.folder))
	}
	go func() {
		s.process.Wait()
		close(s.exited)
	}()
	if err = s.await(ctx); err == nil {
		err = s.load(ctx, c, hours)
	}
	if err != nil {
		s.Stop()
		return nil, fmt.Errorf("starting PostgreSQL: %w\n%s", err, &s.output)
	}
	return s, nil
}

func freePort() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), nil
}

func (s *Server) url() string { return "postgres://bench@" + s.Address + "/postgres?sslmode=disable" }

func (s *Server) await(ctx context.Context) (err error) {
	for {
		if s.admin, err = pgx.Connect(ctx, s.url()); err == nil {
			return nil
		}
		select {
		case <-s.exited:
			return errors.New("it exited")
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (s *Server) load(ctx context.Context, c *charter.Charter, hours int64) error {
	first := c.Start.Unix() / 3600
	var satellites, budgets, contacts [][]any
	for i, satellite := range c.Satellites {
		satellites = append(satellites, []any{i, satellite.SlewS})
		for hour := range hours + c.HorizonS/3600 + 1 {
			budgets = append(budgets, []any{i, first + hour, satellite.Budget.EnergyJ, satellite.Budget.StorageMB})
		}
	}
	// Only an order's next contact matters, and that is never many hours off.
	for nation := range c.Nations {
		planner := antenna.NewPlanner(c, nation)
		var planned []antenna.Contact
		for hour := range hours + planner.MemoryHours() {
			planned = append(planned, planner.Hour(first+hour, planned)...)
		}
		for _, contact := range planned {
			contacts = append(contacts, []any{contact.Satellite, nation, contact.Start - c.CutoffS, contact.End})
		}
	}
	_, err := s.admin.Exec(ctx, schema)
	fill := func(table string, rows [][]any, columns ...string) {
		if err == nil {
			_, err = s.admin.CopyFrom(ctx, pgx.Identifier{table}, columns, pgx.CopyFromRows(rows))
		}
	}
	fill("satellites", satellites, "satellite", "slew_s")
	fill("budgets", budgets, "satellite", "hour", "energy_j", "storage_mb")
	fill("contacts", contacts, "satellite", "nation", "cutoff", "ends")
	if err == nil {
		_, err = s.admin.Exec(ctx, "VACUUM ANALYZE satellites, budgets, contacts")
	}
	return err
}

// SetClock makes it mission time at a wall time, running on at a speed.
func (s *Server) SetClock(ctx context.Context, mission, wall time.Time, speed float64) error {
	_, err := s.admin.Exec(ctx, fmt.Sprintf(`CREATE OR REPLACE FUNCTION mission_now() RETURNS bigint LANGUAGE sql STABLE
		RETURN %d + floor((date_part('epoch', now()) - %f) * %f)::bigint`, mission.Unix(), float64(wall.UnixMicro())/1e6, speed))
	return err
}

// SetCutOff says which nations' stations can't be reached.
func (s *Server) SetCutOff(ctx context.Context, nations []int) error {
	_, err := s.admin.Exec(ctx, "UPDATE contacts SET reachable = NOT reachable WHERE reachable = (nation = ANY(coalesce($1, '{}'::int[])))", nations)
	return err
}

// ServeQueue gives every queued order another try, as is due when stations are regained.
func (s *Server) ServeQueue(ctx context.Context) error {
	_, err := s.admin.Exec(ctx, "CALL serve_queue(0, $1)", math.MaxInt32)
	if err == nil {
		_, err = s.admin.Exec(ctx, "SELECT pg_logical_emit_message(true, '', '')")
	}
	return err
}

// A Grant is a saved order that has a window.
type Grant struct {
	Nation     int
	ID         string
	Satellite  int
	Start, End int64
}

// Grants reads back every order that has a window.
func (s *Server) Grants(ctx context.Context) ([]Grant, error) {
	rows, _ := s.admin.Query(ctx, "SELECT nation, id, satellite, lower(during) + slew_s, upper(during) FROM orders JOIN satellites USING (satellite) WHERE during IS NOT NULL")
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Grant])
}

// Stop ends the server at once, and removes its folder.
func (s *Server) Stop() {
	s.process.Process.Signal(syscall.SIGQUIT)
	<-s.exited
	os.RemoveAll(s.folder)
}
