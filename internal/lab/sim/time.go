package sim

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/world/msg"
)

// A replica has only its clocks here. They date the nation's batches by the real rule.
type replica struct {
	keeper  *timekeeping.Keeper // nil while it is down
	started time.Duration
	skewS   int64 // on top of its nation's
}

func (n *nation) startReplica(r *replica) {
	r.keeper, r.started = timekeeping.New(len(n.replicas), len(n.ledger.Charter().Nations)), n.now
}

func (n *nation) startClocks() {
	for i := range n.replicas {
		n.startReplica(&n.replicas[i])
	}
	n.compareClocks()
}

func (n *nation) moment(r *replica) timekeeping.Moment {
	return timekeeping.Moment{
		UptimeMs: (n.now - r.started).Milliseconds(), ClockMs: (n.clock() + r.skewS) * 1000, SteadyMs: n.mission() * 1000,
		Speed: n.record.Run.Speed, LedgerS: cmp.Or(n.ledger.Now(), n.mission()), Era: n.ledger.Era(),
	}
}

// compareClocks has each replica read its siblings' clocks and its partners' times.
func (n *nation) compareClocks() {
	told := make([]int64, min(len(n.nations), len(n.ledger.Charter().Nations)))
	for i, partner := range n.nations[:len(told)] {
		if partner != n && !partner.down && n.connected(n.index, i) {
			told[i] = partner.tellTime().Now
		}
	}
	for i := range n.replicas {
		r := &n.replicas[i]
		if r.keeper == nil {
			continue
		}
		m := n.moment(r)
		for j := range n.replicas {
			if sibling := &n.replicas[j]; j != i && sibling.keeper != nil {
				r.keeper.HearSibling(m, j, sibling.keeper.Read(n.moment(sibling)))
			}
		}
		for partner, now := range told {
			r.keeper.HearPartner(m, partner, now)
		}
		r.keeper.Tell(m)
	}
}

// tellTime asks the replicas that are up in turn, since any of them may propose.
func (n *nation) tellTime() timekeeping.Time {
	for {
		n.turn++
		if r := &n.replicas[n.turn%len(n.replicas)]; r.keeper != nil {
			return r.keeper.Tell(n.moment(r))
		}
	}
}

// administer does as the runbook says, if the machines' clocks are mended and the nation still
// goes by another time.
func (n *nation) administer() {
	told := n.tellTime()
	wrong := n.skewS != 0 || slices.ContainsFunc(n.replicas[:], func(r replica) bool { return r.skewS != 0 })
	if wrong || !told.Disputed || told.Now == 0 || told.Clocks == 0 || n.atNextWork != nil {
		return
	}
	n.Tally["times set by an administrator"]++
	n.tell("nation %d has its time set from t=%d", n.index, told.Now-n.record.Run.Began)
	set := &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: told.Clocks, Era: told.Era, Why: "the clocks are mended"}}}
	outcome := n.apply(msg.Encode(&ledger.Batch{Now: told.Now, Era: told.Era, Commands: []*ledger.Command{set}}))
	must(outcome.Results[0].Err)
	for _, o := range outcome.Changed {
		if o.Cancelling || o.State == msg.State_CANCELLED { // the auditor must know that the nation asked for it
			n.record.Exchanges = append(n.record.Exchanges, record.Exchange{
				Verb: record.Cancel, Nation: n.index, ID: o.Request.Id, Due: n.now, Ready: n.now, Sent: n.now, Answered: n.now,
			})
		}
	}
	n.stop(beat) // its leader starts afresh
}
