package drill

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestOnlyStolenTimeIsAStall(t *testing.T) {
	for name, c := range map[string]struct {
		second procfs.CPUStat
		want   bool
	}{
		"every core is busy":      {procfs.CPUStat{User: 20, System: 12}, false},
		"the disk is slow":        {procfs.CPUStat{User: 1, Iowait: 30}, false},
		"a quarter is stolen":     {procfs.CPUStat{Nice: 9, Steal: 3}, false},
		"half a core is stolen":   {procfs.CPUStat{User: 0.1, Steal: 0.5}, false},
		"a third of all is taken": {procfs.CPUStat{User: 8, Steal: 4}, true},
	} {
		if got := stalled(procfs.CPUStat{}, c.second, time.Second); got != c.want {
			t.Errorf("%s: a stall: %v", name, got)
		}
	}
}
