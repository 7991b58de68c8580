package feed

import (
	"bytes"
	"crypto/sha256"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
)

const compressorName = "zstd"

// zstdCompressor compresses claims on the wire. Each is published whole at every
// change of state, and after a long cut they must all cross one slow link.
type zstdCompressor struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	cache   *ttlCache[[sha256.Size]byte, []byte] // by the hash of the plain bytes
}

func init() {
	// Neither fails with these options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkMessageBytes))
	encoding.RegisterCompressor(zstdCompressor{encoder, decoder, new(ttlCache[[sha256.Size]byte, []byte])})
}

func (zstdCompressor) Name() string { return compressorName }

func (p zstdCompressor) Compress(w io.Writer) (io.WriteCloser, error) {
	return &zstdWriter{compressor: p, to: w}, nil
}

// compress compresses a chunk. It remembers large ones by their hash, because after a cut many readers
// get the same chunk, and hashing takes a tenth as long.
func (p zstdCompressor) compress(plain []byte) []byte {
	const minCachedBytes = 64 << 10
	if len(plain) < minCachedBytes {
		return p.encoder.EncodeAll(plain, nil)
	}
	hash := sha256.Sum256(plain)
	compressed, ok := p.cache.get(time.Now(), hash)
	if !ok {
		compressed = p.encoder.EncodeAll(plain, nil)
		p.cache.put(time.Now(), hash, compressed)
	}
	return compressed
}

func (p zstdCompressor) Decompress(r io.Reader) (io.Reader, error) {
	compressed, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	plain, err := p.decoder.DecodeAll(compressed, nil)
	return bytes.NewReader(plain), err
}

type zstdWriter struct {
	bytes.Buffer
	compressor zstdCompressor
	to         io.Writer
}

func (p *zstdWriter) Close() error {
	_, err := p.to.Write(p.compressor.compress(p.Bytes()))
	return err
}
