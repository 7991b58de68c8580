package audit

import (
	"testing"
	"time"
)

func TestABurstIsOneNationsBusiestSpanThoughAnotherSendsMoreInAll(t *testing.T) {
	var fates []Fate
	for second := range time.Duration(100) {
		due := second * time.Second
		fates = append(fates, Fate{Nation: 0, Due: due}, Fate{Nation: 0, Due: due})
		for i := 0; i < 10 && 40 <= second && second < 45; i++ {
			fates = append(fates, Fate{Nation: 1, Due: due})
		}
	}
	if most, nation, from := busiest(fates); most != 50 || nation != 1 || from != 40*time.Second {
		t.Errorf("found %d orders at nation %d from %v", most, nation, from)
	}
}
