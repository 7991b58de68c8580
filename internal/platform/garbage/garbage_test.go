package garbage

import "testing"

func TestGarbageFollowsTheLoadWithinBounds(t *testing.T) {
	for _, c := range []struct {
		liveMiB, garbageMiB uint64
		want                int
	}{
		{0, 0, 50}, {20, 1, 50}, {20, 60, 300}, {20, 5000, 960},
		{240, 5000, 80}, {400, 0, 48}, {512, 5000, 50}, {4096, 5000, 93},
	} {
		if got := percentFor(c.liveMiB<<20, c.garbageMiB<<20); got != c.want {
			t.Errorf("%+v: GOGC is %d", c, got)
		}
	}
}
