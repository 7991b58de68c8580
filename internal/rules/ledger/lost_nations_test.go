package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// poll gives a nation what a partner shows outside its logs, which is all that a halted one does.
func (w *world) poll(n, from int) {
	partner := w.nations[from]
	for of := range w.nations {
		for _, ruling := range partner.Mandates().Concerning(of) {
			w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: ruling.Certificate}}).Err)
		}
	}
	for _, vote := range w.nations[n].Governance().NewVotes(partner.OpenVotes()) {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: vote}}).Err)
	}
	for _, assents := range partner.Sequence().Known() {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_PartnerAssents{PartnerAssents: assents}}).Err)
	}
}

func (w *world) assent(n int, timer *sequence.Timer, nowMs int64) {
	if next := w.nations[n].NextAssent(timer, nowMs); next != nil && sequence.Sign(w.accord, next, n, w.keys.Nations[n], w.voices(n)...) {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Assent{Assent: next}}).Err)
	}
}

// confer is meet for nations that may be halted.
func (w *world) confer(nations ...int) {
	timers := make([]sequence.Timer, len(w.nations))
	for round := range int64(24) {
		for _, n := range nations {
			for _, from := range nations {
				w.poll(n, from)
			}
			w.tick(n)
			w.assent(n, &timers[n], 1000*round)
		}
	}
	w.compareTwins()
}

// loseLedger restores a nation, which asks for a new life. It and some partners then vote for that, without hearing each other.
func (w *world) loseLedger(n int, voters ...int) {
	w.voteFor(n, w.motion(msg.Motion_REVOKE, voters[0]))
	w.restoreMarked(n, w.nations[n].store)
	if w.askForLife(n, lifeNumber); len(w.nations[n].OpenVotes()) > 0 {
		w.t.Fatalf("a halted ledger passes on a vote that is for no new life")
	}
	grant := w.nations[voters[0]].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Nation: int32(n), Key: w.newKey(n), Life: lifeNumber}, false, false)
	for _, voter := range append(voters, n) {
		w.must(w.tryVote(voter, grant, w.possession(grant, 0, 1)))
	}
}

func TestNationsThatAreLostTogetherAllComeBack(t *testing.T) {
	for _, size := range [][2]int{{4, 2}, {7, 3}, {7, 4}} {
		t.Run(fmt.Sprint(size[1], " of ", size[0]), func(t *testing.T) {
			w, all := newLargerWorld(t, size[0]), []int{0, 1, 2, 3, 4, 5, 6}[:size[0]]
			lost, sound := all[:size[1]], all[size[1]:]
			for _, n := range lost {
				w.loseLedger(n, sound...)
			}
			for i, n := range sound { // they begin with different choices
				w.poll(n, sound[(i+1)%len(sound)])
				w.poll(n, sound[(i+2)%len(sound)])
				w.poll(n, lost[i%len(lost)])
				w.assent(n, new(sequence.Timer), 0)
			}
			w.confer(all...)
			for _, n := range lost {
				if w.expectMandate(sound[0], n, 2, true); w.nations[n].Halted() != "" {
					t.Errorf("nation %d is still halted", n)
				}
			}
		})
	}
}

// Only nation 3 has seen a change of key carry, with the assents of two ledgers that are then lost. Nation 2 knows nothing of it.
func TestLostNationsSignNoRivalOfARulingThatTheyHaveForgotten(t *testing.T) {
	w := newLargerWorld(t, 4)
	backups := []*store.Memory{w.nations[0].store.Clone(), w.nations[1].store.Clone()}
	w.putGrant(w.newKey(0), []int32{0}, 0, 1, 3)
	w.meet(0, 1, 3)
	for n, backup := range backups {
		w.restoreMarked(n, backup)
		w.askForLife(n, lifeNumber)
	}
	for n := range backups {
		grant := w.nations[2].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Nation: int32(n), Key: w.newKey(n), Life: lifeNumber}, false, false)
		for _, voter := range []int{2, n} {
			w.must(w.tryVote(voter, grant, w.possession(grant, 0, 1)))
		}
		ballot, err := w.nations[2].Governance().Ballot(grant)
		w.must(err)
		ballot.Voter = 3 // and nothing else of its gets through
		w.must(w.do(2, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: w.accord.Sign(w.keys.Nations[3], ballot)}}).Err)
	}
	w.confer(0, 1, 2)
	if known := w.nations[2].Sequence().Known(); w.nations[2].Sequence().Place() != 1 || len(known) != 1 || len(sequence.Signers(known[0])) != 1 {
		t.Errorf("nation 2 is at place %d, and knows of %v", w.nations[2].Sequence().Place(), known)
	}
}
