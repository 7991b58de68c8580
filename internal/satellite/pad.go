package satellite

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A Pad is the satellites that are running in one process.
type Pad struct{ satellites sync.Map }

// Neighbours serves wire.Pad's method of that name.
func (s *Satellite) Neighbours(context.Context, *wire.NeighboursRequest) (*wire.NeighbourList, error) {
	list := new(wire.NeighbourList)
	if s.config.Pad != nil {
		for number := range s.config.Pad.satellites.Range {
			list.Satellites = append(list.Satellites, number.(int32))
		}
	}
	return list, nil
}

// CheckOutNeighbour serves wire.Pad's method of that name.
func (s *Satellite) CheckOutNeighbour(ctx context.Context, call *wire.NeighbourCall) (*msg.Signed, error) {
	if s.config.Pad != nil {
		if neighbour, found := s.config.Pad.satellites.Load(call.Satellite); found {
			return neighbour.(*Satellite).CheckOut(ctx, call.Segment)
		}
	}
	return nil, status.Errorf(codes.NotFound, "satellite %d is not on this pad", call.Satellite)
}

// CheckOut is a contact that needs no station, for a satellite that has yet to fly. The rules take it like any
// other, so it ends safe mode only as a contact would.
func (s *Satellite) CheckOut(ctx context.Context, segment *msg.Signed) (*msg.Signed, error) {
	caller, _ := wire.Caller(ctx)
	if s.clock.Now() > s.config.Charter.Start.Unix() {
		return nil, status.Error(codes.FailedPrecondition, "the charter has started, and the satellite speaks only to stations")
	}
	var events []event
	if len(segment.GetBody()) > 0 {
		events = append(events, load(segment))
	}
	reports, err := s.step(append(events, func(c *onboard.Computer, m onboard.Moment) onboard.Output { return c.Report(m, caller.Nation) })...)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return reports[len(reports)-1].Signed, nil
}
