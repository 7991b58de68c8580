package wire

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"accord.example/boreal/internal/world/msg"
)

// codec uses a message's generated marshalling where it has some, and
// reflection for the rest. The bytes are the same either way. Unless the other side is
// trusted, it refuses a message that would take too much memory to decode.
type codec struct{ trusted bool }

type generated interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

type sized interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

const mostPooledBytes = 256 << 10

// outgoing has the buffers of large messages, since a leader sends each piece of its copy to every station.
// gRPC's own pool would clear a whole megabyte for each that is over 32 KiB.
var outgoing = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, mostPooledBytes)

func (codec) Name() string { return proto.Name }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	message, ok := v.(generated)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(v)
	}
	if sized, ok := v.(sized); ok {
		if size := sized.SizeVT(); !mem.IsBelowBufferPoolingThreshold(size) && size <= mostPooledBytes {
			data := outgoing.Get(size)
			_, err := sized.MarshalToSizedBufferVT(*data)
			return mem.BufferSlice{mem.NewBuffer(data, outgoing)}, err
		}
	}
	data, err := message.MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	message, ok := v.(generated)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	if record, ok := v.(msg.Record); ok && !c.trusted {
		return msg.Decode(whole.ReadOnlyData(), record)
	}
	return message.UnmarshalVT(whole.ReadOnlyData())
}
