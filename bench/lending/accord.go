package main

import (
	"log"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// An accord is every nation's ledger, on a wall clock of its own. Of all faults it
// knows only cuts, slow links and dead stations, and all nations share one mirror.
type accord struct {
	header  workload.Header
	charter *charter.Charter
	keys    *charter.Keyring
	sky     *orbit.Sky
	mirror  *mirror.Mirror
	nations []*nation
	links

	nowMs int64
	due   btree.Map[int64, []func()]

	outcomes map[workload.Key]reference.Outcome
	replies  []reply
	asks     []ask
	deeds    int
}

func newAccord(h workload.Header) *accord {
	size := h.Size()
	if *nextSix {
		size.RoundTrip = nil
	}
	c, keys, err := charter.Reference(size)
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		log.Fatal(err)
	}
	mirrored := store.NewMemory()
	a := &accord{
		header: h, charter: c, keys: keys, sky: c.NewSky(), links: links{usual: h.Link},
		mirror:   mirror.New(c, mirrored, func(write func(store.Store)) { write(mirrored) }),
		outcomes: map[workload.Key]reference.Outcome{},
	}
	for index := range h.Nations {
		a.nations = append(a.nations, newNation(a, index))
	}
	return a
}

func (a *accord) now() int64 {
	return a.charter.Start.Unix() + int64(float64(a.nowMs)*a.header.Speed/1000)
}
func (a *accord) wallMs(s float64) int64 { return int64(s * 1000 / a.header.Speed) }

func (a *accord) after(ms int64, do func()) {
	others, _ := a.due.Get(a.nowMs + ms)
	a.due.Set(a.nowMs+ms, append(others, do))
}

func (a *accord) every(ms int64, do func()) { a.after(ms, func() { do(); a.every(ms, do) }) }

// refresh brings each nation the news and the stations that it can reach.
func (a *accord) refresh() {
	for _, n := range a.nations {
		for _, partner := range a.nations {
			n.hear(partner)
		}
		tick := &ledger.Tick{NoticeS: int64(a.header.Speed), Probed: true}
		for index, station := range a.charter.Stations {
			if !a.linked(n.index, station.Nation) || a.dead(index) {
				tick.Unreachable = append(tick.Unreachable, int32(index))
			}
		}
		n.apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
	}
}

func (a *accord) play(w *workload.Workload) {
	sent := map[workload.Key]bool{}
	// As in a drill, a history is loaded at time 0, and a nation that is away before it has never been heard.
	if history := w.History(); len(history) == 0 || history[0].Fault == nil {
		a.refresh()
	}
	for _, e := range w.Events {
		a.after(a.wallMs(max(0, e.At)), func() {
			switch {
			case e.Order != nil && !sent[e.Order.Key()]:
				sent[e.Order.Key()] = true
				a.order(e.Order)
			case e.Cancel != nil:
				a.outcomes[e.Cancel.Key()] = reference.Outcome{Withdrawn: true}
				a.nations[e.Cancel.Nation].apply(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: e.Cancel.ID}})
			case e.Fault != nil && (e.Fault.Do == workload.Cut || e.Fault.Do == workload.Slow || e.Fault.Do == workload.Kill && e.Fault.Station != nil):
				a.strike(e.Fault, e.Fault.For+min(0, e.At))
			}
		})
	}
	for a.nowMs < a.wallMs(a.header.Ends) {
		var due []func()
		a.nowMs, due, _ = a.due.PopMin()
		for _, do := range due {
			do()
		}
	}
}

func (a *accord) order(o *workload.Order) {
	began := a.charter.Start.Unix()
	submit := &ledger.Admit{Request: &ledger.Request{
		Id: o.ID, NotBefore: began + o.NotBefore, NotAfter: began + o.NotAfter,
		DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMb: o.StorageMB, Acknowledge: ledger.Request_NOW,
	}}
	r := submit.Request
	if o.Acknowledge == workload.InTurn {
		r.Acknowledge = ledger.Request_IN_TURN
	}
	if o.Satellite != nil {
		r.Satellite = int32(*o.Satellite)
	} else {
		r.Target = &msg.Point{LonDeg: o.Target[0], LatDeg: o.Target[1]}
		if o.Image != (workload.Image{}) {
			r.Image = &ledger.Image{Sensor: int32(must(charter.ParseSensor(o.Sensor))), MinSunDeg: o.MinSunDeg, MaxOffNadirDeg: o.MaxOffNadirDeg, BestAngle: o.Prefer == "best_angle"}
		}
		submit = control.Admit(a.charter, a.sky, r, a.now())
	}
	sentMs, held := a.nowMs, a.nations[o.Nation].ledger.Place(r, submit.Sightings)
	waited := &timeline{sinceMs: sentMs}
	a.nations[o.Nation].submit(submit, waited, func(answer *ledger.Order) {
		waited.turnTo(0, a.nowMs)
		class := "own"
		switch {
		case answer.Start == 0:
			class = "refused"
		case answer.Borrowed:
			class = "borrowed"
		}
		if sentMs > 0 && o.Nation != *starved { // a history is not timed
			a.replies = append(a.replies, reply{o, class, answer.Reason, sentMs, a.nowMs - sentMs, held.Start != 0 && answer.Start >= held.Start, waited})
		}
		if answer.Start != 0 && !a.outcomes[o.Key()].Withdrawn {
			a.outcomes[o.Key()] = reference.Outcome{Served: true, Satellite: int(answer.Satellite), Start: answer.Start}
		}
	})
}
