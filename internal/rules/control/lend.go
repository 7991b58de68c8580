package control

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

const (
	// An answer has at most maxDeeds deeds, of maxDeedBytes in all. The borrower gets any others from the log.
	maxDeeds     = 1024
	maxDeedBytes = 1 << 20
	// It lists only the first maxSpareRuns runs that are left in a slot, so that a borrower can always decode it.
	maxSpareRuns = 512
	// A long want costs more to serve, so every spansPerWant spans or fallbacks count as one more want in the rate
	// limit.
	spansPerWant = 32
)

// ErrBehind means that a borrower has more of our deeds than this replica's ledger, which may be an old copy.
var ErrBehind = errors.New("the borrower has deeds of ours that this replica lacks")

// Each want may become a deed, so wants have a rate limit of their own. An honest borrower stays well below it.
var wantRate = rateLimit{every: time.Second / 2000, burst: 4000}

// Admit counts a borrower's ask, and returns how long it must wait before it is read. A borrower that is too fast is
// delayed, never refused.
func (b *Broker) Admit(now time.Duration, borrower int, ask *msg.Ask) (wait time.Duration) {
	b.partners = grown(b.partners, borrower+1)
	p := &b.partners[borrower]
	wait = p.admissionWait(now)
	p.heardAsks.count(askRate, now, 1)
	for _, want := range ask.Wants[:min(len(ask.Wants), MaxWants)] {
		p.heardWants.count(wantRate, now, 1+(len(want.Time)+len(want.Fallbacks))/spansPerWant)
	}
	return wait
}

func (p *partner) admissionWait(now time.Duration) time.Duration {
	return max(p.heardAsks.wait(askRate, now), p.heardWants.wait(wantRate, now))
}

// spare is what the nation could lend of a slot, after what is booked for its own waiting orders.
func (b *Broker) spare(v lending.View, slot escrow.Slot) escrow.Bundle {
	return v.Spare(v.Ledger.Nation(), slot, true).Minus(b.reserved(v.Ledger, slot, true))
}

// Lend returns, for each want, the command that gives as much of it as is spare, or nil. A want for a waiting order
// may take all that is free. One that is asked ahead gets only what our own forecast doesn't need.
func (b *Broker) Lend(v lending.View, borrower int, ask *msg.Ask) (loans []*ledger.Command, err error) {
	if ask.LastDeed > v.Ledger.LastDeed() {
		return nil, ErrBehind
	}
	for _, want := range ask.Wants[:min(len(ask.Wants), MaxWants)] {
		var command *ledger.Command
		if slot, lendable := v.SlotOf(want, borrower); lendable {
			spare := b.spare(v, slot)
			if want.Ahead {
				spare = spare.Minus(b.forecast.Need(v, slot))
			}
			if loan := v.Lend(borrower, slot, want, spare); loan != nil {
				command = &ledger.Command{Does: &ledger.Command_Give{Give: loan}}
			}
		}
		loans = append(loans, command)
	}
	return loans, nil
}

// An Answer is a msg.Answer whose newest deeds have yet to be signed.
type Answer struct {
	answer *msg.Answer
	keys   []ed25519.PublicKey // by deed; nil for one that is signed
}

// Answer writes the answer to an ask, given the result of each of Lend's commands. It reads only committed state, so
// no deed leaves before its debit is safe. It includes earlier deeds that the borrower lacks, which may hold the very
// quota that it asks for, and the grounds of them all.
func (b *Broker) Answer(v lending.View, borrower int, ask *msg.Ask, results []ledger.Result) Answer {
	l, a := v.Ledger, Answer{answer: &msg.Answer{Number: ask.Number}}
	seen, bytes := map[escrow.Slot]bool{}, 0
	for i, result := range results {
		slot, lendable := v.SlotOf(ask.Wants[i], borrower)
		spare := &msg.Spare{Floor: errors.Is(result.Err, ledger.ErrFloor)}
		if a.answer.Spare = append(a.answer.Spare, spare); !lendable || l.Halted() != "" {
			continue
		}
		left := b.spare(v, slot)
		spare.Time, spare.EnergyJ, spare.StorageMb = lending.Spans(left.Time[:min(len(left.Time), maxSpareRuns)]), left.Budget.EnergyJ, left.Budget.StorageMB
		if seen[slot] {
			continue
		}
		seen[slot] = true
		for _, d := range unheld(l, borrower, slot, ask.Wants[i].Held) {
			if bytes += d.Signed.SizeVT(); bytes > maxDeedBytes || len(a.keys) == maxDeeds {
				break
			}
			var key ed25519.PublicKey
			if len(d.Signed.Signature) == 0 {
				key, _ = l.Mandates().Key(d.ID.Giver, d.Satellite, d.ID.Mandate)
			}
			a.answer.Deeds, a.keys = append(a.answer.Deeds, d.Signed), append(a.keys, key)
		}
	}
	return a
}

// unheld returns the nation's deeds to a borrower in a slot, with their grounds, less those that the
// borrower's ledger has. The nation's newest may not be signed yet.
func unheld(l *ledger.Ledger, borrower int, slot escrow.Slot, held []uint64) []*escrow.Deed {
	deeds := slices.DeleteFunc(l.Book().Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool {
		return d.ID.Giver == borrower && !l.Charter().Nations[borrower].OfFormerLife(d.ID.Number) || d.ID.Giver < len(held) && d.ID.Number <= held[d.ID.Giver]
	})
	return escrow.WithGrounds(deeds, func(d *escrow.Deed) bool { return d.ID.Giver == l.Nation() && d.Receiver == borrower })
}

// AtFloor reports whether the nation's floor stopped any of the wants.
func (a Answer) AtFloor() bool { return slices.ContainsFunc(a.answer.Spare, (*msg.Spare).GetFloor) }

// Sign finishes the answer, and needs no ledger. Key finds the private half of a mandate's key, and
// leader is the replica that the borrower should ask next.
func (a Answer) Sign(accord msg.Accord, key func(ed25519.PublicKey) (ed25519.PrivateKey, error), leader int) (*msg.Answer, error) {
	a.answer.Leader = int32(leader)
	for i, public := range a.keys {
		if public == nil {
			continue
		}
		private, err := key(public)
		if err != nil {
			return nil, err
		}
		a.answer.Deeds[i] = accord.SignBody(private, new(msg.Deed), a.answer.Deeds[i].Body)
	}
	return a.answer, nil
}
