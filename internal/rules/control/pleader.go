package control

import (
	"bytes"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A witness that has refused a deed is asked again after pleadAgainAfter, and then ever later, up to pleadAgainWithin.
	pleadAgainAfter  = 250 * time.Millisecond
	pleadAgainWithin = 2 * time.Second
	// StalledAfter, and two round trips, is how long a deed may be pending before the nation stops lending beside it. It outlasts an election at a witness.
	StalledAfter = 5 * time.Second
	// pleasAtOnce may be under way to one witness, so that a new deed doesn't wait for the last one's round trip.
	pleasAtOnce    = 12
	leastPleaDeeds = 8
	// No link is too thin for a plea of shortPleaBytes. One that runs out of time was lost, and the next should not wait longer.
	shortPleaBytes = 4 << 10
)

// A pleader has the nation's pending deeds countersigned, and publishes them. It keeps nothing that
// matters: witnesses sign again whatever they have signed, so a new leader just asks again.
type pleader struct {
	deeds     []*pendingDeed // as the ledger last gave them
	revision  uint64         // of the ledger then
	panel     *escrow.Panel  // likewise; their signatures are all good on it
	witnesses []witnessCalls // by nation
	sent      map[ID]*sentPlea
	lastPlea  *msg.Plea // if the next is the same, it need not be signed again

	publishing ID
	retryAt    time.Duration // after that has failed
}

type pendingDeed struct {
	ledger.Unsigned
	since      time.Duration
	awaited    bool                  // by an order at its receiver, to which witnesses should deliver it
	signatures map[int][]byte        // by witness, and checked
	askAt      map[int]time.Duration // by witness: when to ask again
}

// witnessCalls is the state of the pleas to one witness.
type witnessCalls struct {
	underWay int
	retryAt  time.Duration
	failing  bool
	// timeouts rises with each plea that runs out of time, since the link may be too thin for so many deeds, and falls with each answer.
	timeouts int
}

type sentPlea struct {
	Plead
	at    time.Duration
	deeds []*pendingDeed
}

func newPleader(nations int) *pleader {
	return &pleader{witnesses: make([]witnessCalls, nations), sent: map[ID]*sentPlea{}}
}

func (p *pleader) note(s *step, event Event) {
	switch e := event.(type) {
	case Pleaded:
		p.pleaded(s, e)
	case Committed:
		if e.ID == p.publishing {
			p.publishing = 0
		}
	case Failed:
		if e.ID == p.publishing {
			p.publishing, p.retryAt = 0, s.now+pleadAgainAfter
		}
		if plea := p.end(e.ID); plea != nil {
			calls := &p.witnesses[plea.Witness]
			calls.failing, calls.retryAt = true, plea.at+retryEvery/2 // calls fail at once while it elects a leader
			if s.now >= plea.at+plea.Timeout && plea.Plea.SizeVT() > shortPleaBytes {
				calls.timeouts = min(calls.timeouts+1, 7)
			}
		}
	}
}

func (p *pleader) end(id ID) *sentPlea {
	plea := p.sent[id]
	if plea != nil {
		delete(p.sent, id)
		p.witnesses[plea.Witness].underWay--
		for _, d := range plea.deeds {
			delete(d.askAt, plea.Witness)
		}
	}
	return plea
}

func (p *pleader) pleaded(s *step, e Pleaded) {
	plea := p.end(e.ID)
	if plea == nil {
		return
	}
	calls := &p.witnesses[plea.Witness]
	if calls.failing = false; s.now < plea.at+plea.Timeout/4 {
		calls.timeouts = max(calls.timeouts-1, 0)
	}
	for i, d := range plea.deeds {
		if e.Signatures[i] != nil && plea.Panel.Agrees(p.panel) {
			d.signatures[plea.Witness] = e.Signatures[i]
		} else {
			d.askAt[plea.Witness] = s.now + min(max(s.now-d.since, pleadAgainAfter), pleadAgainWithin)
		}
	}
}

func (p *pleader) tick(s *step, ld *lender) {
	if p.follow(s, ld); len(p.deeds) == 0 {
		return
	}
	for _, witness := range s.Ledger.Charter().Witnesses(s.Ledger.Nation()) {
		p.plead(s, witness)
	}
	p.publish(s)
}

// follow brings the list of deeds up to date with the ledger's.
func (p *pleader) follow(s *step, ld *lender) {
	l := s.Ledger
	if p.revision == l.Revision() || len(p.deeds)+len(l.Pending()) == 0 {
		return
	}
	panel, known := l.Mandates().Panel(l.Nation()), map[uint64]*pendingDeed{}
	for _, d := range p.deeds {
		if known[d.Number] = d; !panel.Agrees(p.panel) {
			clear(d.signatures)
		}
	}
	p.revision, p.panel, p.deeds = l.Revision(), panel, nil
	for _, u := range l.Unsigned() {
		d := known[u.Number]
		if d == nil {
			d = &pendingDeed{since: s.now, awaited: ld.awaited(u), signatures: map[int][]byte{}, askAt: map[int]time.Duration{}}
		}
		d.Unsigned, p.deeds = u, append(p.deeds, d)
	}
}

// plead brings a witness the deeds for which it should be asked now, as far as they need the same key.
func (p *pleader) plead(s *step, signer int) {
	calls, quorum := &p.witnesses[signer], s.Ledger.Charter().Quorum()
	if calls.underWay == pleasAtOnce || calls.underWay > 0 && (calls.failing || calls.timeouts > 0) || !s.due(calls.retryAt) {
		return
	}
	if s.Partners[signer].State != health.Up { // then its silence says nothing of the link's width
		calls.timeouts = 0
	}
	plea := &sentPlea{at: s.now, Plead: Plead{
		Witness: signer, Panel: p.panel, Timeout: health.CallTimeout(s.Partners[signer].RoundTrip) << min(calls.timeouts, 3),
	}}
	due := func(d *pendingDeed) bool {
		return len(d.signatures) < quorum && d.signatures[signer] == nil && s.due(d.askAt[signer])
	}
	// A receiver can use its deed only with the earlier ones of its slot, so they are all brought together.
	upTo := map[escrow.Slot]uint64{} // where any deed is due: the last that is awaited
	for _, d := range p.deeds {
		if last, begun := upTo[d.Slot]; begun || due(d) {
			if upTo[d.Slot] = last; d.awaited {
				upTo[d.Slot] = d.Number
			}
		}
	}
	for _, d := range p.deeds {
		if !due(d) && d.Number > upTo[d.Slot] {
			continue
		}
		if plea.Plea == nil {
			plea.Plea, plea.Key = &msg.Plea{Giver: int32(s.Ledger.Nation()), Mandate: d.Mandate}, d.PleaKey
		}
		if d.Mandate == plea.Plea.Mandate && bytes.Equal(d.PleaKey, plea.Key) && len(plea.deeds) < max(witness.MaxPleaDeeds>>calls.timeouts, leastPleaDeeds) {
			plea.deeds, plea.Plea.Deeds, d.askAt[signer] = append(plea.deeds, d), append(plea.Plea.Deeds, d.Body), s.now+10*time.Minute
			if d.awaited && !slices.Contains(plea.Plea.DeliverTo, int32(d.Receiver)) {
				plea.Plea.DeliverTo = append(plea.Plea.DeliverTo, int32(d.Receiver))
			}
		}
	}
	if plea.Plea != nil {
		if p.lastPlea == nil || !bytes.Equal(msg.Encode(plea.Plea), msg.Encode(p.lastPlea)) {
			p.lastPlea = plea.Plea
		}
		plea.Plea = p.lastPlea
		plea.ID, calls.underWay = s.newID(), calls.underWay+1
		p.sent[plea.ID] = plea
		s.do(plea.Plead)
	}
}

// publish commits the deeds whose turn has come, and says which have waited too long.
func (p *pleader) publish(s *step) {
	if p.publishing != 0 || !s.due(p.retryAt) {
		return
	}
	c, publish, ready := s.Ledger.Charter(), Publish{}, map[uint64]*pendingDeed{}
	var roundTrips []time.Duration
	for _, witness := range c.Witnesses(s.Ledger.Nation()) {
		roundTrips = append(roundTrips, s.Partners[witness].RoundTrip)
	}
	slices.Sort(roundTrips)
	for _, d := range p.deeds {
		if len(d.signatures) >= c.Quorum() {
			ready[d.Number] = d
		} else if !d.Stalled && s.due(d.since+StalledAfter+2*roundTrips[c.Quorum()-1]) {
			publish.Stalled = append(publish.Stalled, d.Number)
		}
	}
	if len(ready) > 0 {
		for _, deed := range s.Ledger.InTurn(func(number uint64) bool { return ready[number] != nil }) {
			d := ready[deed.ID.Number]
			packed, _ := p.panel.Pack(d.signatures)
			publish.Deeds = append(publish.Deeds, Countersigned{d.Unsigned, packed})
		}
	}
	if len(publish.Deeds)+len(publish.Stalled) > 0 {
		publish.ID = s.newID()
		p.publishing = publish.ID
		s.do(publish)
	}
}
