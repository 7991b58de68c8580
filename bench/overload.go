package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/lab/launch"
)

const (
	// A flood needs a connection for every order that waits. These are as many as a limit of 20,000 open files allows.
	floodTokens, floodConnections = 3, 6_400
	modestOrdersS                 = 200
)

func overloadCommand() *cobra.Command {
	var duration time.Duration
	var ordersS int
	command := &cobra.Command{
		Use:   "overload",
		Short: "Flood Boreal at a fixed rate, however it answers, while another desk sends 200 orders a second",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if ordersS < floodTokens {
				return fmt.Errorf("--rate must be %d or more", floodTokens)
			}
			if err := errors.Join(pinLoad(), launch.WarmMemory(warmBytes)); err != nil {
				return err
			}
			t, err := startBoreal(cmd.Context(), false)
			if err != nil {
				return err
			}
			defer t.stop()
			return overload(cmd.Context(), t, ordersS, duration, cmd.OutOrStdout())
		},
	}
	command.Flags().DurationVar(&duration, "for", 8*time.Second, "how long to send")
	command.Flags().IntVar(&ordersS, "rate", 100_000, "orders a second in the flood")
	command.Flags().IntVar(&replicaCores, "replica-cores", replicaCores, "cores for each of the three replicas")
	return command
}

// A pacedDesk sends orders when they are due. Each wait counts from then, even if no connection was free.
type pacedDesk struct {
	name    string
	ordersS int
	senders []sender

	mu                   sync.Mutex
	grants               []grant
	granted, turnedAway  waits
	refused, unavailable int
}

func overload(ctx context.Context, t *target, ordersS int, duration time.Duration, out io.Writer) error {
	modest := &pacedDesk{name: "modest", ordersS: modestOrdersS, senders: make([]sender, modestOrdersS)}
	desks := []*pacedDesk{modest}
	for i := range floodTokens {
		each := ordersS / floodTokens
		desks = append(desks, &pacedDesk{name: "flood" + strconv.Itoa(i), ordersS: each, senders: make([]sender, min(each, floodConnections))})
	}
	for _, d := range desks {
		connect, err := t.newDesk(ctx, d.name)
		for i := 0; i < len(d.senders) && err == nil; i++ {
			d.senders[i], err = connect(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := t.begin(ctx); err != nil {
		return err
	}
	began := time.Now()
	sending, sendingCtx := errgroup.WithContext(ctx)
	for _, d := range desks {
		d.start(sendingCtx, sending, began, duration)
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	flood, took := new(pacedDesk), time.Since(began)
	for _, d := range desks[1:] {
		flood.grants, flood.granted, flood.turnedAway = append(flood.grants, d.grants...), append(flood.granted, d.granted...), append(flood.turnedAway, d.turnedAway...)
		flood.refused, flood.unavailable = flood.refused+d.refused, flood.unavailable+d.unavailable
	}
	fmt.Fprintf(out, "%d orders/s for %v, all answered after %.1fs\nthe flood: %v\nthe other desk: %v\n", ordersS, duration, took.Seconds(), flood, modest)
	saved, err := t.saved(ctx)
	if err != nil {
		return fmt.Errorf("reading the grants back: %w", err)
	}
	told := append(flood.grants, modest.grants...)
	if err := verify(told, saved); err != nil {
		return err
	}
	if untold := len(saved) - len(told); untold > flood.unavailable+modest.unavailable {
		return fmt.Errorf("%d grants are saved that no desk was told of, so some that got 429 were saved", untold)
	}
	fmt.Fprintf(out, "read back %d grants: all as answered, and none that got 429\n%.0f grants/s\n", len(saved), float64(len(told))/took.Seconds())
	return nil
}

func (d *pacedDesk) String() string {
	return fmt.Sprintf("granted %v; 429 %v; 503 %d; refused %d", d.granted, d.turnedAway, d.unavailable, d.refused)
}

func (d *pacedDesk) start(ctx context.Context, sending *errgroup.Group, began time.Time, duration time.Duration) {
	dueAt := func(n int) time.Time { return began.Add(time.Duration(n) * time.Second / time.Duration(d.ordersS)) }
	due := make(chan int, int(duration.Seconds()*float64(d.ordersS)))
	sending.Go(func() error {
		defer close(due)
		for n := 0; n < cap(due) && ctx.Err() == nil; n++ {
			time.Sleep(time.Until(dueAt(n)))
			due <- n
		}
		return nil
	})
	for i, send := range d.senders {
		sending.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for n := range due {
				answers, err := send(ctx, []grant{{ID: d.name + "-" + strconv.Itoa(n), Satellite: drawSatellite(random)}})
				if err = d.note(answers, err, time.Since(dueAt(n))); err != nil {
					return fmt.Errorf("order %d of %s: %w", n, d.name, err)
				}
			}
			return nil
		})
	}
}

func (d *pacedDesk) note(answers []grant, err error, wait time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case errors.Is(err, errUnavailable):
		d.unavailable++
	case errors.Is(err, errTurnedAway):
		d.turnedAway = append(d.turnedAway, wait)
	case err != nil:
		return err
	case answers[0].Start == 0:
		d.refused++
	default:
		d.grants, d.granted = append(d.grants, answers[0]), append(d.granted, wait)
	}
	return nil
}
