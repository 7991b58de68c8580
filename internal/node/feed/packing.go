package feed

import (
	"bytes"
	"crypto/sha256"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
)

const packingName = "zstd"

// packing compresses claims on the wire. Each is published whole at every
// change of state, and after a long cut they must all cross one slow link.
type packing struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	packed  *shortMemory[[sha256.Size]byte, []byte] // by the hash of what was packed
}

func init() {
	// Neither fails with these options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
	encoder.EncodeAll([]byte{0}, nil) // its first use makes a channel, which must not belong to one test's virtual time
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkMessageBytes))
	encoding.RegisterCompressor(packing{encoder, decoder, new(shortMemory[[sha256.Size]byte, []byte])})
}

func (packing) Name() string { return packingName }

func (p packing) Compress(w io.Writer) (io.WriteCloser, error) {
	return &packer{packing: p, to: w}, nil
}

// pack compresses a chunk. It remembers large ones by their hash, because after a cut many readers
// get the same chunk, and hashing takes a tenth as long.
func (p packing) pack(plain []byte) []byte {
	const leastRememberedBytes = 64 << 10
	if len(plain) < leastRememberedBytes {
		return p.encoder.EncodeAll(plain, nil)
	}
	hash := sha256.Sum256(plain)
	packed, ok := p.packed.recall(time.Now(), hash)
	if !ok {
		packed = p.encoder.EncodeAll(plain, nil)
		p.packed.note(time.Now(), hash, packed)
	}
	return packed
}

func (p packing) Decompress(r io.Reader) (io.Reader, error) {
	packed, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	plain, err := p.decoder.DecodeAll(packed, nil)
	return bytes.NewReader(plain), err
}

type packer struct {
	bytes.Buffer
	packing packing
	to      io.Writer
}

func (p *packer) Close() error {
	_, err := p.to.Write(p.packing.pack(p.Bytes()))
	return err
}
