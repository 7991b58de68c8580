package sim

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// checkDelivered wants a reason for a grant that never got to run. No promise
// forbids expiring every order, so without this a stuck uplink would pass. One
// quiet contact must be enough, even to end safe mode.
func (n *nation) checkDelivered(o *ledger.Order) {
	sealed := slices.IndexFunc(o.History, func(e *ledger.Event) bool { return e.State == msg.State_SEALED })
	if sealed < 0 || o.Reason != msg.Reason_MISSED && o.Reason != msg.Reason_NO_RECORD || n.charter.UplinkBitS < ampleBitS ||
		n.satellites[o.Satellite].votedAgainst[n.index] { // open votes may rightly keep it in safe mode
		return
	}
	if n.endedOnBoardForItsMandate(o) {
		return // it must not run, and the auditor judges whether a restart explains its no_record
	}
	const margin = 4 * time.Second
	run, satellite := &n.record.Run, int(o.Satellite)
	ended := run.Wall(o.History[len(o.History)-1].At)
	for _, c := range n.record.Contacts {
		from, to := run.Wall(c.Start-n.charter.CutoffS)-margin, run.Wall(c.End)
		if c.Satellite != satellite || c.End > o.Start || n.offCourse(c) || from < run.Wall(o.History[sealed].At) ||
			slices.Contains(n.satellites[satellite].decoyed, c.Start) { // its station lied
			continue
		}
		disturbs := func(f record.Fault) bool {
			switch {
			case f.Do == record.Skew && slices.Contains(f.Satellites, satellite):
				// A leap ends what is on board, however far off its window.
				return f.From <= max(ended, to)+margin && (f.To >= from || n.endedDuring(f, o))
			case n.marked && len(n.nations) == 2 && f.Do == record.Rollback && len(f.Nations) > 0 && n.inSafeMode(satellite, to):
				return f.From <= to // the restored nation is down for good, and the other alone is no majority to end safe mode
			case f.To < from:
				return false
			case slices.Contains(f.Satellites, satellite), f.Do == record.Skew && slices.Contains(f.Nations, n.index):
				return f.From <= max(ended, to) || f.Do == record.Skew
			}
			return f.From <= to && (len(f.Nations) > 0 || slices.Contains(f.Stations, c.Station))
		}
		if !slices.ContainsFunc(n.record.Faults, disturbs) {
			n.fail("grants_run", "order %d of nation %d expired as %s, though nothing disturbed its contact over station %d at t=%d",
				o.Serial, n.index, o.Reason.Word(), c.Station, c.Start-run.Began)
			return
		}
	}
}

// endedOnBoardForItsMandate reports whether an order's satellite dropped it because its mandate had ended, and the receipt was then doubted.
func (n *nation) endedOnBoardForItsMandate(o *ledger.Order) bool {
	return o.Reason == msg.Reason_NO_RECORD && slices.ContainsFunc(n.record.SatelliteLog, func(e onboard.Entry) bool {
		if e.Reason != msg.Reason_REVOKED.Word() && e.Reason != msg.Reason_SUPERSEDED.Word() || e.Command == nil ||
			e.Nation != n.index || e.Satellite != int(o.Satellite) || e.Command.Order != o.Serial || e.Command.Start != o.Start {
			return false
		}
		// The auditor judges only the reason that a client is told, so the satellite's word needs a vote behind it here.
		return slices.ContainsFunc(n.record.Votes, func(v record.Vote) bool {
			return v.Nation == n.index && (v.Revokes || v.Mandate > o.Mandate)
		})
	})
}

// inSafeMode reports whether a satellite's boot of some moment had yet to resume the nation's orders.
func (n *nation) inSafeMode(satellite int, at time.Duration) (safe bool) {
	for _, e := range n.record.SatelliteLog {
		if e.Satellite == satellite && n.record.Run.Logged(e.WallMs, e.At) <= at {
			safe = e.Event == onboard.Booted || safe && (e.Event != onboard.OwnerResumed || e.Nation != n.index)
		}
	}
	return safe
}

// endedDuring reports whether its satellite gave up on an order while a fault lasted.
func (n *nation) endedDuring(f record.Fault, o *ledger.Order) bool {
	return slices.ContainsFunc(n.record.SatelliteLog, func(e onboard.Entry) bool {
		at := n.record.Run.Logged(e.WallMs, e.At)
		return (e.Event == onboard.Expired || e.Event == onboard.Refused) && e.Nation == n.index && e.Command.Order == o.Serial &&
			f.From-time.Millisecond <= at && at <= f.To
	})
}
