package main

import (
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
	server, err := postgres.Start(ctx, cores(0, serverCores()), fleet, 2)
	if err != nil {
		return nil, err
	}
	connect := func(ctx context.Context) (sender, error) {
		session, err := server.Connect(ctx, nil)
		return func(ctx context.Context, orders []grant) ([]grant, error) {
			id, satellite := orders[0].ID, orders[0].Satellite
			order := &workload.Order{ID: id, DurationS: 1, EnergyJ: 1, StorageMB: 1, Acknowledge: workload.Now}
			g, err := session.Book(ctx, order, []orbit.Opportunity{{Satellite: satellite, Start: missionStart.Unix(), End: notAfter.Unix()}})
			if g == nil {
				return orders, err
			}
			return []grant{*g}, nil
		}, err
	}
	return &target{
		connections: 96, connect: connect, saved: server.Grants, stop: server.Stop,
		begin: func(ctx context.Context) error { return server.SetClock(ctx, missionStart, time.Now(), missionSpeed) },
	}, nil
}
