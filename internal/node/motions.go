package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// pollsPerSecond is how often one partner may fetch the bulletin. An honest one does so once.
const pollsPerSecond = 4

// Motions serves the ledger's bulletin, its minutes and its flight notices.
func (s *partnerService) Motions(ctx context.Context, request *wire.MotionsRequest) (*wire.Bulletin, error) {
	if caller, _ := wire.Caller(ctx); !s.polls[caller.Nation].Allow() {
		return nil, status.Error(codes.ResourceExhausted, "too many calls")
	}
	bulletin := new(wire.Bulletin)
	var flights []*msg.FlightNews
	var through uint64
	err := s.node.Peek(func(l *ledger.Ledger) error {
		bulletin.Notices, bulletin.Minutes = l.Bulletin(), l.Minutes(int(request.Edition))
		flights, through = l.NewsAfter(request.FlightsAfter)
		return nil
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	digest := msg.DigestOf(bulletin)
	bulletin.Flights, bulletin.FlightsThrough = flights, through
	if bulletin.Digest, bulletin.Current = digest[:], s.node.current(); bytes.Equal(request.Known, digest[:]) {
		bulletin.Notices, bulletin.Minutes = nil, nil
	}
	return bulletin, nil
}

// takeMotions commits the votes and certificates of a partner's bulletin that the ledger lacks. It
// checks their signatures first, so that neither forgeries nor repeats reach Raft. It reports no
// incident: that is done when a bad notice comes in a signed log, which proves who sent it.
func (n *Node) takeMotions(ctx context.Context, bulletin []*msg.Notice) error {
	var mandates *escrow.Mandates
	err := n.Peek(func(l *ledger.Ledger) error {
		mandates, bulletin = l.Mandates().Clone(), l.FilterBulletin(bulletin)
		return nil
	})
	if err != nil {
		return err
	}
	var commands []*ledger.Command
	for _, notice := range bulletin {
		var ruling *escrow.Ruling
		if vote := notice.GetVote(); vote != nil {
			_, err = mandates.OpenVote(vote)
			commands = append(commands, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: vote.Bare()}})
		} else if ruling, err = mandates.Add(notice.GetCertificate()); ruling != nil {
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: ruling.Certificate}})
		}
		if errors.Is(err, escrow.ErrElectorate) {
			err = nil // the partner has another edition, and the later of the two is on its way
		} else if err != nil {
			return err // an honest partner passes on only what it has checked
		}
	}
	if len(commands) > 0 {
		_, err = n.propose(ctx, commands...)
	}
	return err
}

// Vote signs and commits the nation's yes to a motion.
func (n *Node) Vote(ctx context.Context, motion *msg.Motion, by string) error {
	heard, err := n.mirroredDeeds(ctx, motion)
	if err != nil {
		return err
	}
	var vote *msg.Vote
	var inventory []*ledger.Command
	err = n.Peek(func(l *ledger.Ledger) (err error) {
		vote, inventory, err = l.Ballot(motion, heard)
		return err
	})
	if err != nil {
		return err
	}
	key, err := n.charterKey()
	if err != nil {
		return err
	}
	for _, part := range inventory {
		if _, err := n.Do(ctx, part); err != nil {
			return err
		}
	}
	_, err = n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_Vote{Vote: n.accord.Sign(key, vote)}})
	return err
}

// mirroredDeeds returns the deeds in the mirror that a vote on a motion must name. It fails unless the
// mirror has caught up, because a vote that left out honest loans could make them void.
func (n *Node) mirroredDeeds(ctx context.Context, motion *msg.Motion) (heard ledger.Heard, err error) {
	var now int64
	err = n.Read(ctx, func(l *ledger.Ledger) error { now = l.Now(); return nil })
	giver, whole := int(motion.Nation), false
	if err != nil || motion.Kind == msg.Motion_APPOINT || giver == n.Nation() || giver < 0 || giver >= len(n.Charter().Nations) {
		return heard, err
	}
	err = n.feed.WithMirror(func(m *mirror.Mirror) {
		if n.feed.Filled(giver) {
			heard, whole = control.Heard(n.Charter(), m, giver, now)
		}
	})
	if err != nil || !whole {
		return heard, fmt.Errorf("%w: it is catching up with the deeds of %s", ErrUnavailable, n.Charter().Nations[giver].Name)
	}
	return heard, nil
}
