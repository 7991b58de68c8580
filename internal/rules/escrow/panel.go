package escrow

// A deed must be as good to a book that has heard of a witness's new key as it was before, so a book can't just refuse
// the old one. Instead each witness signs, along with the deed, which key it knows each of the giver's witnesses by.
// That is the roll. A quorum must have signed one roll, each with the key that it names. So a replaced key makes
// no quorum with any witness that knows of the grant.

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	rollEntryBytes = 4
	// MaxRollBytes is what a roll can add to a deed, with its framing. It doesn't count towards MaxDeedBytes, since the
	// giver must judge that before it knows the roll.
	MaxRollBytes = charter.MostWitnesses*rollEntryBytes + 2
)

// A Panel is a giver's witnesses, and the keys with which they countersign. It never changes.
type Panel struct {
	charter *charter.Charter
	accord  msg.Accord
	giver   int
	roll    []byte // empty if all go by their charter keys
	keys    map[int][]ed25519.PublicKey
}

// Panel returns a giver's as the rulings so far have it.
func (m *Mandates) Panel(giver int) *Panel {
	p, _ := m.panel(giver, m.Roll(giver))
	return p
}

// Roll is that of a giver's Panel.
func (m *Mandates) Roll(giver int) (roll []byte) {
	if witnesses := m.charter.Witnesses(giver); slices.ContainsFunc(witnesses, func(witness int) bool { return m.voices.Of(witness) != nil }) {
		for _, witness := range witnesses {
			roll = binary.BigEndian.AppendUint32(roll, m.voices.mandates[witness])
		}
	}
	return roll
}

// panel returns the one that a roll names, whatever has been ruled since.
func (m *Mandates) panel(giver int, roll []byte) (*Panel, error) {
	witnesses := m.charter.Witnesses(giver)
	if len(roll) != 0 && len(roll) != len(witnesses)*rollEntryBytes {
		return nil, ErrNoQuorum
	}
	p := &Panel{m.charter, m.accord, giver, roll, map[int][]ed25519.PublicKey{}}
	for i, witness := range witnesses {
		var mandate uint32
		if len(roll) > 0 {
			mandate = binary.BigEndian.Uint32(roll[i*rollEntryBytes:])
		}
		if mandate == 0 {
			p.keys[witness] = []ed25519.PublicKey{m.charter.Nations[witness].Key}
		}
		for _, r := range m.rulings[witness] {
			if r.Motion.Mandate == mandate && m.givesVoice(r.Motion) {
				p.keys[witness] = append(p.keys[witness], r.Motion.Key)
			}
		}
		if p.keys[witness] == nil {
			return nil, ErrUnknownMandate
		}
	}
	return p, nil
}

// Agrees reports whether signatures for one panel are good on another.
func (p *Panel) Agrees(other *Panel) bool { return bytes.Equal(p.roll, other.roll) }

// Keys returns those of which a witness must sign with one.
func (p *Panel) Keys(witness int) []ed25519.PublicKey { return p.keys[witness] }

// Countersign is a witness's signature on a deed's body. It must have committed its record of the deed first.
func (p *Panel) Countersign(key ed25519.PrivateKey, body []byte) []byte {
	kind, signed := p.statement(body)
	return p.accord.SignBody(key, kind, signed).Signature
}

// Verifies reports whether a signature is a witness's on a deed's body.
func (p *Panel) Verifies(witness int, body, signature []byte) bool {
	kind, signed := p.statement(body)
	return slices.ContainsFunc(p.keys[witness], func(key ed25519.PublicKey) bool {
		return p.accord.Verifies(key, kind, &msg.Signed{Body: signed, Signature: signature})
	})
}

func (p *Panel) statement(body []byte) (kind msg.Record, signed []byte) {
	if len(p.roll) == 0 {
		return new(msg.Countersigned), body
	}
	return new(msg.Roll), msg.Encode(&msg.Roll{Deed: body, Mandates: p.roll})
}

// Pack is Countersignatures, with the roll.
func (p *Panel) Pack(byNation map[int][]byte) (packed []byte, enough bool) {
	if packed, enough = Countersignatures(p.charter, p.giver, byNation); !enough {
		return nil, false
	}
	return append(packed, p.roll...), true
}

// hasRoll reports whether a deed's countersignatures are followed by one.
func (d *Deed) hasRoll() bool { return len(d.Signed.Countersignatures)%countersignatureBytes != 0 }
