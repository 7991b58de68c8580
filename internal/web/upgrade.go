package web

import (
	"context"
	"errors"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/ledger"
)

func (s *server) mountUpgrade(r *router) {
	serve(r, route{pattern: "GET /v1/upgrade", id: "versions", role: client.Read, tag: "administration",
		summary: "Show which release the nation, its replicas and its partners run"},
		func(ctx context.Context, _ *struct{}) (client.Versions, error) { return s.versions(ctx) })
	serve(r, route{pattern: "POST /v1/upgrade", id: "upgrade", role: client.Administer, namesVersion: true, tag: "administration",
		summary: "Restart every replica as the program that is installed",
		details: "The restart breaks the connection. Send the same request again: it is answered once the nation serves again, and restarts nothing more."},
		s.upgrade)
}

func (s *server) versions(ctx context.Context) (v client.Versions, err error) {
	err = s.browse(ctx, func(archive ledger.Archive) error {
		stage := ledger.ReadStage(archive.Reader)
		v.Ledger, v.Restarts = int(stage.Version), stage.Drains
		for nation := range s.charter.Nations {
			v.Wires = append(v.Wires, int(ledger.WireOf(archive.Reader, nation)))
		}
		return nil
	})
	if err != nil {
		return v, err
	}
	for _, replica := range s.node.Ledgers(ctx) {
		v.Replicas = append(v.Replicas, client.Program{Answers: replica != nil, Commit: replica.GetCommit(), Ledger: int(replica.GetProgram())})
	}
	return v, nil
}

func (s *server) upgrade(ctx context.Context, in *struct{ Body client.UpgradeRequest }) (client.Versions, error) {
	if before, err := s.versions(ctx); err != nil {
		return before, err
	} else if in.Body.Restarts > before.Restarts {
		return before, invalid.about("restarts", "give the number that GET /v1/upgrade shows, which is %d", before.Restarts)
	}
	if err := s.node.Upgrade(ctx, in.Body.Restarts, callerOf(ctx).Name); errors.Is(err, node.ErrReplicaMissing) || errors.Is(err, node.ErrStationsMissing) {
		return client.Versions{}, conflict.say("%v", err)
	} else if err != nil {
		return client.Versions{}, err
	}
	return s.versions(ctx)
}
