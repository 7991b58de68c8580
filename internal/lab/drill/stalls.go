package drill

import (
	"context"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/clock"
)

// watchHost records each quarter of a second of which the host of this virtual machine withheld a fifth or more.
func (d *drill) watchHost(ctx context.Context) {
	before := host.Read()
	for clock.Pause(ctx, 250*time.Millisecond) {
		now := host.Read()
		if 5*now.WithheldSince(before) >= now.At.Sub(before.At) {
			d.note(func(r *record.Record) { r.Run.AddStall(before.At.Sub(d.began), now.At.Sub(d.began)) })
		}
		before = now
	}
}

// onlyStalled reports whether a nation whose pulses stopped during a stall does take orders.
func (d *drill) onlyStalled(ctx context.Context, k *desk) (stalled bool) {
	d.note(func(r *record.Record) { stalled = r.Run.Stalled(time.Duration(k.working.Load()), d.now()) > 0 })
	if !stalled {
		return false
	}
	ctx, cancel := host.WithTimeout(ctx, 4*recovery)
	defer cancel()
	var status client.Status
	return poll(ctx, time.Second, func() bool {
		status, _ = k.client.Status(ctx) // without an answer it is not ready
		return status.Ready
	}) && status.Halted == ""
}
