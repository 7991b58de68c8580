package launch

import "testing"

func TestRelaysAreStartedOnlyWhereFilesWouldRunShort(t *testing.T) {
	for _, c := range []struct {
		nations, stations, replicasHere int
		mostFiles                       uint64
		want                            int
	}{
		{7, 60, 21, 20_000, 0},
		{12, 60, 36, 20_000, 0},
		{36, 500, 108, 20_000, 11},
		{36, 500, 4, 20_000, 0}, // one of 27 machines
		{36, 500, 108, 1<<64 - 1, 0},
		{36, 500, 108, 0, 0}, // the limit is not known
	} {
		if got := relaysNeeded(c.nations, 3, c.stations, c.replicasHere, c.mostFiles); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
