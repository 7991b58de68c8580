package node

import (
	"context"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/control/tracking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/antenna"
)

// schedule keeps the nation's timetables published two days ahead, and fitted to the orbits. The next
// hours come at once, and the rest at a pace that leaves the processor free.
func (n *Node) schedule(ctx context.Context) {
	const urgentHours, round = 8, 250 * time.Millisecond
	tracker, began := new(tracking.Tracker), time.Now()
	clock.Every(ctx, round, func() {
		for until := time.Now().Add(round / 4); n.track(ctx, tracker, time.Since(began)) && time.Now().Before(until); {
		}
		for ctx.Err() == nil {
			var now, hour int64
			c := n.charter
			n.look(func(l *ledger.Ledger) {
				if !l.AwaitsCopy() { // which may have the plans that partners count on
					now, hour, c = l.Now()/escrow.HourS, l.NextToSchedule(), l.Charter()
				}
			})
			if now == 0 || hour > now+ledger.ScheduleHours {
				return
			}
			if err := n.scheduleHour(ctx, antenna.NewPlanner(c, n.Nation()), hour); err != nil || hour >= now+urgentHours {
				return
			}
		}
	})
}

func (n *Node) scheduleHour(ctx context.Context, planner *antenna.Planner, hour int64) error {
	var earlier []antenna.Contact
	err := n.Browse(ctx, func(a ledger.Archive) error {
		for before := hour - planner.MemoryHours(); before < hour; before++ {
			earlier = append(earlier, antenna.Contacts(flight.Planned(a.Reader, n.Nation(), before))...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	refitted := false
	n.look(func(l *ledger.Ledger) {
		if refitted = l.FliesFresh(); refitted {
			planner = planner.Flying(l.Orbits().Sky())
		}
	})
	timetable := antenna.Timetable(hour, planner.Hour(hour, earlier))
	timetable.Refitted = refitted
	return n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}}).Err
}

// track does the tracker's next job, and reports whether there was one that went well.
func (n *Node) track(ctx context.Context, tracker *tracking.Tracker, now time.Duration) bool {
	var job tracking.Job
	if n.look(func(l *ledger.Ledger) { job = tracker.Next(now, l) }); job == nil {
		return false
	}
	var commands []*ledger.Command
	err := n.Browse(ctx, func(a ledger.Archive) error { commands = job(a); return nil })
	for ; err == nil && len(commands) > 0; commands = commands[1:] {
		err = n.duties.do(ctx, commands[0]).Err
	}
	if err != nil {
		*tracker = tracking.Tracker{}
	}
	return err == nil
}
