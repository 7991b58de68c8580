// Package delta describes some bytes by how they differ from others, with zstd and the others as its dictionary.
package delta

import (
	"errors"

	"github.com/klauspost/compress/zstd"
)

// ErrMalformed means that a delta is not one for that base, or would make too many bytes.
var ErrMalformed = errors.New("the delta does not fit its base")

// Make returns the delta from base to target.
func Make(base, target []byte) []byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, base), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(err) // the options are valid
	}
	return encoder.EncodeAll(target, nil)
}

// Apply appends the target to dst, within dst's capacity. The delta may be hostile.
func Apply(dst, base, delta []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, base), zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	if dst, err = decoder.DecodeAll(delta, dst); err != nil {
		return nil, ErrMalformed
	}
	return dst, nil
}
