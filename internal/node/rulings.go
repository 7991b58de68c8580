package node

import (
	"context"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// signRulings takes the nation's part in the sequence of rulings, for one term. Partners hear
// of an assent only from the ledger, so none leaves before it is committed.
func (n *Node) signRulings(ctx context.Context) {
	var timer sequence.Timer
	began := time.Now()
	clock.Every(ctx, tickInterval, func() {
		var next *msg.Assents
		n.look(func(l *ledger.Ledger) { next = l.NextAssent(&timer, time.Since(began).Milliseconds()) })
		if next != nil && sequence.Sign(n.accord, next, n.Nation(), n.config.NationKey, n.ownVoices()...) {
			n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Assent{Assent: next}}) // if that fails, the next round signs afresh
		}
	})
}

// newAssents returns the commands that take in what is news among a partner's assents.
func (n *Node) newAssents(offered []*msg.Assents) (commands []*ledger.Command) {
	var news []*msg.Assents
	n.look(func(l *ledger.Ledger) {
		for _, a := range offered[:min(len(offered), 2*len(n.charter.Nations)+1)] { // two steps of each nation's, and a lock
			if l.Sequence().IsNews(a, l.Mandates().SigningVoices()) {
				news = append(news, a)
			}
		}
	})
	for _, a := range news {
		if sequence.Genuine(n.charter, a) {
			commands = append(commands, &ledger.Command{Does: &ledger.Command_PartnerAssents{PartnerAssents: a}})
		}
	}
	return commands
}
