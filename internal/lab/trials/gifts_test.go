package trials

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The nation has no energy of its own for a place's first hundred sightings, far more than a replica
// offers the ledger at once. A partner has given it some for each.
func TestAnOrderForAPlaceLooksBeyondAnUnaskedGift(t *testing.T) {
	a := startAlone(t)
	c := a.Charter()
	disk := store.NewMemory()
	partner, err := ledger.Load(c, 1, disk)
	mustNotFail(t, err)
	gifts, publish, given := &ledger.Batch{Now: a.Now()}, new(ledger.Publish), map[escrow.Slot]bool{}
	for _, o := range a.Sky().Opportunities(farPort.LonDeg, farPort.LatDeg, a.Now(), a.Now()+c.HorizonS, 100) {
		for hour := o.Start / escrow.HourS; hour*escrow.HourS < o.End; hour++ {
			if slot := (escrow.Slot{Satellite: o.Satellite, Hour: hour}); !given[slot] {
				given[slot] = true
				away := &ledger.Give{Id: fmt.Sprint(slot), Receiver: 2, Satellite: int32(o.Satellite), Hour: hour, EnergyJ: c.Share(o.Satellite, 0).EnergyJ}
				_, err := a.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Give{Give: away}})
				mustNotFail(t, err)
				gift := &ledger.Give{Satellite: int32(o.Satellite), Hour: hour, EnergyJ: ofThePort("").EnergyJ}
				gifts.Commands = append(gifts.Commands, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
			}
		}
	}
	partner.Apply(disk, gifts)
	for _, deed := range partner.Unsigned() {
		signed := escrow.SignAsAll(c, a.keys, 1, a.keys.Nations[1], deed.Body)
		publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures})
	}
	partner.Apply(disk, &ledger.Batch{Now: a.Now(), Commands: []*ledger.Command{{Does: &ledger.Command_Publish{Publish: publish}}}})
	chunk := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}.Publish(disk, c, a.keys.Nations[1], 0, 0)
	_, err = a.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: chunk}}})
	mustNotFail(t, err)

	onGift := func(o *ledger.Order) bool {
		return given[escrow.Slot{Satellite: int(o.Satellite), Hour: o.Start / escrow.HourS}]
	}
	if o := a.submit(ofThePort("any time")); o.Start == 0 || onGift(o) {
		t.Errorf("an order with no deadline is %v", o)
	}
}
