package offsite

import (
	"crypto/cipher"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"accord.example/boreal/internal/platform/sealing"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

var errNoKey = errors.New("it needs a key")

// cipherOf derives the copy's cipher from one of the nation's signing keys.
func (c *Copy) cipherOf(key ed25519.PrivateKey) cipher.AEAD {
	accord := c.Charter.Fingerprint()
	return sealing.Cipher(key, accord[:], fmt.Sprintf("boreal copy 1 of nation %d", c.changes.Nation))
}

// seal encrypts under the nation's newest key, so that the thief of a replaced one reads no more.
func (c *Copy) seal(records *ledger.Records, head *msg.Head) *wire.Piece {
	key, voices := c.Key, c.Voices()
	if len(voices) > 0 {
		key = voices[0]
	}
	return &wire.Piece{
		Head:   chain.SignHead(c.Charter.Fingerprint(), head, c.Key, voices...),
		Key:    key.Public().(ed25519.PublicKey),
		Sealed: c.cipherOf(key).Seal(nil, nil, s2.Encode(nil, msg.Encode(records)), nil),
	}
}

// open returns a piece's encoded records. It fails unless this nation sealed them.
func (c *Copy) open(piece *wire.Piece) ([]byte, error) {
	if len(piece.Sealed) == 0 {
		return nil, errors.New("the keeper's disk has damaged it")
	}
	key, err := c.FindKey(piece.Key)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoKey, err)
	}
	packed, err := c.cipherOf(key).Open(nil, nil, piece.Sealed, nil)
	if err != nil {
		return nil, err
	}
	return s2.Decode(nil, packed)
}
