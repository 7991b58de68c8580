package sim

import (
	"bytes"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// restoreNation brings a whole nation back from a backup. It has then lost orders that it
// answered, and until it finds out it may give the same quota away again. So from then on it is
// checked only for halting, and the others for every promise that does not rest on its deeds.
//
// If aimed is set, the restore waits until it would lose an order that is on board, and the
// nation then uses that order's serial again. The satellite halts such a nation, so it is the
// runs without aimed that test halting on a partner's proof.
func (w *world) restoreNation(length time.Duration, aimed bool) {
	const outage = 2 * time.Second
	n := pick(w, w.habit.greedy, pick(w, w.nations...))
	backup, f := n.disk.Clone(), record.Fault{Do: record.Rollback, Nations: []int{n.index}, Replicas: []int{0}, DiskFrom: w.now}
	kept, granted, _ := n.twin.Counts()
	if w.grantedKept = granted; w.marked {
		must(ledger.MarkRestored(backup))
	}
	w.deedsKept = map[string]bool{}
	for _, signed := range n.archive().Deeds(ledger.DeedPlace{}) {
		w.deedsKept[string(signed.Body)] = len(signed.Countersignatures) > 0
	}
	var restore func()
	restore = func() {
		satellite, aboard := n.aboardSince(kept)
		if aimed && !aboard && w.now < w.closing-hour/3 {
			w.after(time.Second, restore)
			return
		}
		if n.down || n.atNextWork != nil {
			return
		}
		n.pulse() // the restored ledger may make the very same deed again, and nothing else would tell that this one had
		n.crash()
		n.compareWithTwin()
		saved, _, _ := n.twin.Counts()
		w.restored, n.formerClaims = n, n.claims()
		n.disk, n.twinDisk, n.mirrorDisk = backup, backup.Clone(), store.NewMemory()
		n.twin = n.load(n.twinDisk)
		w.note("nations restored from a backup", f, outage, n.start)
		// With no partner to halt it, it goes on to use the lost serials again.
		if left := w.closing - w.now; aimed && w.chance(0.6) && left > 0 {
			rest := slices.DeleteFunc(w.random.Perm(len(w.nations)), func(i int) bool { return i == n.index })
			w.sever([]int{n.index}, rest, min(left, hour))
		}
		if aimed && aboard {
			w.after(outage, func() { n.reuseSerials(saved-kept, satellite) })
		}
	}
	w.after(length-outage, restore)
}

// lost reports whether a deed is one that a restored nation published after its backup. Its log then ends or forks
// before the deed, so a partner that lacks it may get it from a third nation at any time, or never.
func (w *world) lost(d *escrow.Deed) bool {
	return !w.whole(d.ID.Giver) && !w.deedsKept[string(d.Signed.Body)]
}

// aboardSince finds a satellite that has an order of the nation's, later than a serial.
func (n *nation) aboardSince(serial uint64) (satellite int32, found bool) {
	for o := range n.archive().Orders(ledger.Listing{SkipEnded: true}) {
		if o.Serial > serial && o.State == msg.State_ON_BOARD {
			return o.Satellite, true
		}
	}
	return 0, false
}

// reuseSerials tries to have a lost order's receipt taken for a new order's. Before anyone can
// halt the nation, its desks use up the lost serials with orders that are easy to grant.
func (n *nation) reuseSerials(count uint64, satellite int32) {
	least := n.charter.Satellites[satellite].LeastRate
	for range count {
		n.pursue(&ledger.Request{
			Id: n.newID(), Satellite: satellite, DurationS: 1, EnergyJ: least.EnergyJ, StorageMb: least.StorageMB, Acknowledge: ledger.Request_IN_TURN,
			NotBefore: n.mission(), NotAfter: n.mission() + n.charter.HorizonS - escrow.HourS/2,
		}, nil)
	}
}

// showHeads does what a partner's cursor does: it shows the restored nation its
// own signature on the end of the partner's copy.
func (n *nation) showHeads() {
	owner := n.restored
	if owner == nil || owner == n || owner.twin.Halted() != "" {
		return
	}
	say := &ledger.Say{Nation: int32(n.index)}
	for _, f := range []feed{{owner.index, msg.Log_AUTHORITY}, {owner.index, msg.Log_CLAIMS}} {
		head := chain.Log(f).Head(n.copyOf(f))
		if head != nil {
			say.Heads = append(say.Heads, head)
		}
		n.send(n.index, owner.index, owner.whileUp(func() {
			if chain.Log(f).Lost(owner.disk, n.charter, head, owner.twin.Mandates().Voices().Of(owner.index)...) {
				owner.propose(&ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}, nil)
			}
		}), nil)
	}
	if owner.twin.Says().Awaits(n.index, 0) {
		n.send(n.index, owner.index, owner.whileUp(func() { owner.propose(&ledger.Command{Does: &ledger.Command_Say{Say: say}}, nil) }), nil)
	}
}

func (n *nation) claims() [][]byte {
	return chain.Log{Nation: n.index, Kind: msg.Log_CLAIMS}.Publish(n.disk, n.charter, n.key, 0, 0).Entries
}

// retraced is how many entries a restored nation's claims have in common with
// those that it had before. It may well expire the same orders in the same words.
func (n *nation) retraced() (same uint64) {
	if n.whole(n.index) {
		return 0
	}
	for i, entry := range n.claims() {
		if i == len(n.formerClaims) || !bytes.Equal(entry, n.formerClaims[i]) {
			break
		}
		same++
	}
	return same
}

// checkRanAsItself holds even a restored nation to calling an order executed only
// if it was, and not for the sake of a lost one that had its serial.
func (n *nation) checkRanAsItself(o *ledger.Order) {
	ran := func(entry onboard.Entry) bool {
		c := entry.Command
		return entry.Event == onboard.Executed && entry.Nation == n.index && entry.Satellite == int(o.Satellite) &&
			c.Order == o.Serial && c.Start == o.Start && c.DurationS == o.Request.DurationS && c.EnergyJ == o.Request.EnergyJ
	}
	if o.State == msg.State_EXECUTED && !slices.ContainsFunc(n.record.SatelliteLog, ran) {
		n.fail("endings_are_true", "restored nation %d calls order %d executed, but it never ran", n.index, o.Serial)
	}
}

// checkKnowsItIsOld holds a nation whose restore was marked to granting nothing, and to saying of no
// order that it did not run if it did.
func (n *nation) checkKnowsItIsOld(o *ledger.Order) {
	if _, granted, _ := n.ledger.Counts(); granted != n.grantedKept {
		n.fail("lost_ledger_halts", "restored nation %d has made %d grants, and its backup %d", n.index, granted, n.grantedKept)
	}
	ran := func(entry onboard.Entry) bool {
		return entry.Event == onboard.Executed && entry.Nation == n.index && entry.Command.Order == o.Serial
	}
	if o.State.Ended() && o.State != msg.State_EXECUTED && !o.Reason.MayHaveRun() && slices.ContainsFunc(n.record.SatelliteLog, ran) {
		n.fail("endings_are_true", "restored nation %d calls order %d %s %s, but it ran", n.index, o.Serial, o.State.Word(), o.Reason.Word())
	}
}

// whole reports whether none of some nations has been restored.
func (w *world) whole(nations ...int) bool {
	return w.restored == nil || !slices.Contains(nations, w.restored.index)
}
