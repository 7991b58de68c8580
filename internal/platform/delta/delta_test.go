package delta_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/delta"
)

var field = rapid.Custom(func(t *rapid.T) []byte {
	tag := protowire.AppendTag(nil, protowire.Number(rapid.IntRange(1, 3).Draw(t, "number")), protowire.BytesType)
	return protowire.AppendBytes(tag, rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "value"))
})

func TestADeltaRebuildsItsTargetAndHasLittleButWhatIsNew(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOf(field).Draw(t, "base")
		base, most := slices.Concat(fields...), 16
		for range rapid.IntRange(0, 4).Draw(t, "edits") {
			from := rapid.IntRange(0, len(fields)).Draw(t, "from")
			added := rapid.SliceOfN(rapid.OneOf(field, rapid.SliceOf(rapid.Byte())), 0, 2).Draw(t, "added")
			fields = slices.Replace(fields, from, rapid.IntRange(from, len(fields)).Draw(t, "to"), added...)
		}
		target := slices.Concat(fields...)
		if got, err := delta.Apply(make([]byte, 0, len(target)), base, delta.Make(base, target)); err != nil || !bytes.Equal(got, target) {
			t.Fatalf("%x came out as %x: %v", target, got, err)
		}
		added := field.Draw(t, "one more")
		if short := delta.Make(base, slices.Concat(base, added)); len(short) > len(added)+most {
			t.Fatalf("%d more bytes take a delta of %d", len(added), len(short))
		}
	})
}

func TestAnyBytesAsADeltaStayWithinTheRoomGiven(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		small := rapid.SliceOf(rapid.OneOf(rapid.ByteMax(8), rapid.Byte()))
		room := rapid.IntRange(0, 16).Draw(t, "room")
		if got, _ := delta.Apply(make([]byte, 0, room), small.Draw(t, "base"), small.Draw(t, "delta")); cap(got) > room {
			t.Fatalf("it took %d bytes of %d", cap(got), room)
		}
	})
}
