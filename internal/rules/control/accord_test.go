package control_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/lending/lendingtest"
	"accord.example/boreal/internal/world/msg"
)

const (
	many       = 32
	roundTrip  = 80 * time.Millisecond
	commitTime = time.Millisecond
)

// An accord drives a controller for each nation, in virtual time.
type accord struct {
	shunned map[escrow.Slot]bool // witnesses countersign no deed there
	*lendingtest.Accord
	wall           time.Duration
	agenda         btree.Map[time.Duration, []func()]
	leaders        []*leader
	asks           int // that orders waited for
	deliveries     int
	sighted        int // sightings that searches were given
	mostClaimsRead int // from the mirror, in one step
	calls          []func(*msg.Answer)

	sightings []*ledger.Sighting // of any place
	divided   []*ledger.Sighting // the same, for a search that divides all passes
	sights    int                // looks at the sky
	onSight   func()             // before each of those
}

type leader struct {
	*accord
	index      int
	ledger     *ledger.Ledger
	controller *control.Controller
	elections  uint64 // that its replica has won since the first
	wakeAt     time.Duration
	commits    [][]*ledger.Command
	desks      map[uint64][]*desk // by turn

	lag     time.Duration              // of its answers and its log, beyond the link's
	aheadS  int64                      // of its time
	silent  bool                       // it answers nobody, whatever the detector says
	answers func(*msg.Ask) *msg.Answer // in its controller's place, if set
	keeps   bool                       // its log to itself
	behind  bool                       // by a release, and so knows of no early ask or delivery
}

// A desk is one sending of an order.
type desk struct {
	ledger.Result
	sent, waited time.Duration
	answered     bool
}

func (d *desk) granted() bool { return d.Order.GetStart() != 0 }

func newAccordOf(t testing.TB, nations int) *accord { return controlling(lendingtest.New(t, nations)) }

func controlling(ledgers *lendingtest.Accord) *accord {
	a := &accord{Accord: ledgers}
	for i, n := range a.Nations {
		a.Partners[i].RoundTrip = roundTrip
		a.leaders = append(a.leaders, &leader{accord: a, index: i, ledger: n.Ledger, desks: map[uint64][]*desk{}})
		a.leaders[i].restart()
	}
	return a
}

// restart has a new controller lead, which knows nothing of the last one's work.
func (n *leader) restart() {
	n.controller, n.wakeAt = control.New(), 0
	n.step(n.controller, control.Tick{})
}

func (a *accord) after(wait time.Duration, do func()) {
	others, _ := a.agenda.Get(a.wall + wait)
	a.agenda.Set(a.wall+wait, append(others, do))
}

func (a *accord) run(length time.Duration) {
	end := a.wall + length
	for at, due, ok := a.agenda.Min(); ok && at <= end; at, due, ok = a.agenda.Min() {
		a.agenda.Delete(at)
		a.wall = at
		for _, do := range due {
			do()
		}
	}
	a.wall = end
}

// send admits orders in one commit, as a desk's batch or as separate ones.
func (a *accord) send(i int, asBatch bool, requests ...*ledger.Request) (desks []*desk) {
	n := a.leaders[i]
	var commands []*ledger.Command
	for j, r := range requests {
		admit := &ledger.Admit{Request: r, Follows: asBatch && j > 0}
		if r.Target != nil {
			admit.Sightings = a.sightings[:min(len(a.sightings), ledger.FewSightings)]
		}
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Admit{Admit: admit}})
	}
	for _, result := range n.commit(commands...) {
		d := &desk{Result: result, sent: a.wall, answered: result.Waits == 0}
		desks, n.desks[result.Waits] = append(desks, d), append(n.desks[result.Waits], d)
	}
	return desks
}

func (a *accord) await(desks ...*desk) {
	a.T.Helper()
	for _, d := range desks {
		for ; !d.answered; a.run(time.Millisecond) {
			if a.wall > d.sent+time.Minute {
				a.T.Fatal("an order is never answered")
			}
		}
	}
}

func (a *accord) order(i int, r *ledger.Request) *desk {
	a.T.Helper()
	d := a.send(i, false, r)[0]
	a.await(d)
	return d
}

// settle sends nation 0 some orders at once, and returns those that are granted.
func (a *accord) settle(requests ...*ledger.Request) (granted map[*ledger.Request]bool) {
	a.T.Helper()
	desks := a.send(0, false, requests...)
	a.await(desks...)
	granted = map[*ledger.Request]bool{}
	for i, d := range desks {
		granted[requests[i]] = d.granted()
	}
	return granted
}

// cutOff silences a nation, and has the others find that out as the real detector does.
func (a *accord) cutOff(i int) {
	detector := health.NewDetector(0, 1, health.PartnerBeat)
	now := time.Duration(0)
	for ; now <= health.UnknownAtMost; now += health.TickEvery {
		detector.Tick(now)
	}
	detector.Heard(now, 0, 0)
	a.leaders[i].silent = true
	for since := time.Duration(0); since < 3*time.Second; since += 10 * time.Millisecond {
		state := detector.State(now+since, 0)
		a.after(since, func() {
			if a.leaders[i].silent {
				a.Partners[i].State, a.Partners[i].Mirror = state, state
			}
		})
	}
}

func (a *accord) heal(i int) {
	a.leaders[i].silent, a.Partners[i].State, a.Partners[i].Mirror = false, health.Up, health.Up
}

func (n *leader) commit(commands ...*ledger.Command) []ledger.Result {
	outcome := n.ledger.Apply(n.Nations[n.index].Store, &ledger.Batch{Now: n.Now + n.aheadS, Commands: commands})
	n.commits = append(n.commits, commands)
	for _, released := range outcome.Released {
		for _, d := range n.desks[released.Turn] {
			d.Result, d.waited, d.answered = released.Result, n.wall-d.sent, true
		}
	}
	if control.Concerns(outcome) {
		n.step(n.controller, control.Applied{Outcome: outcome})
	}
	if (outcome.Published || len(outcome.Changed) > 0) && !n.keeps {
		n.after(roundTrip/2+commitTime+n.lag, func() {
			n.Spread(n.index)
			for _, partner := range n.leaders { // as a credit would
				partner.wake(n.wall + 10*time.Microsecond)
			}
		})
	}
	return outcome.Results
}

func (n *leader) step(c *control.Controller, event control.Event) {
	if c != n.controller {
		return
	}
	then := func(wait time.Duration, e control.Event) { n.after(wait, func() { n.step(c, e) }) }
	propose := func(id control.ID, commands ...*ledger.Command) {
		n.after(commitTime, func() { n.step(c, control.Committed{ID: id, Results: n.commit(commands...)}) })
	}
	mirror := &countedMirror{Mirror: n.Mirror}
	actions := c.Step(n.wall, event, control.View{Ledger: n.ledger, Mirror: mirror, Partners: n.Partners, Term: 1 + n.elections})
	n.mostClaimsRead = max(n.mostClaimsRead, mirror.claimsRead)
	for _, action := range actions {
		switch a := action.(type) {
		case control.Wake:
			n.wake(max(a.At, n.wall+10*time.Microsecond))
		case control.Propose:
			propose(a.ID, a.Commands...)
		case control.Sight:
			if n.sights++; n.onSight != nil {
				n.onSight()
			}
			all := n.sightings
			if a.DividesAll {
				all = slices.DeleteFunc(slices.Clone(n.divided), func(part *ledger.Sighting) bool {
					return slices.ContainsFunc(a.Full, func(pass *ledger.Sighting) bool {
						return pass.Satellite == part.Satellite && pass.Start <= part.Start && part.End <= pass.End
					})
				})
			}
			if a.Shut != nil {
				all = slices.DeleteFunc(slices.Clone(all), func(s *ledger.Sighting) bool { return a.Shut[s.Satellite] })
			}
			n.sighted += min(len(all), a.Limit)
			then(0, control.Sighted{ID: a.ID, Sightings: all[:min(len(all), a.Limit)]})
		case control.Ask:
			then(a.Timeout, control.Failed{ID: a.ID})
			n.ask(a, func(answer *msg.Answer) {
				then(roundTrip/2+n.leaders[a.Lender].lag, a.Open(n.Charter, n.ledger.Mandates(), answer))
			})
		case control.Answer:
			n.calls[a.Call](a.Sign(n.Charter.Fingerprint(), n.privateKey))
		case control.Plead:
			if then(a.Timeout, control.Failed{ID: a.ID}); !n.leaders[a.Witness].silent {
				n.after(roundTrip/2, func() {
					signatures := n.countersign(a)
					then(roundTrip/2, a.Open(signatures))
					n.deliver(a, signatures)
				})
			}
		case control.Publish:
			command, _ := a.Sign(n.Charter.Fingerprint(), n.privateKey)
			propose(a.ID, command)
		}
	}
}

type countedMirror struct {
	lending.Mirror
	claimsRead int
}

func (m *countedMirror) Claimed(nation, satellite int, hour int64) escrow.Runs {
	m.claimsRead++
	return m.Mirror.Claimed(nation, satellite, hour)
}

func (n *leader) privateKey(ed25519.PublicKey) (ed25519.PrivateKey, error) {
	return n.Keys.Nations[n.index], nil
}

func (n *leader) deliver(a control.Plead, signatures [][]byte) {
	for to, delivery := range control.Deliveries(len(n.leaders), &msg.Signed{Body: msg.Encode(a.Plea)}, signatures) {
		if receiver := n.leaders[to]; delivery != nil && !n.leaders[a.Witness].behind {
			n.deliveries++
			n.after(roundTrip/2, func() { receiver.step(receiver.controller, control.OpenDelivery(a.Panel, a.Witness, delivery)) })
		}
	}
}

func (n *leader) wake(at time.Duration) {
	if n.wakeAt == 0 || at < n.wakeAt {
		n.wakeAt = at
		n.after(at-n.wall, func() {
			if n.wakeAt == at {
				n.wakeAt = 0
				n.step(n.controller, control.Tick{})
			}
		})
	}
}

func (n *leader) ask(a control.Ask, answer func(*msg.Answer)) {
	if !a.Ask.Wants[0].Ahead {
		n.asks++
	}
	lender := n.leaders[a.Lender]
	a.Ask.Early = a.Ask.Early && !n.behind && !lender.behind
	n.after(roundTrip/2, func() {
		switch {
		case lender.silent:
		case lender.answers != nil:
			answer(lender.answers(a.Ask))
		default:
			n.calls = append(n.calls, answer)
			lender.step(lender.controller, control.Asked{Call: uint64(len(n.calls) - 1), Borrower: n.index, Ask: a.Ask})
		}
	})
}

// bar has a nation lend nothing to nation 0. It still serves as a witness.
func (a *accord) bar(i int) {
	a.Do(i, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RefusedPartners: []int32{0}, RetentionS: ledger.DefaultPolicy().RetentionS}}})
}
