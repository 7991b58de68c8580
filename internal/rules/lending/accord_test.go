package lending_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An accord is ledgers, seven as a rule, that hear each other at once. All its orders are
// for satellite 0, an imager, in one hour that lies well ahead.
type accord struct {
	t       testing.TB
	charter *charter.Charter
	keys    *charter.Keyring
	now     int64
	slot    escrow.Slot
	nations []*nation
	mirror  *mirror.Mirror
	orders  int
}

type nation struct {
	lending.View
	store *store.Memory
	away  bool
}

func newAccord(t testing.TB) *accord { return newAccordOf(t, 7) }

func newAccordOf(t testing.TB, nations int) *accord {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 6, Start: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	a := &accord{t: t, charter: c, keys: keys, now: c.Start.Unix()}
	a.slot.Hour = a.now/escrow.HourS + 3
	mirrored := store.NewMemory()
	a.mirror = mirror.New(c, mirrored, func(write func(store.Store)) { write(mirrored) })
	for i := range c.Nations {
		n := &nation{store: store.NewMemory()}
		l, err := ledger.Load(c, i, n.store)
		if err != nil {
			t.Fatal(err)
		}
		n.View = lending.View{Ledger: l, Mirror: a.mirror, Memory: lending.NewMemory(c), Reachable: func(i int) bool { return !a.nations[i].away }}
		a.nations = append(a.nations, n)
	}
	for i := range c.Nations {
		for hour := a.now / escrow.HourS; hour <= a.slot.Hour; hour++ {
			var contacts []*msg.Contact
			for satellite := range int32(len(c.Satellites)) { // the floor counts only those that a nation can reach
				contacts = append(contacts, &msg.Contact{Station: int32(i), Satellite: satellite, Start: hour*escrow.HourS + 600, End: hour*escrow.HourS + 1200})
			}
			a.do(i, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour, Contacts: contacts}}})
		}
	}
	return a
}

func (a *accord) apply(i int, command *ledger.Command) ledger.Result {
	n := a.nations[i]
	outcome := n.Ledger.Apply(n.store, &ledger.Batch{Now: a.now, Commands: []*ledger.Command{command}})
	n.Memory.Observe(outcome.Now, outcome.Demand)
	if err := outcome.Results[0].Err; err != nil && !errors.Is(err, ledger.ErrFloor) {
		a.t.Fatal(err)
	}
	return outcome.Results[0]
}

// do applies a command, and lets the others hear what came of it.
func (a *accord) do(i int, command *ledger.Command) ledger.Result {
	n, key := a.nations[i], a.keys.Nations[i]
	authority, claims := chain.Log{Nation: i, Kind: msg.Log_AUTHORITY}, chain.Log{Nation: i, Kind: msg.Log_CLAIMS}
	claimed, _ := claims.End(n.store)
	result := a.apply(i, command)
	for _, deed := range n.Ledger.Unsigned() {
		signed := escrow.SignAsAll(a.charter, a.keys, i, key, deed.Body)
		signatures := []*ledger.Signature{{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures}}
		a.apply(i, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Signatures: signatures}}})
	}
	published, _ := authority.End(n.store)
	for j, other := range a.nations {
		if heard, _ := authority.End(other.store); heard < published {
			hear := &ledger.Hear{Nation: int32(i), Chunk: authority.Publish(n.store, a.charter, key, heard, 0), Checked: true}
			a.apply(j, &ledger.Command{Does: &ledger.Command_Hear{Hear: hear}})
		}
	}
	if _, _, err := a.mirror.Accept(i, claims.Publish(n.store, a.charter, key, claimed, 0)); err != nil {
		a.t.Fatal(err)
	}
	return result
}

func (a *accord) request(durationS, energyJ int64) *ledger.Request {
	a.orders++
	hour := escrow.Hour(a.slot.Hour)
	return &ledger.Request{
		Id: strconv.Itoa(a.orders), NotBefore: hour.Start, NotAfter: hour.End,
		DurationS: durationS, EnergyJ: energyJ, Acknowledge: ledger.Request_IN_TURN,
	}
}

// submit reports whether an order is granted on what the nation holds now.
func (a *accord) submit(i int, r *ledger.Request) bool {
	return a.do(i, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Order.Start != 0
}

// asksFor returns a round's asks for some orders, or nil if nobody could lend.
func (a *accord) asksFor(i int, requests ...*ledger.Request) map[int]*msg.Ask {
	n := a.nations[i]
	round, lendable := lending.NewRound(n.View), false
	for _, r := range requests {
		lendable = round.Add(n.Ledger.Shortfalls(r, nil)) || lendable
	}
	if !lendable {
		return nil
	}
	return round.Asks()
}

func (a *accord) deliver(i int, asks map[int]*msg.Ask) {
	for lender, ask := range asks {
		if asking := a.nations[i].Ledger.Asking(lender, ask); asking != nil {
			a.apply(i, asking)
		}
		gifts, spent := a.nations[lender].Answer(i, ask)
		a.give(lender, gifts)
		a.nations[i].Memory.NoteSpent(a.now, lender, ask, spent)
	}
}

func (a *accord) give(i int, gifts []*ledger.Give) {
	for _, gift := range gifts {
		a.do(i, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	}
}

// lookAhead does what a leader does ten times a second, and returns how many asks it sent.
func (a *accord) lookAhead(i int) int {
	asks := map[int]*msg.Ask{}
	if a.nations[i].Need(a.slot.Satellite) > lending.NoNeed {
		a.nations[i].AskAhead(a.slot.Satellite, asks)
	}
	a.deliver(i, asks)
	return len(asks)
}

func (a *accord) freeJ(i int) int64 {
	return a.nations[i].Ledger.FreeBudget(a.slot.Satellite, a.slot.Hour).EnergyJ
}

// wait lets mission time pass for everyone.
func (a *accord) wait(seconds int64) {
	a.now += seconds
	for i := range a.nations {
		a.apply(i, &ledger.Command{Does: &ledger.Command_Publish{Publish: new(ledger.Publish)}})
	}
}
