package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/escrow"
)

// A revocation is how the drill's votes on one nation stand. Revocations that
// overlap nest: the first revokes, and the last reinstates.
type revocation struct {
	mu      sync.Mutex
	depth   int
	mandate uint32
	voted   []int // for revoking that mandate; votes can't be taken back
}

func (d *drill) revoke(ctx context.Context, at float64, f *workload.Fault) (undo func() error) {
	nation := *f.Nation
	r := &d.revoking[nation]
	r.mu.Lock()
	defer r.mu.Unlock()
	r.depth++
	voters := slices.DeleteFunc(d.reachablePartners(nation, at), func(voter int) bool { return slices.Contains(r.voted, voter) })
	if len(voters) > 0 && len(r.voted) < d.charter.Majority() {
		r.mandate = max(r.mandate, escrow.FirstMandate, d.mandateOf(ctx, voters[0], nation))
		voted, err := d.vote(ctx, voters, client.Proposal{Kind: client.Revoke, Nation: nation, Mandate: new(r.mandate), Reason: "drill"})
		if r.voted = append(r.voted, voted...); len(r.voted) < d.charter.Majority() && err != nil {
			d.mishap("too few could vote to revoke nation %d: %v", nation, err)
		}
	}
	return func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.depth--; r.depth > 0 || len(r.voted) < d.charter.Majority() {
			return nil
		}
		revokers := r.voted
		r.mandate, r.voted = r.mandate+1, nil
		return d.reinstate(ctx, nation, r.mandate, revokers, at+f.For)
	}
}

// reinstate has one partner word the motion, and the others repeat it. If a cut
// leaves too few on one side, or has kept the revocation from them, those who voted for that
// vote again, and it carries when the cut heals.
func (d *drill) reinstate(ctx context.Context, nation int, mandate uint32, revokers []int, at float64) error {
	voters := d.reachablePartners(nation, at)
	if len(voters) < d.charter.Majority() || !d.knowsRevoked(ctx, voters[0], nation, mandate-1) {
		voters = revokers
	}
	proposal := client.Proposal{Kind: client.Grant, Nation: nation, Mandate: &mandate, Reinstates: true, Reason: "drill"}
	var failures error
	for i, first := range voters {
		if _, err := d.propose(ctx, first, proposal); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		voted, err := d.vote(ctx, voters[i+1:], proposal)
		if 1+len(voted) >= d.charter.Majority() {
			return nil
		}
		failures = errors.Join(failures, err)
		break
	}
	if len(d.reachablePartners(nation, at)) < d.charter.Majority() {
		return nil // the workload has left too few to vote
	}
	return failures
}

func (d *drill) knowsRevoked(ctx context.Context, voter, nation int, mandate uint32) bool {
	ctx, cancel := host.WithTimeout(ctx, glance)
	defer cancel()
	mandates, _ := d.desks[voter].client.Mandates(ctx)
	return slices.ContainsFunc(mandates, func(m client.Mandate) bool { return m.Nation == nation && m.Mandate == mandate && m.Revoked })
}

// vote returns those who did.
func (d *drill) vote(ctx context.Context, voters []int, proposal client.Proposal) (voted []int, err error) {
	failures := make([]error, len(voters))
	var votes sync.WaitGroup
	for i, voter := range voters {
		votes.Go(func() { _, failures[i] = d.propose(ctx, voter, proposal) })
	}
	votes.Wait()
	for i, voter := range voters {
		if failures[i] == nil {
			voted = append(voted, voter)
		}
	}
	return voted, errors.Join(failures...)
}

// propose may repeat itself, since the same proposal is the same vote.
func (d *drill) propose(ctx context.Context, voter int, p client.Proposal) (motion client.Motion, err error) {
	vote := record.Vote{Motion: record.Motion{Revokes: p.Kind == client.Revoke, Nation: p.Nation, Mandate: *p.Mandate}, Voter: voter, Sent: d.now()}
	d.note(func(r *record.Record) { r.Votes = append(r.Votes, vote) })
	await(ctx, recovery, 100*time.Millisecond, func() bool {
		try, cancel := host.WithTimeout(ctx, glance)
		defer cancel()
		if motion, err = d.desks[voter].client.Propose(try, p); client.CodeOf(err) == client.CodeConflict {
			motion, err = d.carried(try, voter, p, err)
		}
		return err == nil
	})
	if err != nil {
		return motion, fmt.Errorf("nation %d: %w", voter, err)
	}
	return motion, nil
}

// carried finds out whether a vote was turned away only because the others had been quicker.
func (d *drill) carried(ctx context.Context, voter int, p client.Proposal, refusal error) (client.Motion, error) {
	motions, _ := d.desks[voter].client.Motions(ctx)
	for _, m := range motions {
		if m.Carried && m.Kind == p.Kind && m.Nation == p.Nation && m.Mandate == *p.Mandate {
			return m, nil
		}
	}
	return client.Motion{}, refusal
}

// mandateOf matters only for an Accord with a past. In a fresh one the drill has made every mandate.
func (d *drill) mandateOf(ctx context.Context, asked, nation int) (mandate uint32) {
	ctx, cancel := host.WithTimeout(ctx, glance)
	defer cancel()
	mandates, _ := d.desks[asked].client.Mandates(ctx)
	for _, m := range mandates {
		if m.Nation == nation {
			mandate = max(mandate, m.Mandate)
		}
	}
	return mandate
}

func (d *drill) partnersOf(nation int) []int {
	var partners []int
	for partner := range d.desks {
		if partner != nation {
			partners = append(partners, partner)
		}
	}
	return partners
}

// reachablePartners are the working partners on the largest side of the cuts
// that the workload has in force at a given time.
func (d *drill) reachablePartners(nation int, at float64) []int {
	working := slices.DeleteFunc(d.partnersOf(nation), func(partner int) bool { return d.down(d.desks[partner]) })
	var cuts [][]int
	for _, e := range d.workload.Events {
		switch f := e.Fault; {
		case f == nil || at < e.At || at >= e.At+f.For:
		case f.Do == workload.Cut:
			cuts = append(cuts, f.Nations)
		case f.Do != workload.Skew && f.Replica != nil && *f.Replica == workload.All:
			working = slices.DeleteFunc(working, func(partner int) bool { return partner == *f.Nation })
		}
	}
	var largest []int
	for _, a := range working {
		side := slices.DeleteFunc(slices.Clone(working), func(b int) bool {
			return slices.ContainsFunc(cuts, func(cut []int) bool { return slices.Contains(cut, a) != slices.Contains(cut, b) })
		})
		if len(side) > len(largest) {
			largest = side
		}
	}
	return largest
}
