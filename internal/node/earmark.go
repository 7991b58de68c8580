package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A word costs as much as deedsPerWord, and wordBytes of it as much as one deed more.
const deedsPerWord, wordBytes = 6, 128

// Earmark takes a borrower's word, which can keep or end its earmarks, and begins none.
func (s *partnerService) Earmark(ctx context.Context, signed *msg.Signed) (*msg.Signed, error) {
	return safely(ctx, s.node, s.earmark, signed)
}

func (s *partnerService) earmark(ctx context.Context, signed *msg.Signed) (*msg.Signed, error) {
	n := s.node
	if err := s.spend(ctx, deedsPerWord+len(signed.Body)/wordBytes); err != nil {
		return nil, err
	}
	mandates, err := n.mandates()
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	caller, _ := wire.Caller(ctx)
	word, err := ledger.OpenWord(n.Edition(), mandates, caller.Nation, n.Nation(), signed)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	_, voices := mandates.Voice(n.Nation())
	key, err := n.keys.findAny(voices)
	if err != nil { // a sibling may have it
		return nil, status.Error(codes.Unavailable, "this replica lacks its nation's newest key")
	}
	yeses, err := n.takeWord(ctx, word)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return n.accord.Sign(key, yeses), nil
}

func (n *Node) takeWord(ctx context.Context, word *msg.Word) (yeses *msg.Yeses, err error) {
	if err := n.CheckCorroborated(); err != nil { // it may have gone back to older disks
		return nil, err
	}
	news := true
	if n.look(func(l *ledger.Ledger) { news = l.IsNews(word) }); news {
		if err := n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Word{Word: word}}).Err; err != nil {
			return nil, err
		}
	}
	err = n.Peek(func(l *ledger.Ledger) error {
		yeses = l.Yeses(int(word.Borrower))
		return nil
	})
	return yeses, err
}

// mandates returns a copy of the ledger's, for checking signatures without it.
func (n *Node) mandates() (mandates *escrow.Mandates, err error) {
	err = n.Peek(func(l *ledger.Ledger) error { mandates = l.Mandates().Clone(); return nil })
	return mandates, err
}

func (d *driver) tell(ctx context.Context, a control.Tell, word *msg.Signed) control.Event {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	yeses, err := wire.NewPartnerClient(d.node.peers.Leader(int(a.Word.Witness))).Earmark(ctx, word)
	if err != nil {
		return control.Failed{ID: a.ID}
	}
	mandates, err := d.node.mandates()
	if err != nil {
		return control.Failed{ID: a.ID}
	}
	return a.Open(mandates, yeses)
}
