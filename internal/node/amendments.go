package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Sign signs an amendment for the nation, and commits that.
func (n *Node) Sign(ctx context.Context, a *msg.Amendment, by string) error {
	key, err := n.charterKey()
	if err != nil {
		return err
	}
	command := control.SignAmendment(n.accord, n.Nation(), key, a)
	command.By = by
	_, err = n.Do(ctx, command)
	return err
}

// charterKey returns the nation's current charter key. Unlike nationKey it fails if the replica lacks
// that key, so that nothing is signed with a replaced one.
func (n *Node) charterKey() (ed25519.PrivateKey, error) {
	key, err := n.keys.find(n.Charter().Nations[n.Nation()].Key)
	if err != nil {
		err = fmt.Errorf("%w: %w", ledger.ErrNoKey, err)
	}
	return key, err
}

// takeMinutes commits what is new in a partner's minutes.
func (n *Node) takeMinutes(ctx context.Context, m *msg.Minutes) error {
	command, fault := control.FilterMinutes(n.look, m)
	if command == nil {
		return fault
	}
	if amend.RateLimit(command.GetMinutes(), func(nation int) bool { return n.signatureLimiters[nation].Allow() }); command.GetMinutes().SizeVT() == 0 {
		return fault
	}
	return errors.Join(fault, n.duties.do(ctx, command).Err)
}

// newSignatureLimiters returns a rate limiter for each nation's signatures on amendments. It allows a
// burst of amend.MaxSigned, and then one a second.
func newSignatureLimiters() (byNation [charter.MaxNations]*rate.Limiter) {
	for nation := range byNation {
		byNation[nation] = rate.NewLimiter(1, amend.MaxSigned)
	}
	return byNation
}

// castOwedVotes casts the votes that the charter's rulings require of this nation, for as long as the
// replica leads.
func (n *Node) castOwedVotes(ctx context.Context) {
	clock.Every(ctx, time.Second, func() {
		var owed []*msg.Motion
		n.look(func(l *ledger.Ledger) { owed = l.OwedMotions() })
		for _, motion := range owed {
			if err := n.Vote(ctx, motion, ""); err != nil && ctx.Err() == nil {
				n.log.Warn("a vote that a ruling asks for must wait", "error", err)
			}
		}
	})
}
