package station_test

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// flood sends bookings as fast as the station takes them, until the test ends.
func (o *owner) flood(booking func(i int64) *wire.Booking) (sent *atomic.Int64) {
	sent = new(atomic.Int64)
	go func() {
		for err := error(nil); err == nil; {
			message := &wire.ToStation{About: &wire.ToStation_Booking{Booking: booking(sent.Add(1))}}
			o.mu.Lock()
			err = o.stream.Send(message)
			o.mu.Unlock()
		}
	}()
	return sent
}

func TestOwnersThatFloodAStationDelayNobodysSealing(t *testing.T) {
	// At the real speed the cutoff leaves 90 s. A trial at 60 times leaves this.
	const limit = 1500 * time.Millisecond
	r := newRig(t)
	r.startStation(r.clock)
	r.startSatellite(true)
	honest := r.attach(0, r.commands(0, 10))
	honest.schedule()

	rubbish := func(bytes int) *msg.Signed {
		return &msg.Signed{Body: make([]byte, bytes), Signature: make([]byte, ed25519.SignatureSize)}
	}
	small, large := rubbish(100), rubbish(1<<20)
	// Each of these is past its cutoff, and so looks like work for the sealer.
	many := r.attach(1, nil).flood(func(i int64) *wire.Booking {
		return &wire.Booking{Satellite: int32(i % 6), ContactStart: r.clock.Now() - i/6%700, Version: uint64(i), Segment: small}
	})
	huge := r.attach(2, nil).flood(func(i int64) *wire.Booking {
		return &wire.Booking{Satellite: r.contact.Satellite, ContactStart: r.contact.Start, Version: uint64(i), Segment: large}
	})
	r.await("the floods to build up", false, func() bool { return many.Load() > 20_000 && huge.Load() > 50 })
	honest.book(r.segment(0, r.boot, honest.commands))

	cutoff := time.Now()
	r.setTime(r.contact.Start - r.charter.CutoffS)
	r.await("the plan", false, func() bool { return len(r.atStation(station.Sealed)) > 0 })
	sealed := r.atStation(station.Sealed)[0]
	if took := time.UnixMilli(sealed.WallMs).Sub(cutoff); took > limit {
		t.Errorf("the plan was sealed %v after its cutoff", took)
	}
	if !slices.ContainsFunc(sealed.Plan, func(s station.LoggedSegment) bool { return s.Nation == 0 && len(s.Orders) == 10 }) {
		t.Fatalf("the station sealed %+v", sealed)
	}
	before := many.Load()
	r.setTime(r.contact.Start)
	r.await("the receipts", true, func() bool { return honest.told(msg.State_ON_BOARD, 10) })
	r.await("proof that the flood lasted", false, func() bool { return many.Load() > before })
}
