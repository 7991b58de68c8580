package satellite

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// CheckOut is a contact that needs no station, for a satellite that has yet to fly. The rules take it like any
// other, so it ends safe mode only as a contact would.
func (s *Satellite) CheckOut(ctx context.Context, segment *msg.Signed) (*msg.Signed, error) {
	caller, _ := wire.Caller(ctx)
	if s.clock.Now() > s.config.Charter.Start.Unix() {
		return nil, status.Error(codes.FailedPrecondition, "the charter has started, and the satellite speaks only to stations")
	}
	var events []event
	if len(segment.Body) > 0 {
		events = append(events, load(segment))
	}
	reports, err := s.step(append(events, func(c *onboard.Computer, m onboard.Moment) onboard.Output { return c.Report(m, caller.Nation) })...)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return reports[len(reports)-1].Signed, nil
}
