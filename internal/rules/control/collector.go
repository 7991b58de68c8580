package control

// Witnesses send their countersignatures to a loan's receiver as well as to its giver. The receiver then has the deed
// half a round trip before the giver's log could bring it. Nothing rests on that: a delivery is sent once, and may be lost.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// A collector keeps the countersignatures that have lately been delivered. They may come before the promise that they belong to.
type collector struct {
	byBody map[string][]*collected // one for each panel that a witness has signed on
	oldest []*collected
}

type collected struct {
	body       string
	since      time.Duration
	panel      *escrow.Panel
	signatures map[int][]byte // by witness, and checked
}

func (c *collector) delivered(now time.Duration, e Delivered) {
	if c.byBody == nil {
		c.byBody = map[string][]*collected{}
	}
	for _, deed := range e.Deeds {
		all := c.byBody[string(deed.Body)]
		i := slices.IndexFunc(all, func(some *collected) bool { return some.panel.Agrees(e.Panel) })
		if i < 0 {
			first := &collected{string(deed.Body), now, e.Panel, map[int][]byte{}}
			i, all, c.oldest = len(all), append(all, first), append(c.oldest, first)
			c.byBody[first.body] = all
		}
		all[i].signatures[e.Witness] = deed.Signature
	}
}

// countersigned returns a promised deed with a quorum's countersignatures, or nil.
func (c *collector) countersigned(promised *escrow.Deed, quorum int) *escrow.Deed {
	for _, some := range c.byBody[string(promised.Signed.Body)] {
		if len(some.signatures) < quorum { // each tick asks after every open promise
			continue
		}
		if packed, enough := some.panel.Pack(some.signatures); enough {
			d := *promised
			d.Signed = &msg.Signed{Body: d.Signed.Body, Signature: d.Signed.Signature, Countersignatures: packed}
			return &d
		}
	}
	return nil
}

func (c *collector) forget(before time.Duration) {
	for ; len(c.oldest) > 0 && c.oldest[0].since < before; c.oldest = c.oldest[1:] {
		delete(c.byBody, c.oldest[0].body)
	}
}

// Deliveries returns, by nation, what a witness sends to those that a plea names: its countersignatures of
// the deeds to each, and of those before them in their slots. The plea must have passed witness.OpenPlea, but may be hostile.
func Deliveries(nations int, signed *msg.Signed, signatures [][]byte) []*msg.Delivery {
	// mostCopies keeps a small plea from making a witness send much.
	const mostCopies = 4
	plea, deliveries, receivers := new(msg.Plea), make([]*msg.Delivery, nations), map[escrow.Slot][]int32{}
	if plea.UnmarshalVT(signed.Body) != nil || len(plea.DeliverTo) == 0 {
		return nil
	}
	for i, body := range slices.Backward(plea.Deeds) {
		deed := new(msg.Deed)
		if deed.UnmarshalVT(body) != nil || len(signatures[i]) == 0 {
			continue
		}
		slot := escrow.Slot{Satellite: int(deed.Satellite), Hour: deed.Hour}
		if to := receivers[slot]; len(to) < mostCopies && slices.Contains(plea.DeliverTo, deed.Receiver) && !slices.Contains(to, deed.Receiver) {
			receivers[slot] = append(to, deed.Receiver)
		}
		for _, to := range receivers[slot] {
			if deliveries[to] == nil {
				deliveries[to] = &msg.Delivery{Giver: plea.Giver}
			}
			deliveries[to].Deeds = append(deliveries[to].Deeds, &msg.Signed{Body: body, Signature: signatures[i]})
		}
	}
	return deliveries
}

// OpenDelivery checks a witness's delivery against its giver's panel, and keeps the deeds before the first that is bad.
func OpenDelivery(panel *escrow.Panel, signer int, delivery *msg.Delivery) Delivered {
	delivered := Delivered{Witness: signer, Panel: panel}
	for _, signed := range delivery.Deeds[:min(len(delivery.Deeds), witness.MaxPleaDeeds)] {
		deed := new(msg.Deed)
		if len(signed.GetBody()) > escrow.MaxDeedBytes || msg.Decode(signed.GetBody(), deed) != nil || deed.GetId().GetGiver() != delivery.Giver ||
			!panel.Verifies(signer, signed.GetBody(), signed.GetSignature()) {
			break
		}
		delivered.Deeds = append(delivered.Deeds, signed)
	}
	return delivered
}
