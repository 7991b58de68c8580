package ledger

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

func TestALargeShareHasMoreRoomToLend(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 600, Shares: []int64{3, 1, 1}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		nation int
		rooms  int64
	}{{0, 3}, {1, 1}} {
		l, err := Load(c, test.nation, store.NewMemory())
		if err != nil {
			t.Fatal(err)
		}
		l.usage.add(givenTo.of(2), test.rooms*loanBytesADay/2-1)
		before := l.RoomToGive(2)
		if l.usage.add(givenTo.of(2), 1); before != nil || l.RoomToGive(2) == nil {
			t.Errorf("%+v: with a byte left, %v; with none, %v", test, before, l.RoomToGive(2))
		}
	}
}
