package node

import (
	"context"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// An endless partner's authority log never gets to its certificates.
type endless struct {
	wire.UnimplementedPartnerServer
	first   *msg.Chunk
	carried *wire.Carried
}

func (p endless) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	if cursor.Log == msg.Log_AUTHORITY {
		_ = stream.Send(p.first)
	}
	<-stream.Context().Done()
	return nil
}

func (p endless) Certificates(context.Context, *wire.CertificatesRequest) (*wire.Carried, error) {
	return p.carried, nil
}

func TestARevocationOvertakesABacklogOfAuthorityAndAForgedOneDoesNot(t *testing.T) {
	group, keys := startGroup(t)
	c, accord := group[0].charter, group[0].accord
	revocation := func(nation int32, signers ...int) *msg.Certificate {
		certificate, motion := new(msg.Certificate), &msg.Motion{Kind: msg.Motion_REVOKE, Nation: nation, Mandate: escrow.FirstMandate}
		for voter, signer := range signers {
			vote := &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: c.Start.Unix() / escrow.HourS}
			certificate.Votes = append(certificate.Votes, accord.Sign(keys.Nations[signer], vote))
		}
		return certificate
	}
	log, saved := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	log.Append(saved, nil)
	partner := endless{first: log.Publish(saved, c, keys.Nations[1], 0, 0), carried: &wire.Carried{Certificates: []*msg.Certificate{revocation(0, 0, 1)}}}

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

	_ = group[0].overtake(t.Context(), &wire.Carried{Certificates: []*msg.Certificate{revocation(1, 1, 1)}})
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	var carried *wire.Carried
	until(t, "the replica is in touch with its group", func() bool {
		carried, err = wire.NewPartnerClient(line).Certificates(t.Context(), new(wire.CertificatesRequest))
		return err == nil
	})
	if err != nil || !proto.Equal(&wire.Carried{Certificates: carried.Certificates, Votes: carried.Votes}, partner.carried) {
		t.Errorf("the nation passes on %d certificates, or fails: %v", len(carried.GetCertificates()), err)
	}
}

// Nation 1's log never gets to its vote, and no certificate exists until somebody has both votes.
func TestAVoteOvertakesABacklogOfAuthorityAndAForgedOneDoesNot(t *testing.T) {
	group, keys := startGroup(t)
	c, accord := group[0].charter, group[0].accord
	vote := func(against int32, voter, signer int) *msg.Signed {
		motion := &msg.Motion{Kind: msg.Motion_REVOKE, Nation: against, Mandate: escrow.FirstMandate}
		return accord.Sign(keys.Nations[signer], &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: (c.Start.Unix() + c.HorizonS) / escrow.HourS})
	}
	log, saved := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	log.Append(saved, nil)
	forged, ours, good := vote(0, 1, 0), vote(0, 0, 0), vote(1, 1, 1)
	partner := endless{first: log.Publish(saved, c, keys.Nations[1], 0, 0), carried: &wire.Carried{Votes: []*msg.Signed{forged, ours, good}}}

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
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	var carried *wire.Carried
	until(t, "the nation passes a vote on", func() bool {
		carried, _ = wire.NewPartnerClient(line).Certificates(t.Context(), new(wire.CertificatesRequest))
		return len(carried.GetVotes()) > 0
	})
	if len(carried.Votes) != 1 || !proto.Equal(carried.Votes[0], good) {
		t.Errorf("it passes on %d votes, and not just the good one", len(carried.Votes))
	}
}

// An old copy can vote before it is shown that it is one.
func TestAHaltedNationPassesOnNoVote(t *testing.T) {
	group, keys := startGroup(t)
	n, c := group[0], group[0].charter
	until(t, "the nation has voted", func() bool {
		return n.Vote(t.Context(), &msg.Motion{Kind: msg.Motion_REVOKE, Nation: 1, Mandate: escrow.FirstMandate}, "desk") == nil && n.ownVotes() > 0
	})
	log, lost := chain.Log{Kind: msg.Log_CLAIMS}, store.NewMemory()
	log.Append(lost, nil)
	n.suspect(log, log.Publish(lost, c, keys.Nations[0], 0, 0).Head)
	until(t, "the nation has halted", func() bool { return n.machine.standing() == feed.Halted })

	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	until(t, "it says that it has halted", func() bool {
		carried, err := wire.NewPartnerClient(line).Certificates(t.Context(), new(wire.CertificatesRequest))
		if len(carried.GetVotes()) > 0 {
			t.Fatal("its vote has got out")
		}
		return err != nil && strings.Contains(err.Error(), ledger.ErrHalted.Error())
	})
}

func (n *Node) ownVotes() (votes int) {
	n.look(func(l *ledger.Ledger) { votes = len(l.OpenVotes()) })
	return votes
}

func TestTheNewestCertificateOvertakesHoweverManyCameBefore(t *testing.T) {
	group, keys := startGroup(t)
	n := group[0]
	endpoint, err := wire.NewEndpoint(n.charter, wire.Identity{Role: wire.Replica, Nation: 1, Index: 2}, keys.Replicas[1][2], "")
	if err != nil {
		t.Fatal(err)
	}
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	newest := map[int32]*msg.Certificate{}
	for i := range uint32(4 * feed.MostCertificates) {
		motion := &msg.Motion{Kind: msg.Motion_REVOKE, Nation: int32(i % 2), Mandate: escrow.FirstMandate + i/2}
		certificate := new(msg.Certificate)
		for voter, key := range keys.Nations {
			certificate.Votes = append(certificate.Votes, n.accord.Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: n.charter.Start.Unix() / escrow.HourS}))
		}
		until(t, "a certificate is taken", func() bool {
			_, err := n.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
			return err == nil
		})
		newest[motion.Nation] = certificate
	}
	var carried *wire.Carried
	until(t, "the replica is in touch with its group", func() bool {
		carried, err = wire.NewPartnerClient(line).Certificates(t.Context(), new(wire.CertificatesRequest))
		return err == nil
	})
	for nation, certificate := range newest {
		if !slices.ContainsFunc(carried.Certificates, func(c *msg.Certificate) bool { return proto.Equal(c, certificate) }) {
			t.Errorf("the newest ruling on nation %d is not passed on", nation)
		}
	}
}
