package escrow

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAMajorityRules(t *testing.T) {
	a := small()
	motion := a.revocation(2)
	forged := a.vote(motion, 1, 0)
	forged.Signature = a.vote(motion, 0, 0).Signature
	for name, c := range map[string]struct {
		second *msg.Signed
		want   error
	}{
		"the same voter twice":      {a.vote(motion, 0, 7), ErrNoMajority},
		"a forged vote":             {forged, msg.ErrForged},
		"a vote for another motion": {a.vote(a.revocation(0), 1, 0), ErrMalformed},
		"two voters":                {a.vote(motion, 1, 0), nil},
	} {
		m := NewMandates(a.Charter)
		_, err := m.Add(&msg.Certificate{Votes: []*msg.Signed{a.vote(motion, 0, 0), c.second}})
		if _, live := m.Current(2, 0); !errors.Is(err, c.want) || live != (c.want != nil) {
			t.Errorf("%s: %v, and the mandate is live: %v", name, err, live)
		}
	}
}

func TestARevokedKeyCannotGiveTheFarFutureAway(t *testing.T) {
	a := small()
	for _, ahead := range []int64{72, 73, 10_000} {
		book, slot := a.newBook(), Slot{Hour: a.slot.Hour + ahead}
		must(t, show(book, a.certify(a.revocation(2))))
		backdated, err := book.Draft(DeedID{2, FirstMandate, 1}, 0, slot, Bundle{book.Held(0, slot.Hour, 2), a.Share(0, 2)}, charter.Budget{})
		must(t, err)
		if _, err := book.Open(a.sign(backdated).Bare()); !errors.Is(err, ErrNoQuorum) {
			t.Errorf("%d hours ahead, a deed with that key's signature alone: %v", ahead, err)
		}
	}
}

func TestOneVotersDateSpoilsNoCertificate(t *testing.T) {
	a := small()
	motion := a.revocation(2)
	for _, lie := range []int64{math.MinInt64, 0, math.MaxInt64} {
		ruling, err := NewMandates(a.Charter).Add(&msg.Certificate{Votes: []*msg.Signed{
			a.vote(motion, 0, lie), a.vote(motion, 1, 100), a.vote(motion, 2, 100),
		}})
		if must(t, err); ruling.ID != MotionID(motion) {
			t.Errorf("a vote dated %d made another ruling", lie)
		}
	}
}

func TestPaddingIsRefusedOrDropped(t *testing.T) {
	a := small()
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<19))
	motion, paddedMotion := a.revocation(2), a.revocation(2)
	paddedMotion.ProtoReflect().SetUnknown(padding)
	body := a.vote(motion, 1, 0).Body
	for name, body := range map[string][]byte{
		"an unknown field": append(body[:len(body):len(body)], padding...),
		"in the motion":    a.vote(paddedMotion, 1, 0).Body,
		"a field repeated": append(body[:len(body):len(body)], body...),
	} {
		if _, err := NewMandates(a.Charter).OpenVote(a.signer().SignBody(a.keys.Nations[1], new(msg.Vote), body)); !errors.Is(err, ErrMalformed) {
			t.Errorf("a vote with %s: %v", name, err)
		}
	}

	certificate := a.certify(motion)
	bare := certificate.SizeVT()
	certificate.ProtoReflect().SetUnknown(padding)
	certificate.Votes[0].ProtoReflect().SetUnknown(padding)
	ruling, err := NewMandates(a.Charter).Add(certificate)
	if must(t, err); ruling.Certificate.SizeVT() != bare {
		t.Errorf("the certificate is kept with %d bytes, want %d", ruling.Certificate.SizeVT(), bare)
	}

	book := a.newBook()
	d, err := book.Draft(DeedID{0, FirstMandate, 1}, 1, a.slot, Bundle{Budget: charter.Budget{EnergyJ: 1}}, charter.Budget{})
	must(t, err)
	wrapped := a.sign(d)
	wrapped.ProtoReflect().SetUnknown(padding)
	opened, err := book.Open(wrapped)
	if must(t, err); opened.Signed.SizeVT() != a.sign(d).SizeVT() {
		t.Errorf("the deed is kept with %d bytes", opened.Signed.SizeVT())
	}
	d.Signed.Body = append(d.Signed.Body, padding...)
	if _, err := book.Open(a.sign(d)); !errors.Is(err, ErrMalformed) {
		t.Errorf("a padded deed: %v", err)
	}
}

func TestTinyGiftsStayOutOfProofs(t *testing.T) {
	a := small()
	book := a.newBook()
	give := func(id DeedID, energyJ int64) {
		d, err := book.Draft(id, 0, a.slot, Bundle{Budget: charter.Budget{EnergyJ: energyJ}}, charter.Budget{})
		must(t, err)
		must(t, show(book, d.Signed))
	}
	for number := range uint64(MaxDeeds) {
		give(DeedID{2, FirstMandate, number + 1}, 1)
	}
	give(DeedID{1, FirstMandate, 1}, 1000)
	proof := book.Proof(0, a.slot, nil, book.Backing(0, a.slot, Plus(a.Share(0, 0), charter.Budget{EnergyJ: 900})), nil)
	if len(proof) != 1 || proof[0].ID.Giver != 1 {
		t.Errorf("the proof has %d deeds, want only nation 1's", len(proof))
	}
}

// Each deed names the credits that fund it, so quota that goes to and fro makes ever
// longer ones. A giver must stop at the point where a satellite would.
func TestDeedsThatGoToAndFroStopWhileASatelliteCanStillKeepThem(t *testing.T) {
	a := small()
	book, bytes := a.newBook(), 0
	for number := uint64(1); ; number++ {
		for _, giver := range []int{1, 2, 0} {
			receiver, energyJ, claimed := 0, int64(10), charter.Budget{}
			if giver == 0 {
				receiver, energyJ, claimed = 1, 20, a.Share(0, 0)
			}
			d, err := book.Draft(DeedID{giver, FirstMandate, number}, receiver, a.slot, Bundle{Budget: charter.Budget{EnergyJ: energyJ}}, claimed)
			must(t, err)
			if err = show(book, d.Signed); errors.Is(err, ErrTooManyDeeds) {
				return
			}
			must(t, err)
			if giver == 0 {
				bytes += a.sign(d).WireBytes()
			}
			if bytes > MaxDeedBytes {
				t.Fatalf("nation 0 has given %d bytes of deeds in %d", bytes, number)
			}
		}
	}
}

// FuzzCertificate has one voter sign whatever it is given.
func FuzzCertificate(f *testing.F) {
	a := small()
	motion := a.revocation(2)
	f.Add(a.vote(motion, 1, 4).Body, msg.Encode(a.certify(a.grant(2))))
	f.Fuzz(func(t *testing.T, body, encoded []byte) {
		m, certificate := NewMandates(a.Charter), new(msg.Certificate)
		if certificate.UnmarshalVT(encoded) == nil {
			_, _ = m.Add(certificate)
		}
		hostile := a.signer().SignBody(a.keys.Nations[1], new(msg.Vote), body)
		ruling, _ := m.Add(&msg.Certificate{Votes: []*msg.Signed{a.vote(motion, 0, 0), hostile}})
		if ruling != nil && (MotionID(ruling.Motion) != MotionID(motion) || ruling.Certificate.SizeVT() > 256) {
			t.Fatalf("one voter made the ruling %v, of %d bytes", ruling.Motion, ruling.Certificate.SizeVT())
		}
	})
}

// The hashes of these two motions share their first 64 bits. Finding the pair took two minutes.
func TestVotesForOneMotionDoNotCarryAnotherWhoseHashBeginsAlike(t *testing.T) {
	a := small()
	thief := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	shown := &msg.Motion{Nation: 2, Mandate: FirstMandate, Reason: "our key is stolen, ticket aYk3u1nN6NE"}
	hidden := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 0, Mandate: 1<<31 - 1, Key: thief, Reason: "RUOhRtn5MCL"}
	if one, other := sha256.Sum256(msg.Encode(shown)), sha256.Sum256(msg.Encode(hidden)); [8]byte(one[:]) != [8]byte(other[:]) {
		t.Fatal("the motions' encoding has changed, and their hashes no longer begin alike")
	}
	if MotionID(shown) == MotionID(hidden) {
		t.Error("two motions have one id")
	}
	m := NewMandates(a.Charter)
	_, err := m.Add(&msg.Certificate{Votes: []*msg.Signed{a.vote(shown, 1, 0), a.vote(hidden, 2, 0)}})
	if mandate, _ := m.Current(0, 0); !errors.Is(err, ErrMalformed) || mandate != FirstMandate {
		t.Errorf("one vote has put nation 0 under mandate %d: %v", mandate, err)
	}
}

// Nation 2 was revoked on satellite 1 alone when the votes for its next mandate were cast.
func TestAGrantLiftsOnlyTheRevocationsThatItsVotersKnewOf(t *testing.T) {
	a := small()
	known, voter := a.revocation(2), NewMandates(a.Charter)
	known.Satellites = []int32{1}
	_, err := voter.Add(a.certify(known))
	must(t, err)
	certificates := []*msg.Certificate{a.certify(known), a.certify(voter.Bind(a.grant(2))), a.certify(a.revocation(2))}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		book := a.newBook()
		d, err := book.Draft(DeedID{2, FirstMandate + 1, 1}, 0, a.slot, Bundle{Budget: charter.Budget{EnergyJ: 1}}, charter.Budget{})
		must(t, err)
		_, err = book.Add(d)
		must(t, err)
		for _, i := range order {
			must(t, show(book, certificates[i]))
		}
		_, first := book.mandates.Current(2, 0)
		if _, second := book.mandates.Current(2, 1); first || !second || d.Standing != Honoured {
			t.Errorf("in the order %v, it commands satellite 0: %t, and satellite 1: %t, and its deed is %v", order, first, second, d.Standing)
		}
	}
}

func TestACloneIsEqualUntilTheNextRuling(t *testing.T) {
	a := small()
	m := NewMandates(a.Charter)
	for nation := range 2 {
		clone := m.Clone()
		if !m.Equal(clone) {
			t.Fatal("a fresh clone differs")
		}
		_, err := m.Add(a.certify(a.revocation(nation)))
		if must(t, err); m.Equal(clone) {
			t.Fatalf("a clone is still equal after nation %d is revoked", nation)
		}
	}
}
