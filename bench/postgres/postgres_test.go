package postgres

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// A fixture is a server whose clock stands at the start, with three imagers that slew for 3 s.
type fixture struct {
	*Server
	t   *testing.T
	ctx context.Context
	day int64 // a day after the start, when every satellite has had a contact
}

func start(t *testing.T) fixture {
	if _, err := os.Stat("/usr/lib/postgresql"); err != nil {
		t.Skip("needs Debian's postgresql")
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(stop)
	c, err := charter.Draft(charter.Size{Nations: 2, Replicas: 1, Stations: 6, Satellites: 4, Antennas: 2, Physical: true})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Start(ctx, "", c, 12)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Stop)
	if err := s.SetClock(ctx, c.Start, time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	return fixture{s, t, ctx, c.Start.Unix() + 24*3600}
}

func (f fixture) session() *Session {
	session, err := f.Connect(f.ctx, nil)
	if err != nil {
		f.t.Fatal(err)
	}
	return session
}

// on is a chance on each of some satellites, in seconds after f.day.
func (f fixture) on(from, to int64, satellites ...int) (chances []orbit.Opportunity) {
	for _, satellite := range satellites {
		chances = append(chances, orbit.Opportunity{Satellite: satellite, Start: f.day + from, End: f.day + to})
	}
	return chances
}

func order(id string) *workload.Order {
	return &workload.Order{ID: id, DurationS: 5, EnergyJ: 1000, StorageMB: 500, Acknowledge: workload.InTurn}
}

// The chances of two places name the same satellites in opposite orders, and cancellations come between.
func TestPlacesAndCancellationsNeverDeadlock(t *testing.T) {
	f := start(t)
	var desks errgroup.Group
	for desk := range uint64(16) {
		session, random := f.session(), rand.New(rand.NewPCG(desk, 0))
		desks.Go(func() error {
			for i := range 100 {
				// Four desks send each id, so retries and cancellations also meet their own orders.
				o := order(fmt.Sprint(desk/4, "-", i))
				if i%5 == 0 {
					o.IfShort = workload.Queue
				}
				if _, err := session.Book(f.ctx, o, f.on(0, 35, random.Perm(3)...)); err != nil {
					return err
				}
				if _, err := session.Cancel(f.ctx, workload.Key{ID: fmt.Sprint(desk/4, "-", i-random.IntN(8))}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := desks.Wait(); err != nil {
		t.Fatal(err)
	}
	var deadlocks, unbalanced, granted int
	if err := f.admin.QueryRow(f.ctx, `SELECT (SELECT sum(deadlocks) FROM pg_stat_database), (SELECT count(satellite) FROM orders), count(*) FROM budgets b
		WHERE hour = $1 AND energy_j + (SELECT coalesce(sum(energy_j), 0) FROM orders WHERE satellite = b.satellite AND during IS NOT NULL)
			<> (SELECT max(energy_j) FROM budgets WHERE satellite = b.satellite)`, f.day/3600).Scan(&deadlocks, &granted, &unbalanced); err != nil {
		t.Fatal(err)
	}
	if deadlocks > 0 || unbalanced > 0 || granted < 12 {
		t.Errorf("%d deadlocks and %d budgets that don't add up, after %d grants", deadlocks, unbalanced, granted)
	}
}

func TestWhoeverWaitsForASatelliteHoldsNoOtherLock(t *testing.T) {
	f := start(t)
	desk := f.session()
	for satellite := range 2 {
		if g, err := desk.Book(f.ctx, order(fmt.Sprint("on-", satellite)), f.on(0, 5, satellite)); g == nil {
			t.Fatal("no grant: ", err)
		}
	}
	blocker := f.session().conn
	if _, err := blocker.Exec(f.ctx, "BEGIN; SELECT FROM satellites WHERE satellite = 1 FOR UPDATE"); err != nil {
		t.Fatal(err)
	}
	// These seconds look free, and only with the satellite locked does the slew rule them out.
	var waiters errgroup.Group
	placing, cancelling := f.session(), f.session()
	waiters.Go(func() error { _, err := placing.Book(f.ctx, order("place"), f.on(5, 10, 0, 1)); return err })
	waiters.Go(func() error { _, err := cancelling.Cancel(f.ctx, workload.Key{ID: "on-1"}); return err })
	for waiting := 0; waiting < 2; runtime.Gosched() {
		if err := f.admin.QueryRow(f.ctx, "SELECT count(*) FROM pg_locks WHERE NOT granted").Scan(&waiting); err != nil {
			t.Fatal(err)
		}
	}
	for _, rows := range []string{"satellites WHERE satellite = 0", "orders"} {
		if _, err := f.admin.Exec(f.ctx, "SELECT FROM "+rows+" FOR UPDATE NOWAIT"); err != nil {
			t.Error(err)
		}
	}
	if _, err := blocker.Exec(f.ctx, "COMMIT"); err != nil {
		t.Fatal(err)
	}
	if err := waiters.Wait(); err != nil {
		t.Error(err)
	}
}

func TestLanesSlewsAndTheQueue(t *testing.T) {
	f := start(t)
	desk := f.session()
	const none = -1
	for _, step := range []struct {
		id, acknowledge, ifShort, priority string
		from, to, want                     int64
	}{
		{id: "first", acknowledge: workload.Now, from: 100, to: 200, want: 100},
		{id: "behind the lane", from: 0, to: 100, want: none},
		{id: "urgent", acknowledge: workload.Now, priority: workload.Urgent, from: 0, to: 100, want: 0},
		{id: "after the lane and a slew", from: 0, to: 200, want: 108},
		{id: "withdrawn", ifShort: workload.Queue, priority: workload.Urgent, from: 100, to: 105, want: none},
		{id: "routine waiter", ifShort: workload.Queue, from: 100, to: 105, want: none},
		{id: "urgent waiter", ifShort: workload.Queue, priority: workload.Urgent, from: 100, to: 105, want: none},
		{id: "first", from: 0, to: 200, want: 100},
	} {
		o := order(step.id)
		o.IfShort, o.Priority = step.ifShort, step.priority
		if step.acknowledge != "" {
			o.Acknowledge = step.acknowledge
		}
		g, err := desk.Book(f.ctx, o, f.on(step.from, step.to, 0))
		if err != nil || (g == nil) != (step.want == none) || g != nil && g.Start != f.day+step.want {
			t.Fatalf("%+v got %+v, %v", step, g, err)
		}
	}
	for _, id := range []string{"withdrawn", "first"} {
		if cancelled, err := desk.Cancel(f.ctx, workload.Key{ID: id}); !cancelled {
			t.Fatalf("%s was not cancelled: %v", id, err)
		}
	}
	saved, err := f.Grants(f.ctx)
	starts := map[string]int64{}
	for _, g := range saved {
		starts[g.ID] = g.Start - f.day
	}
	if len(starts) != 3 || starts["urgent waiter"] != 100 {
		t.Errorf("the grants are %v (%v)", starts, err)
	}
}
