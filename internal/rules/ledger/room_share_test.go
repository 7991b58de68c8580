package ledger

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

func TestALargeShareHasMoreRoomToLendOnceEveryPartnerAllowsForIt(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 600, Shares: []int64{3, 1, 1}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		nation, upgraded int
		rooms            int64
	}{{0, 3, 3}, {0, 2, 1}, {1, 3, 1}} {
		saved := store.NewMemory()
		for partner := range test.upgraded {
			saveWire(saved, partner, roomsByShareWire)
		}
		l, err := Load(c, test.nation, saved)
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
