package drill

import (
	"context"
	"slices"

	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
)

// verifyKeepers has each nation rebuild its ledger from a keeper, and compare that with the real one. A halted nation sends its keepers nothing.
func (d *drill) verifyKeepers(ctx context.Context) {
	ctx, cancel := host.WithTimeout(ctx, readLimit)
	defer cancel()
	var unread []int
	d.note(func(r *record.Record) { unread = r.Run.UnreadNations })
	desks := slices.DeleteFunc(slices.Clone(d.desks), func(k *desk) bool { return k.halted.Load() || slices.Contains(unread, k.nation) })
	d.say("rebuilding each ledger from its keepers")
	d.each(desks, "ledger from its keepers", func(k *desk) error {
		if status, err := k.client.Status(ctx); err != nil || len(status.Keepers.Stations) == 0 {
			return err
		}
		_, err := k.client.VerifyKeepers(ctx)
		return err
	})
}
