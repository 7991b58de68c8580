package sequence_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An accord's first nations are honest. Each is loaded afresh for every step, as after a crash.
type accord struct {
	*testing.T
	charter *charter.Charter
	keys    *charter.Keyring
	voices  [][]byte
	stores  []*store.Memory
	sent    []*msg.Assents
	ruled   [][]byte // the subjects of the rulings that any nation has seen
}

func newAccord(t *testing.T, nations int) *accord {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	a := &accord{T: t, charter: c, keys: keys, voices: make([][]byte, nations)}
	for range sequence.Quorum(c) {
		a.stores = append(a.stores, store.NewMemory())
	}
	return a
}

func (a *accord) at(n int) *sequence.Sequence { return sequence.Load(a.charter, n, a.stores[n]) }

func (a *accord) signed(ballot uint32, step msg.Assents_Step, subject string, nations ...int) *msg.Assents {
	assents := &msg.Assents{Place: 1, Ballot: ballot, Step: step, Subject: []byte(subject), Voices: a.voices}
	for _, n := range nations {
		sequence.Sign(a.charter.Fingerprint(), assents, n, a.keys.Nations[n])
	}
	return assents
}

func (a *accord) take(n int, assents *msg.Assents) {
	s := a.at(n)
	agreed, err := s.Take(a.stores[n], assents, a.voices)
	if err != nil {
		a.Fatal(err)
	}
	if agreed == nil {
		return
	}
	if a.sent = append(a.sent, agreed); agreed.Step == msg.Assents_COMMIT {
		if _, err := sequence.OpenRuling(a.charter, agreed); err != nil {
			a.Fatal(err)
		}
		s.Decide(a.stores[n], agreed)
		a.ruled = append(a.ruled, agreed.Subject)
	}
}

func (a *accord) step(n int, choice string, moveOn bool) {
	if next := a.at(n).Next([]byte(choice), a.voices, moveOn); next.GetPlace() == 1 {
		sequence.Sign(a.charter.Fingerprint(), next, n, a.keys.Nations[n])
		if !a.at(n).Allows(next, []byte(choice), a.voices) {
			a.Fatalf("nation %d may not give the assent that is its next", n)
		}
		a.sent = append(a.sent, next)
		a.take(n, next)
	}
}

// The nations want different subjects, assents are lost and reordered, and the liars sign anything for anyone.
// Then the liars fall silent, and the rest hear each other.
func TestAPlaceGetsOneRulingWhateverLiarsSign(t *testing.T) {
	for _, nations := range []int{4, 7} {
		for seed := range uint64(160 / nations) {
			a, dice := newAccord(t, nations), rand.New(rand.NewPCG(seed, 0))
			for range 40 * nations {
				n := dice.IntN(len(a.stores))
				switch move := dice.IntN(6); {
				case move == 0 || len(a.sent) == 0:
					a.step(n, fmt.Sprint(dice.IntN(2)), true)
				case move < 3:
					ballot, step, subject := a.sent[dice.IntN(len(a.sent))].Ballot, msg.Assents_Step(dice.IntN(2)), fmt.Sprint(dice.IntN(2))
					for liar := len(a.stores); liar < nations; liar++ {
						a.take(n, a.signed(ballot, step, subject, liar))
					}
				default:
					a.take(n, a.sent[len(a.sent)-1-dice.IntN(min(len(a.sent), nations))])
				}
			}
			for round := 0; len(a.ruled) < len(a.stores); round++ {
				if round == 20 {
					t.Fatalf("among %d nations, seed %d: only %d have a ruling", nations, seed, len(a.ruled))
				}
				for n := range a.stores {
					a.sent = append(a.sent, a.at(n).Known()...)
				}
				for n := range a.stores {
					for _, assents := range a.sent {
						a.take(n, assents)
					}
				}
				a.sent = nil
				for n := range a.stores {
					a.step(n, "0", round%4 == 0)
				}
				for _, subject := range a.ruled[:min(len(a.ruled), 1)] { // a ruling is passed on for ever
					a.sent = append(a.sent, a.signed(1<<20, msg.Assents_COMMIT, string(subject), dice.Perm(nations)...))
				}
			}
			for _, subject := range a.ruled {
				if !bytes.Equal(subject, a.ruled[0]) {
					t.Fatalf("among %d nations, seed %d: the rulings are %q", nations, seed, a.ruled)
				}
			}
		}
	}
}

func TestALockedNationPreparesNothingElse(t *testing.T) {
	a := newAccord(t, 4)
	a.take(0, a.signed(1, msg.Assents_PREPARE, "locked", 1, 2, 3))
	a.step(0, "other", false)
	a.take(0, a.signed(2, msg.Assents_PREPARE, "other", 2, 3))
	if next := a.at(0).Next([]byte("other"), a.voices, false); next.GetBallot() != 2 || string(next.Subject) != "locked" {
		t.Errorf("its next assent is %v", next)
	}
	if a.at(0).Allows(a.signed(2, msg.Assents_PREPARE, "other", 0), []byte("other"), a.voices) {
		t.Error("it may prepare the other subject")
	}
}

func TestANationCommitsInNoBallotThatItHasLeft(t *testing.T) {
	a := newAccord(t, 4)
	a.take(0, a.signed(2, msg.Assents_PREPARE, "other", 2, 3))
	a.step(0, "third", false)
	a.take(0, a.signed(1, msg.Assents_PREPARE, "late", 1, 2, 3))
	if next := a.at(0).Next([]byte("third"), a.voices, false); next != nil {
		t.Errorf("its next assent is %v", next)
	}
}

func TestALiarAloneRaisesNoBallot(t *testing.T) {
	a := newAccord(t, 4)
	a.take(0, a.signed(1<<32-1, msg.Assents_PREPARE, "x", 3))
	if next := a.at(0).Next([]byte("x"), a.voices, true); next.GetBallot() != 1 {
		t.Errorf("its next assent is %v", next)
	}
}

func TestOnlyAQuorumsCommitsAreARuling(t *testing.T) {
	a := newAccord(t, 7)
	good := func() *msg.Assents { return a.signed(1, msg.Assents_COMMIT, "x", 0, 1, 2, 3, 4) }
	altered := func(change func(*msg.Assents)) *msg.Assents { ruling := good(); change(ruling); return ruling }
	for name, c := range map[string]struct {
		ruling *msg.Assents
		want   error
	}{
		"five commits":    {good(), nil},
		"none":            {nil, sequence.ErrMalformed},
		"a majority":      {a.signed(1, msg.Assents_COMMIT, "x", 0, 1, 2, 3), sequence.ErrNoQuorum},
		"prepares":        {a.signed(1, msg.Assents_PREPARE, "x", 0, 1, 2, 3, 4), sequence.ErrNoQuorum},
		"another place":   {altered(func(r *msg.Assents) { r.Place++ }), msg.ErrForged},
		"another subject": {altered(func(r *msg.Assents) { r.Subject = nil }), msg.ErrForged},
		"one twice":       {altered(func(r *msg.Assents) { r.Signatures[4] = r.Signatures[3] }), msg.ErrForged},
		"too few voices":  {altered(func(r *msg.Assents) { r.Voices = nil }), sequence.ErrMalformed},
	} {
		if _, err := sequence.OpenRuling(a.charter, c.ruling); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestRulingsMayComeInAnyOrder(t *testing.T) {
	a := newAccord(t, 4)
	s := a.at(0)
	for _, step := range [][2]uint64{{3, 1}, {1, 2}, {2, 4}} {
		if s.Decide(a.stores[0], &msg.Assents{Place: step[0]}); s.Place() != step[1] || a.at(0).Place() != step[1] {
			t.Errorf("after ruling %d, place %d is open, and %d after a restart", step[0], s.Place(), a.at(0).Place())
		}
	}
}

func TestLaterBallotsGetLonger(t *testing.T) {
	var timer sequence.Timer
	for _, step := range []struct {
		ballot  uint32
		nowMs   int64
		expired bool
	}{{0, 9000, false}, {1, 10_000, false}, {1, 12_000, true}, {2, 12_000, false}, {2, 14_000, false}, {2, 16_000, true}} {
		if got := timer.Expired(sequence.Ballot{Number: step.ballot}, step.nowMs); got != step.expired {
			t.Errorf("at %+v it says %t", step, got)
		}
	}
}
