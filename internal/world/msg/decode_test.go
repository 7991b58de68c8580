package msg

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func field(number protowire.Number, value []byte, times int) []byte {
	return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value), times)
}

func TestEmptyPartsAreRefusedBeforeTheyTakeMemory(t *testing.T) {
	const million = 1_000_000
	for name, c := range map[string]struct {
		data []byte
		into Record
	}{
		"in a list":                 {field(9, nil, million), new(Deed)},
		"of bytes":                  {field(2, nil, million), new(Chunk)},
		"nested":                    {field(4, field(2, nil, million), 1), new(Notice)},
		"spread over many nestings": {field(3, field(1, nil, 1000), 1000), new(Notice)},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		opened := Accord{}.Open(&Signed{Body: c.data}, c.into, nil)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; spent > 1<<20 || !errors.Is(opened, ErrTooManyParts) {
			t.Errorf("a million empty parts %s took %d bytes, and gave %v", name, spent, opened)
		}
	}
}

func TestTheFullestSegmentCanBeDecoded(t *testing.T) {
	full := field(10, field(8, nil, maxSegmentNested/MaxSegmentCommands), MaxSegmentCommands)
	full = append(append(full, field(8, nil, MaxSegmentCertificates)...), field(9, nil, MaxSegmentDeeds)...)
	full = append(full, field(11, make([]byte, 1<<20), 1)...)
	_, err := DecodeSegment(&Signed{Body: full})
	if err = errors.Join(err, Decode(full, new(Segment))); err != nil {
		t.Error(err)
	}
}

// A ledger keeps the words of a partner's fault. The library varies its own from build to build on
// purpose, so replicas would differ during an upgrade.
func TestAnErrorHasNoneOfTheLibrarysWords(t *testing.T) {
	long := field(99, make([]byte, 2*MaxParts), 1)
	for _, ending := range [][]byte{{0}, {1<<3 | 7}} { // a bad tag, and a bad value
		if err := Decode(append(long, ending...), new(Notice)); err == nil || errors.Is(err, proto.Error) {
			t.Errorf("ending in %x: %v", ending, err)
		}
	}
}
