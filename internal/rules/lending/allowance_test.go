package lending_test

import (
	"math"
	"testing"

	"accord.example/boreal/internal/rules/lending"
)

// clamour has some nations ask nation 0 ahead whenever they may, for ten minutes, and
// returns how often each did. A deaf one takes no notice of what it is told.
func clamour(t *testing.T, borrowers []int, deaf int) map[int]int {
	a := newAccord(t)
	allowances := make([]*lending.Allowance, len(a.nations))
	for i := range allowances {
		allowances[i] = lending.NewAllowance(a.charter)
	}
	asks := map[int]int{}
	for nowMs := int64(0); nowMs < 600_000; nowMs += 100 {
		for _, i := range borrowers {
			if view, _ := allowances[i].Ahead(nowMs, a.nations[i].View); view.Reachable(0) || i == deaf {
				asks[i]++
				allowances[i].Sent(nowMs, 0)
				allowances[i].Told(nowMs, 0, int32(math.Floor(allowances[0].Heard(nowMs, i))))
			}
		}
	}
	return asks
}

func TestALenderHearsNoMoreFromSixHungryNationsThanFromOne(t *testing.T) {
	alone, total := clamour(t, []int{1}, -1)[1], 0
	for nation, asks := range clamour(t, []int{1, 2, 3, 4, 5, 6}, -1) {
		if total += asks; asks < alone/8 {
			t.Errorf("nation %d got to ask %d times, of %d", nation, asks, alone)
		}
	}
	if alone < 600 || total > alone*11/10 {
		t.Errorf("one nation asked %d times, and six asked %d", alone, total)
	}
}

func TestANationThatIgnoresTheAllowanceLeavesOthersTheirPart(t *testing.T) {
	if asks := clamour(t, []int{1, 2}, 1)[2]; asks < 90 {
		t.Errorf("the honest nation got to ask %d times", asks)
	}
}
