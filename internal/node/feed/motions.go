package feed

import (
	"context"
	"errors"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	// A vote may have to reach the nation that can count it through a third, and its certificate to
	// come back the same way. That is four polls, of the 10 s in which a motion must carry.
	pollEvery   = time.Second
	pollTimeout = 3 * time.Second
)

// pollMotions fetches a partner's bulletin until ctx ends. Flight notices come only this way. Votes and
// certificates are in the logs too, but may lie behind minutes of deeds. So the polls share nothing with
// the logs, not even a connection, and go on whether or not a log seems to be behind.
func (f *Feed) pollMotions(ctx context.Context, nation int) {
	var replicas []wire.PartnerClient
	for index := range f.charter.Get().Nations[nation].Replicas {
		conn, err := f.config.Endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: nation, Index: index})
		if err != nil {
			f.config.Log.Error("a partner cannot be called", "nation", nation, "error", err)
			return
		}
		defer conn.Close()
		replicas = append(replicas, wire.NewPartnerClient(conn))
	}
	known, at := new(wire.MotionsRequest), f.self.Nation
	clock.Every(ctx, pollEvery, func() {
		for range replicas {
			call, hangUp := context.WithTimeout(ctx, pollTimeout)
			known.Edition = uint32(f.charter.Get().Edition())
			bulletin, err := replicas[at%len(replicas)].Motions(call, known)
			if hangUp(); err == nil && f.takeBulletin(ctx, bulletin) == nil {
				known.Known = bulletin.Digest
			}
			if err == nil && (len(bulletin.Flights) == 0 || f.config.TakeFlights(ctx, bulletin.Flights) == nil) {
				known.FlightsAfter = bulletin.FlightsThrough
			}
			if bulletin.GetCurrent() {
				return
			}
			at++
		}
	})
}

// takeBulletin takes the minutes first, since a certificate may need one of their rulings.
func (f *Feed) takeBulletin(ctx context.Context, bulletin *wire.Bulletin) (err error) {
	if bulletin.Minutes != nil {
		err = f.config.TakeMinutes(ctx, bulletin.Minutes)
	}
	if len(bulletin.Notices) > 0 {
		err = errors.Join(err, f.config.TakeMotions(ctx, bulletin.Notices))
	}
	return err
}
