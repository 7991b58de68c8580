package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

const sec = time.Second

// A scene is a record made by hand. It starts as a blameless run of three
// nations that lasts 100 wall seconds, or 6,000 s of mission time. Each
// satellite passes over each nation's station every 1,200 s.
type scene struct {
	*record.Record
	serials, lanes, deeds [3]uint64
}

func newScene(t testing.TB) *scene {
	t.Helper()
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	began := c.Start.Unix()
	sc := &scene{Record: &record.Record{Charter: c, Run: record.Run{
		BeganUnixMs: 1e12, Began: began, Speed: 60, RoundTrip: 80 * time.Millisecond, ScoreTo: 100 * sec, Ended: 100 * sec, Read: 101 * sec,
	}}}
	for satellite := range c.Satellites {
		sc.log(satellite, 0, onboard.Entry{Event: onboard.Booted, Disk: "empty", Boot: 99})
		for nation := range c.Nations {
			sc.log(satellite, 0, onboard.Entry{Event: onboard.OwnerResumed, Nation: nation, Boot: 99})
		}
		for i := range int64(18) {
			start := began + 500 + 400*i
			sc.Contacts = append(sc.Contacts, record.Contact{Station: int(i % 3), Satellite: satellite, Start: start, End: start + 300})
		}
	}
	for nation := range 3 {
		o := sc.order(nation, 5, sc.dealt(5, nation, 2000), 1*sec).run()
		sc.sight(o, (nation+1)%3, 2*sec, true)
	}
	return sc
}

// dealt is the start of the first whole block of a nation's from a time on.
func (sc *scene) dealt(satellite, nation int, from int64) int64 {
	from += sc.Run.Began
	for block := range sc.Charter.Dealt(satellite, nation, from, from+3600) {
		if block.Start > from {
			return block.Start
		}
	}
	panic("the nation has no block in a whole hour")
}

func (sc *scene) log(satellite int, at time.Duration, entry onboard.Entry) *onboard.Entry {
	entry.Satellite, entry.At, entry.WallMs = satellite, sc.Run.Mission(at), sc.Run.BeganUnixMs+at.Milliseconds()
	sc.SatelliteLog = append(sc.SatelliteLog, entry)
	return &sc.SatelliteLog[len(sc.SatelliteLog)-1]
}

func (sc *scene) fault(f record.Fault) { sc.Faults = append(sc.Faults, f) }

func (sc *scene) cut(nation int, from, to time.Duration) {
	sc.fault(record.Fault{Do: record.Cut, Nations: []int{nation}, From: from, To: to})
}

// An actor is an order in a scene, as it stands now.
type actor struct {
	sc *scene
	record.Order
	request *record.Request
	final   int // its place in the final list
	epoch   uint32
}

// draft is an order of 4 s that has not been sent yet.
func (sc *scene) draft(nation, satellite int, start int64) *actor {
	sc.serials[nation]++
	sc.lanes[nation]++
	return &actor{sc: sc, final: -1, Order: record.Order{
		Nation: nation, ID: fmt.Sprint("o", sc.serials[nation]), Serial: sc.serials[nation], State: record.Accepted, LaneNumber: sc.lanes[nation],
		Grant: record.Grant{Satellite: satellite, Start: start, DurationS: 4, EnergyJ: 800, StorageMB: 400},
	}}
}

func (sc *scene) order(nation, satellite int, start int64, at time.Duration) *actor {
	return sc.draft(nation, satellite, start).submit(at)
}

// own sends an order of nation 0 for its own seconds on satellite 0.
func (sc *scene) own(from int64, at time.Duration) *actor {
	return sc.order(0, 0, sc.dealt(0, 0, from), at)
}

func (a *actor) with(change func(*actor)) *actor {
	change(a)
	return a
}

func (a *actor) submit(at time.Duration) *actor {
	if a.request == nil {
		a.request = &record.Request{
			Satellite: new(a.Satellite), NotBefore: a.Start - 100, NotAfter: a.Start + 100,
			DurationS: a.DurationS, EnergyJ: a.EnergyJ, StorageMB: a.StorageMB,
		}
	}
	return a.exchange(record.Submit, at)
}

// aimed sends an order of nation 0 for a point on satellite 0's track: the one
// that it is above so long after the window's start.
func (sc *scene) aimed(from, overheadS int64) *actor {
	a := sc.draft(0, 0, sc.dealt(0, 0, from)).submit(sec)
	below, _ := orbit.NewPropagator(sc.Charter.Satellites[0].Orbit).Position(a.Start + overheadS)
	a.request.Satellite, a.request.Target = nil, &[2]float64{below.LonDeg, below.LatDeg}
	return a
}

// glimpsed sends one whose window ends so long after the point has left the view.
func (sc *scene) glimpsed(overS int64) *actor {
	sky := orbit.NewSky([]orbit.Elements{sc.Charter.Satellites[0].Orbit}, []int{0})
	a := sc.aimed(9000, 0)
	for agoS := range int64(300) {
		below, _ := sky.Position(0, a.Start-agoS)
		if seen := sky.Opportunities(below.LonDeg, below.LatDeg, a.Start-300, a.Start+300, 1); seen[0].End == a.End()-overS {
			*a.request.Target = [2]float64{below.LonDeg, below.LatDeg}
			return a
		}
	}
	panic("no point leaves the view at that second")
}

// refuse sends the order, and has it refused.
func (a *actor) refuse(at time.Duration) *actor {
	a.submit(at)
	a.Grant, a.LaneNumber = record.Grant{}, 0
	*a.answer().Order = a.becomes(record.Refused, "no_time").Order
	return a
}

// exchange is answered after 10 ms with the order as it stands.
func (a *actor) exchange(verb record.Verb, at time.Duration) *actor {
	x := record.Exchange{Verb: verb, Nation: a.Nation, ID: a.ID, Due: at, Ready: at, Sent: at, Answered: at + 10*time.Millisecond, Status: http.StatusOK, Order: new(a.Order)}
	if verb == record.Submit {
		x.Request = a.request
	}
	a.sc.Exchanges = append(a.sc.Exchanges, x)
	return a.becomes(a.State, a.Reason)
}

func (a *actor) answer() *record.Exchange { return &a.sc.Exchanges[len(a.sc.Exchanges)-1] }

// fails makes the last exchange end with a status and no order.
func (a *actor) fails(status int) *actor {
	a.answer().Status, a.answer().Order = status, nil
	return a
}

func (a *actor) becomes(state record.State, reason string) *actor {
	a.State, a.Reason, a.Ran = state, reason, ranWord(state, reason)
	if a.final < 0 {
		a.final = len(a.sc.Orders)
		a.sc.Orders = append(a.sc.Orders, a.Order)
	}
	a.sc.Orders[a.final] = a.Order
	return a
}

func (a *actor) vanishes() { a.sc.Orders = slices.Delete(a.sc.Orders, a.final, a.final+1) }

func (a *actor) cancel(at time.Duration) *actor {
	return a.becomes(record.Cancelled, "").exchange(record.Cancel, at)
}

func (a *actor) logs(event onboard.Event, reason string, at time.Duration) *actor {
	command := &onboard.LoggedCommand{Order: a.Serial, LaneNumber: a.LaneNumber, Start: a.Start, DurationS: a.DurationS, EnergyJ: a.EnergyJ, StorageMB: a.StorageMB}
	if event == onboard.Executed && a.request != nil {
		command.Target = a.request.Target
	}
	if a.epoch > 0 {
		command.Epochs = []onboard.LoggedSeconds{{Start: a.Start, LengthS: a.DurationS, Epoch: a.epoch}}
	}
	a.sc.log(a.Satellite, at, onboard.Entry{Event: event, Nation: a.Nation, Mandate: a.Mandate, Command: command, Reason: reason})
	return a
}

func (a *actor) run() *actor {
	return a.logs(onboard.Executed, "", a.sc.Run.Wall(a.Start)).logs(onboard.Finished, "", a.sc.Run.Wall(a.End())).becomes(record.Executed, "")
}

func (sc *scene) sight(a *actor, observer int, at time.Duration, shown bool) {
	sighting := record.Sighting{Observer: observer, Owner: a.Nation, Serial: a.Serial, Sent: at, Answered: at + time.Millisecond}
	if shown {
		sighting.Shown = &record.Claim{Serial: a.Serial, State: a.State, Ran: ranWord(a.State, ""), Grant: a.Grant}
	}
	sc.Sightings = append(sc.Sightings, sighting)
}

// lend moves 4 s of satellite 0 and some energy, and has both ends list the deed.
func (sc *scene) lend(giver, receiver int, start int64, epoch uint32, energyJ int64) {
	sc.deeds[giver]++
	for _, by := range []int{giver, receiver} {
		sc.Deeds = append(sc.Deeds, record.Deed{
			ListedBy: by, Giver: giver, Number: sc.deeds[giver], Receiver: receiver, Hour: start / 3600,
			Time: []record.Seconds{{Start: start, LengthS: 4, Epoch: epoch}}, EnergyJ: energyJ,
		})
	}
}

// lendLate is lend during the final reading.
func (sc *scene) lendLate(giver, receiver int, start int64, epoch uint32, energyJ int64, fundedBy ...record.DeedID) {
	sc.lend(giver, receiver, start, epoch, energyJ)
	for i := len(sc.Deeds) - 2; i < len(sc.Deeds); i++ {
		sc.Deeds[i].Late, sc.Deeds[i].FundedBy = true, fundedBy
	}
}

// holding is what a nation holds of satellite 0, after the deeds so far, in the hour of a time.
func (sc *scene) holding(nation int, at int64) record.Holding {
	e, key := gather(sc.Record), satelliteHour{0, at / 3600}
	h := cmp.Or(e.hours[key], e.dealtHour(key))
	held := record.Holding{Nation: nation, Hour: key.hour, EnergyJ: h.balance[nation].EnergyJ, StorageMB: h.balance[nation].StorageMB}
	for t, holder := range h.holder {
		if int(holder) == nation {
			held.Time = append(held.Time, record.Seconds{Start: key.hour*3600 + int64(t), LengthS: 1})
		}
	}
	return held
}

// borrow has nation 1 lend seconds to nation 0, which grants them.
func (sc *scene) borrow(at time.Duration) *actor {
	start := sc.dealt(0, 1, 3000)
	sc.lend(1, 0, start, 1, 0)
	return sc.order(0, 0, start, at).with(func(a *actor) { a.epoch = 1 })
}

// revoke has both partners vote against a nation and see the motion carried.
func (sc *scene) revoke(nation int, at time.Duration) {
	motion, voters := record.Motion{Revokes: true, Nation: nation}, []int{(nation + 1) % 3, (nation + 2) % 3}
	for _, voter := range voters {
		sc.Votes = append(sc.Votes, record.Vote{Motion: motion, Voter: voter, Sent: at})
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: motion, Holder: voter, Seen: at + sec, Voters: voters})
	}
}

// pulses adds one a second of a nation's replica 0, which leads.
func (sc *scene) pulses(nation int, fill func(at time.Duration, p *record.Pulse)) {
	for at := time.Duration(0); at <= sc.Run.Read; at += sec {
		p := record.Pulse{Nation: nation, Sent: at, Answered: at, Ready: true, Leader: true, Claims: make([]uint64, 3)}
		fill(at, &p)
		sc.Pulses = append(sc.Pulses, p)
	}
}

// mirroring has nation 0 publish an entry a second, which nation 1 has at once
// except between two times.
func (sc *scene) mirroring(stallsFrom, stallsTo time.Duration) {
	sc.pulses(0, func(at time.Duration, p *record.Pulse) { p.Claims[0] = uint64(at / sec) })
	sc.pulses(1, func(at time.Duration, p *record.Pulse) {
		if p.Claims[0] = uint64(at / sec); stallsFrom < at && at < stallsTo {
			p.Claims[0] = uint64(stallsFrom / sec)
		}
	})
}

// silence takes away a nation's pulses between two times.
func (sc *scene) silence(nation int, from, to time.Duration) {
	sc.Pulses = slices.DeleteFunc(sc.Pulses, func(p record.Pulse) bool { return p.Nation == nation && from < p.Sent && p.Sent < to })
}

func (sc *scene) audit(t testing.TB) *Verdict {
	t.Helper()
	v, err := Audit(sc.Record)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// runOnReplacedKey has nation 0's first mandate load an order after the satellite has heard of its second.
func (sc *scene) runOnReplacedKey() {
	sc.Votes = append(sc.Votes, record.Vote{Motion: record.Motion{Mandate: 2}, Voter: 1}, record.Vote{Motion: record.Motion{Mandate: 2}, Voter: 2})
	sc.log(0, 20*sec, onboard.Entry{Event: onboard.MandateGranted, Mandate: 2})
	sc.own(3000, sec).logs(onboard.Loaded, "", 21*sec).run()
}
