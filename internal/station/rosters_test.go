package station

import (
	"math"
	"testing"
)

func TestAnOwnerCanReplaceAllThatAThiefOfItsKeyHasBooked(t *testing.T) {
	p := scheduled(t)
	expect(t, p.Book(0, 1, booking(5, 100)), nil)
	for later := range int64(maxBookings) {
		b := booking(math.MaxUint64, 100)
		b.ContactStart += later
		expect(t, p.Book(0, 0, b), nil)
	}
	another := booking(1, 100)
	another.Satellite = 1
	expect(t, p.Book(0, 0, another), ErrNoRoom)
	p.Distrust(0, 0)
	expect(t, p.Book(0, 0, another), nil)
	expect(t, p.Book(0, 0, booking(1, 100)), nil)
	expect(t, p.Book(0, 1, booking(4, 100)), nil)
	expectSealed(t, p, cutoff, "[[0/1 1/5]]")
}
