package ledger_test

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// plead does what a leader does with its pending deeds. Its witnesses are the other ledgers, and nothing is forged.
func (w *world) plead(n int) {
	publish := new(ledger.Publish)
	for _, deed := range w.nations[n].Unsigned() {
		plea := w.accord.Sign(w.private(n, deed.PleaKey), &msg.Plea{Giver: int32(n), Mandate: deed.Mandate, Deeds: [][]byte{deed.Body}})
		if packed, enough := w.gather(n, plea); enough {
			signature := w.accord.SignBody(w.private(n, deed.Key), new(msg.Deed), deed.Body).Signature
			publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signature, Countersignatures: packed})
		}
	}
	if len(publish.Signatures) > 0 {
		w.do(n, &ledger.Command{Does: &ledger.Command_Publish{Publish: publish}})
	}
}

// gather brings a plea for one deed to all its giver's witnesses.
func (w *world) gather(giver int, plea *msg.Signed) (packed []byte, enough bool) {
	byNation, panel := map[int][]byte{}, w.nations[giver].Mandates().Panel(giver)
	pleaded := new(msg.Plea)
	w.must(pleaded.UnmarshalVT(plea.Body))
	for _, n := range w.charter.Witnesses(giver) {
		if signature := w.countersign(n, plea); panel.Verifies(n, pleaded.Deeds[0], signature) {
			byNation[n] = signature
		}
	}
	return panel.Pack(byNation)
}

// countersign is a witness's answer to a plea for one deed, or nil.
func (w *world) countersign(n int, plea *msg.Signed) []byte {
	pleaded, bodies, err := witness.OpenPlea(w.nations[n].Charter(), w.nations[n].Mandates(), plea)
	if err != nil {
		return nil
	}
	recorded, news := w.nations[n].Witnessed(w.nations[n].store, pleaded)
	if news || w.nations[n].Now() < w.now {
		recorded = w.do(n, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}}).Witnessed
	}
	if !recorded[0] {
		return nil
	}
	panel := w.nations[n].Mandates().Panel(int(pleaded.Giver))
	return panel.Countersign(w.private(n, panel.Keys(n)[0]), bodies[0])
}

// pleaFor is what anyone can make who has a giver's charter key.
func (w *world) pleaFor(d *msg.Deed) *msg.Signed {
	return w.accord.Sign(w.keys.Nations[d.Id.Giver], &msg.Plea{Giver: d.Id.Giver, Mandate: escrow.FirstMandate, Deeds: [][]byte{msg.Encode(d)}})
}

// bestOf signs a deed with its giver's charter key, and adds whatever countersignatures that key can get.
func (w *world) bestOf(d *msg.Deed) *msg.Signed {
	signed := w.accord.Sign(w.keys.Nations[d.Id.Giver], d)
	signed.Countersignatures, _ = w.gather(int(d.Id.Giver), w.pleaFor(d))
	return signed
}

// collude signs a deed as its giver, with witnesses that sign anything.
func (w *world) collude(giver int, body []byte) *msg.Signed {
	return escrow.SignAsAll(w.charter, w.keys, giver, w.keys.Nations[giver], body)
}
