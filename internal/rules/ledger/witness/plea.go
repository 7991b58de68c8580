package witness

// A plea is a giver's signed request that its witnesses countersign some deeds.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// These bound the deeds of one plea.
const (
	MaxPleaDeeds = 1024
	MaxPleaBytes = 384 << 10
)

// OpenPlea checks a plea's signature and form. It returns the command that records its deeds, and their
// bodies. It needs no ledger, only a copy of its mandates.
func OpenPlea(c *charter.Charter, mandates *escrow.Mandates, signed *msg.Signed) (*Witness, [][]byte, error) {
	const framingBytes = 8
	if len(signed.GetBody()) > MaxPleaBytes+(MaxPleaDeeds+2)*framingBytes {
		return nil, nil, errors.New("the plea is too large")
	}
	book, plea, w := escrow.NewBook(c, mandates), new(msg.Plea), new(Witness)
	err := msg.Accord(c.Fingerprint()).Open(signed, plea, func() (key ed25519.PublicKey, err error) {
		if len(plea.Deeds) == 0 || len(plea.Deeds) > MaxPleaDeeds {
			return nil, fmt.Errorf("a plea has from 1 to %d deeds", MaxPleaDeeds)
		}
		first, err := parsePleaded(book, plea, plea.Deeds[0])
		if err != nil {
			return nil, err
		}
		w.Key, err = mandates.Signer(first.ID.Giver, first.Satellite, plea.Mandate, signed, plea)
		return w.Key, err
	})
	if err != nil {
		return nil, nil, err
	}
	w.Giver, w.Mandate = plea.Giver, plea.Mandate
	for _, body := range plea.Deeds {
		d, err := parsePleaded(book, plea, body)
		if err != nil {
			return nil, nil, err
		}
		digest := sha256.Sum256(body)
		w.Deeds = append(w.Deeds, &Pleaded{
			Satellite: int32(d.Satellite), Hour: d.Hour, Mandate: d.ID.Mandate, After: d.After.Number, Number: d.ID.Number, Digest: digest[:],
			Receiver: int32(d.Receiver),
		})
	}
	return w, plea.Deeds, nil
}

func parsePleaded(book *escrow.Book, plea *msg.Plea, body []byte) (*escrow.Deed, error) {
	if record := new(msg.Deed); len(body) > escrow.MaxDeedBytes || msg.Decode(body, record) != nil || !msg.Canonical(body, record) {
		return nil, fmt.Errorf("%w deed: it is too large, or padded", escrow.ErrMalformed)
	}
	d, err := book.Parse(&msg.Signed{Body: body})
	if err == nil && d.ID.Giver != int(plea.Giver) {
		return nil, fmt.Errorf("deed %s is in the plea of another nation", d.ID)
	}
	return d, err
}
