package node

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// An endless partner's authority log never gets to its certificates.
type endless struct {
	wire.UnimplementedPartnerServer
	first   *msg.Chunk
	carried *wire.Bulletin
}

func (p endless) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	if cursor.Log == msg.Log_AUTHORITY {
		_ = stream.Send(p.first)
	}
	<-stream.Context().Done()
	return nil
}

func (p endless) Motions(context.Context, *wire.MotionsRequest) (*wire.Bulletin, error) {
	return p.carried, nil
}

func TestARevocationOvertakesABacklogOfAuthorityAndAForgedOneDoesNot(t *testing.T) {
	group, keys := startGroup(t)
	c, accord := group[0].Charter(), group[0].accord
	revocation := func(nation int32, signers ...int) []*msg.Notice {
		certificate, motion := new(msg.Certificate), &msg.Motion{Kind: msg.Motion_REVOKE, Nation: nation, Mandate: escrow.FirstMandate}
		for voter, signer := range signers {
			vote := &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: c.Start.Unix() / escrow.HourS}
			certificate.Votes = append(certificate.Votes, accord.Sign(keys.Nations[signer], vote))
		}
		return []*msg.Notice{{About: &msg.Notice_Certificate{Certificate: certificate}}}
	}
	log, saved := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	log.Append(saved, nil)
	partner := endless{first: log.Publish(saved, c, keys.Nations[1], 0, 0), carried: &wire.Bulletin{Notices: revocation(0, 0, 1)}}

	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: 1, Index: 2}, keys.Replicas[1][2], "")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := endpoint.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	server := endpoint.NewServer()
	wire.RegisterPartnerServer(server, partner)
	go server.Serve(listener)
	defer server.Stop()
	until(t, "the nation knows that it is revoked", func() (revoked bool) {
		group[0].look(func(l *ledger.Ledger) { _, live := l.Mandates().Current(0, 0); revoked = !live })
		return revoked
	})

	forged := revocation(1, 1, 1)
	forgedVote := []*msg.Notice{{About: &msg.Notice_Vote{Vote: accord.Sign(keys.Nations[0], &msg.Vote{
		Motion: &msg.Motion{Mandate: escrow.FirstMandate, Reason: "forged"}, Voter: 1, LastHour: c.Start.Unix() / escrow.HourS,
	})}}}
	if group[0].takeMotions(t.Context(), forged) == nil || group[0].takeMotions(t.Context(), forgedVote) == nil {
		t.Error("a forgery was proposed")
	}
	stream, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	carried, err := wire.NewPartnerClient(stream).Motions(t.Context(), new(wire.MotionsRequest))
	if err != nil || !proto.Equal(&wire.Bulletin{Notices: carried.Notices}, partner.carried) {
		t.Errorf("the nation passes on %d certificates, or fails: %v", len(carried.GetNotices()), err)
	}
}

func TestALeapOfTheTimeCostsTheMirrorNothing(t *testing.T) {
	group, keys := startGroup(t)
	n, start := group[0], group[0].Charter().Start.Unix()
	leap := msg.Encode(&ledger.Batch{Now: start + 365*24*escrow.HourS})
	until(t, "the time has leapt", func() bool {
		_, err := n.replica.Propose(t.Context(), leap)
		return err == nil
	})
	n.pruneMirrorSince(0)

	log, saved := chain.Log{Nation: 1, Kind: msg.Log_CLAIMS}, store.NewMemory()
	log.AppendClaims(saved, []*msg.Claim{{Order: 1, Start: start + escrow.HourS, DurationS: 1, State: msg.State_ACCEPTED}})
	listed := false
	err := n.feed.WithMirror(func(m *mirror.Mirror) {
		if _, _, err := m.Accept(1, log.Publish(saved, n.Charter(), keys.Nations[1], 0, 0)); err != nil {
			t.Error(err)
		}
		_, listed = m.Claim(1, 1)
	})
	if err != nil || !listed {
		t.Errorf("a partner's order for the true next hour is not kept (%v)", err)
	}
}
