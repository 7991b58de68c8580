package month

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/replica"
)

// suffer lets the absentee return and empties one replica, both while orders go on, and then crashes all three.
// What the first two end up knowing is checked, outside the time taken.
func (n *nation) suffer(ctx context.Context) (figures []figure, err error) {
	status, err := n.desks[0].Status(ctx)
	if err != nil {
		return nil, err
	}
	leader := max(status.Raft.Leader, 0)
	victim := (leader + 1) % len(n.replicas)
	partner := &nation{site: n.site, number: absentee, program: n.program, run: n.run, token: n.token, charter: n.charter}
	defer partner.stop()
	var partnersWaits []time.Duration
	for _, trial := range []struct {
		name      string
		do, check func() error
	}{
		{name: "calm, s", do: func() error { time.Sleep(3 * time.Second); return nil }},
		{
			name:  "the absentee catches up, s",
			do:    func() (err error) { partnersWaits, err = partner.catchUp(ctx, n); return err },
			check: func() error { defer partner.stop(); return partner.checkPartner(ctx, n) },
		},
		{name: "an empty replica grants, s", do: func() error { return n.empty(ctx, victim) }},
		{
			name:  "  and then lists claims, s",
			do:    func() error { return n.awaitClaims(ctx, victim) },
			check: func() error { return n.checkReplica(ctx, victim, leader) },
		},
	} {
		began := time.Now()
		waits, err := n.orderDuring(ctx, leader, trial.do)
		took := time.Since(began)
		if err == nil && trial.check != nil {
			err = trial.check()
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", trial.name, err)
		}
		figures = append(figures, figure{trial.name, took.Seconds()},
			figure{"    orders meanwhile, p99 ms", quantileMs(waits, 0.99)}, figure{"    orders meanwhile, worst ms", quantileMs(waits, 1)})
	}
	figures = append(figures, figure{"the absentee's own orders, p99 ms", quantileMs(partnersWaits, 0.99)})

	for _, process := range n.replicas {
		n.kill(process)
	}
	began := time.Now()
	for i := range n.replicas {
		err = errors.Join(err, n.startReplica(i))
	}
	for i := 0; err == nil && i < len(n.replicas); i++ {
		err = n.awaitGrant(ctx, i)
	}
	return append(figures, figure{"all grant after a crash, s", time.Since(began).Seconds()}), err
}

// empty starts a replica again with nothing on its disk, and returns once it grants.
func (n *nation) empty(ctx context.Context, replica int) error {
	n.kill(n.replicas[replica])
	if err := errors.Join(os.RemoveAll(n.own(n.replicaName(replica))), n.startReplica(replica)); err != nil {
		return err
	}
	return n.awaitGrant(ctx, replica)
}

// awaitClaims returns once a replica's mirror is whole, since it lists no claims before.
func (n *nation) awaitClaims(ctx context.Context, replica int) error {
	return n.await(ctx, replica, func(ctx context.Context) error {
		return claims(func(*nation) (f client.ClaimFilter) { return f })(ctx, n, replica)
	})
}

// catchUp starts a nation that has heard nothing yet, and returns once each of its replicas has
// all that another nation had published by then. The waits are those of its own orders meanwhile.
func (n *nation) catchUp(ctx context.Context, other *nation) ([]time.Duration, error) {
	ahead, err := other.desks[0].Status(ctx)
	if err = errors.Join(err, n.openDesks()); err != nil {
		return nil, err
	}
	for i := range n.replicas {
		err = errors.Join(err, replica.Found(n.own(n.replicaName(i))), n.startReplica(i))
	}
	if err != nil {
		return nil, err
	}
	if err := n.awaitGrant(ctx, 0); err != nil {
		return nil, err
	}
	return n.orderDuring(ctx, 0, func() error { return n.awaitNews(ctx, ahead) })
}

// awaitNews returns once each replica has all that another nation had published by a status.
func (n *nation) awaitNews(ctx context.Context, other client.Status) (err error) {
	for i := 0; err == nil && i < len(n.replicas); i++ {
		err = n.await(ctx, i, func(ctx context.Context) error { return n.hasHeard(ctx, i, other.Nation, other.Feeds) })
	}
	return err
}

func (n *nation) hasHeard(ctx context.Context, replica, nation int, published client.Feeds) error {
	status, err := n.desks[replica].Status(ctx)
	if err != nil {
		return err
	}
	for _, p := range status.Partners {
		if p.Nation == nation && p.Feeds.Authority >= published.Authority && p.Feeds.Claims >= published.Claims && p.Feeds.Deeds >= published.Deeds {
			return nil
		}
	}
	return fmt.Errorf("it has %+v, and not yet %+v", status.Partners, published)
}

// orderDuring returns the waits of the orders that were sent while something was done.
func (n *nation) orderDuring(ctx context.Context, replica int, do func() error) ([]time.Duration, error) {
	var failure error
	done := make(chan struct{})
	go func() {
		defer close(done)
		failure = do()
	}()
	waits, err := n.keepOrdering(ctx, replica, done)
	return waits, errors.Join(failure, err)
}

// keepOrdering sends 200 orders a second, and counts each wait from when the order
// was due, so that a stall shows in all that it held up.
func (n *nation) keepOrdering(ctx context.Context, replica int, until <-chan struct{}) ([]time.Duration, error) {
	const gap = 5 * time.Millisecond
	var waits []*time.Duration
	var sending errgroup.Group
	for due := time.Now(); ; due = due.Add(gap) {
		wait := new(time.Duration)
		waits = append(waits, wait)
		sending.Go(func() error {
			defer func() { *wait = time.Since(due) }()
			return n.order(ctx, replica)
		})
		select {
		case <-time.After(time.Until(due.Add(gap))):
		case <-until:
			err, all := sending.Wait(), make([]time.Duration, len(waits))
			for i, wait := range waits {
				all[i] = *wait
			}
			return all, err
		}
	}
}
