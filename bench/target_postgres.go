package main

import (
	"cmp"
	"context"
	"time"

	"accord.example/boreal/bench/postgres"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func startPostgres(ctx context.Context) (*target, error) {
	fleet, err := charter.Draft(oneNation)
	if err != nil {
		return nil, err
	}
	server, err := postgres.Start(ctx, cores(0, serverCores), fleet, 2)
	if err != nil {
		return nil, err
	}
	connect := func(ctx context.Context) (sender, error) {
		session, err := server.Connect(ctx, nil)
		return func(ctx context.Context, orders []grant) ([]grant, error) {
			order := &workload.Order{ID: orders[0].ID, DurationS: 1, EnergyJ: 1, StorageMB: 1, Acknowledge: workload.Now}
			chance := orbit.Opportunity{Satellite: orders[0].Satellite, Start: missionStart.Unix(), End: notAfter.Unix()}
			if len(orders) > 1 {
				return session.BookAll(ctx, orders, order, chance.Start, chance.End)
			}
			g, err := session.Book(ctx, order, []orbit.Opportunity{chance})
			return []grant{*cmp.Or(g, new(grant))}, err
		}, err
	}
	return &target{
		connections: 96, batchConnections: 24, connect: connect, saved: server.Grants, stop: server.Stop,
		begin: func(ctx context.Context) error { return server.SetClock(ctx, missionStart, time.Now(), missionSpeed) },
	}, nil
}
