package ledger_test

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A walk does anything that desks, partners, stations and the satellite might, in
// any order, and remembers what really ran.
type walk struct {
	*world
	ran      map[[2]uint64]int // by nation and serial
	disks    []onboard.Disk
	delayed  []func()
	ids      int
	disputed bool // a mandate has been put to the vote
}

func newWalk(t *rapid.T) *walk {
	w := &walk{world: newWorld(t), ran: map[[2]uint64]int{}, disks: []onboard.Disk{{}}}
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			w.ran[[2]uint64{uint64(e.Nation), e.Command.Order}]++
		}
	}
	return w
}

func TestPromisesHoldOnAnyWalk(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w := newWalk(t)
		w.onOutcome = func(n int, outcome *ledger.Outcome) {
			for _, incident := range outcome.Incidents {
				t.Fatalf("nation %d blames honest nation %d: %v", n, incident.Nation, incident.Err)
			}
		}
		for range rapid.IntRange(20, 80).Draw(t, "steps") {
			w.step(t, rapid.IntRange(0, nations-1).Draw(t, "nation"))
			w.check()
		}
		w.settle()
		w.check()
		for n := range nations {
			for _, o := range w.orders(n) {
				if ran := w.ran[[2]uint64{uint64(n), o.Serial}] == 1; !o.State.Ended() || o.State == msg.State_EXECUTED && !ran {
					t.Fatalf("in the end, nation %d has %v", n, o)
				}
			}
		}
	})
}

func (w *walk) step(t *rapid.T, n int) {
	partner := (n + rapid.IntRange(1, nations-1).Draw(t, "partner")) % nations
	soon := w.now + w.nations[n].leadS + 900*rapid.Int64Range(0, 16).Draw(t, "quarters ahead")
	energyJ := w.charter.Share(0, n).EnergyJ * rapid.Int64Range(0, 6).Draw(t, "fifths") / 5
	steps := []string{"order", "order", "order", "order", "give", "give", "hear", "hear", "pass", "pass", "wait", "wait", "cancel", "delay", "deliver", "reboot", "vote", "cut"}
	switch steps[rapid.Uint16().Draw(t, "step")%uint16(len(steps))] {
	case "order":
		w.ids++
		submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
			Id: fmt.Sprint(w.ids), NotBefore: soon, NotAfter: soon + rapid.Int64Range(100, 2*hourS).Draw(t, "range"),
			DurationS: rapid.Int64Range(1, 70).Draw(t, "duration"), EnergyJ: energyJ, StorageMb: 1,
			Queue: rapid.Bool().Draw(t, "queue"), Acknowledge: ledger.Request_Acknowledge(rapid.IntRange(0, 2).Draw(t, "acknowledge")),
		}}}}
		if w.nations[n].SeeksKey(0) { // a desk's order would wait for the leader to look
			w.tick(n)
		}
		w.must(w.do(n, submit).Err)
	case "cancel":
		if orders := w.orders(n); len(orders) > 0 {
			id := orders[rapid.IntRange(0, len(orders)-1).Draw(t, "which")].Request.Id
			w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}).Err)
		}
	case "give":
		span := escrow.Run{Start: soon, End: soon + 1800}.Clip(escrow.Hour(soon / hourS))
		give := &ledger.Give{Receiver: int32(partner), Hour: soon / hourS, Time: []*msg.Span{{Start: span.Start, End: span.End}}, EnergyJ: energyJ}
		if byHand := rapid.Bool().Draw(t, "by hand"); byHand {
			w.ids++
			give.Id, give.Time, give.Seconds = fmt.Sprint(w.ids), nil, 100
		}
		w.give(n, give)
		if rapid.Bool().Draw(t, "arrives") {
			w.must(w.hear(partner, n, false))
		}
	case "hear":
		w.must(w.hear(n, partner, rapid.Bool().Draw(t, "again")))
	case "pass":
		w.pass(n)
	case "wait":
		w.wait(w.now + rapid.Int64Range(1, 60).Draw(t, "minutes")*60)
	case "delay": // a station keeps a segment and its report, to deliver or repeat at will
		segment := w.sign(n, w.nations[n].Draft(0, w.contact()))
		report := w.uplink(n, segment)
		w.delayed = append(w.delayed, func() { w.uplink(n, segment) }, func() { w.downlink(n, report) })
	case "deliver":
		if len(w.delayed) > 0 {
			w.delayed[rapid.IntRange(0, len(w.delayed)-1).Draw(t, "which")]()
		}
	case "reboot":
		w.disks = append(w.disks, maps.Clone(w.disk))
		w.reboot(w.disks[rapid.IntRange(0, len(w.disks)-1).Draw(t, "disk")])
	case "vote":
		w.disputed = true
		motion := w.motion(msg.Motion_Kind(rapid.IntRange(0, 1).Draw(t, "kind")), nations-n-partner)
		w.nations[motion.Nation].keys = [][]byte{laterKey.Public().(ed25519.PublicKey)}
		for _, voter := range []int{partner, n} {
			vote, err := w.nations[voter].Governance().Ballot(motion)
			w.must(cmp.Or(err, w.vote(voter, vote)))
		}
		w.must(w.hear(n, partner, false))
	case "cut":
		w.nations[n].unreachable = [][]int32{nil, {int32(n)}, {int32(partner)}}[rapid.IntRange(0, 2).Draw(t, "stations")]
		w.tick(n)
	}
}

// settle heals everything, and lets every window pass.
func (w *walk) settle() {
	for range 8 {
		for n, nation := range w.nations {
			nation.unreachable = nil
			w.must(cmp.Or(w.hear(n, (n+1)%nations, false), w.hear(n, (n+2)%nations, false)))
			w.pass(n)
		}
		w.wait(w.now + hourS)
	}
	for n := range nations {
		w.pass(n)
	}
}

func (w *walk) check() {
	w.compareTwins()
	var claimed escrow.Runs
	spent := map[int64]charter.Budget{}
	for n := range nations {
		var lane []*ledger.Order
		for _, o := range w.orders(n) {
			w.checkOutcome(n, o)
			// The time was set back, and its window is beyond the horizon. Its seconds are free only if it never ran.
			stranded := o.SetBackTo != 0 && o.Start > o.SetBackTo+w.charter.HorizonS && w.ran[[2]uint64{uint64(n), o.Serial}] == 0
			if !o.State.Claims() && (!o.Reason.MayHaveRun() || stranded) {
				continue
			}
			if len(claimed.Within(o.Window())) > 0 {
				w.t.Fatalf("nation %d claims another order's seconds with %v", n, o)
			}
			claimed.Add(o.Window())
			hour := o.Start / hourS
			if spent[hour] = escrow.Plus(spent[hour], o.Request.Budget()); !escrow.Covers(w.charter.Satellites[0].Budget, spent[hour]) {
				w.t.Fatalf("orders claim %v of the hour at %s", spent[hour], w.clock(hour*hourS))
			}
			if o.LaneNumber != 0 {
				lane = append(lane, o)
			}
		}
		slices.SortFunc(lane, func(a, b *ledger.Order) int { return cmp.Compare(a.Start, b.Start) })
		for i := 1; i < len(lane); i++ {
			if lane[i].LaneNumber <= lane[i-1].LaneNumber {
				w.t.Fatalf("in the lane of nation %d, %v comes after %v", n, lane[i], lane[i-1])
			}
		}
	}
}

func (w *walk) checkOutcome(n int, o *ledger.Order) {
	runs := w.ran[[2]uint64{uint64(n), o.Serial}]
	mayHaveRun := o.State == msg.State_SEALED || o.State == msg.State_ON_BOARD || o.State == msg.State_EXECUTED || o.Reason.MayHaveRun()
	if runs > 1 || runs == 1 && !mayHaveRun || runs == 0 && o.Reason == msg.Reason_CUT_SHORT {
		w.t.Fatalf("the satellite ran this %d times: %v", runs, o)
	}
	// This is no refusal: the order ran, and its report was late or met a leap of the nation's time.
	if o.Reason == msg.Reason_TIME_UNSURE && runs == 1 && o.Started.Earliest <= o.Start && o.Start <= o.Started.Latest {
		return
	}
	// Without a revocation, ground and satellite never disagree on who may do what.
	if !w.disputed && (o.Start != 0 || o.Missing == nil) && o.Reason >= msg.Reason_REVOKED && o.Reason != msg.Reason_MISSED && !o.Reason.MayHaveRun() {
		w.t.Fatalf("nation %d granted what the satellite refused: %v", n, o)
	}
}
