package escrow

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAGiverIsOverfullBeforeItsDeedsTakeMuchMoreThanItsBudget(t *testing.T) {
	a := small()
	var scraps []*msg.Seconds
	for offsetS := uint32(0); offsetS < HourS; offsetS += 2 {
		scraps = append(scraps, &msg.Seconds{OffsetS: offsetS, LengthS: 1, Epoch: 1})
	}
	unknown := []*msg.DeedID{{Giver: 1, Mandate: FirstMandate, Number: 1}}
	for name, record := range map[string]*msg.Deed{
		"that wait for many":   {FundedBy: slices.Repeat([]*msg.DeedID{{}}, MaxDeeds*nations)},
		"that wait, of scraps": {FundedBy: unknown, Time: scraps},
		"that wait, and tiny":  {FundedBy: unknown},
		"that are applied":     {},
	} {
		b, before := a.newBook(), liveBytes()
		for number := uint64(1); !b.Overfull(2); number++ {
			const perSlot = 12
			record.Id, record.After = &msg.DeedID{Giver: 2, Mandate: FirstMandate, Number: number}, nil
			if record.Hour = int64(number / perSlot); number%perSlot > 0 && number > 1 {
				record.After = &msg.DeedID{Giver: 2, Mandate: FirstMandate, Number: number - 1}
			}
			if err := show(b, &msg.Signed{Body: msg.Encode(record)}); err != nil && !errors.Is(err, ErrNotYet) || number > 100_000 {
				t.Fatalf("deed %d of those %s: %v", number, name, err)
			}
		}
		if grown := liveBytes() - before; grown > b.WeightBudget()*5/4 {
			t.Errorf("deeds %s take %d bytes, of a budget of %d", name, grown, b.WeightBudget())
		}
		if b.Forget(lastHour); b.weights[flow{2, Nobody}] != 0 || b.Overfull(1) {
			t.Errorf("deeds %s still weigh %v after their hours", name, b.weights)
		}
	}
}

func TestBorrowersCannotMakeAnHonestGiverOverfullNorTakeAllItsBudget(t *testing.T) {
	a := small()
	b, id, slot := a.newBook(), DeedID{Mandate: FirstMandate}, a.slot
	lendAll := func(receiver int) (deeds int) {
		for ; !b.Overfull(0); deeds++ {
			id.Number++
			slot.Hour += int64(id.Number % 8 / 7)
			d, err := b.DraftLoan(id, receiver, slot, Bundle{Budget: charter.Budget{EnergyJ: 1}}, charter.Budget{})
			if errors.Is(err, ErrTooManyDeeds) {
				return deeds
			}
			if err == nil {
				_, err = b.Add(d)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		t.Fatal("the giver has drafted deeds until it is overfull")
		return 0
	}
	if first, second := lendAll(1), lendAll(2); first < 25_000 || second < first/3 {
		t.Errorf("the first borrower got %d deeds, and the second then %d", first, second)
	}
}

// Its keeper has saved it, and reads it again at each start and each ruling.
func TestADeedThatIsRefusedAfterWaitingStillWeighsUntilItsHourIsOver(t *testing.T) {
	a := small()
	b, credit := a.newBook(), &msg.DeedID{Giver: 1, Mandate: FirstMandate, Number: 1}
	_ = show(b, &msg.Signed{Body: msg.Encode(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: FirstMandate, Number: 1}, FundedBy: []*msg.DeedID{credit}})})
	waiting := b.weights[flow{2, Nobody}]
	_ = show(b, &msg.Signed{Body: msg.Encode(&msg.Deed{Id: credit})}) // to another nation
	if len(b.Deeds(0, 0)) != 1 || waiting == 0 || b.weights[flow{2, Nobody}] != waiting || b.weights[flow{1, Nobody}] == 0 {
		t.Errorf("the book has %d deeds, and the weights are %v", len(b.Deeds(0, 0)), b.weights)
	}
	if b.Forget(1); b.weights[flow{2, Nobody}] != 0 || b.weights[flow{1, Nobody}] != 0 {
		t.Errorf("after their hour the weights are %v", b.weights)
	}
}
