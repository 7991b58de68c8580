package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

const (
	// warmBytes is more than any target and its load use.
	warmBytes = 6 << 30

	// leastConnections keeps four batches in flight at each replica, which is what one proposes at a time.
	leastConnections = 12

	fleetSize     = 240
	hotSatellites = 12
	hotPart       = 0.8
	missionSpeed  = 60
)

// Every order asks for one second anywhere in the first 71 hours.
var (
	missionStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	notAfter     = missionStart.Add(71 * time.Hour)
	oneNation    = charter.Size{Nations: 1, Replicas: 3, Satellites: fleetSize, Start: missionStart}
)

// A target is a system that is running, ready to be sent orders.
type target struct {
	connections int // that suit it
	connect     connector
	newDesk     func(ctx context.Context, name string) (connector, error) // with a token of its own; only Boreal has it
	begin       func(context.Context) error                               // starts its mission clock; may be nil
	saved       func(context.Context) ([]grant, error)                    // nil if it saves nothing
	stop        func()
}

type connector func(context.Context) (sender, error)

// A sender sends some orders in one request on its own connection, and waits for their answers. Each order is
// a grant with only its ID and Satellite. A refusal is one with no Start.
type sender func(ctx context.Context, orders []grant) ([]grant, error)

// errTurnedAway is a right answer, but to none of a request's orders.
var errTurnedAway = errors.New("turned away")

// errUnavailable is the kind of errTurnedAway after which the orders may be saved all the same.
var errUnavailable = fmt.Errorf("%w, with 503", errTurnedAway)

var targets = map[string]func(context.Context) (*target, error){
	"postgres": startPostgres, "echo": startEcho,
	"boreal":        func(ctx context.Context) (*target, error) { return startBoreal(ctx, true) },
	"boreal-spread": func(ctx context.Context) (*target, error) { return startBoreal(ctx, false) },
}

func flatOutCommand() *cobra.Command {
	var duration time.Duration
	var connections, batch int
	command := &cobra.Command{
		Use:       "flat-out postgres|echo|boreal|boreal-spread",
		Short:     "Send tiny orders as fast as they are answered, 80% for 12 satellites",
		ValidArgs: []string{"postgres", "echo", "boreal", "boreal-spread"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			if batch < 1 || batch > client.MaxBatch || batch > 1 && !strings.HasPrefix(args[0], "boreal") {
				return fmt.Errorf("--batch may be 1 to %d for Boreal, and only 1 for the others", client.MaxBatch)
			}
			if err := pinLoad(); err != nil {
				return err
			}
			if err := launch.WarmMemory(warmBytes); err != nil {
				return err
			}
			t, err := targets[args[0]](cmd.Context())
			if err != nil {
				return err
			}
			defer t.stop()
			return flatOut(cmd.Context(), t, cmp.Or(connections, max(t.connections/batch, leastConnections)), batch, duration, cmd.OutOrStdout())
		},
	}
	command.Flags().DurationVar(&duration, "for", 20*time.Second, "how long to send")
	command.Flags().IntVar(&connections, "connections", 0, "requests in flight (default: what suits the target)")
	command.Flags().IntVar(&batch, "batch", 1, "orders in each request")
	command.Flags().IntVar(&replicaCores, "replica-cores", replicaCores, "cores for each of Boreal's three replicas")
	return command
}

// A tally is what one connection got back.
type tally struct {
	grants              []grant
	waits               waits // of the grants that came in time to count
	refused, turnedAway int
}

func flatOut(ctx context.Context, t *target, connections, batch int, duration time.Duration, out io.Writer) error {
	senders := make([]sender, connections)
	for i := range senders {
		var err error
		if senders[i], err = t.connect(ctx); err != nil {
			return err
		}
	}
	if t.begin != nil {
		if err := t.begin(ctx); err != nil {
			return err
		}
	}
	tallies := make([]tally, connections)
	deadline := time.Now().Add(duration)
	sending, sendingCtx := errgroup.WithContext(ctx)
	for i, send := range senders {
		sending.Go(func() error { return tallies[i].drive(sendingCtx, send, i, batch, deadline) })
	}
	if err := sending.Wait(); err != nil {
		return err
	}

	var sum tally
	for _, one := range tallies {
		sum.grants, sum.waits = append(sum.grants, one.grants...), append(sum.waits, one.waits...)
		sum.refused, sum.turnedAway = sum.refused+one.refused, sum.turnedAway+one.turnedAway
	}
	fmt.Fprintf(out, "%d connections for %v: refused %d, turned away %d\nwaits: %v\n", connections, duration, sum.refused, sum.turnedAway, sum.waits)
	unit := "answers"
	if t.saved != nil {
		saved, err := t.saved(ctx)
		if err != nil {
			return fmt.Errorf("reading the grants back: %w", err)
		}
		if i := slices.IndexFunc(sum.grants, outOfRange); i >= 0 {
			return fmt.Errorf("%+v is not the window that was asked for", sum.grants[i])
		}
		if err := verify(sum.grants, saved); err != nil {
			return err
		}
		fmt.Fprintf(out, "read back %d grants: all as answered, none overlapping\n", len(saved))
		unit = "grants"
	}
	fmt.Fprintf(out, "%.0f %s/s\n", float64(len(sum.waits))/duration.Seconds(), unit)
	return nil
}

func outOfRange(g grant) bool {
	return g.End != g.Start+1 || g.Start < missionStart.Unix() || g.End > notAfter.Unix()
}

func drawSatellite(random *rand.Rand) int {
	if hot := random.IntN(hotSatellites); random.Float64() < hotPart {
		return hot
	}
	return hotSatellites + random.IntN(fleetSize-hotSatellites)
}

func (t *tally) drive(ctx context.Context, send sender, connection, batch int, deadline time.Time) error {
	random := rand.New(rand.NewPCG(uint64(connection), 0))
	prefix, orders := "c"+strconv.Itoa(connection)+"-", make([]grant, batch)
	for n, sent := 0, time.Now(); sent.Before(deadline) && ctx.Err() == nil; n += batch {
		for i := range orders {
			orders[i] = grant{ID: prefix + strconv.Itoa(n+i), Satellite: drawSatellite(random)}
		}
		answers, err := send(ctx, orders)
		answered := time.Now()
		switch {
		case errors.Is(err, errTurnedAway):
			t.turnedAway += batch
		case err != nil:
			return fmt.Errorf("order %s: %w", orders[0].ID, err)
		case len(answers) != batch:
			return fmt.Errorf("%d orders got %d answers", batch, len(answers))
		}
		for i, g := range answers {
			if g.ID != orders[i].ID || g.Satellite != orders[i].Satellite {
				return fmt.Errorf("order %s for satellite %d was answered with %+v", orders[i].ID, orders[i].Satellite, g)
			}
			if g.Start == 0 {
				t.refused++
			} else if t.grants = append(t.grants, g); answered.Before(deadline) {
				t.waits = append(t.waits, answered.Sub(sent))
			}
		}
		sent = answered
	}
	return ctx.Err()
}
