package escrow

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A history is what honest nations signed, each going by its own book.
type history struct {
	accord
	books   [nations]*Book
	numbers [nations]uint64
	records []any // deeds and certificates, in the order of their signing
}

func drawHistory(t *rapid.T) *history {
	h := &history{accord: small()}
	for nation := range h.books {
		h.books[nation] = h.newBook()
		h.books[nation].KeepFor(nation)
	}
	for range rapid.IntRange(1, 30).Draw(t, "steps") {
		nation := rapid.IntRange(0, nations-1).Draw(t, "nation")
		switch step := rapid.IntRange(0, 11).Draw(t, "step"); {
		case step < 6:
			h.give(t, nation)
		case step < 10: // it hears some of the news, and stays cut off from the rest
			for _, record := range h.records[:rapid.IntRange(0, len(h.records)).Draw(t, "heard")] {
				if err := show(h.books[nation], record); err != nil {
					t.Fatalf("nation %d refuses an honest record: %v", nation, err)
				}
			}
		default:
			motion := h.revocation(nation)
			if step == 11 {
				motion = h.grant(nation)
			}
			h.records = append(h.records, h.certify(motion))
		}
	}
	return h
}

func (h *history) give(t *rapid.T, giver int) {
	book := h.books[giver]
	mandate, live := book.mandates.Current(giver, h.slot.Satellite)
	if !live {
		return
	}
	has, start := NotNegative(book.Balance(h.slot.Satellite, h.slot.Hour, giver)), Hour(h.slot.Hour).Start
	from := start + rapid.Int64Range(0, 200).Draw(t, "from")
	gift := Bundle{
		Time:   book.Held(h.slot.Satellite, h.slot.Hour, giver).Within(Run{from, from + rapid.Int64Range(0, 200).Draw(t, "length")}),
		Budget: charter.Budget{EnergyJ: has.EnergyJ * rapid.Int64Range(0, 4).Draw(t, "energy") / 4, StorageMB: has.StorageMB / 3},
	}
	h.numbers[giver]++
	receiver := (giver + rapid.IntRange(1, nations-1).Draw(t, "receiver")) % nations
	d, err := book.draft(DeedID{giver, mandate, h.numbers[giver]}, receiver, h.slot, gift, charter.Budget{}, rapid.Bool().Draw(t, "loan"), charter.Budget{})
	if err == nil {
		_, err = book.Add(d)
	}
	if err != nil || d.Standing != Honoured {
		t.Fatalf("nation %d cannot give what it holds: %v", giver, err)
	}
	h.records = append(h.records, d.Signed)
}

func TestHonestBooksAgreeWhateverTheOrder(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		inOrder, shuffled := h.newBook(), h.newBook()
		for _, record := range h.records {
			if err := show(inOrder, record); err != nil {
				t.Fatalf("in order: %v", err)
			}
		}
		for _, record := range rapid.Permutation(slices.Concat(h.records, h.records)).Draw(t, "twice each") {
			if err := show(shuffled, record); err != nil && !errors.Is(err, ErrNotYet) {
				t.Fatalf("shuffled: %v", err)
			}
			if err := conserved(shuffled, h.slot); err != nil {
				t.Fatal(err)
			}
		}
		if want, got := holdings(inOrder, h.slot), holdings(shuffled, h.slot); got != want {
			t.Fatalf("in order:\n%s\nshuffled:\n%s", want, got)
		}
	})
}

// Each nation grants orders by its own book, however far behind that is.
func TestNoTwoNationsBelieveInTheSameQuota(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		var all Runs
		var sum charter.Budget
		for nation, book := range h.books {
			held := book.Held(h.slot.Satellite, h.slot.Hour, nation)
			if twice := all.Intersect(held); len(twice) > 0 {
				t.Fatalf("nation %d is not alone in holding %v", nation, twice)
			}
			for _, run := range held {
				all.Add(run)
			}
			sum = Plus(sum, NotNegative(book.Balance(h.slot.Satellite, h.slot.Hour, nation)))
		}
		if budget := h.Satellites[h.slot.Satellite].Budget; !Covers(budget, sum) {
			t.Fatalf("the nations believe in %v, of %v", sum, budget)
		}
	})
}

func TestNoRulingMovesQuota(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		for nation, book := range h.books {
			for _, record := range h.records {
				_, rules := record.(*msg.Certificate)
				had := holdings(book, h.slot)
				if err := show(book, record); err != nil {
					t.Fatal(err)
				}
				if has := holdings(book, h.slot); rules && has != had || !Covers(book.Balance(0, h.slot.Hour, nation), charter.Budget{}) {
					t.Fatalf("the book of nation %d had\n%s\nand has\n%s", nation, had, has)
				}
			}
		}
	})
}

// A satellite is sent only a proof, and must come to the same view of the claim.
func TestAProofIsEnoughByItself(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		nation := rapid.IntRange(0, nations-1).Draw(t, "claimant")
		ground, satellite := h.books[nation], h.newBook()
		held := Bundle{ground.Held(h.slot.Satellite, h.slot.Hour, nation), NotNegative(ground.Balance(h.slot.Satellite, h.slot.Hour, nation))}
		for _, ruling := range ground.mandates.Rulings(h.slot.Satellite) {
			if err := show(satellite, ruling.Certificate); err != nil {
				t.Fatal(err)
			}
		}
		for _, d := range ground.Proof(nation, h.slot, held.Time, ground.Backing(nation, h.slot, held.Budget), nil) {
			if err := show(satellite, d.Signed); err != nil {
				t.Fatalf("deed %s of the proof: %v", d.ID, err)
			}
		}
		for _, run := range held.Time {
			if err := satellite.Check(h.slot.Satellite, nation, run.Start, run.Len(), ground.Epochs(h.slot.Satellite, run)); err != nil {
				t.Fatalf("%v: %v", run, err)
			}
		}
		if shown := NotNegative(satellite.Balance(h.slot.Satellite, h.slot.Hour, nation)); !Covers(shown, held.Budget) {
			t.Fatalf("the proof shows %v of %v", shown, held.Budget)
		}
	})
}

// drawLie makes a well-formed deed with no regard for what its giver holds. The
// ranges are narrow, so that lies often fit or collide with true deeds.
func drawLie(t *rapid.T, a accord) *msg.Signed {
	id := func(giver int) *msg.DeedID {
		return DeedID{giver, rapid.Uint32Range(1, 2).Draw(t, "mandate"), rapid.Uint64Range(1, 4).Draw(t, "number")}.record()
	}
	giver := rapid.IntRange(0, nations-1).Draw(t, "giver")
	share := a.Share(a.slot.Satellite, giver)
	d := &msg.Deed{
		Id: id(giver), Receiver: int32((giver + rapid.IntRange(1, nations-1).Draw(t, "receiver")) % nations), Hour: a.slot.Hour,
		EnergyJ: share.EnergyJ * rapid.Int64Range(0, 4).Draw(t, "energy") / 2, StorageMb: share.StorageMB * rapid.Int64Range(0, 2).Draw(t, "storage") / 2,
	}
	if rapid.Bool().Draw(t, "timed") {
		d.Time = []*msg.Seconds{{
			OffsetS: rapid.Uint32Range(0, 200).Draw(t, "offset"), LengthS: rapid.Uint32Range(1, 30).Draw(t, "length"),
			Epoch: rapid.Uint32Range(1, 2).Draw(t, "epoch"),
		}}
	}
	if after := id(giver); after.Number < d.Id.Number {
		d.After = after
	}
	for range rapid.IntRange(0, 2).Draw(t, "funds") {
		d.FundedBy = append(d.FundedBy, id(rapid.IntRange(0, nations-1).Draw(t, "funder")))
	}
	return &msg.Signed{Body: msg.Encode(d)}
}

func TestLiesNeverMakeQuota(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		records := slices.Clone(h.records)
		for range rapid.IntRange(1, 40).Draw(t, "lies") {
			records = append(records, drawLie(t, h.accord))
		}
		book := h.newBook()
		for _, record := range rapid.Permutation(records).Draw(t, "order") {
			_ = show(book, record) // refusing is as good as coping
			if err := conserved(book, h.slot); err != nil {
				t.Fatal(err)
			}
			if sum, budget := spendable(book, h.slot), h.Satellites[h.slot.Satellite].Budget; !Covers(budget, sum) {
				t.Fatalf("the nations could spend %v, of %v", sum, budget)
			}
		}
	})
}

// FuzzDeed signs whatever it is given, so that it gets past the signature.
func FuzzDeed(f *testing.F) {
	a := small()
	first := &msg.Deed{Id: DeedID{0, 1, 1}.record(), Receiver: 1, Hour: a.slot.Hour, EnergyJ: 5}
	held := a.newBook().Held(0, a.slot.Hour, 0)[0]
	f.Add(msg.Encode(first), msg.Encode(&msg.Deed{
		Id: DeedID{0, 1, 2}.record(), Receiver: 2, Hour: a.slot.Hour, After: first.Id,
		Time: []*msg.Seconds{{OffsetS: uint32(held.Start % HourS), LengthS: 1, Epoch: 1}},
	}))
	f.Fuzz(func(t *testing.T, one, two []byte) {
		book := a.newBook()
		for _, body := range [][]byte{one, two} {
			d, err := book.Parse(&msg.Signed{Body: body})
			if err == nil {
				d, err = book.Open(a.sign(d))
			}
			if err != nil {
				continue
			}
			_, _ = book.Add(d)
			if err := conserved(book, Slot{d.Satellite, d.Hour}); err != nil {
				t.Fatal(err)
			}
		}
	})
}
