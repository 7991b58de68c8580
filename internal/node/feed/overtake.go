package feed

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	// A vote may have to reach the nation that can count it through a third, and its certificate to
	// come back the same way. That is four rounds, of the 10 s in which a motion must carry.
	// They are fetched at most so often, and only while the partner's heartbeats don't show that we have them.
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
	for _, conn := range f.config.Replicas(nation) {
		lines = append(lines, wire.NewPartnerClient(conn))
	}
	if leader := f.leaders[nation]; leader != nil {
		lines = append(lines, leader)
	}
	request, era := new(wire.CertificatesRequest), uint64(0)
	upToDate := func() bool {
		if now := f.config.Era(); now != era { // votes may have lapsed by the wrong time
			request.Known, era = nil, now
		}
		return request.Known != nil && bytes.Equal(f.config.Advertised(nation), request.Known)
	}
	for at := f.self.Nation; clock.Pause(ctx, overtakeEvery); {
		for upToDate() && clock.Pause(ctx, clock.UntilBeat(overtakeEvery/2, 0)) {
		}
		call, hangUp := context.WithTimeout(ctx, overtakeTimeout+f.config.RoundTrip(nation))
		carried, err := lines[at%len(lines)].Certificates(call, request, grpc.MaxCallRecvMsgSize(CertificatesBytes))
		if hangUp(); err != nil {
			at++
		} else if len(carried.Certificates)+len(carried.Votes)+len(carried.Assents) == 0 || f.config.Overtake(ctx, carried) == nil {
			request.Known = carried.Digest
		}
	}
}
