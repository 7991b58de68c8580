package node

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A witness that has refused a deed is asked again after pleadAgainAfter, and then ever later, up to pleadAgainWithin.
	pleadAgainAfter  = 250 * time.Millisecond
	pleadAgainWithin = 2 * time.Second
	// A witness's replica is given askTimeout, and up to longestCall if the link seems slow.
	longestCall = 8 * time.Second
	// stalledAfter is how long a deed may hold up the nation's later ones. It outlasts an election at a witness.
	stalledAfter = 5 * time.Second
)

// A pleader has the nation's pending deeds countersigned, and publishes them. It lasts for one term, and keeps nothing
// that matters: witnesses sign again whatever they have signed, so a new leader just asks again.
//
// Each witness has a goroutine of its own, with one plea under way at a time. So a silent one holds up no other.
type pleader struct {
	node      *Node
	pleaded   []clock.Bell // by witness: there are new deeds
	witnessed clock.Bell   // there may be something to publish

	mu    sync.Mutex
	deeds []*pendingDeed // as the ledger last gave them
	panel *escrow.Panel  // likewise; their signatures are all good on it
}

type pendingDeed struct {
	ledger.Unsigned
	since      time.Time
	signatures map[int][]byte    // by witness, and checked
	refusedAt  map[int]time.Time // by witness
}

// WitnessesHeard reports whether the nation can expect to get a deed countersigned. It makes no loan otherwise.
func (n *Node) WitnessesHeard() bool {
	if n.feed.Lags() { // their silence may be this replica's own, and borrowers refuse orders on a no
		return true
	}
	heard := slices.DeleteFunc(n.charter.Witnesses(n.Nation()), func(witness int) bool { return !n.vigil.expected(witness) })
	return len(heard) >= n.charter.Quorum()
}

// signDeeds publishes each deed as soon as its debit is committed and a quorum has countersigned it.
func (n *Node) signDeeds(ctx context.Context) {
	p := &pleader{node: n, witnessed: clock.NewBell()}
	var all sync.WaitGroup
	for _, witness := range n.charter.Witnesses(n.Nation()) {
		news := clock.NewBell()
		p.pleaded = append(p.pleaded, news)
		all.Go(func() { p.pleadWith(ctx, witness, news) })
	}
	all.Go(func() {
		_ = n.machine.await(ctx, func(l *ledger.Ledger) bool { p.follow(l.Unsigned(), l.Mandates().Panel(n.Nation())); return false })
	})
	for awaitBell(ctx, p.witnessed) {
		n.watchdog.cameRound(signing)
		if err := p.publish(ctx); err != nil && ctx.Err() == nil {
			n.log.Warn("deeds wait to be published", "error", err)
			clock.Pause(ctx, time.Second)
		}
	}
	all.Wait()
}

// awaitBell waits for no longer than pleadAgainAfter, and reports false once ctx has ended.
func awaitBell(ctx context.Context, bell clock.Bell) bool {
	select {
	case <-bell:
	case <-time.After(pleadAgainAfter):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// follow brings the pleader's list up to date with the ledger's.
func (p *pleader) follow(unsigned []ledger.Unsigned, panel *escrow.Panel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.deeds {
		if !panel.Agrees(p.panel) {
			clear(d.signatures)
		}
	}
	p.panel = panel
	same := func(d *pendingDeed, u ledger.Unsigned) bool {
		return d.Number == u.Number && d.Stalled == u.Stalled && d.Mandate == u.Mandate && bytes.Equal(d.Key, u.Key) && bytes.Equal(d.PleaKey, u.PleaKey)
	}
	if slices.EqualFunc(p.deeds, unsigned, same) {
		return
	}
	known := map[uint64]*pendingDeed{}
	for _, d := range p.deeds {
		known[d.Number] = d
	}
	p.deeds = nil
	for _, u := range unsigned {
		d := known[u.Number]
		if d == nil {
			d = &pendingDeed{since: time.Now(), signatures: map[int][]byte{}, refusedAt: map[int]time.Time{}}
		}
		d.Unsigned, p.deeds = u, append(p.deeds, d)
	}
	for _, bell := range p.pleaded {
		bell.Ring()
	}
	p.witnessed.Ring()
}

func (p *pleader) hasQuorum(d *pendingDeed) bool { return len(d.signatures) >= p.node.charter.Quorum() }

// nextPlea returns some deeds for which a witness should be asked now. They all need the key that it returns.
func (p *pleader) nextPlea(witness, most int) (deeds []*pendingDeed, plea *msg.Plea, key []byte, panel *escrow.Panel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.deeds {
		if p.hasQuorum(d) || d.signatures[witness] != nil || len(deeds) == most {
			continue
		}
		if at, refused := d.refusedAt[witness]; refused && time.Since(at) < min(max(at.Sub(d.since), pleadAgainAfter), pleadAgainWithin) {
			continue
		}
		if plea == nil {
			plea, key = &msg.Plea{Giver: int32(p.node.Nation()), Mandate: d.Mandate}, d.PleaKey
		}
		if d.Mandate == plea.Mandate && bytes.Equal(d.PleaKey, key) {
			deeds, plea.Deeds = append(deeds, d), append(plea.Deeds, d.Body)
		}
	}
	return deeds, plea, key, p.panel
}

func (p *pleader) pleadWith(ctx context.Context, witness int, news clock.Bell) {
	const leastDeeds = 8
	n, most, patience := p.node, ledger.MaxPleaDeeds, askTimeout
	for ctx.Err() == nil {
		deeds, plea, key, panel := p.nextPlea(witness, most)
		if plea == nil {
			awaitBell(ctx, news)
			continue
		}
		began := time.Now()
		call, cancel := context.WithTimeout(ctx, patience)
		signatures, reached := n.plead(call, witness, plea, key, panel)
		cancel()
		if !reached {
			if time.Since(began) >= patience { // the link may be slow, or too thin for so many
				most, patience = max(len(deeds)/2, leastDeeds), min(2*patience, longestCall)
			}
			clock.Pause(ctx, time.Until(began.Add(askTimeout/10))) // calls fail at once while it elects a leader
			continue
		}
		most, patience = min(2*most, ledger.MaxPleaDeeds), min(max(2*time.Since(began), askTimeout), patience)
		p.mu.Lock()
		for i, d := range deeds {
			if signatures[i] != nil && panel.Agrees(p.panel) {
				d.signatures[witness] = signatures[i]
			} else {
				d.refusedAt[witness] = time.Now()
			}
		}
		p.mu.Unlock()
		p.witnessed.Ring()
	}
}

// plead brings a plea to one of a witness's replicas. It returns the good countersignatures by their
// deeds' places, or else that this replica could not answer, and the next should be tried.
func (n *Node) plead(ctx context.Context, witness int, plea *msg.Plea, public []byte, panel *escrow.Panel) (signatures [][]byte, reached bool) {
	signatures = make([][]byte, len(plea.Deeds))
	key, err := n.keys.find(public)
	if err != nil {
		return signatures, true // the next tick tells the ledger that the key is missing
	}
	partner := n.borrower.partners[witness]
	replica := partner.await(ctx)
	answer, err := wire.NewPartnerClient(partner.replicas[replica]).Countersign(ctx, n.accord.Sign(key, plea))
	switch {
	case status.Code(err) == codes.InvalidArgument: // it has yet to hear of the plea's mandate
		return signatures, true
	case err != nil:
		partner.next.Store(uint32(replica + 1))
		return nil, false
	case answer.Leader >= 0:
		partner.next.Store(uint32(answer.Leader))
	}
	for i, signature := range answer.Signatures[:min(len(answer.Signatures), len(plea.Deeds))] {
		if len(signature) > 0 && panel.Verifies(witness, plea.Deeds[i], signature) {
			signatures[i] = signature
		}
	}
	return signatures, true
}

// publish commits the signatures of the deeds whose turn has come, and says which have waited too long.
func (p *pleader) publish(ctx context.Context) error {
	n, publish, ready := p.node, new(ledger.Publish), map[uint64]pendingDeed{}
	var pleaKey []byte
	p.mu.Lock()
	panel := p.panel
	for _, d := range p.deeds {
		if pleaKey = d.PleaKey; p.hasQuorum(d) {
			ready[d.Number] = pendingDeed{Unsigned: d.Unsigned, signatures: maps.Clone(d.signatures)}
		} else if !d.Stalled && time.Since(d.since) > stalledAfter {
			publish.Stalled = append(publish.Stalled, d.Number)
		}
	}
	p.mu.Unlock()
	if pleaKey != nil {
		_, _ = n.keys.find(pleaKey) // if the pleas hang on the folder of keys, so does this, and the watchdog sees that
	}
	var inTurn []*escrow.Deed
	if len(ready) > 0 {
		n.look(func(l *ledger.Ledger) {
			inTurn = l.InTurn(func(number uint64) bool { return ready[number].Body != nil })
		})
	}
	for _, deed := range inTurn {
		d := ready[deed.ID.Number]
		key, err := n.keys.find(d.Key)
		if err != nil {
			return err
		}
		packed, _ := panel.Pack(d.signatures)
		publish.Signatures = append(publish.Signatures, &ledger.Signature{
			Deed: d.Number, Signature: n.accord.SignBody(key, new(msg.Deed), d.Body).Signature, Countersignatures: packed,
		})
	}
	if len(publish.Signatures)+len(publish.Stalled) == 0 {
		return nil
	}
	_, err := n.propose(ctx, &ledger.Command{Does: &ledger.Command_Publish{Publish: publish}})
	return err
}
