package escrow

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAnyTwoQuorumsShareAWitness(t *testing.T) {
	for size, quorum := range map[int]int{2: 1, 3: 2, 4: 2, 5: 3, 6: 3, 7: 4, 32: 4} {
		c := &charter.Charter{Nations: make([]charter.Nation, size)}
		for giver := range size {
			witnesses := slices.Compact(slices.Sorted(slices.Values(c.Witnesses(giver))))
			if c.Quorum() != quorum || 2*quorum <= len(witnesses) || quorum > len(witnesses) || slices.Contains(witnesses, giver) {
				t.Errorf("among %d, nation %d needs %d of %v", size, giver, c.Quorum(), witnesses)
			}
		}
	}
}

// Among nine nations, the witnesses of nation 5 are 6, 7, 8, 0, 1 and 2.
func TestADeedOpensOnlyWithAQuorumOfItsWitnesses(t *testing.T) {
	a := accordOf(t, 9)
	book := a.newBook()
	draft := func(energyJ int64) *Deed {
		d, err := book.Draft(DeedID{5, FirstMandate, 1}, 0, small().slot, Bundle{Budget: charter.Budget{EnergyJ: energyJ}}, charter.Budget{})
		must(t, err)
		return d
	}
	d, other := draft(1), draft(2)
	by := func(d *Deed, nations ...int) (packed []byte) {
		for _, nation := range nations {
			packed = append(append(packed, byte(nation)), Countersign(a.signer(), a.keys.Nations[nation], d.Signed.Body)...)
		}
		return packed
	}
	signed := a.sign(d)
	signed.Countersignatures = by(d, 0, 2, 6, 8)
	if _, err := book.Open(signed); err != nil || (&msg.Segment{Deeds: []*msg.Signed{signed}}).SizeVT() > UplinkBytes([]*Deed{d}) {
		t.Errorf("a deed with a quorum is refused, or larger than it was reckoned: %v", err)
	}
	for name, packed := range map[string][]byte{
		"none":                  nil,
		"too few":               by(d, 0, 1, 2),
		"too many":              by(d, 0, 1, 2, 6, 7),
		"one twice":             by(d, 0, 1, 2, 2),
		"its giver's":           by(d, 0, 1, 2, 5),
		"a stranger's":          by(d, 0, 1, 2, 3),
		"one of no nation":      slices.Concat(by(d, 0, 1, 2), []byte{200}, by(d, 6)[1:]),
		"one in another's name": slices.Concat(by(d, 0, 1, 2), []byte{7}, by(d, 6)[1:]),
		"one for another deed":  slices.Concat(by(d, 0, 1, 2), by(other, 6)),
		"one of another kind":   slices.Concat(by(d, 0, 1, 2), []byte{6}, a.signer().SignBody(a.keys.Nations[6], new(msg.Deed), d.Signed.Body).Signature),
	} {
		signed.Countersignatures = packed
		if _, err := book.Open(signed); !errors.Is(err, ErrNoQuorum) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// One book is first shown as many deeds of a liar's as it will keep waiting. An honest nation's may rest on the liar's true one.
func TestStrayDeedsKeepNoOtherOutOfABook(t *testing.T) {
	a := small()
	book := a.newBook()
	deed := func(number uint64, after *msg.DeedID) *msg.Signed {
		return &msg.Signed{Body: msg.Encode(&msg.Deed{Id: DeedID{2, FirstMandate, number}.record(), After: after, Receiver: 1, Hour: a.slot.Hour, EnergyJ: 1})}
	}
	for i := range uint64(MaxDeeds + 1) {
		want := ErrNotYet
		if i == MaxDeeds {
			want = ErrTooManyDeeds
		}
		if err := show(book, deed(11+2*i, DeedID{2, FirstMandate, 10 + 2*i}.record())); !errors.Is(err, want) {
			t.Fatalf("stray deed %d: %v", i, err)
		}
	}
	must(t, show(book, deed(1, nil)))
}
