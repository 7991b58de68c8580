package sim

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// roundTrip is that of a sound link, on average.
const roundTrip = 150 * time.Millisecond

// A replica drives one controller, as package node does. A nation's replicas share its one ledger.
type replica struct {
	*nation
	controller *control.Controller
	term       uint64        // 0 unless it believes that it leads
	wakeAt     time.Duration // of the tick that is planned, or 0
	calls      []func(*msg.Answer)
	signers    map[string]signers // by the deed's body
}

// startReplicas gives the nation a new failure detector, a leader and a follower.
func (n *nation) startReplicas() {
	n.detector, n.replicas, n.released = health.NewDetector(n.now, len(n.charter.Nations), health.PartnerBeat), nil, map[uint64][]func(ledger.Result){}
	n.saysHalted = make([]bool, len(n.charter.Nations))
	for _, term := range []uint64{1, 0} {
		r := &replica{nation: n, controller: control.New(), term: term, signers: map[string]signers{}}
		n.replicas = append(n.replicas, r)
		r.wake(n.now)
	}
}

// changeLeader elects the nation's follower. The old leader may go on for some time without knowing, and its proposals still commit.
func (n *nation) changeLeader() {
	n.Tally["changes of leader while orders waited"]++
	old, term := n.replicas[0], n.replicas[0].term
	slices.Reverse(n.replicas)
	n.replicas[0].term = term + 1
	n.after(n.between(0, pick(n.world, 0, time.Second, 5*time.Second)), func() {
		if old.term == term {
			old.term = 0
		}
	})
}

// hearPartners tells the failure detector of the heartbeats that get there and back.
func (n *nation) hearPartners() {
	n.detector.Tick(n.now)
	for _, partner := range n.nations {
		if n.connected(n.index, partner.index) && !partner.down && (n.links[n.index][partner.index].rough == 0 || n.chance(0.36)) {
			n.saysHalted[partner.index] = partner.ledger.Halted() != ""
			n.detector.Heard(n.now, partner.index, 0)
			n.detector.Measured(partner.index, n.roundTrip(n.index, partner.index))
		}
	}
}

func (n *nation) partners() []health.Partner {
	partners := make([]health.Partner, len(n.charter.Nations))
	for i := range partners {
		state := n.detector.State(n.now, i)
		if n.saysHalted[i] {
			state = health.Down
		}
		partners[i] = health.Partner{State: state, RoundTrip: n.detector.RoundTrip(i), Mirror: state, NewsAge: n.now - n.wholeAt[i]}
	}
	partners[n.index].State, partners[n.index].NewsAge = health.Up, 0
	return partners
}

// step passes an event to the controller, unless the replica has crashed since, and carries out its actions.
func (r *replica) step(event control.Event) {
	if r.down || !slices.Contains(r.replicas, r) {
		return
	}
	for _, action := range r.controller.Step(r.now, event, control.View{Ledger: r.ledger, Mirror: r.mirror, Partners: r.partners(), Term: r.term}) {
		switch a := action.(type) {
		case control.Wake:
			r.wake(a.At)
		case control.Propose:
			r.proposeAll(a.ID, a.Commands...)
		case control.Ask:
			r.ask(a)
		case control.Answer:
			answer := a.Sign(r.accord, r.privateKey)
			r.calls[a.Call](answer)
			r.betray(answer)
		case control.Plead:
			r.plead(a)
		case control.Publish:
			r.publish(a)
		case control.Sight:
			r.after(r.between(0, 30*time.Millisecond), func() { r.step(r.sight(a)) })
		}
	}
}

func (r *replica) wake(at time.Duration) {
	if at = max(at, r.now).Truncate(time.Millisecond) + time.Millisecond; r.wakeAt == 0 || at < r.wakeAt {
		r.wakeAt = at
		r.after(at-r.now, func() {
			if r.wakeAt == at {
				r.wakeAt = 0
				r.step(control.Tick{})
			}
		})
	}
}

// proposeAll makes no deed after closing, so that holdings can be read at rest.
func (r *replica) proposeAll(id control.ID, commands ...*ledger.Command) {
	committed := control.Committed{ID: id}
	if r.now >= r.closing && commands[0].GetGive() != nil {
		committed.Results = slices.Repeat([]ledger.Result{{Err: ledger.ErrBarred}}, len(commands))
		r.after(0, func() { r.step(committed) })
		return
	}
	for _, command := range commands {
		r.propose(command, func(result ledger.Result) {
			switch committed.Results = append(committed.Results, result); {
			case len(committed.Results) < len(commands):
			case r.chance(0.02): // as when Raft can't tell what became of a proposal
				r.step(control.Failed{ID: id})
			default:
				r.step(committed)
			}
		})
	}
}

func (r *replica) ask(a control.Ask) {
	r.Tally["asks"]++
	r.after(a.Timeout, func() { r.step(control.Failed{ID: a.ID}) })
	lender := r.nations[a.Lender]
	r.send(r.index, a.Lender, lender.whileUp(func() {
		called := pick(r.world, lender.replicas[0], lender.replicas[0], lender.replicas[0], lender.replicas[1])
		called.calls = append(called.calls, func(answer *msg.Answer) {
			r.send(a.Lender, r.index, func() { r.step(a.Open(r.charter, r.ledger.Mandates(), answer)) }, nil)
		})
		called.step(control.Asked{Call: uint64(len(called.calls) - 1), Borrower: r.index, Ask: a.Ask})
	}), nil)
}

func (r *replica) plead(a control.Plead) {
	r.after(a.Timeout, func() { r.step(control.Failed{ID: a.ID}) })
	key, err := r.privateKey(a.Key)
	if err != nil {
		return
	}
	witness, plea := r.nations[a.Witness], r.accord.Sign(key, a.Plea)
	r.send(r.index, a.Witness, witness.whileUp(func() {
		if r.treachery.withholds(a.Plea) {
			return
		}
		witness.countersign(plea, func(signatures [][]byte) {
			r.send(a.Witness, r.index, func() {
				pleaded := a.Open(signatures)
				r.countSigners(a, pleaded)
				r.step(pleaded)
			}, nil)
		})
	}), nil)
}

// signers is the witnesses whose countersignatures of one deed a replica has had, all good on one panel.
type signers struct {
	panel     *escrow.Panel
	witnesses map[int]bool
}

// countSigners judges a deed as soon as it has a quorum, since a giver that lies would not wait for its turn to publish it.
func (r *replica) countSigners(a control.Plead, pleaded control.Pleaded) {
	for i, body := range a.Plea.Deeds {
		s, known := r.signers[string(body)]
		if !known || !a.Panel.Agrees(s.panel) {
			s = signers{a.Panel, map[int]bool{}}
		}
		if pleaded.Signatures[i] == nil || s.witnesses[a.Witness] {
			continue
		}
		s.witnesses[a.Witness], r.signers[string(body)] = true, s
		if len(s.witnesses) == r.charter.Quorum() {
			r.checkOneChain(&msg.Signed{Body: body}, a.Plea.Mandate)
		}
	}
}

func (r *replica) publish(a control.Publish) {
	command, err := a.Sign(r.accord, r.privateKey)
	if err != nil {
		r.after(0, func() { r.step(control.Failed{ID: a.ID}) })
		return
	}
	r.Tally["deeds stalled"] += len(a.Stalled)
	for _, d := range a.Deeds {
		r.quorumAt[string(d.Body)] = r.now
		r.checkOneChain(&msg.Signed{Body: d.Body}, d.Mandate)
	}
	r.proposeAll(a.ID, command)
}

func (n *nation) privateKey(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
	if key := n.keys[string(public)]; key != nil {
		return key, nil
	}
	return nil, errors.New("the nation has not been given that key")
}
