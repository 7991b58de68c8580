package control

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// When the link to a lender is cut, asks go through a third nation, the go-between. The borrower
// signs the ask and the lender the answer, so a go-between that lies can only lose, delay or
// repeat them. A borrower that gets no answer turns to the next.

var (
	// A borrower relays to each lender at relayRate. Each replica of a go-between allows a little more, passingRate.
	// Three replicas together still stay below what the lender allows that go-between.
	relayRate   = rateLimit{every: time.Second / 40, burst: 4}
	passingRate = rateLimit{every: time.Second / 50, burst: 8}
)

const (
	// A replayed ask would be lent to twice. So a lender refuses one that is dated more than freshS from its own
	// time, and each replica remembers the last newestRelays of each borrower.
	freshS       = 15 * 60
	newestRelays = 32
)

// The reasons for which a relayed ask, or its answer, is turned away.
var (
	ErrTooFast      = errors.New("asks are coming faster than the pace allows")
	ErrMisaddressed = errors.New("it belongs to another exchange")
	ErrBarred       = errors.New("the lender's policy bars the go-between")
	ErrReplayed     = errors.New("the ask is old, or has been read before")
)

func (b *Broker) hearsDirectly(partner int) bool { return b.hears(partner) && !b.view.Relayed(partner) }

// answersDirectly is false after a single timeout, since a second would cost an order more than a detour does.
func (b *Broker) answersDirectly(partner int) bool {
	w := &b.partners[partner].direct
	return w.timeouts == 0 && !w.failing() && b.hearsDirectly(partner)
}

// routeTo returns the route for a lender's asks, or nil if it counts as cut off.
func (b *Broker) routeTo(lender int) *route {
	p := &b.partners[lender]
	if b.answersDirectly(lender) {
		return &p.direct
	}
	if !b.hears(lender) {
		return nil
	}
	if _, found := b.goBetween(lender); found && !p.detour.down(b.now) {
		return &p.detour
	}
	if b.hearsDirectly(lender) && !p.direct.down(b.now) {
		return &p.direct
	}
	return nil
}

// goBetween returns the partner that last relayed to a lender, or else the next that could.
func (b *Broker) goBetween(lender int) (via int, found bool) {
	l := b.view.Ledger
	for i := range b.partners {
		via = (b.partners[lender].via + i) % len(b.partners)
		if via != lender && via != l.Nation() && b.answersDirectly(via) && !bars(l, lender, via) {
			return via, true
		}
	}
	return 0, false
}

func bars(l *ledger.Ledger, lender, partner int) bool {
	return slices.Contains(l.Terms(lender).RefusedPartners, int32(partner))
}

// RelayFailed is told that a relayed ask has brought no answer.
func (b *Broker) RelayFailed(now time.Duration, out OutgoingAsk) {
	p := &b.partners[out.Lender]
	if i := p.detour.find(out.Ask.Number); i >= 0 {
		if now >= p.detour.unanswered[i].at+out.Timeout {
			p.detour.timeouts++
		}
		b.fail(now, p, &p.detour)
	}
}

// PassesOn counts an ask that a borrower wants us to take to a lender, and reports whether we will.
func (b *Broker) PassesOn(now time.Duration, borrower, lender int) bool {
	pair := [2]int{borrower, lender}
	passed := b.passed[pair]
	allowed := passed.allow(passingRate, now)
	b.passed[pair] = passed
	return allowed
}

// AdmitRelayed is Admit for a signed ask that a go-between has brought. An ask over the rate limit is refused and not
// delayed, since other borrowers' asks would wait behind it. Every ask counts against the go-between's limit, but
// only a genuine and new one against the borrower's.
//
// It touches the Broker only inside locked, which passes it the ledger. The ask is decoded and checked outside that,
// so that no order waits for a hostile one.
func (b *Broker) AdmitRelayed(now time.Duration, via int, signed *msg.Signed, locked func(func(*ledger.Ledger) error) error) (*msg.RelayedAsk, error) {
	r, self := new(msg.RelayedAsk), 0
	var c *charter.Charter
	err := locked(func(l *ledger.Ledger) error {
		b.follow(l)
		if c, self = l.Charter(), l.Nation(); bars(l, self, via) {
			return ErrBarred
		}
		if !b.partners[via].heardRelays.allow(askRate, now) {
			return ErrTooFast
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = msg.Accord(c.Fingerprint()).Open(signed, r, func() (ed25519.PublicKey, error) {
		if int(r.Lender) != self || int(r.Via) != via || r.Borrower < 0 || int(r.Borrower) >= len(c.Nations) || r.Borrower == r.Lender || r.Ask == nil {
			return nil, ErrMisaddressed
		}
		return c.Nations[r.Borrower].Key, nil
	})
	if err != nil {
		return nil, err
	}
	return r, locked(func(l *ledger.Ledger) error {
		p := &b.partners[r.Borrower]
		if !p.remember(askStamp{r.Sent, r.Ask.Number}, l.Now()) {
			return ErrReplayed
		}
		if p.admissionWait(now) > 0 {
			return ErrTooFast
		}
		b.Admit(now, int(r.Borrower), r.Ask)
		return nil
	})
}

// An askStamp orders a borrower's asks. The number alone won't do, since it starts again with each of the borrower's
// leaders.
type askStamp struct {
	sent   int64
	number uint64
}

// remember notes a relayed ask, and reports whether it is sure to be new.
func (p *partner) remember(s askStamp, mission int64) bool {
	stale := func(s askStamp) bool { return s.sent < mission-freshS || s.sent > mission+freshS }
	p.newest = slices.DeleteFunc(p.newest, stale)
	i, seen := slices.BinarySearchFunc(p.newest, s, func(a, b askStamp) int {
		return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(a.number, b.number))
	})
	if seen || stale(s) || i == 0 && len(p.newest) == newestRelays {
		return false
	}
	p.newest = slices.Insert(p.newest, i, s)
	p.newest = p.newest[max(0, len(p.newest)-newestRelays):]
	return true
}

// SignAnswer signs the answer to a relayed ask, with the lender's nation key.
func SignAnswer(accord msg.Accord, key ed25519.PrivateKey, ask *msg.Signed, answer *msg.Answer) *msg.Signed {
	return accord.Sign(key, &msg.RelayedAnswer{AskSignature: ask.Signature, Answer: answer})
}

// OpenAnswer returns what a go-between brought back, if it is the lender's answer to that very ask.
func OpenAnswer(c *charter.Charter, lender int, ask, signed *msg.Signed) (*msg.Answer, error) {
	r := new(msg.RelayedAnswer)
	err := msg.Accord(c.Fingerprint()).Open(signed, r, func() (ed25519.PublicKey, error) {
		if !bytes.Equal(r.AskSignature, ask.Signature) || r.Answer == nil {
			return nil, ErrMisaddressed
		}
		return c.Nations[lender].Key, nil
	})
	if err != nil {
		return nil, err
	}
	return r.Answer, nil
}
