package sim

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A habit is how the desks of one run behave. Drawing it for each run, instead of
// for each order, gives runs that are extreme in different ways.
type habit struct {
	greedy                       *nation
	inTurn, queue, cancel, aimed float64
	elections                    float64 // the chance that a commit at which orders wait is followed by one
	longestS                     int64
	budgetPercent                int64 // the most of an hour's budget that an order takes
}

func (w *world) planDesks() {
	w.habit = habit{
		greedy: pick(w, w.nations...), inTurn: pick(w, 0.2, 0.7, 0.95), queue: pick(w, 0, 0.2, 0.5),
		cancel: pick(w, 0.05, 0.2, 0.5), aimed: pick(w, 0, 0.3), longestS: pick[int64](w, 20, 120, 600), budgetPercent: pick[int64](w, 3, 12, 30),
		elections: pick(w, 0, 0.02, 0.2),
	}
	for range w.number(60, 200) {
		n := pick(w, w.habit.greedy, pick(w, w.nations...))
		w.after(w.between(opening, w.closing), n.order)
	}
	for range pick(w, 0, 10, 40) {
		giver, receiver := w.twoNations()
		w.after(w.between(opening, w.closing), func() { w.nations[giver].giveByHand(receiver) })
	}
	for range pick(w, 0, 3) {
		n, policy := pick(w, w.nations...), ledger.DefaultPolicy()
		policy.ReservePercent = pick[int64](w, 0, 10, 50)
		w.after(w.between(opening, w.closing), n.whileUp(func() {
			n.propose(&ledger.Command{Does: &ledger.Command_Policy{Policy: policy}}, nil)
		}))
	}
}

func (w *world) newID() string {
	w.ids++
	return fmt.Sprint("id-", w.ids)
}

func (n *nation) order() {
	r, sightings := n.drawRequest(n.newID(), n.habit)
	if n.hurried() {
		n.hurry(r)
		n.change(r)
	}
	n.pursue(r, sightings)
}

// pursue sends one order, and later asks after it, repeats it or cancels it.
func (n *nation) pursue(r *ledger.Request, sightings []*ledger.Sighting) {
	id := r.Id
	submit := record.Exchange{Verb: record.Submit, ID: id, Request: requestOf(r)}
	n.sightings[id] = sightings
	serve := func(answer func(ledger.Result)) {
		if r.Batch != 0 {
			n.submitTogether(r, answer)
		} else {
			n.submit(n.admitOf(r, sightings), answer)
		}
	}
	n.call(submit, serve)

	later := func(p float64, do func()) {
		if wait := n.between(0, pick(n.world, time.Second, hour/4, 2*hour)); n.chance(p) && n.now+wait < n.closing {
			n.after(wait, do)
		}
	}
	later(0.15, func() { n.call(submit, serve) })
	later(n.habit.cancel, func() {
		n.call(record.Exchange{Verb: record.Cancel, ID: id}, func(answer func(ledger.Result)) {
			n.propose(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}, answer)
		})
	})
	for range 3 {
		later(0.7, func() {
			n.call(record.Exchange{Verb: record.Read, ID: id}, func(answer func(ledger.Result)) {
				answer(ledger.Result{Order: n.archive().Find(id)})
			})
		})
	}
}

func (n *nation) admitOf(r *ledger.Request, sightings []*ledger.Sighting) *ledger.Admit {
	// A replica searches as the request arrives, and by then a restore may have taken a satellite from its fleet.
	seen := slices.DeleteFunc(slices.Clone(sightings), func(s *ledger.Sighting) bool { return int(s.Satellite) >= len(n.known()) })
	n.sightings[r.Id] = seen
	admit := &ledger.Admit{Request: r, Sightings: seen[:min(len(seen), ledger.FewSightings)]}
	if n.physical() && r.Target != nil {
		admit = control.Admit(n.ledger.Charter(), n.ledger.Orbits().Sky(), r, n.mission())
	}
	return admit
}

func (n *nation) drawRequest(id string, h habit) (*ledger.Request, []*ledger.Sighting) {
	satellite := pick(n.world, 0, n.random.IntN(len(n.known())))
	budget, reachS := n.charter.Satellites[satellite].Budget, n.charter.HorizonS-escrow.HourS/2
	r := &ledger.Request{
		Id: id, Satellite: int32(satellite), DurationS: n.number(1, pick(n.world, 15, h.longestS)), Queue: n.chance(h.queue),
		EnergyJ: n.number(0, budget.EnergyJ*h.budgetPercent/100), StorageMb: n.number(0, budget.StorageMB*h.budgetPercent/100),
		NotBefore: n.mission() + n.number(0, pick(n.world, escrow.HourS, reachS)), Acknowledge: ledger.Request_IN_TURN,
	}
	if !n.chance(h.inTurn) {
		r.Acknowledge = pick(n.world, ledger.Request_NOW, ledger.Request_UNSTATED)
		if n.chance(0.9) { // a far one closes its lane for hours
			r.NotBefore = n.mission()
		}
	}
	r.NotAfter = min(r.NotBefore+n.number(0, pick(n.world, escrow.HourS/2, reachS, reachS, reachS)), n.mission()+reachS) + r.DurationS
	if n.physical() {
		n.makePhysical(r, n.chance(0.2+h.aimed))
		return r, nil
	}
	if !n.chance(h.aimed) {
		return r, nil
	}
	// The ledger takes the proposer's word for sightings, and so few imagers would
	// seldom have a true one.
	r.Satellite, r.Target = 0, &msg.Point{LonDeg: float64(n.number(-180, 180)), LatDeg: float64(n.number(-90, 90))}
	return r, n.inventSightings(r.NotBefore, r.NotAfter)
}

func (n *nation) inventSightings(from, to int64) (sightings []*ledger.Sighting) {
	for start := from; start < to; start += n.number(300, 2400) {
		if imager := n.random.IntN(len(n.known())); n.charter.Satellites[imager].Kind == charter.Imaging {
			sightings = append(sightings, &ledger.Sighting{Satellite: int32(imager), Start: start, End: start + n.number(60, 600)})
		}
	}
	return sightings
}

// submit answers an order at once, or when the leader has decided it.
func (n *nation) submit(admit *ledger.Admit, answer func(ledger.Result)) {
	if r := admit.Request; r.Target == nil && r.Check(n.ledger.Charter()) == nil && n.archive().Find(r.Id) == nil {
		n.replicas[0].step(control.Coming{Request: r})
	}
	n.decide(&ledger.Command{Does: &ledger.Command_Admit{Admit: admit}}, answer)
}

func (n *nation) decide(command *ledger.Command, answer func(ledger.Result)) {
	n.propose(command, func(r ledger.Result) {
		if r.Waits != 0 {
			n.released[r.Waits] = append(n.released[r.Waits], answer)
		} else {
			answer(r)
		}
	})
}

// call is a desk's request, tried until it is answered. Each attempt goes on
// the record. The first may be lost or late, or lose its answer.
func (n *nation) call(x record.Exchange, serve func(answer func(ledger.Result))) {
	const giveUpAfter = 3 * time.Second
	x.Nation, x.Due, x.Ready = n.index, n.now, n.now
	var try func(x record.Exchange, lossy bool)
	try = func(x record.Exchange, lossy bool) {
		x.Sent = n.now
		over := false
		end := func() {
			over, x.Answered = true, n.now
			n.record.Exchanges = append(n.record.Exchanges, x)
		}
		travel := func(arrive func()) {
			if !lossy || !n.chance(0.1) {
				n.after(n.between(time.Millisecond, 20*time.Millisecond), arrive)
			} else if n.chance(0.5) {
				n.after(n.between(0, 3*giveUpAfter), arrive)
			}
		}
		travel(n.whileUp(func() {
			serve(func(r ledger.Result) {
				travel(func() {
					if x.Status, x.Order = n.answerOf(r); !over && x.Status != 0 {
						end()
					}
				})
			})
		}))
		unanswered := x
		n.after(giveUpAfter, func() {
			if !over {
				x = unanswered
				end()
				try(unanswered, false)
			}
		})
	}
	try(x, true)
}

func (n *nation) answerOf(r ledger.Result) (status int, order *record.Order) {
	var invalid *ledger.InvalidError
	switch {
	case r.Order != nil:
		return http.StatusOK, n.orderOf(r.Order)
	case r.Err == nil || errors.Is(r.Err, ledger.ErrNotFound):
		return http.StatusNotFound, nil
	case errors.As(r.Err, &invalid):
		return http.StatusUnprocessableEntity, nil
	case errors.Is(r.Err, ledger.ErrHalted):
		return http.StatusServiceUnavailable, nil
	case !errors.Is(r.Err, ledger.ErrNotReady) && !errors.Is(r.Err, ledger.ErrUndecided):
		n.fail("honest_is_believed", "nation %d told its desk: %v", n.index, r.Err)
	}
	return 0, nil
}

// giveByHand is a person's gift, sent twice to see that it is made once.
func (n *nation) giveByHand(receiver int) {
	gift := &ledger.Give{
		Id: n.newID(), Receiver: int32(receiver),
		Satellite: int32(pick(n.world, 0, n.random.IntN(len(n.known())))), Hour: n.hour() + n.number(0, 2),
	}
	free := n.twin.Free(int(gift.Satellite), gift.Hour)
	part := func(whole int64) int64 { return pick(n.world, 0, n.number(0, whole), whole) }
	gift.Seconds, gift.EnergyJ, gift.StorageMb = part(free.Time.Len()), part(free.Budget.EnergyJ), part(free.Budget.StorageMB)
	for range 2 {
		n.after(n.between(0, 2*time.Second), n.whileUp(func() {
			if n.now < n.closing { // so that holdings can be read at rest
				n.propose(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}, nil)
			}
		}))
	}
}

func requestOf(r *ledger.Request) *record.Request {
	request := &record.Request{
		NotBefore: r.NotBefore, NotAfter: r.NotAfter, DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMb,
		Replaces: r.Replaces, Batch: r.Batch,
	}
	if r.Target != nil {
		request.Target = &[2]float64{r.Target.LonDeg, r.Target.LatDeg}
	}
	if r.Target == nil || r.OnSatellite {
		request.Satellite = new(int(r.Satellite))
	}
	if i := r.Image; i != nil {
		request.Image = record.Image{Sensor: charter.Sensor(i.Sensor).Word(), MinSunDeg: i.MinSunDeg, MaxOffNadirDeg: i.MaxOffNadirDeg}
	}
	if r.Acknowledge != ledger.Request_UNSTATED {
		request.Acknowledge = strings.ToLower(r.Acknowledge.String())
	}
	if r.Urgent {
		request.Priority = "urgent"
	}
	if r.Queue {
		request.IfShort = "queue"
	}
	return request
}

func (n *nation) orderOf(o *ledger.Order) *record.Order {
	order := &record.Order{
		Nation: n.index, ID: o.Request.Id, Serial: o.Serial, State: record.State(o.State.Word()), Reason: o.Reason.Word(), Spoiled: o.Spoiled.Word(),
		Mandate: o.Mandate, LaneNumber: o.LaneNumber, PassedBy: o.Passed.GetBy(), ReplacedBy: o.ReplacedBy, AwaitsLoansFrom: o.AwaitedLenders(),
		Ran: msg.Ran(o.State, o.Reason.Doubt()), Started: [2]int64{o.Started.GetEarliest(), o.Started.GetLatest()},
	}
	if d := o.DataStanding(); o.State.Ended() {
		if order.Data = (record.Data{State: d.State, Reason: d.Reason}); o.Data.GetFate() == msg.Data_DOWN {
			order.Data.Station, order.Data.At = int(o.Data.Station), o.Data.At
		}
	}
	order.Retryable, order.Missing = o.Retryable(), missingOf(o.Missing)
	if r := o.Request; o.Start != 0 {
		order.Grant = record.Grant{Satellite: int(o.Satellite), Start: o.Start, DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMb}
	}
	for _, event := range o.History {
		order.Note(record.State(event.State.Word()), record.Turn{Grants: event.Grants, Deeds: event.Deeds})
	}
	return order
}

func missingOf(m *ledger.Missing) record.Missing {
	ints := func(narrow []int32) (wide []int) {
		for _, n := range narrow {
			wide = append(wide, int(n))
		}
		return wide
	}
	return record.Missing{
		Stations: ints(m.GetStations()), Partners: ints(m.AwaitedPartners()), Unwitnessed: ints(m.GetUnwitnessed()),
		Timetables: ints(m.GetTimetables()), Witnesses: ints(m.GetWitnesses()), Satellites: ints(m.AwaitedSatellites()),
	}
}
