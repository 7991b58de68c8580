package feed

import (
	"bytes"
	"crypto/sha256"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
)

const (
	packingName = "zstd"
	// columnsName is for chunks, and for callers of wire 14 on.
	columnsName = "zstd-columns"
)

// packing compresses claims on the wire. Each is published whole at every
// change of state, and after a long cut they must all cross one slow link.
type packing struct {
	name     string
	encoders *sync.Pool // each takes a third of a megabyte, and most processes need none
	decoder  *zstd.Decoder
	packed   *shortMemory[[sha256.Size]byte, []byte] // by the hash of what was packed
}

func init() {
	// Neither fails with these options.
	encoders := &sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true))
		return encoder
	}}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkMessageBytes))
	for _, name := range []string{packingName, columnsName} {
		encoding.RegisterCompressor(packing{name, encoders, decoder, new(shortMemory[[sha256.Size]byte, []byte])})
	}
}

func (p packing) Name() string { return p.name }

func (p packing) Compress(w io.Writer) (io.WriteCloser, error) {
	return &packer{packing: p, to: w}, nil
}

// pack compresses a chunk. It remembers large ones by their hash, because after a cut many readers
// get the same chunk, and hashing takes a tenth as long.
func (p packing) pack(plain []byte) []byte {
	const leastRememberedBytes = 64 << 10
	if len(plain) < leastPackedBytes {
		return stored(plain)
	} else if len(plain) < leastRememberedBytes {
		return p.encode(plain)
	}
	hash := sha256.Sum256(plain)
	packed, ok := p.packed.recall(time.Now(), hash)
	if !ok {
		packed = p.encode(plain)
		p.packed.note(time.Now(), hash, packed)
	}
	return packed
}

// encode avoids EncodeAll, which makes a channel that must not belong to one test's virtual time.
func (p packing) encode(plain []byte) []byte {
	encoder := p.encoders.Get().(*zstd.Encoder)
	defer p.encoders.Put(encoder)
	parts, size := [][]byte{plain}, 0
	if p.name == columnsName && len(plain) >= leastColumnsBytes {
		if columns := toColumns(plain); columns != nil {
			parts = columns
		}
	}
	for _, part := range parts {
		size += len(part)
	}
	var packed bytes.Buffer
	encoder.ResetContentSize(&packed, int64(size))
	for i, part := range parts {
		if _, _ = encoder.Write(part); i+1 < len(parts) { // a buffer takes all
			_ = encoder.Flush() // a block of its own has a code of its own
		}
	}
	_ = encoder.Close()
	return packed.Bytes()
}

// leastPackedBytes is more than a heartbeat, whose hashes and signature don't shrink.
const leastPackedBytes = 512

// leastColumnsBytes is where the columns' codes begin to pay for themselves.
const leastColumnsBytes = 8 << 10

// stored returns a zstd frame with one raw block (RFC 8878, section 3.1.1).
func stored(plain []byte) []byte {
	const noOptions, leastWindow, lastRawBlock = 0, 0, 1
	block := len(plain)<<3 | lastRawBlock
	return append([]byte{0x28, 0xb5, 0x2f, 0xfd, noOptions, leastWindow, byte(block), byte(block >> 8), 0}, plain...)
}

func (p packing) Decompress(r io.Reader) (io.Reader, error) {
	packed, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	plain, err := p.decoder.DecodeAll(packed, nil)
	if err == nil && p.name == columnsName {
		plain, err = fromColumns(plain)
	}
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
