package logship

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/station/logstore"
	"accord.example/boreal/internal/wire"
)

// stream does for the log what package offsite does, but once a second. It returns at the first failure.
func (c *centre) stream(ctx context.Context) {
	keep := func(piece *wire.LogPiece) (*wire.LogHolding, error) {
		return cross(ctx, c.to, piece, func(s *logstore.Store) (*wire.LogHolding, error) {
			if piece != nil {
				s.Append([]*wire.LogPiece{proto.CloneOf(piece)})
			}
			return s.Holding(), nil
		})
	}
	held, err := keep(nil)
	if err != nil || !held.Takes() {
		return
	}
	tail, err := c.Follow(ctx, 7, held)
	if err != nil {
		return
	}
	var bases sync.WaitGroup
	defer bases.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	bases.Go(func() { tail.SendBases(ctx, func() bool { return true }) })
	for again, last := true, held.Last; again; again = clock.Pause(ctx, lookEvery) {
		if held, err = keep(nil); err != nil || held.Last.GetId() != last.GetId() || !proto.Equal(held.Base, tail.base.Load()) && held.Base == nil {
			return
		}
		for head, _ := c.head(); tail.Lacks(head.Index); {
			if last, err = tail.Next(head.Index, c.to.bytesS/20); err == nil {
				held, err = keep(last)
			}
			if err != nil || held.Last.GetId() != last.Id {
				return
			}
		}
	}
}
