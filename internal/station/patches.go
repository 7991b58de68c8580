package station

import (
	"errors"
	"fmt"

	"accord.example/boreal/internal/wire"
)

var errUnread = errors.New("the owner is not reading its line")

// Holdings names an owner's bookings, so that it need send only the others.
func (p *Planner) Holdings(nation int) *wire.Holdings {
	holdings := new(wire.Holdings)
	for _, s := range p.slots {
		if b := s.bookings[nation]; b.GetSum() != 0 {
			holdings.Bookings = append(holdings.Bookings, b.Label())
		}
	}
	return holdings
}

// Patch is Book for a booking that comes as a change to the one before. It fails with wire.ErrLacksBase if the owner must send it whole.
func (p *Planner) Patch(now int64, nation int, patch *wire.Patch) error {
	if patch.GetBooking() == nil {
		return fmt.Errorf("%w patch: it names no booking", ErrMalformed)
	}
	var base *wire.Booking
	if s := p.slots[slotKey{patch.Booking.Satellite, patch.Booking.ContactStart}]; s != nil {
		base = s.bookings[nation]
	}
	if base != nil && base.Version >= patch.Booking.Version {
		return nil
	}
	b, err := patch.Apply(base)
	if err != nil {
		return err
	}
	return p.Book(now, nation, b)
}

// askForWhole must not be lost, as other messages may be. So if it can't be sent the line ends, and the next begins with the holdings.
func (l *ownerStream) askForWhole(b *wire.Booking) {
	select {
	case l.outbox <- &wire.FromStation{About: &wire.FromStation_Lacks{Lacks: b.Label()}}:
	default:
		l.hangUp(errUnread)
	}
}
