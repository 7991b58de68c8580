package audit

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// byPlace rewords the order as one for the place below satellite 0, with a range around the present one. No other satellite
// has a contact, nor has the lender, so no floor keeps anything back. All of satellite 0's other seconds are gone.
func (r refusal) byPlace(notBefore, notAfter int64) {
	r.aim(0)
	r.NotBefore, r.NotAfter = r.Run.Began+notBefore, r.Run.Began+notAfter
	r.Contacts = slices.DeleteFunc(r.Contacts, func(c record.Contact) bool { return c.Satellite != 0 || c.Station == 1 })
	for hour := r.Run.Began / 3600; hour*3600 < r.NotAfter; hour++ {
		for block := range r.Charter.Deal(0, hour*3600, (hour+1)*3600) {
			if block.Start != r.start {
				gone := []record.Seconds{{Start: block.Start, LengthS: block.End - block.Start, Epoch: 1}}
				r.move(record.Deed{Giver: block.Nation, Receiver: (block.Nation + 1) % 3, Hour: hour, Time: gone}, sec, never)
			}
		}
	}
}

func TestNeedlessAllowsForTheHomeHalfOnlyAgainstRoutineOrders(t *testing.T) {
	// The order is sent at t=1200. From t=8400 satellite 0 has a home stripe, and from t=8250 one that is not.
	const home, other, now = 8400, 8250, 1200
	worded := func(notBefore, notAfter int64) func(refusal) {
		return func(r refusal) { r.byPlace(notBefore, notAfter) }
	}
	needing := func(energyJ int64) func(refusal) {
		return func(r refusal) { r.byPlace(0, 50_000); r.EnergyJ = 2*r.share.EnergyJ + energyJ }
	}
	borrowedAt := func(debited time.Duration) func(refusal) {
		return func(r refusal) { r.byPlace(0, 50_000); r.moveWindow(0, debited, debited+sec) }
	}
	tryClauses(t, []clause{
		{name: "due in over 12 hours", from: home, needless: worded(0, now+12*3600), innocent: worded(0, now+12*3600+1)},
		{name: "not to start yet", from: home, needless: worded(now+2*3600, 9500), innocent: worded(now+2*3600+1, 9500)},
		{name: "pinned", from: home, needless: worded(8410, 9314), innocent: worded(8410, 9315)},
		{name: "urgent", from: home,
			needless: func(r refusal) { r.byPlace(0, 50_000); r.Priority = "urgent" }, innocent: worded(0, 50_000)},
		{name: "for a satellite", from: home,
			needless: func(r refusal) { r.byPlace(0, 50_000); r.Satellite, r.Target = new(0), nil }, innocent: worded(0, 50_000)},
		{name: "borrowed for another order meanwhile", from: home, needless: borrowedAt(10 * sec), innocent: borrowedAt(20005 * milli)},
		{name: "half of each partner's energy", from: other, needless: needing(0), innocent: needing(1)},
	})
}

func TestAFloorIsCountedInGroupsOfOneKind(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Satellites: 240})
	if err != nil {
		t.Fatal(err)
	}
	if groups := groupsOf(c); !slices.Equal(groups[:8], []int{0, 1, 2, 3, 4, 5, 0, 1}) || slices.Max(groups[200:]) != 0 {
		t.Errorf("the groups are %v", groups)
	}
}
