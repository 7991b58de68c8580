package msg

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxParts bounds the objects that decoding one record may make, to some 10 MB. A limit on its
// bytes doesn't do that: an empty part takes two, and decodes to more than a hundred.
const MaxParts = 1 << 16

// ErrTooManyParts means that a record would take too much memory to decode.
var ErrTooManyParts = errors.New("it has too many parts")

// Decode is UnmarshalVT for bytes that another party wrote.
func Decode(data []byte, into Record) error {
	left := MaxParts
	switch into.(type) {
	case *Segment:
		left = MaxSegmentCertificates + MaxSegmentDeeds + MaxSegmentCommands + maxSegmentOpenVotes + maxTargetBlocks + maxSegmentNested
	case *Ask: // a partner may have many open at once
		left = MaxParts / 2
	}
	if len(data) > 2*left { // nearly all are too short to need counting
		if err := countParts(data, into.ProtoReflect().Descriptor(), &left); err != nil {
			return err
		}
	}
	return into.UnmarshalVT(data)
}

// countParts takes from left the nested records, and the items of lists, in an encoded record.
func countParts(data []byte, kind protoreflect.MessageDescriptor, left *int) error {
	return eachRecord(data, func(number protowire.Number, part []byte) error {
		field := kind.Fields().ByNumber(number)
		if field == nil || field.Message() == nil && !field.IsList() {
			return nil
		}
		if *left--; *left < 0 {
			return ErrTooManyParts
		}
		if field.Message() == nil {
			return nil
		}
		return countParts(part, field.Message(), left)
	})
}
