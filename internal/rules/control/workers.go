package control

// This file has the costly parts of actions: signatures and orbits. They need no ledger, so a driver
// can do them on other threads, while the controller and the ledger go on.

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Open checks the signatures of an answer's deeds, and keeps those before the first that is bad.
func (a Ask) Open(c *charter.Charter, mandates *escrow.Mandates, answer *msg.Answer) Answered {
	book := escrow.NewBook(c, mandates)
	promised := slices.DeleteFunc(openDeeds(answer.GetPromised(), book.OpenPromised), func(d *escrow.Deed) bool { return d.ID.Giver != a.Lender })
	return Answered{ID: a.ID, Answer: answer, Deeds: openDeeds(answer.GetDeeds(), book.Open), Promised: promised}
}

func openDeeds(all []*msg.Signed, open func(*msg.Signed) (*escrow.Deed, error)) (deeds []*escrow.Deed) {
	bytes := 0
	for i, signed := range all {
		if bytes += signed.WireBytes(); i == ledger.MaxFetchedDeeds || bytes > ledger.MaxFetchedBytes {
			break
		}
		d, err := open(signed)
		if err != nil {
			break
		}
		deeds = append(deeds, d)
	}
	return deeds
}

// Sign returns the answer to send. private finds the other half of a key. Without that, the borrower is told to ask again.
func (a Answer) Sign(accord msg.Accord, private func(ed25519.PublicKey) (ed25519.PrivateKey, error)) *msg.Answer {
	for _, d := range a.Promised {
		key, err := private(d.Key)
		if err != nil {
			for _, spare := range a.Answer.Spare {
				spare.Later = true
			}
			break
		}
		a.Answer.Promised = append(a.Answer.Promised, accord.SignBody(key, new(msg.Deed), d.Body))
	}
	return a.Answer
}

// Open checks a witness's countersignatures.
func (p Plead) Open(signatures [][]byte) Pleaded {
	return p.OpenBy(signatures, func(_ int, check func() bool) bool { return check() })
}

// OpenBy is Open for a driver that leaves out the countersignatures that are not needed. It keeps those for which admit returns true.
func (p Plead) OpenBy(signatures [][]byte, admit func(deed int, check func() bool) bool) Pleaded {
	pleaded := Pleaded{p.ID, make([][]byte, len(p.Plea.Deeds))}
	for i, signature := range signatures[:min(len(signatures), len(p.Plea.Deeds))] {
		if len(signature) > 0 && admit(i, func() bool { return p.Panel.Verifies(p.Witness, p.Plea.Deeds[i], signature) }) {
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
