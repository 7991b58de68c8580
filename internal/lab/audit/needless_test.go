package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

const milli = time.Millisecond

// A refusal is a scene in which nation 0 is refused four seconds of satellite 0 that nation 1
// holds. It is sent at 20 s and answered 10 ms later. Until a test changes something, it is needless.
type refusal struct {
	*scene
	*record.Request
	start int64
	share charter.Budget
}

func newRefusal(t *testing.T, from int64) refusal {
	sc := newScene(t)
	start := sc.dealt(0, 1, from)
	a := sc.draft(0, 0, start).refuse(20 * sec)
	a.request.NotBefore, a.request.NotAfter = start, start+4
	return refusal{sc, a.request, start, sc.Charter.Share(0, 0)}
}

// move dates a deed. A credit at never is one that the receiver doesn't list.
func (sc *scene) move(d record.Deed, debited, credited time.Duration) {
	sc.deeds[d.Giver]++
	d.Number = sc.deeds[d.Giver]
	d.ListedBy, d.Taken = d.Giver, debited
	sc.Deeds = append(sc.Deeds, d)
	if d.ListedBy, d.Taken = d.Receiver, credited; credited != never {
		sc.Deeds = append(sc.Deeds, d)
	}
}

// moveWindow moves the seconds that the refused order wants.
func (r refusal) moveWindow(receiver int, debited, credited time.Duration) {
	r.move(record.Deed{Giver: 1, Receiver: receiver, Hour: r.start / 3600, Time: []record.Seconds{{Start: r.start, LengthS: 4, Epoch: 1}}}, debited, credited)
}

// passOn has nation 2 give them to another.
func (r refusal) passOn(receiver int, debited time.Duration) {
	d := record.Deed{Giver: 2, Receiver: receiver, Hour: r.start / 3600, Time: []record.Seconds{{Start: r.start, LengthS: 4, Epoch: 2}}}
	r.move(d, debited, debited+100*milli)
}

// turn is the start of the window's hour.
func (r refusal) turn() int64 { return r.start / 3600 * 3600 }

// emptyHour has all that hour's energy leave, and never arrive.
func (r refusal) emptyHour() {
	for nation := range 3 {
		r.move(record.Deed{Giver: nation, Receiver: (nation + 1) % 3, Hour: r.start / 3600, EnergyJ: r.share.EnergyJ}, sec, never)
	}
}

// grantFromQueue has nation 1 take the window, unseen by any client until the final list.
func (r refusal) grantFromQueue(at time.Duration) {
	a := r.order(1, 0, r.start, sec)
	*a.answer().Order = record.Order{Nation: 1, ID: a.ID, Serial: a.Serial, State: record.Queued}
	a.request.NotAfter, a.Dates.Granted = a.request.NotBefore, r.Run.Mission(at)
	a.becomes(record.Accepted, "")
}

// spend has a nation grant an order, elsewhere in the hour, for some of its energy.
func (r refusal) spend(nation int, energyJ int64, at time.Duration) *actor {
	return r.draft(nation, 0, r.dealt(0, nation, r.start-r.Run.Began-200)).with(func(a *actor) { a.EnergyJ = energyJ }).submit(at)
}

// drain takes from nation 1 all the energy of the other imagers but for what is left on the first few.
func (r refusal) drain(leftJ ...int64) {
	leftJ = append(leftJ, 0, 0, 0, 0)
	for satellite := 1; satellite < 5; satellite++ {
		r.move(record.Deed{Giver: 1, Receiver: 2, Satellite: satellite, Hour: r.start / 3600, EnergyJ: r.share.EnergyJ - leftJ[satellite-1]}, sec, 2*sec)
	}
}

// onlyContact leaves satellite 0 one contact, at a station that belongs to the nation of that number.
func (r refusal) onlyContact(station int, cutoff time.Duration, end int64) {
	r.Contacts = []record.Contact{{Station: station, Start: r.Run.Mission(cutoff) + r.Charter.CutoffS, End: end}}
}

func (r refusal) aim(overheadS int64) {
	below, _ := orbit.NewPropagator(r.Charter.Satellites[0].Orbit).Position(r.start + overheadS)
	r.Satellite, r.Target = nil, &[2]float64{below.LonDeg, below.LatDeg}
}

func (r refusal) reinstate(nation int, seen time.Duration) {
	for holder := range 3 {
		r.Certificates = append(r.Certificates, record.Certificate{Motion: record.Motion{Nation: nation, Mandate: 1}, Holder: holder, Seen: seen})
	}
}

func TestNeedless(t *testing.T) {
	tryClauses(t, []clause{
		{name: "the range must hold the window",
			needless: func(refusal) {}, innocent: func(r refusal) { r.NotAfter-- }},
		{name: "only scored orders count",
			needless: func(r refusal) { r.Run.ScoreFrom = 20 * sec }, innocent: func(r refusal) { r.Run.ScoreFrom = 21 * sec }},
		{name: "queued counts, and cancelled before it came doesn't",
			needless: func(r refusal) { r.Exchanges[len(r.Exchanges)-1].Order.State = record.Queued },
			innocent: func(r refusal) { r.Exchanges[len(r.Exchanges)-1].Order.State = record.Cancelled }},
		{name: "a 400 is a refusal, and a 429 no answer",
			needless: func(r refusal) { (&actor{sc: r.scene}).fails(400) }, innocent: func(r refusal) { (&actor{sc: r.scene}).fails(429) }},
		{name: "a claim on one second",
			needless: func(r refusal) { r.order(1, 0, r.start+4, sec) }, innocent: func(r refusal) { r.order(1, 0, r.start+3, sec) }},
		{name: "a claim made before the answer",
			needless: func(r refusal) { r.order(1, 0, r.start, 20*sec+11*milli) }, innocent: func(r refusal) { r.order(1, 0, r.start, 20*sec+9*milli) }},
		{name: "a claim freed within the second before",
			needless: func(r refusal) { r.order(1, 0, r.start, sec).cancel(18900 * milli) },
			innocent: func(r refusal) { r.order(1, 0, r.start, sec).cancel(19100 * milli) }},
		{name: "an ending that only the history dates",
			needless: func(r refusal) { r.order(1, 0, r.start, sec).expires(18900 * milli) },
			innocent: func(r refusal) { r.order(1, 0, r.start, sec).expires(19100 * milli) }},
		{name: "a window may have two holders",
			needless: func(r refusal) { r.NotBefore, r.NotAfter = r.start-2, r.start+2 },
			innocent: func(r refusal) { r.NotBefore, r.NotAfter = r.start-2, r.start+2; r.cut(1, 0, 30*sec) }},
		{name: "energy is pooled",
			needless: func(r refusal) { r.EnergyJ = 3*r.share.EnergyJ - 100; r.spend(2, 100, sec) },
			innocent: func(r refusal) { r.EnergyJ = 3*r.share.EnergyJ - 100; r.spend(2, 101, sec) }},
		{name: "storage is pooled",
			needless: func(r refusal) { r.StorageMB = 3 * r.share.StorageMB }, innocent: func(r refusal) { r.StorageMB = 3*r.share.StorageMB + 1 }},
		{name: "the budget must be free throughout",
			needless: func(r refusal) { r.EnergyJ = 3 * r.share.EnergyJ; r.spend(2, 1, 18*sec).cancel(18500 * milli) },
			innocent: func(r refusal) { r.EnergyJ = 3 * r.share.EnergyJ; r.spend(2, 1, 19200*milli).cancel(19500 * milli) }},
		{name: "the nation's own lane",
			needless: func(r refusal) { r.order(2, 0, r.dealt(0, 2, 9000), sec) }, innocent: func(r refusal) { r.own(9000, sec) }},
		{name: "a held order is not in the lane",
			needless: func(r refusal) { r.hold(9000, 20100*milli) }, innocent: func(r refusal) { r.hold(9000, 19*sec) }},
		{name: "a lane retreats",
			needless: func(r refusal) { r.own(9000, sec).cancel(18900 * milli) }, innocent: func(r refusal) { r.own(9000, sec).cancel(19100 * milli) }},
		{name: "a contact must end by the window",
			needless: func(r refusal) { r.onlyContact(2, 30*sec, r.start) }, innocent: func(r refusal) { r.onlyContact(2, 30*sec, r.start+1) }},
		{name: "its cutoff must be a round trip after the answer",
			needless: func(r refusal) { r.onlyContact(2, 20100*milli, r.start) }, innocent: func(r refusal) { r.onlyContact(2, 20050*milli, r.start) }},
		{name: "its station must be in reach",
			needless: func(r refusal) { r.onlyContact(1, 30*sec, r.start); r.cut(2, 0, 25*sec) },
			innocent: func(r refusal) { r.onlyContact(2, 30*sec, r.start); r.cut(2, 0, 25*sec) }},
		{name: "its station must be up",
			needless: func(r refusal) { r.onlyContact(1, 30*sec, r.start); r.killStation(2) },
			innocent: func(r refusal) { r.onlyContact(2, 30*sec, r.start); r.killStation(2) }},
		{name: "a link must have been there for two seconds",
			needless: func(r refusal) { r.cut(1, 0, 17900*milli) }, innocent: func(r refusal) { r.cut(1, 0, 18100*milli) }},
		{name: "and last until the answer",
			needless: func(r refusal) { r.cut(1, 20011*milli, 30*sec) }, innocent: func(r refusal) { r.cut(1, 20009*milli, 30*sec) }},
		{name: "and be direct",
			needless: func(r refusal) { r.fault(record.Fault{Do: record.CutLink, Nations: []int{1, 2}, To: 30 * sec}) },
			innocent: func(r refusal) { r.fault(record.Fault{Do: record.CutLink, Nations: []int{1, 0}, To: 30 * sec}) }},
		{name: "a revoked partner",
			needless: func(r refusal) { r.revoke(2, 5*sec) }, innocent: func(r refusal) { r.revoke(1, 5*sec) }},
		{name: "a revoked nation",
			needless: func(r refusal) { r.revoke(0, 21*sec) }, innocent: func(r refusal) { r.revoke(0, 20*sec) }},
		{name: "a reinstated partner",
			needless: func(r refusal) { r.revoke(1, 5*sec); r.reinstate(1, 18900*milli) },
			innocent: func(r refusal) { r.revoke(1, 5*sec); r.reinstate(1, 19100*milli) }},
		{name: "seconds on their way between partners are nobody's",
			needless: func(r refusal) { r.moveWindow(2, 18*sec, 18900*milli) }, innocent: func(r refusal) { r.moveWindow(2, 18*sec, 19100*milli) }},
		{name: "seconds that leave before the answer",
			needless: func(r refusal) { r.moveWindow(2, 20011*milli, never) }, innocent: func(r refusal) { r.moveWindow(2, 20009*milli, never) }},
		{name: "a loan that the nation didn't wait for is no excuse",
			needless: func(r refusal) { r.moveWindow(0, 20005*milli, 21*sec) }, innocent: func(r refusal) { r.moveWindow(0, 18*sec, 21*sec) }},
		{name: "energy on its way",
			needless: func(r refusal) { r.moveEnergy(0) }, innocent: func(r refusal) { r.moveEnergy(2) }},
		{name: "energy that takes no time on its way",
			needless: func(r refusal) { r.moveEnergy(2); r.Deeds[1].Taken = r.Deeds[0].Taken }, innocent: func(r refusal) { r.moveEnergy(2) }},
		{name: "seconds that a partner out of reach had lent",
			needless: func(r refusal) { r.moveWindow(2, sec, 2*sec); r.cut(1, 5*sec, 30*sec) },
			innocent: func(r refusal) { r.moveWindow(2, sec, 2*sec); r.cut(2, 5*sec, 30*sec) }},
		{name: "a place must be in view",
			needless: func(r refusal) { r.aim(0) }, innocent: func(r refusal) { r.aim(600) }},
		{name: "the horizon",
			from:     72*3600 + 900,
			needless: func(r refusal) { r.Charter.HorizonS = r.start + 4 - r.Run.Mission(20*sec) },
			innocent: func(r refusal) { r.Charter.HorizonS = r.start + 3 - r.Run.Mission(20*sec) }},
		{name: "seconds that came to their lender too late",
			needless: func(r refusal) { r.moveWindow(2, 18*sec, 18900*milli); r.passOn(0, 19500*milli) },
			innocent: func(r refusal) { r.moveWindow(2, 18*sec, 19100*milli); r.passOn(0, 19500*milli) }},
		{name: "seconds that seem to leave before they came",
			needless: func(r refusal) { r.moveWindow(2, sec, 2001*milli); r.passOn(1, 2*sec); r.cut(2, 5*sec, 30*sec) },
			innocent: func(r refusal) { r.moveWindow(2, sec, 2001*milli); r.passOn(1, 2*sec); r.cut(1, 5*sec, 30*sec) }},
		{name: "a grant from the queue claims from the date in its history",
			needless: func(r refusal) { r.grantFromQueue(20100 * milli) }, innocent: func(r refusal) { r.grantFromQueue(19900 * milli) }},
		{name: "a claim that runs on into the next hour",
			needless: func(r refusal) { r.order(1, 0, r.turn()-3, sec); r.NotBefore, r.NotAfter = r.turn()+1, r.turn()+5 },
			innocent: func(r refusal) { r.order(1, 0, r.turn()-3, sec); r.NotBefore, r.NotAfter = r.turn(), r.turn()+4 }},
		{name: "a window is charged to the hour in which it starts",
			needless: func(r refusal) { r.emptyHour(); r.NotBefore = r.turn() - 1 },
			innocent: func(r refusal) { r.emptyHour(); r.NotBefore = r.turn() - 1; r.order(1, 0, r.turn()-4, sec) }},
	})
}

func TestNeedlessAllowsForTheFloor(t *testing.T) {
	// With 84,000 J on each of five imagers, a share holds 350 orders of 6 s, and the loan leaves 69
	// on satellite 0. So a quarter takes 19 more. For half, orders of 7 s bind first: it takes a whole
	// share of another satellite and 31 more.
	const quarterJ, halfJ, far = 19 * 1200, 31 * 1400, 8*3600 + 600
	spendOthers := func(r refusal) {
		r.spend(0, r.share.EnergyJ, sec)
		r.spend(2, r.share.EnergyJ, sec)
	}
	// The lender keeps all of two more imagers, but could not use them alone. They still count in the share.
	outOfReach := func(r refusal, keptJ int64) {
		spendOthers(r)
		r.drain(keptJ, 0, r.share.EnergyJ, r.share.EnergyJ)
	}
	closeLanes := func(r refusal, keptJ int64) {
		outOfReach(r, keptJ)
		r.order(1, 3, r.dealt(3, 1, 11_000), sec)
		r.order(1, 4, r.dealt(4, 1, 11_000), sec)
	}
	missContacts := func(r refusal, keptJ int64) {
		outOfReach(r, keptJ)
		r.Contacts = slices.DeleteFunc(r.Contacts, func(c record.Contact) bool {
			return c.Station == 1 && c.Satellite >= 3 && c.Start > r.Run.Began+1000
		})
	}
	giftBeyondTheShare := func(r refusal, keptJ int64) {
		spendOthers(r)
		r.drain(r.share.EnergyJ, keptJ)
		r.move(record.Deed{Giver: 2, Receiver: 1, Satellite: 1, Hour: r.start / 3600, EnergyJ: r.share.EnergyJ}, sec, 2*sec)
	}
	topUp := func(r refusal, credited time.Duration) {
		spendOthers(r)
		r.drain(quarterJ - 1)
		r.move(record.Deed{Giver: 2, Receiver: 1, Satellite: 1, Hour: r.start / 3600, EnergyJ: 1}, 3*sec, credited)
	}
	drainStorage := func(r refusal, lentMB int64) {
		for satellite := 1; satellite < 5; satellite++ {
			r.move(record.Deed{Giver: 1, Receiver: 2, Satellite: satellite, Hour: r.start / 3600, StorageMB: r.share.StorageMB}, sec, 2*sec)
		}
		r.StorageMB = 2*r.share.StorageMB + lentMB
	}
	// The one relay's share holds 16 orders of 60 s. The lender keeps the block of the window and five more,
	// of which some are a second short.
	scrapRelay := func(r refusal, whole int) {
		lent := record.Deed{Giver: 1, Receiver: 2, Satellite: 5, Hour: r.start / 3600}
		for i, block := range slices.Collect(r.Charter.Dealt(5, 1, r.turn(), r.turn()+3600)) {
			switch {
			case i == 1:
				r.Satellite, r.NotBefore, r.NotAfter = new(5), block.Start, block.Start+4
			case i == 0 || i > 6:
				lent.Time = append(lent.Time, record.Seconds{Start: block.Start, LengthS: block.End - block.Start, Epoch: 1})
			case i > 1+whole:
				lent.Time = append(lent.Time, record.Seconds{Start: block.Start, LengthS: 1, Epoch: 1})
			}
		}
		r.move(lent, sec, 2*sec)
	}
	tryClauses(t, []clause{
		{name: "it is a quarter",
			needless: func(r refusal) { spendOthers(r); r.drain(quarterJ) }, innocent: func(r refusal) { spendOthers(r); r.drain(quarterJ - 1) }},
		{name: "and half beyond six hours", from: far,
			needless: func(r refusal) { spendOthers(r); r.drain(r.share.EnergyJ, halfJ) },
			innocent: func(r refusal) { spendOthers(r); r.drain(r.share.EnergyJ, halfJ-1) }},
		{name: "below it a lender may still lend what lowers no count", from: far,
			needless: func(r refusal) { r.drain() }, innocent: func(r refusal) { r.drain(); spendOthers(r) }},
		{name: "it counts nothing behind the lender's lanes",
			needless: func(r refusal) { closeLanes(r, quarterJ) }, innocent: func(r refusal) { closeLanes(r, quarterJ-1) }},
		{name: "nor what its own stations can no longer reach",
			needless: func(r refusal) { missContacts(r, quarterJ) }, innocent: func(r refusal) { missContacts(r, quarterJ-1) }},
		{name: "nor what a partner has given it", from: far,
			needless: func(r refusal) { giftBeyondTheShare(r, halfJ) }, innocent: func(r refusal) { giftBeyondTheShare(r, halfJ-1) }},
		{name: "it must allow the loan for the whole second before",
			needless: func(r refusal) { topUp(r, 18900*milli) }, innocent: func(r refusal) { topUp(r, 19100*milli) }},
		{name: "it keeps storage",
			needless: func(r refusal) { drainStorage(r, 666) }, innocent: func(r refusal) { drainStorage(r, 667) }},
		{name: "it keeps seconds in a row",
			needless: func(r refusal) { scrapRelay(r, 4) }, innocent: func(r refusal) { scrapRelay(r, 3) }},
	})
}

// A clause of the definition has a case just inside it and one just outside.
type clause struct {
	name               string
	from               int64 // when the window is, if not at about t=8000
	needless, innocent func(refusal)
}

func tryClauses(t *testing.T, clauses []clause) {
	for _, c := range clauses {
		for want, plant := range []func(refusal){c.innocent, c.needless} {
			r := newRefusal(t, max(c.from, 8000))
			plant(r)
			if got := r.audit(t).Figures.Needless; got.NeedlessOrders != want {
				t.Errorf("%s: want %d needless, got %+v", c.name, want, got)
			}
		}
	}
}

// expires ends an order without any client's seeing it before the final list.
func (a *actor) expires(at time.Duration) {
	a.Dates.Ended = a.sc.Run.Mission(at)
	a.becomes(record.Expired, "no_pass")
}

// hold sends an order of nation 0 that is acknowledged only later.
func (sc *scene) hold(from int64, acknowledged time.Duration) {
	a := sc.draft(0, 0, sc.dealt(0, 0, from))
	a.State, a.LaneNumber = record.Held, 0
	a.submit(sec)
	a.LaneNumber, a.Dates.Acknowledged = 1, sc.Run.Mission(acknowledged)
	a.becomes(record.Accepted, "")
}

func (sc *scene) killStation(station int) {
	sc.fault(record.Fault{Do: record.Kill, Stations: []int{station}, To: 25 * sec})
}

// moveEnergy has the order need every joule, while one of them travels.
func (r refusal) moveEnergy(receiver int) {
	r.EnergyJ = 3 * r.share.EnergyJ
	r.move(record.Deed{Giver: 1, Receiver: receiver, Hour: r.start / 3600, EnergyJ: 1}, 19500*milli, 19600*milli)
}

func TestNeedlessSaysWhatWouldHaveServed(t *testing.T) {
	r := newRefusal(t, 8000)
	n := r.audit(t).Figures.Needless
	window := gather(r.Record).window(record.Grant{Start: r.start, DurationS: 4, EnergyJ: 800, StorageMB: 400})
	if n.NeedlessPart != 0.25 || n.NeedlessReasons["no_time"] != 1 || !strings.Contains(n.NeedlessExamples[0], window+": nations [1] held") {
		t.Errorf("got %+v", n)
	}
}

func TestAnOrderIsStrandedIfItsLanePassedFreeQuota(t *testing.T) {
	for name, c := range map[string]struct {
		change             func(refusal)
		needless, stranded int
	}{
		"no lane":                       {func(refusal) {}, 1, 0},
		"a lane past free seconds":      {func(r refusal) { r.own(9000, sec) }, 0, 1},
		"a lane past a partner's claim": {func(r refusal) { r.own(9000, sec); r.order(1, 0, r.start, sec) }, 0, 0},
	} {
		r := newRefusal(t, 8000)
		c.change(r)
		if n := r.audit(t).Figures.Needless; n.NeedlessOrders != c.needless || n.StrandedOrders != c.stranded {
			t.Errorf("with %s, %d orders are needless and %d stranded", name, n.NeedlessOrders, n.StrandedOrders)
		}
	}
}
