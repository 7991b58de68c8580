package sim

import (
	"cmp"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Played is a workload as the simulator played it. Its Judge gives a drill's report.
type Played struct {
	drill.Result
	// Ignored counts the workload's faults and changes that were left out, by what they are.
	Ignored map[string]int
}

// Play plays a workload with the timing of real processes on an idle
// machine. Nothing breaks but what the workload breaks. The seed draws only small delays.
func Play(name string, load *workload.Workload, seed uint64) (played *Played, err error) {
	defer func() {
		if problem := recover(); problem != nil {
			err = fmt.Errorf("the simulator panicked: %v\n%s", problem, debug.Stack())
		}
	}()
	ignored := map[string]int{}
	if steps := load.Steps(); len(steps) > 0 {
		ignored["change to the Accord"], load = len(steps), load.WithoutChanges()
	}
	w, err := newLifelike(name, load, seed)
	if err != nil {
		return nil, err
	}
	played = &Played{Result: drill.Result{Workload: load, Record: w.record}, Ignored: ignored}
	w.playEvents(load, played.Ignored)

	run := &w.record.Run
	run.Ended, run.ScoreTo = w.now, w.now
	if score := load.Header.Score; score != nil {
		run.ScoreFrom, run.ScoreTo = w.due(score[0]), min(w.now, w.due(score[1]))
	}
	w.settle()
	w.read()
	for _, f := range w.Failures {
		w.record.Mishaps = append(w.record.Mishaps, record.Mishap{At: w.now, What: f.Check + ": " + f.What})
	}
	return played, nil
}

func newLifelike(name string, load *workload.Workload, seed uint64) (*world, error) {
	h := load.Header
	size := h.Size()
	size.Replicas = 1
	c, err := charter.Draft(size)
	if err != nil {
		return nil, err
	}
	keys := charter.DeriveKeyring(c, "simulation")
	if err := keys.SignAll(c); err != nil {
		return nil, err
	}

	w := newWorld(seed, nil)
	w.lifelike, w.closing = true, math.MaxInt64
	w.now = -opening // as in a drill, the mission clock stands still until all are ready
	w.reachS = min(reachOf(load), c.HorizonS)
	w.open(c, keys, record.Run{
		Name: name, Began: c.Start.Unix(), Speed: h.Speed, RoundTrip: time.Duration(h.RTTMs * float64(time.Millisecond)),
		Truth: load.Truth(c.Start.Unix()),
	})
	return w, nil
}

// reachOf is how far ahead a workload's orders can be placed.
func reachOf(load *workload.Workload) (reachS int64) {
	for _, event := range load.Events {
		if event.Order != nil {
			reachS = max(reachS, event.Order.NotAfter-int64(event.At))
		}
	}
	return reachS
}

// due is when a time of a workload's comes.
func (w *world) due(at float64) time.Duration {
	const farS = 1e9 // well inside the range of a Duration
	return time.Duration(min(farS, at/w.record.Run.Speed) * float64(time.Second))
}

// playEvents returns when the workload ends.
func (w *world) playEvents(load *workload.Workload, ignored map[string]int) {
	ends := cmp.Or(load.Header.Ends, math.Inf(1))
	var lastUndone time.Duration
	for _, duty := range drill.Duties(load, w.charter, w.record.Run.Began) {
		lastUndone = max(lastUndone, w.due(duty.At))
		w.after(w.due(duty.At)-w.now, func() { w.publish(duty.Notice) })
	}
	for _, event := range load.Events {
		if f := event.Fault; f != nil && !f.Piloted() && event.At <= ends {
			until := w.due(min(event.At+f.For, ends))
			lastUndone = max(lastUndone, until)
			if !w.planFault(f, w.due(event.At), until) {
				ignored[describe(f)]++
			}
		}
	}
	for _, event := range load.Events {
		if event.At > ends {
			break
		}
		w.runUntil(w.due(event.At))
		if o := event.Order; o != nil {
			w.nations[o.Nation].sendOrder(o)
		} else if c := event.Cancel; c != nil {
			w.nations[c.Nation].sendCancel(drill.APIID("", c.ID), w.now)
		}
	}
	if load.Header.Ends > 0 {
		w.runUntil(w.due(ends))
		return
	}
	w.runUntil(max(w.now, lastUndone) + time.Second)
	for limit := w.now + w.wall(w.reachS+8*escrow.HourS); !w.atRest() && w.now < limit; {
		w.runUntil(w.now + w.wall(escrow.HourS/12))
	}
}

// settle waits for the last answers, and then stops the lending and lets the last news arrive.
func (w *world) settle() {
	for limit := w.now + settling; w.calls > 0 && w.now < limit; {
		w.runUntil(w.now + beat)
	}
	w.closing = w.now
	w.runUntil(w.now + 3*time.Second + 4*w.record.Run.RoundTrip)
}

// read takes the final state, much as a drill does.
func (w *world) read() {
	const hours = 4
	w.record.Run.Read = w.now
	w.readContacts()
	w.readHoldings(hours)
	for _, n := range w.nations {
		for o := range n.archive().Orders(ledger.Listing{}) {
			w.record.Orders = append(w.record.Orders, *n.orderOf(o))
		}
		for _, c := range n.unanswered {
			if !c.over {
				c.Answered, c.Error = w.now, "still unanswered when the run ended"
				w.record.Exchanges = append(w.record.Exchanges, c.Exchange)
			}
		}
		n.readDeeds()
		if next := w.nations[(n.index+1)%len(w.nations)]; next != n {
			n.readMirror(next)
		}
	}
}

func (n *nation) sendOrder(o *workload.Order) {
	began := n.record.Run.Began
	r := &ledger.Request{
		Id: drill.APIID("", o.ID), NotBefore: began + o.NotBefore, NotAfter: began + o.NotAfter,
		DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMb: o.StorageMB, Queue: o.IfShort == workload.Queue,
		Acknowledge: ledger.Request_NOW,
	}
	if o.Acknowledge == workload.InTurn {
		r.Acknowledge = ledger.Request_IN_TURN
	}
	if o.Image != (workload.Image{}) {
		sensor, err := charter.ParseSensor(o.Sensor)
		must(err)
		r.Image = &ledger.Image{Sensor: int32(sensor), MinSunDeg: o.MinSunDeg, MaxOffNadirDeg: o.MaxOffNadirDeg}
	}
	if o.Target != nil {
		r.Target = &msg.Point{LonDeg: o.Target[0], LatDeg: o.Target[1]}
	} else {
		r.Satellite = int32(*o.Satellite)
	}
	n.request(record.Exchange{Verb: record.Submit, ID: r.Id, Request: requestOf(r), Due: n.now}, func(answer func(ledger.Result)) { n.admit(r, answer) })
}

// admit does what the API does with an order.
func (n *nation) admit(r *ledger.Request, answer func(ledger.Result)) {
	switch err := r.Check(n.ledger.Charter()); {
	case err != nil:
		answer(ledger.Result{Err: err})
	case r.Target != nil:
		n.submitAimed(r, 0, answer)
	default:
		n.submit(&ledger.Submit{Request: r, Patient: true}, answer)
	}
}

// sendCancel waits for the order's own answer, as a desk would that found it had overtaken it.
func (n *nation) sendCancel(id string, due time.Duration) {
	if slices.ContainsFunc(n.unanswered, func(c *deskCall) bool { return !c.over && c.Verb == record.Submit && c.ID == id }) {
		n.after(retryAfter, func() { n.sendCancel(id, due) })
		return
	}
	n.request(record.Exchange{Verb: record.Cancel, ID: id, Due: due}, func(answer func(ledger.Result)) {
		n.propose(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}, answer)
	})
}

// A deskCall is a request that a desk repeats until it is answered.
type deskCall struct {
	record.Exchange
	serve func(answer func(ledger.Result))
	over  bool
}

// retryAfter is the Go client's pause between tries.
const retryAfter = 50 * time.Millisecond

// request makes a desk's request over a sound connection. If the nation crashes before it has answered, the request
// is made again when it is back.
func (n *nation) request(x record.Exchange, serve func(answer func(ledger.Result))) {
	x.Nation, x.Ready, x.Sent = n.index, x.Due, n.now
	c := &deskCall{Exchange: x, serve: serve}
	for len(n.unanswered) > 0 && n.unanswered[0].over {
		n.unanswered = n.unanswered[1:]
	}
	n.unanswered = append(n.unanswered, c)
	n.calls++
	n.attempt(c)
}

func (n *nation) attempt(c *deskCall) {
	if n.down || c.over {
		return
	}
	c.serve(func(r ledger.Result) {
		if c.Status, c.Order = n.answerOf(r); c.Status == 0 {
			n.after(retryAfter, n.alive(func() { n.attempt(c) }))
			return
		}
		c.over, c.Answered = true, n.now+2*nearby
		n.calls--
		n.record.Exchanges = append(n.record.Exchanges, c.Exchange)
	})
}
