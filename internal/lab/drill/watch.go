package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// glance is how long a watcher waits for one answer.
const glance = 2 * time.Second

// watch starts all that looks on while the workload plays. The larger the
// Accord, the less often each watcher looks, so that together they stay a small load.
func (d *drill) watch(ctx context.Context, watchers *sync.WaitGroup) {
	nations := time.Duration(len(d.desks))
	every := func(period time.Duration, look func()) {
		watchers.Go(func() {
			for wait := rand.N(min(period, time.Second)); clock.Pause(ctx, wait); wait = period {
				look()
			}
		})
	}
	revokes := slices.ContainsFunc(d.workload.Events, func(e workload.Event) bool { return e.Fault != nil && e.Fault.Do == workload.Revoke })
	for _, k := range d.desks {
		for replica := range k.replicas {
			every(max(100*time.Millisecond, nations*10*time.Millisecond), func() { d.takePulse(ctx, k, replica) })
		}
		for _, owner := range d.desks {
			var followed uint64
			if owner != k {
				every(max(time.Second/2, nations*nations*20*time.Millisecond), func() {
					if serial := owner.newestSeen.Load(); serial != followed {
						followed = serial
						d.follow(ctx, k, owner.nation, serial)
					}
				})
			}
		}
		if revokes || d.run.Shared {
			seen := map[string]bool{}
			every(250*time.Millisecond, func() { d.noteCertificates(ctx, k, seen) })
		}
	}
	every(5*time.Second, func() {
		t := &d.tally
		d.say("t=%v: %d sent, %d granted, %d refused, %d waiting", time.Duration(d.run.Mission(d.now())-d.run.Began)*time.Second,
			t.sent.Load(), t.granted.Load(), t.refused.Load(), t.waiting.Load())
	})
}

func (d *drill) takePulse(ctx context.Context, k *desk, replica int) {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	sent := d.now()
	status, err := k.replicas[replica].Status(ctx)
	if err != nil {
		return
	}
	p := record.Pulse{
		Nation: k.nation, Replica: replica, Sent: sent, Answered: d.now(),
		Ready: status.Ready, Leader: status.Raft.Leader == replica,
		Claims: make([]uint64, len(d.desks)), LastDeed: status.Feeds.Deeds, Asks: status.AsksSent,
	}
	for _, partner := range status.Partners {
		if partner.Nation >= 0 && partner.Nation < len(p.Claims) {
			p.Claims[partner.Nation] = partner.Feeds.Claims
		}
	}
	p.Claims[k.nation] = status.Feeds.Claims
	k.pulses[replica].Store(&p)
	if status.Ready {
		k.halted.Store(status.Halted != "")
	}
	if status.Ready && status.Halted == "" {
		k.working.Store(int64(p.Answered))
	}
	d.note(func(r *record.Record) { r.Pulses = append(r.Pulses, p) })
}

// follow looks for an order at one replica of a partner until it is there.
func (d *drill) follow(ctx context.Context, observer *desk, owner int, serial uint64) {
	replica := rand.IntN(len(observer.replicas))
	for {
		s := record.Sighting{Observer: observer.nation, Replica: replica, Owner: owner, Serial: serial, Sent: d.now()}
		looking, cancel := context.WithTimeout(ctx, glance)
		claim, err := observer.replicas[replica].Claim(looking, owner, serial)
		cancel()
		if s.Answered = d.now(); ctx.Err() != nil {
			return
		}
		if err == nil {
			s.Shown = new(recordedClaim(claim))
		}
		d.note(func(r *record.Record) { r.Sightings = append(r.Sightings, s) })
		if err == nil || !clock.Pause(ctx, time.Second/2) {
			return
		}
	}
}

func recordedClaim(c client.Claim) record.Claim {
	return record.Claim{Serial: c.Serial, State: record.State(c.State), Reason: c.Reason, Ran: string(c.Ran), Grant: record.Grant{
		Satellite: c.Satellite, Start: c.Start.Unix(), DurationS: c.DurationS, EnergyJ: c.EnergyJ, StorageMB: c.StorageMB,
	}}
}

// noteCertificates records each carried motion that is news at a nation.
func (d *drill) noteCertificates(ctx context.Context, k *desk, seen map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	motions, _ := k.client.Motions(ctx) // a nation that is down has none to show
	for _, m := range motions {
		if !m.Carried || seen[m.ID] || m.Kind == client.Renew {
			continue
		}
		seen[m.ID] = true
		c := record.Certificate{
			Motion: record.Motion{Revokes: m.Kind == client.Revoke, Nation: m.Nation, Mandate: m.Mandate, Satellites: m.Satellites, Continues: m.Continues, NewLife: m.NewLife != ""},
			Holder: k.nation, Seen: d.now(), Voters: m.Voters, Follows: m.Follows, Signers: m.Signers,
		}
		d.note(func(r *record.Record) { r.Certificates = append(r.Certificates, c) })
	}
}
