package logship

// A sealed stream is the public key that it is sealed under, and then blocks. Each block is compressed, encrypted and put after
// its length, and vouches for the one before. What the stream holds must show its own end.

import (
	"bufio"
	"crypto/cipher"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"accord.example/boreal/internal/platform/sealing"
)

const blockBytes = 256 << 10

var errForged = errors.New("it is damaged, or this nation did not seal it")

func (k Keys) cipherOf(key ed25519.PrivateKey) cipher.AEAD {
	return sealing.Cipher(key, k.Salt, "boreal log 1")
}

// A sealer writes a sealed stream. It makes at least one block of each Write.
type sealer struct {
	to     io.Writer
	cipher cipher.AEAD
	head   []byte // still to be written
	last   []byte // the end of the last block
}

func (k Keys) sealer(to io.Writer) *sealer {
	key := k.Newest()
	return &sealer{to: to, cipher: k.cipherOf(key), head: key.Public().(ed25519.PublicKey)}
}

func (s *sealer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		block := data[written:min(written+blockBytes, len(data))]
		sealed := s.cipher.Seal(nil, nil, s2.Encode(nil, block), s.last)
		_, err = s.to.Write(append(binary.AppendUvarint(s.head, uint64(len(sealed))), sealed...))
		s.head, s.last, written = nil, tagOf(sealed), written+len(block)
	}
	return written, err
}

func tagOf(sealed []byte) []byte { return sealed[len(sealed)-16:] }

// An opener reads a sealed stream.
type opener struct {
	from   *bufio.Reader
	key    ed25519.PublicKey
	cipher cipher.AEAD
	last   []byte
	unread []byte
}

func (k Keys) opener(from io.Reader) (*opener, error) {
	o := &opener{from: bufio.NewReader(from), key: make([]byte, ed25519.PublicKeySize)}
	if _, err := io.ReadFull(o.from, o.key); err != nil {
		return nil, err
	}
	key, err := k.Find(o.key)
	if err != nil {
		return nil, fmt.Errorf("it is sealed under another key: %w", err)
	}
	o.cipher = k.cipherOf(key)
	return o, nil
}

func (o *opener) Read(into []byte) (n int, err error) {
	if len(o.unread) == 0 {
		o.unread, err = o.block()
	}
	n = copy(into, o.unread)
	o.unread = o.unread[n:]
	return n, err
}

func (o *opener) block() ([]byte, error) {
	size, err := binary.ReadUvarint(o.from)
	if err != nil {
		return nil, err
	} else if size > 2*blockBytes {
		return nil, errForged
	}
	sealed := make([]byte, size)
	if _, err := io.ReadFull(o.from, sealed); err != nil {
		return nil, fmt.Errorf("it is cut short: %w", err)
	}
	packed, err := o.cipher.Open(nil, nil, sealed, o.last)
	if err != nil {
		return nil, errForged
	}
	o.last = tagOf(sealed)
	return s2.Decode(nil, packed)
}
