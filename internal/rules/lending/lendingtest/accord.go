// Package lendingtest has the ledgers on which the lending rules and the controller are tested.
package lendingtest

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An Accord is ledgers that hear each other at once. All its orders are
// for satellite 0, an imager, in one hour that lies well ahead.
type Accord struct {
	T       testing.TB
	Charter *charter.Charter
	Keys    *charter.Keyring
	Now     int64
	Slot    escrow.Slot
	Nations []*Nation
	Mirror  *mirror.Mirror
	// Partners is how every nation stands with each.
	Partners []health.Partner
	orders   int
}

// A Nation is one ledger, and the view from it.
type Nation struct {
	lending.View
	Store    *store.Memory
	mirrored uint64
}

// New returns an Accord in which every nation has its contacts, and is in touch with all.
func New(t testing.TB, nations int) *Accord { return NewSlewing(t, nations, 0) }

// NewSlewing is New with satellites that take some seconds to slew.
func NewSlewing(t testing.TB, nations int, slewS int64) *Accord {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 6, Start: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)})
	if err == nil {
		for i := range c.Satellites {
			c.Satellites[i].SlewS = slewS
		}
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	a := &Accord{T: t, Charter: c, Keys: keys, Now: c.Start.Unix()}
	a.Partners = slices.Repeat([]health.Partner{{State: health.Up, Mirror: health.Up}}, nations)
	a.Slot.Hour = a.Now/escrow.HourS + 3
	mirrored := store.NewMemory()
	a.Mirror = mirror.New(c, mirrored, func(write func(store.Store)) { write(mirrored) })
	for i := range c.Nations {
		n := &Nation{Store: store.NewMemory()}
		l, err := ledger.Load(c, i, n.Store)
		if err != nil {
			t.Fatal(err)
		}
		n.View = lending.View{Ledger: l, Mirror: a.Mirror, Memory: lending.NewMemory(c), Partners: a.Partners}
		a.Nations = append(a.Nations, n)
	}
	for i := range c.Nations {
		for hour := a.Now / escrow.HourS; hour <= a.Slot.Hour; hour++ {
			var contacts []*msg.Contact
			for satellite := range int32(len(c.Satellites)) { // the floor counts only those that a nation can reach
				contacts = append(contacts, &msg.Contact{Station: int32(i), Satellite: satellite, Start: hour*escrow.HourS + 600, End: hour*escrow.HourS + 1200})
			}
			a.Do(i, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour, Contacts: contacts}}})
		}
	}
	return a
}

// Away has all take a nation for cut off.
func (a *Accord) Away(i int) { a.Partners[i] = health.Partner{State: health.Down, Mirror: health.Down} }

// Apply applies a command, of which nobody else hears.
func (a *Accord) Apply(i int, command *ledger.Command) ledger.Result {
	n := a.Nations[i]
	outcome := n.Ledger.Apply(n.Store, &ledger.Batch{Now: a.Now, Commands: []*ledger.Command{command}})
	n.Memory.Observe(outcome.Now, outcome.Demand)
	if err := outcome.Results[0].Err; err != nil && !errors.Is(err, sovereign.ErrFloor) {
		a.T.Fatal(err)
	}
	return outcome.Results[0]
}

// Do applies a command, publishes any deeds, and lets the others hear what came of it.
func (a *Accord) Do(i int, command *ledger.Command) ledger.Result {
	n, key := a.Nations[i], a.Keys.Nations[i]
	result := a.Apply(i, command)
	for _, deed := range n.Ledger.Unsigned() {
		signed := escrow.SignAsAll(a.Charter, a.Keys, i, key, deed.Body)
		signatures := []*ledger.Signature{{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures}}
		a.Apply(i, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Signatures: signatures}}})
	}
	a.Spread(i)
	return result
}

// Spread has the others hear all that a nation has published.
func (a *Accord) Spread(i int) {
	n, key := a.Nations[i], a.Keys.Nations[i]
	authority, claims := chain.Log{Nation: i, Kind: msg.Log_AUTHORITY}, chain.Log{Nation: i, Kind: msg.Log_CLAIMS}
	published, _ := authority.End(n.Store)
	for j, other := range a.Nations {
		if heard, _ := authority.End(other.Store); heard < published {
			hear := &ledger.Hear{Nation: int32(i), Chunk: authority.Publish(n.Store, a.Charter, key, heard, 0), Checked: true}
			a.Apply(j, &ledger.Command{Does: &ledger.Command_Hear{Hear: hear}})
		}
	}
	if _, _, err := a.Mirror.Accept(i, claims.Publish(n.Store, a.Charter, key, n.mirrored, 0)); err != nil {
		a.T.Fatal(err)
	}
	n.mirrored, _ = claims.End(n.Store)
}

// Request returns a new order that may run anywhere in the Accord's hour.
func (a *Accord) Request(durationS, energyJ int64) *ledger.Request {
	a.orders++
	hour := escrow.Hour(a.Slot.Hour)
	return &ledger.Request{
		Id: strconv.Itoa(a.orders), NotBefore: hour.Start, NotAfter: hour.End,
		DurationS: durationS, EnergyJ: energyJ, Acknowledge: ledger.Request_IN_TURN,
	}
}

// Submit reports whether an order is granted on what the nation holds now.
func (a *Accord) Submit(i int, r *ledger.Request) bool {
	return a.Do(i, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Order.Start != 0
}

// Give has a nation make some deeds, of which all hear.
func (a *Accord) Give(i int, gifts []*ledger.Give) {
	for _, gift := range gifts {
		a.Do(i, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	}
}

// FreeJ is the energy that a nation has left in the Accord's hour.
func (a *Accord) FreeJ(i int) int64 {
	return a.Nations[i].Ledger.FreeBudget(a.Slot.Satellite, a.Slot.Hour).EnergyJ
}

// Wait lets mission time pass for everyone.
func (a *Accord) Wait(seconds int64) {
	a.Now += seconds
	for i := range a.Nations {
		a.Apply(i, &ledger.Command{Does: &ledger.Command_Publish{Publish: new(ledger.Publish)}})
	}
}
