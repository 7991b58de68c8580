package feed

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	// A vote may have to reach the nation that can count it through a third, and its certificate to
	// come back the same way. That is four rounds, of the 10 s in which a motion must carry.
	overtakeEvery   = time.Second
	overtakeTimeout = 3 * time.Second
	// MostCertificates bounds those that overtake a log at one time, and CertificatesBytes their
	// size with that of the votes.
	MostCertificates  = 64
	CertificatesBytes = 2 << 20
)

// overtake fetches the certificates and open votes that a partner knows of, until ctx ends. In the
// logs they may lie behind minutes of deeds, or in one that is no longer read. So this shares nothing
// with the logs, not even a connection, and goes on whether or not one seems to be behind.
func (f *Feed) overtake(ctx context.Context, nation int) {
	var lines []wire.PartnerClient
	for replica := range f.config.Charter.Nations[nation].Replicas {
		conn, err := f.config.Endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: nation, Index: replica})
		if err != nil {
			f.config.Log.Error("a partner cannot be called", "nation", nation, "error", err)
			return
		}
		defer conn.Close()
		lines = append(lines, wire.NewPartnerClient(conn))
	}
	if leader := f.leaders[nation]; leader != nil {
		lines = append(lines, leader)
	}
	request, era := new(wire.CertificatesRequest), uint64(0)
	for at := f.self.Nation; clock.Pause(ctx, overtakeEvery); {
		if now := f.config.Era(); now != era { // votes may have lapsed by the wrong time
			request.Known, era = nil, now
		}
		call, hangUp := context.WithTimeout(ctx, overtakeTimeout+f.config.RoundTrip(nation))
		carried, err := lines[at%len(lines)].Certificates(call, request, grpc.MaxCallRecvMsgSize(CertificatesBytes))
		if hangUp(); err != nil {
			at++
		} else if len(carried.Certificates)+len(carried.Votes)+len(carried.Assents) > 0 && f.config.Overtake(ctx, carried) == nil {
			request.Known = carried.Digest
		}
	}
}
