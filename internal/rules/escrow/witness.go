package escrow

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrNoQuorum means that a deed lacks the countersignatures of a quorum of its giver's witnesses.
var ErrNoQuorum = errors.New("a quorum of its giver's witnesses has not countersigned it")

// countersignatureBytes is a nation's number and its signature.
const countersignatureBytes = 1 + ed25519.SignatureSize

// Countersign is a witness's signature on a deed's body. It is good only on a Panel that has no voices.
func Countersign(accord msg.Accord, charterKey ed25519.PrivateKey, body []byte) []byte {
	return accord.SignBody(charterKey, new(msg.Countersigned), body).Signature
}

// Countersignatures packs a quorum of the signatures of a giver's witnesses, if there are so many. It checks none.
func Countersignatures(c *charter.Charter, giver int, byNation map[int][]byte) (packed []byte, enough bool) {
	for _, nation := range slices.Sorted(slices.Values(c.Witnesses(giver))) {
		if signature := byNation[nation]; len(signature) == ed25519.SignatureSize {
			if packed = append(append(packed, byte(nation)), signature...); len(packed) == c.Quorum()*countersignatureBytes {
				return packed, true
			}
		}
	}
	return nil, false
}

// SignAsAll signs a deed as its giver, with the given key, and as all its witnesses. It is for
// tests and benchmarks, which have every nation's key.
func SignAsAll(c *charter.Charter, keys *charter.Keyring, giver int, key ed25519.PrivateKey, body []byte) *msg.Signed {
	accord, byNation := msg.Accord(c.Fingerprint()), map[int][]byte{}
	for _, witness := range c.Witnesses(giver)[:c.Quorum()] {
		byNation[witness] = Countersign(accord, keys.Nations[witness], body)
	}
	signed := accord.SignBody(key, new(msg.Deed), body)
	signed.Countersignatures, _ = Countersignatures(c, giver, byNation)
	return signed
}

// countersignatures returns a deed's, unchecked, and the panel on which they must be good.
func (b *Book) countersignatures(d *Deed) (quorum []byte, panel *Panel, err error) {
	packed := d.Signed.Countersignatures
	quorumBytes := b.charter.Quorum() * countersignatureBytes
	if len(packed) < quorumBytes {
		return nil, nil, fmt.Errorf("deed %s: %w", d.ID, ErrNoQuorum)
	}
	if panel, err = b.mandates.panel(d.ID.Giver, packed[quorumBytes:]); err != nil {
		return nil, nil, fmt.Errorf("deed %s: %w", d.ID, err)
	}
	return packed[:quorumBytes], panel, nil
}

func (b *Book) checkCountersignatures(d *Deed) error {
	quorum, panel, err := b.countersignatures(d)
	if err != nil {
		return err
	}
	last := Nobody
	for one := range slices.Chunk(quorum, countersignatureBytes) {
		nation := int(one[0])
		if nation <= last || !panel.Verifies(nation, d.Signed.Body, one[1:]) {
			return fmt.Errorf("deed %s: %w", d.ID, ErrNoQuorum)
		}
		last = nation
	}
	return nil
}

// Pending reports whether a deed of the book's keeper has yet to be countersigned and published.
func (d *Deed) Pending() bool { return len(d.Signed.Signature) == 0 }
