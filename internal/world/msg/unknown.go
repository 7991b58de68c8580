package msg

import "google.golang.org/protobuf/encoding/protowire"

// HasUnknownField reports whether data is well formed, and has a field at its top level that this kind of record lacks.
func HasUnknownField(data []byte, kind Record) (unknown bool) {
	fields := kind.ProtoReflect().Descriptor().Fields()
	for len(data) > 0 {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return false
		}
		unknown, data = unknown || fields.ByNumber(number) == nil, data[size:]
	}
	return unknown
}
