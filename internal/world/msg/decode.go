package msg

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxParts bounds the objects that decoding one message may make, to some 10 MB. A limit on its
// bytes doesn't do that: an empty part takes two, and decodes to more than a hundred.
const MaxParts = 1 << 16

// ErrTooManyParts means that a message would take too much memory to decode.
var ErrTooManyParts = errors.New("it has too many parts")

// Decode is UnmarshalVT for bytes that another party wrote.
func Decode(data []byte, into Record) error {
	left := MaxParts
	if _, ok := into.(*Segment); ok {
		left = maxSegmentParts
	}
	if len(data) > 2*left { // nearly all are too short to need counting
		if err := countParts(data, into.ProtoReflect().Descriptor(), &left); err != nil {
			return err
		}
	}
	return into.UnmarshalVT(data)
}

// countParts takes from left the nested messages, and the items of lists, in an encoded message.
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
