package feed

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
)

const packingName = "zstd"

// packing compresses claims on the wire. Each is published whole at every
// change of state, and after a long cut they must all cross one slow link.
type packing struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func init() {
	// Neither fails with these options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkMessageBytes))
	encoding.RegisterCompressor(packing{encoder, decoder})
}

func (packing) Name() string { return packingName }

func (p packing) Compress(w io.Writer) (io.WriteCloser, error) {
	return &packer{encoder: p.encoder, to: w}, nil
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
	encoder *zstd.Encoder
	to      io.Writer
}

func (p *packer) Close() error {
	_, err := p.to.Write(p.encoder.EncodeAll(p.Bytes(), nil))
	return err
}
