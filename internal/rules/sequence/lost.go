package sequence

// A nation is lost from the loss of its ledger until its new life, which is itself a ruling. It may have forgotten a
// lock, so it chooses nothing. But with a third of the nations lost, the others make no quorum. So a lost nation signs
// what every nation that isn't lost has signed. Any earlier quorum had one of those, which has kept its lock.
//
// While the others are a quorum by themselves, such a signature makes no difference. Otherwise the place is safe
// only while the liars and the lost together are fewer than a quorum. With two of four lost, that allows no liar.

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// Follow returns the statement that a lost nation should sign now, or nil.
func (s *Sequence) Follow(voices [][]byte, lost []int) *msg.Assents {
	for _, step := range []msg.Assents_Step{msg.Assents_COMMIT, msg.Assents_PREPARE} {
		for _, a := range merge(s.latest[step]) {
			signed := func(nation int) bool { return len(a.Signatures[nation]) > 0 }
			if a.Ballot > s.latest[step][s.self].GetBallot() && sameVoices(a.Voices, voices) && s.allBut(lost, signed) {
				return unsigned(a)
			}
		}
	}
	return nil
}

// allBut reports whether something holds for every nation that isn't lost, and every quorum has one of those.
func (s *Sequence) allBut(lost []int, holds func(nation int) bool) bool {
	for nation := range s.charter.Nations {
		if !slices.Contains(lost, nation) && !holds(nation) {
			return false
		}
	}
	return len(lost) < Quorum(s.charter)
}
