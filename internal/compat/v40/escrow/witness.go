// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package escrow

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// ErrNoQuorum means that a deed lacks the countersignatures of a quorum of its giver's witnesses.
var ErrNoQuorum = errors.New("a quorum of its giver's witnesses has not countersigned it")

// countersignatureBytes is a nation's number and its signature.
const countersignatureBytes = 1 + ed25519.SignatureSize

func (b *Book) checkCountersignatures(d *Deed) error {
	packed := d.Signed.Countersignatures
	quorumBytes := b.charter.Quorum() * countersignatureBytes
	if len(packed) < quorumBytes {
		return fmt.Errorf("deed %s: %w", d.ID, ErrNoQuorum)
	}
	panel, err := b.mandates.panel(d.ID.Giver, packed[quorumBytes:])
	if err != nil {
		return fmt.Errorf("deed %s: %w", d.ID, err)
	}
	last := Nobody
	for one := range slices.Chunk(packed[:quorumBytes], countersignatureBytes) {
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
