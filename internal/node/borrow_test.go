package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// firstOfThreeNations is a replica with a ledger and an empty mirror, which has no group and runs nothing.
func firstOfThreeNations(t *testing.T) (n *Node, apply func(*ledger.Command) ledger.Result) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Replicas: 3, Stations: 3, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, nation := range c.Nations {
		for i := range nation.Replicas {
			nation.Replicas[i].Address = "127.0.0.1:1" // never called
		}
	}
	n = &Node{charter: c, machine: newMachine(c, 0, nil)}
	if n.endpoint, err = wire.NewEndpoint(c, wire.Identity{Role: wire.Replica}, keys.Replicas[0][0], ""); err != nil {
		t.Fatal(err)
	}
	if n.feed, err = feed.Open(feed.Config{Charter: c, Endpoint: n.endpoint, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.feed.Close() })
	saved, now := store.NewMemory(), c.Start.Unix()
	l, err := ledger.Load(c, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	n.machine.replace(nil, l)
	apply = func(command *ledger.Command) ledger.Result {
		return l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command}}).Results[0]
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Start: now + 600, End: now + 1200}}}}})
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS}}})
	return n, apply
}

// decide admits an order, and gives a controller a second in which to decide it. Both partners say no to every ask.
func decide(t *testing.T, n *Node, apply func(*ledger.Command) ledger.Result, r *ledger.Request) ledger.Result {
	admit := &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r}}}
	if err := apply(admit).Err; err != nil {
		t.Fatal(err)
	}
	view := control.View{Ledger: n.machine.ledger, Mirror: n.feed, Partners: slices.Repeat([]health.Partner{{State: health.Up}}, 3), Term: 1}
	controller := control.New()
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		for _, action := range controller.Step(now, control.Tick{}, view) {
			switch a := action.(type) {
			case control.Sight:
				controller.Step(now, a.Find(n.charter, n.Sky()), view)
			case control.Ask:
				controller.Step(now, control.Answered{ID: a.ID}, view)
			case control.Propose:
				for _, command := range a.Commands {
					apply(command)
				}
				controller.Step(now, control.Committed{ID: a.ID}, view)
			}
		}
	}
	return apply(admit)
}

func TestALenderSaysThatItLacksItsWitnesses(t *testing.T) {
	t.Parallel()
	group, keys := startGroup(t) // its only witness has no node
	leader := leaderOf(t, group)
	endpoint, err := wire.NewEndpoint(leader.charter, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := endpoint.Dial(leader.endpoint.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	until(t, "it says so", func() bool {
		taken, _ := wire.NewPartnerClient(conn).Borrow(t.Context(), new(msg.Ask))
		return taken.GetAnswer().GetUnwitnessed()
	})
}
