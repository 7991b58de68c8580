package control

// This file has the costly parts of actions: signatures and orbits. They need no ledger, so a driver
// can do them on other threads, while the controller and the ledger go on.

import (
	"crypto/ed25519"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Open checks the signatures of an answer's deeds, and keeps those before the first that is bad.
func (a Ask) Open(c *charter.Charter, mandates *escrow.Mandates, answer *msg.Answer) Answered {
	answered, book, bytes := Answered{ID: a.ID, Answer: answer}, escrow.NewBook(c, mandates), 0
	for i, signed := range answer.GetDeeds() {
		if bytes += signed.WireBytes(); i == ledger.MaxFetchedDeeds || bytes > ledger.MaxFetchedBytes {
			break
		}
		d, err := book.Open(signed)
		if err != nil {
			break
		}
		answered.Deeds = append(answered.Deeds, d)
	}
	return answered
}

// Open checks a witness's countersignatures.
func (p Plead) Open(signatures [][]byte) Pleaded {
	pleaded := Pleaded{p.ID, make([][]byte, len(p.Plea.Deeds))}
	for i, signature := range signatures[:min(len(signatures), len(p.Plea.Deeds))] {
		if len(signature) > 0 && p.Panel.Verifies(p.Witness, p.Plea.Deeds[i], signature) {
			pleaded.Signatures[i] = signature
		}
	}
	return pleaded
}

// Sign returns the command to commit. private finds the other half of a key.
func (p Publish) Sign(accord msg.Accord, private func(ed25519.PublicKey) (ed25519.PrivateKey, error)) (*ledger.Command, error) {
	publish := &ledger.Publish{Stalled: p.Stalled}
	for _, d := range p.Deeds {
		key, err := private(d.Key)
		if err != nil {
			return nil, err
		}
		publish.Signatures = append(publish.Signatures, &ledger.Signature{
			Deed: d.Number, Signature: accord.SignBody(key, new(msg.Deed), d.Body).Signature, Countersignatures: d.Countersignatures,
		})
	}
	return &ledger.Command{Does: &ledger.Command_Publish{Publish: publish}}, nil
}

// Find searches the sky, earliest first.
func (s Sight) Find(sky *orbit.Sky) Sighted {
	sighted, target := Sighted{ID: s.ID}, s.Request.Target
	for _, o := range sky.OpportunitiesOf(s.Request.Imager(), target.LonDeg, target.LatDeg, s.Within.Start, s.Within.End, s.Limit) {
		sighted.Sightings = append(sighted.Sightings, SightingOf(o))
	}
	return sighted
}

// SightingOf returns an opportunity in the ledger's form.
func SightingOf(o orbit.Opportunity) *ledger.Sighting {
	return &ledger.Sighting{Satellite: int32(o.Satellite), Start: o.Start, End: o.End}
}
