package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// sendRelayed sends an ask through a third nation, for a lender that can't be reached directly.
func (b *broker) sendRelayed(term context.Context, letter control.OutgoingAsk) {
	ctx, cancel := context.WithTimeout(term, letter.Timeout)
	defer cancel()
	n := b.node
	ask := n.accord.Sign(n.nationKey(n.Charter()), letter.Relayed)
	b.lenders[letter.Lender].asksSent.Add(1)
	signed, err := b.lenders[letter.Relayed.Via].call(func(via wire.PartnerClient) (*msg.Signed, error) {
		return via.Relay(ctx, &wire.RelayRequest{Lender: int32(letter.Lender), Ask: ask})
	})
	var answer *msg.Answer
	if err == nil {
		answer, err = control.OpenAnswer(n.Charter(), letter.Lender, ask, signed)
	}
	if err != nil {
		b.post(func() { b.rules.RelayFailed(b.now(), letter) })
		return
	}
	deeds := b.verifyDeeds(answer)
	b.post(func() { b.rules.Answered(b.now(), letter.Lender, answer, deeds) })
}

// call calls one of a partner's replicas. If that fails, the next call goes to another.
func (to *lender) call(do func(wire.PartnerClient) (*msg.Signed, error)) (*msg.Signed, error) {
	replica := to.pick(int(to.relayTo.Load()))
	answer, err := do(wire.NewPartnerClient(to.replicas[replica]))
	if err != nil {
		to.relayTo.Store(int64((replica + 1) % len(to.replicas)))
	}
	return answer, err
}

// Relay passes a borrower's signed ask on to its lender, and returns the signed answer.
func (s *partnerService) Relay(ctx context.Context, r *wire.RelayRequest) (*msg.Signed, error) {
	b := s.node.broker
	caller, _ := wire.Caller(ctx)
	if r.Lender < 0 || int(r.Lender) >= len(b.partners()) || b.lenders[r.Lender] == nil || r.Ask == nil {
		return nil, status.Error(codes.InvalidArgument, "it takes an ask, and another nation as its lender")
	}
	b.mu.Lock()
	passes := b.rules.PassesOn(b.now(), caller.Nation, int(r.Lender))
	b.mu.Unlock()
	if !passes {
		return nil, status.Error(codes.ResourceExhausted, control.ErrTooFast.Error())
	}
	return b.lenders[r.Lender].call(func(lender wire.PartnerClient) (*msg.Signed, error) { return lender.BorrowRelayed(ctx, r.Ask) })
}

// BorrowRelayed answers an ask that a third nation has passed on.
func (s *partnerService) BorrowRelayed(ctx context.Context, signed *msg.Signed) (*msg.Signed, error) {
	n, b := s.node, s.node.broker
	caller, _ := wire.Caller(ctx)
	r, err := b.rules.AdmitRelayed(b.now(), caller.Nation, signed, b.peek)
	var proposals []*proposal
	if err == nil {
		proposals, err = b.lend(int(r.Borrower), r.Ask)
	}
	var answer *msg.Answer
	if err == nil {
		answer, err = b.answer(ctx, int(r.Borrower), r.Ask, proposals)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return control.SignAnswer(n.accord, n.nationKey(n.Charter()), signed, answer), nil
}
