package charter

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"
)

// The deal is worked out by the program, so no signature covers it. Two programs
// that deal one charter differently would both grant the same second.
func TestTheDealChangesOnlyWithTheVersion(t *testing.T) {
	digests := map[int]string{1: "effcd9d6df62d60a"}

	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	digest := sha256.New()
	for _, size := range []Size{{Nations: 3}, {Nations: 7}, {Nations: 10}, {Nations: 32}, {Nations: 4, Shares: []int64{1, 2, 5, 200}}} {
		size.Start, size.Satellites, size.Stations, size.SmallShares = start, 6, size.Nations, Spread
		c := draft(t, size)
		for satellite := range c.Satellites {
			fmt.Fprintln(digest, c.Share(satellite, 0))
			for block := range c.Deal(satellite, start.Unix(), start.Unix()+7200) {
				fmt.Fprintln(digest, block)
			}
		}
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != digests[Version] {
		t.Errorf("the deal's digest is %s, but that of version %d is %q: a new deal needs a new Version", got, Version, digests[Version])
	}
}
