// Package delta describes one protobuf message by how it differs from another, so that whoever has the
// other can rebuild it byte for byte, and a signature over it still holds.
//
// A delta is a series of steps. Each has some new bytes, and then a range of the base to copy:
// uvarint(length), the bytes, uvarint(offset), uvarint(length). The ranges are whole top-level fields,
// which makes a delta far cheaper to find than with a compressor that knows nothing of the format.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed means that a delta is not one for that base, or would make too many bytes.
var ErrMalformed = errors.New("the delta does not fit its base")

// leastCopy is the shortest field that is worth a step of its own.
const leastCopy = 8

// Make returns the delta from base to target. Any bytes will do, but only messages give a short one.
func Make(base, target []byte) (delta []byte) {
	offsets := make(map[uint64]int, len(base)/64) // by the hash of the field there
	for at := 0; at < len(base); {
		field := firstField(base[at:])
		offsets[xxhash.Sum64(field)] = at
		at += len(field)
	}
	var fresh []byte
	from, to := 0, 0 // of the range that follows fresh
	endStep := func() {
		delta = protowire.AppendBytes(delta, fresh)
		delta = binary.AppendUvarint(binary.AppendUvarint(delta, uint64(from)), uint64(to-from))
		fresh, from = fresh[:0], to
	}
	for len(target) > 0 {
		field := firstField(target)
		if target = target[len(field):]; bytes.HasPrefix(base[to:], field) {
			to += len(field)
			continue
		}
		if to > from {
			endStep()
		}
		if at, ok := offsets[xxhash.Sum64(field)]; ok && len(field) >= leastCopy && bytes.HasPrefix(base[at:], field) {
			from, to = at, at+len(field)
		} else {
			fresh = append(fresh, field...)
		}
	}
	if len(fresh) > 0 || to > from {
		endStep()
	}
	return delta
}

// firstField returns all of message, if that doesn't begin with a field.
func firstField(message []byte) []byte {
	if _, _, size := protowire.ConsumeField(message); size > 0 {
		return message[:size]
	}
	return message
}

// Apply appends the target to dst, within dst's capacity. The delta may be hostile.
func Apply(dst, base, delta []byte) ([]byte, error) {
	for len(delta) > 0 {
		fresh, size := protowire.ConsumeBytes(delta)
		if size < 0 {
			return nil, ErrMalformed
		}
		delta = delta[size:]
		var copied [2]uint64 // offset and length
		for i := range copied {
			if copied[i], size = binary.Uvarint(delta); size <= 0 || copied[i] > uint64(len(base)) {
				return nil, ErrMalformed
			}
			delta = delta[size:]
		}
		from, to := int(copied[0]), int(copied[0]+copied[1])
		if to > len(base) || len(fresh)+to-from > cap(dst)-len(dst) {
			return nil, ErrMalformed
		}
		dst = append(append(dst, fresh...), base[from:to]...)
	}
	return dst, nil
}
