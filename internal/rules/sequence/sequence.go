// Package sequence is one nation's part in agreeing on the Accord's one sequence of rulings.
//
// It promises that no place gets two rulings while fewer than a third of the nations lie, and that a
// place gets one whenever a quorum is in touch and wants the same. What a ruling says, its subject, is
// only bytes here. While a third or more have lost their ledgers, fewer may lie: see lost.go.
//
// The algorithm is Tendermint's, without a proposer. In each numbered ballot a nation PREPAREs one subject. It COMMITs
// a subject once a quorum has prepared it, unless it has left that ballot, and a quorum's COMMITs are the ruling. A
// nation that has seen a quorum's PREPAREs is locked: it prepares nothing else, until it sees a quorum's in a
// higher ballot. Every later quorum has an honest nation that is so locked. The model is spec/sequence.pml.
//
// It has no clock, socket or goroutine. A driver signs what Next returns, gives that to Take, and sends
// it to the partners only once the store has saved it.
package sequence

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The layout of its part of a nation's store.
const (
	rulingPrefix = 'r' // place: the Assents that are its ruling
	assentPrefix = 'B' // step, nation: its latest Assents for the open place. Alone: the lock
)

var lockKey = []byte{assentPrefix}

// A Sequence is what one nation knows of the open place: the first that has no ruling.
type Sequence struct {
	charter *charter.Charter
	self    int
	place   uint64
	latest  [2][]*msg.Assents // by step and nation: that of its highest ballot, or nil
	lock    *msg.Assents      // a quorum's PREPAREs, of the highest ballot that is known to have any
}

// Load reads a nation's from its store, which may be empty.
func Load(c *charter.Charter, self int, r store.Reader) *Sequence {
	s := &Sequence{charter: c, self: self}
	s.open(r, 1)
	for key, value := range r.Scan(lockKey, store.PrefixEnd(lockKey)) {
		a := new(msg.Assents)
		if err := a.UnmarshalVT(value); err != nil {
			panic(fmt.Errorf("%w: in the sequence of rulings: %w", store.ErrDamaged, err))
		}
		if bytes.Equal(key, lockKey) {
			s.lock = a
		} else {
			s.latest[a.Step][Signers(a)[0]] = a
		}
	}
	return s
}

// open moves to the first place without a ruling, from a given one on.
func (s *Sequence) open(r store.Reader, from uint64) {
	for s.place = from; ; s.place++ {
		if _, decided := r.Get(rulingKey(s.place)); !decided {
			break
		}
	}
	s.lock = nil
	for step := range s.latest {
		s.latest[step] = make([]*msg.Assents, len(s.charter.Nations))
	}
}

func rulingKey(place uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{rulingPrefix}, place)
}

// Place returns the open place.
func (s *Sequence) Place() uint64 { return s.place }

// Locked returns the subject that may have been decided without this nation's knowing, if it has had a part in that.
func (s *Sequence) Locked() []byte { return s.lock.GetSubject() }

// Decide saves a ruling that has passed OpenRuling. They may come in any order.
func (s *Sequence) Decide(w store.Store, ruling *msg.Assents) {
	w.Set(rulingKey(ruling.Place), msg.Encode(ruling))
	if ruling.Place == s.place {
		w.DeleteRange(lockKey, store.PrefixEnd(lockKey))
		s.open(w, s.place)
	}
}

// Known returns all that a partner needs in order to know as much of the open place.
func (s *Sequence) Known() (known []*msg.Assents) {
	if s.lock != nil {
		known = append(known, s.lock)
	}
	return slices.Concat(known, merge(s.latest[msg.Assents_COMMIT]), merge(s.latest[msg.Assents_PREPARE]))
}

// IsNews reports whether Take would keep anything of some assents, if their signatures are good.
func (s *Sequence) IsNews(a *msg.Assents, voices [][]byte) bool {
	nations, locks := s.news(a, voices)
	return len(nations) > 0 || locks
}

// news returns the nations whose assents are later than those known, and whether the assents make a later lock.
// Only a quorum is believed about the voices. Otherwise a replaced key could speak for its nation.
func (s *Sequence) news(a *msg.Assents, voices [][]byte) (nations []int, locks bool) {
	if !wellFormed(s.charter, a) || a.Place != s.place {
		return nil, false
	}
	signers := Signers(a)
	if len(signers) < Quorum(s.charter) && !sameVoices(a.Voices, voices) {
		return nil, false
	}
	locks = a.Step == msg.Assents_PREPARE && len(signers) >= Quorum(s.charter) && a.Ballot > s.lock.GetBallot()
	return slices.DeleteFunc(signers, func(nation int) bool { return a.Ballot <= s.latest[a.Step][nation].GetBallot() }), locks
}

// Genuine reports whether assents are well formed, and every signature on them is good.
func Genuine(c *charter.Charter, a *msg.Assents) bool {
	return wellFormed(c, a) && verifies(c, a, Signers(a)...)
}

// Take saves what is news in assents from any source, given each nation's present voice. If a quorum has
// newly agreed, it returns their assents: a lock for the partners to hear of, or a ruling to Decide.
func (s *Sequence) Take(w store.Store, a *msg.Assents, voices [][]byte) (agreed *msg.Assents, err error) {
	nations, locks := s.news(a, voices)
	if len(nations) == 0 && !locks {
		return nil, nil
	}
	if !Genuine(s.charter, a) {
		return nil, msg.ErrForged
	}
	for _, nation := range nations {
		s.latest[a.Step][nation] = only(a, nation)
		w.Set(binary.BigEndian.AppendUint16([]byte{assentPrefix, byte(a.Step)}, uint16(nation)), msg.Encode(only(a, nation)))
	}
	for _, some := range append(merge(s.latest[a.Step]), a) {
		switch signers := Signers(some); {
		case len(signers) < Quorum(s.charter):
		case some.Step == msg.Assents_COMMIT:
			return only(some, signers...), nil
		case some.Ballot > s.lock.GetBallot():
			s.lock = only(some, signers...)
			w.Set(lockKey, msg.Encode(s.lock))
			agreed = s.lock
		}
	}
	return agreed, nil
}

// Next returns the statement that the nation should sign now, or nil. The choice is the subject that it wants next,
// or nil. Nations that know the same must choose the same. With moveOn it leaves a ballot that is Stalled.
func (s *Sequence) Next(choice []byte, voices [][]byte, moveOn bool, lost ...int) *msg.Assents {
	if s.lock != nil {
		choice = s.lock.Subject
	}
	if choice == nil {
		return nil
	}
	next, own := &msg.Assents{Place: s.place, Subject: choice, Voices: voices}, s.ballot(s.self)
	if locked := s.lock.GetBallot(); locked >= own && locked > s.latest[msg.Assents_COMMIT][s.self].GetBallot() {
		next.Step, next.Ballot = msg.Assents_COMMIT, locked
		return next
	}
	// It follows others to a higher ballot only if one of them must be honest. Otherwise a liar could use up the numbers.
	next.Ballot = max(1, s.reachedBy(Tolerated(s.charter)+1))
	prepared := s.latest[msg.Assents_PREPARE][s.self]
	ignored := prepared != nil && !sameVoices(prepared.Voices, voices) // a grant from before the sequence has come late
	if ignored || moveOn && s.Stalled(lost...) != (Ballot{}) {
		next.Ballot = max(next.Ballot, own+1)
	}
	if next.Ballot <= own {
		return nil
	}
	return next
}

// Allows reports whether signed assents are the nation's own, and are what Next returns with or without moveOn.
func (s *Sequence) Allows(a *msg.Assents, choice []byte, voices [][]byte, lost ...int) bool {
	return s.IsOwn(a, s.Next(choice, voices, false, lost...)) || s.IsOwn(a, s.Next(choice, voices, true, lost...))
}

// IsOwn reports whether signed assents are the nation's own, to a statement that may be nil.
func (s *Sequence) IsOwn(a, to *msg.Assents) bool {
	return to != nil && slices.Equal(Signers(a), []int{s.self}) && bytes.Equal(statement(to), statement(a))
}

// Stalled returns the nation's ballot if a quorum has reached it, or all but the lost nations, and otherwise the zero Ballot.
// If that lasts, the nations have prepared different subjects, or a liar is holding back.
func (s *Sequence) Stalled(lost ...int) Ballot {
	own := s.ballot(s.self)
	if own > 0 && (s.reachedBy(Quorum(s.charter)) >= own || s.allBut(lost, func(nation int) bool { return s.ballot(nation) >= own })) {
		return Ballot{s.place, own}
	}
	return Ballot{}
}

// ballot returns the highest that a nation is known to have reached, or 0.
func (s *Sequence) ballot(nation int) uint32 {
	return max(s.latest[msg.Assents_PREPARE][nation].GetBallot(), s.latest[msg.Assents_COMMIT][nation].GetBallot())
}

// reachedBy returns the highest ballot that so many nations have reached.
func (s *Sequence) reachedBy(nations int) uint32 {
	var reached []uint32
	for nation := range s.charter.Nations {
		reached = append(reached, s.ballot(nation))
	}
	slices.Sort(reached)
	return reached[len(reached)-nations]
}
