package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"accord.example/boreal/bench/postgres"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// A connection carries one order a round trip, and a hungry desk has about
	// a hundred in flight at its busiest.
	connectionsInAll = 1120
	// lastAnswers is how long after the end the orders in flight are waited for.
	lastAnswers = 2 * time.Second
)

func crisisCommand() *cobra.Command {
	var seed uint64
	var ends float64
	command := &cobra.Command{
		Use:   "crisis [FILE|NAME]",
		Short: "Play a workload against one central PostgreSQL, over the same links and cuts as a drill",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := "crisis"
			if len(args) > 0 {
				name = args[0]
			}
			w, err := workload.Generate(name, seed)
			if errors.Is(err, workload.ErrUnknown) {
				w, err = workload.ReadFile(name)
			}
			if err != nil {
				return err
			}
			if ends > 0 {
				w.Header.Ends = ends
			}
			return playCentrally(cmd.Context(), w, cmd.OutOrStdout())
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "of a built-in workload")
	command.Flags().Float64Var(&ends, "ends", 0, "stop at this mission second, instead of when the workload says")
	return command
}

// A centre is the server on neutral ground, one link away from every nation.
type centre struct {
	workload *workload.Workload
	charter  *charter.Charter
	sky      *orbit.Sky
	server   *postgres.Server
	network  *links.Network
	idle     []chan *postgres.Session // by nation
	began    time.Time

	cutMu  sync.Mutex
	cutOff []int // once for each cut in force; guarded by cutMu, as is the server

	mu      sync.Mutex
	answers map[workload.Key]*answer // guarded by mu
}

// An answer is what a desk knows of one order.
type answer struct {
	at        float64
	wait      time.Duration // from its first sending to its first answer
	grant     *grant
	queued    bool
	answered  chan struct{} // closed at the first answer
	cancelled bool          // or may have been, since a cancellation is unanswered
}

func playCentrally(ctx context.Context, w *workload.Workload, out io.Writer) error {
	if w.Header.Ends == 0 {
		w.Header.Ends = lastChange(w)
	}
	h := w.Header
	fleet, err := charter.Draft(h.Size())
	if err != nil {
		return err
	}
	c := &centre{workload: w, charter: fleet, sky: fleet.NewSky(), answers: map[workload.Key]*answer{}}
	if c.server, err = postgres.Start(ctx, "", fleet, int64(math.Ceil(h.Ends/3600))); err != nil {
		return err
	}
	defer c.server.Stop()

	// To the links, the centre is one more nation, whose only replica is the server.
	places := &charter.Charter{Nations: make([]charter.Nation, h.Nations+1)}
	places.Nations[h.Nations].Replicas = []charter.Replica{{Address: c.server.Address}}
	if c.network, err = links.Start(places, links.Conditions{}); err != nil {
		return err
	}
	defer c.network.Close()
	for _, prepare := range []func(context.Context) error{c.loadHistory, c.connect, c.setDistances} {
		if err := prepare(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "playing for %.0f s\n", h.Ends/h.Speed)
	if err := c.play(ctx); err != nil {
		return err
	}
	return c.report(ctx, out)
}

// lastChange is when the last event is sent and the last fault undone. After that nothing changes at the server.
func lastChange(w *workload.Workload) float64 {
	last := 1.0
	for _, event := range w.Events {
		if last = max(last, event.At); event.Fault != nil {
			last = max(last, event.At+event.Fault.For)
		}
	}
	return last
}

// connect opens every connection beforehand, so that no order pays for one.
func (c *centre) connect(ctx context.Context) error {
	nations := c.workload.Header.Nations
	var connecting errgroup.Group
	connecting.SetLimit(64)
	for nation := range nations {
		idle := make(chan *postgres.Session, connectionsInAll/nations)
		c.idle = append(c.idle, idle)
		for range cap(idle) {
			connecting.Go(func() error {
				session, err := c.server.Connect(ctx, through(c.network.Proxy(nation)))
				idle <- session
				return err
			})
		}
	}
	return connecting.Wait()
}

// through dials by way of an HTTP CONNECT proxy. PostgreSQL never speaks first,
// so nothing of the server's can be lost in the reader's buffer.
func through(proxy string) pgconn.DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", proxy)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect})
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("the link says %s", response.Status)
		}
		if err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}

func (c *centre) wall(at float64) time.Time {
	return c.began.Add(time.Duration(at / c.workload.Header.Speed * float64(time.Second)))
}

// play sends each event when it is due, whether or not earlier ones are answered.
func (c *centre) play(outer context.Context) error {
	c.began = time.Now().Add(time.Second)
	if err := c.server.SetClock(outer, c.charter.Start, c.began, c.workload.Header.Speed); err != nil {
		return err
	}
	running, stop := context.WithDeadline(outer, c.wall(c.workload.Header.Ends).Add(lastAnswers))
	defer stop()
	sending, ctx := errgroup.WithContext(running)
	for _, event := range c.workload.Events {
		if event.At > c.workload.Header.Ends || !clock.Pause(ctx, time.Until(c.wall(event.At))) {
			break
		}
		switch {
		case event.Order != nil && event.At >= 0:
			a := c.expect(event)
			sending.Go(func() error { return c.book(ctx, c.idle[event.Order.Nation], event, a) })
		case event.Cancel != nil:
			sending.Go(func() error { return c.cancel(ctx, event.Cancel.Key()) })
		case event.Fault != nil && faults[event.Fault.Do] != nil:
			sending.Go(func() error { return faults[event.Fault.Do](c, ctx, event) })
		}
	}
	if err := sending.Wait(); err != nil && running.Err() == nil {
		return err
	}
	return outer.Err()
}
