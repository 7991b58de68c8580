package drill

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/clock"
)

// watchHost records when the host of this virtual machine held it up. Only the kernel's count of
// stolen time says so, since an Accord that is slow by itself must not pass for a stalled one.
func (d *drill) watchHost(ctx context.Context) {
	const every = 250 * time.Millisecond
	proc, err := procfs.NewDefaultFS()
	if err != nil || d.processorS == nil {
		return
	}
	var before procfs.CPUStat
	var from time.Duration
	clock.Every(ctx, every, func() {
		stat, err := proc.Stat()
		if err != nil {
			return
		}
		to := d.now()
		if before != (procfs.CPUStat{}) && stalled(before, stat.CPUTotal, to-from) {
			d.note(func(r *record.Record) { r.Run.AddStall(from, to) })
		}
		before, from = stat.CPUTotal, to
	})
}

// stalled reports whether the host withheld a whole core or more, and a third of all the time that was asked for.
func stalled(before, after procfs.CPUStat, length time.Duration) bool {
	worked := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	stolenS := after.Steal - before.Steal
	return stolenS >= length.Seconds() && 2*stolenS >= worked(after)-worked(before)
}
