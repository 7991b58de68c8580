package web

// An order that replaces another takes from it all that it leaves out. The ledger gets the whole request, so a
// retry may spell that out or not. A saved request never changes, so any replica fills in the same, at any time.

import (
	"cmp"
	"context"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
)

// An intake checks the orders of one request, in turn.
type intake struct {
	*server
	archive ledger.Archive             // needed only if an order inherits
	earlier map[string]*ledger.Request // by id, if so
}

// checkOrders fills in a request or a problem for each order that is not nil.
func (s *server) checkOrders(ctx context.Context, orders []*client.Request, requests []*ledger.Request, wrongs []*problem) error {
	checkAll := func(in intake) {
		for i, order := range orders {
			if order != nil {
				requests[i], wrongs[i] = in.check(ctx, *order)
			}
		}
	}
	if !slices.ContainsFunc(orders, func(r *client.Request) bool { return r != nil && r.Inherits() }) {
		checkAll(intake{server: s})
		return nil
	}
	err := s.browse(ctx, func(archive ledger.Archive) error {
		checkAll(intake{s, archive, map[string]*ledger.Request{}})
		return nil
	})
	if err == nil && cmp.Or(wrongs...) != nil { // a problem may tell of an order that the stations don't have yet
		err = s.node.Confirm(ctx, func() error { return nil })
	}
	return err
}

func (in intake) check(ctx context.Context, order client.Request) (*ledger.Request, *problem) {
	var from *ledger.Request
	if order.Inherits() {
		if from = in.source(order); from != nil {
			inherit(&order, from)
		} else if order.Satellite == nil && order.Target == nil {
			return nil, invalid.about("replaces", "there is no order %.128q to take a satellite or a target from", order.Replaces[0])
		}
		order.DurationS = cmp.Or(order.DurationS, client.DefaultDurationS)
	}
	request, wrong := checkRequest(in.node.Edition(), &order)
	if wrong = cmp.Or(checkPriority(ctx, order.Priority), wrong); wrong != nil {
		if from != nil {
			told := *wrong
			told.Detail += ". What it leaves out is as in order " + order.Replaces[0]
			wrong = &told
		}
		return nil, wrong
	}
	if request.Orphan = order.Inherits() && from == nil; in.earlier != nil && in.earlier[order.ID] == nil {
		in.earlier[order.ID] = request
	}
	return request, nil
}

// source returns the request that an order inherits from, or nil if there is none.
func (in intake) source(order client.Request) *ledger.Request {
	saved, old := in.archive.Find(order.ID), in.archive.Find(order.Replaces[0])
	switch {
	case saved.GetRequest().GetOrphan(): // a retry must be the same order
		return nil
	case saved != nil && (old == nil || old.Serial > saved.Serial && saved.State.Ended()): // the one that it replaced is past the retention
		return saved.Request
	case old != nil:
		return old.Request
	}
	return in.earlier[order.Replaces[0]]
}

// inherit passes on only what a desk chose. A default is worked out again, since it may go by the duration or the policy.
func inherit(r *client.Request, from *ledger.Request) {
	if r.Satellite == nil && (from.Target == nil || from.OnSatellite) {
		r.Satellite = new(int(from.Satellite))
	}
	if r.Target == nil && from.Target != nil {
		r.Target = &client.Point{from.Target.LonDeg, from.Target.LatDeg}
	}
	if r.EnergyJ == 0 && !r.ZeroEnergy && from.EnergySource != ledger.Request_DEFAULT {
		r.EnergyJ, r.ZeroEnergy = from.EnergyJ, true
	}
	if r.StorageMB == 0 && !r.ZeroStorage && from.StorageSource != ledger.Request_DEFAULT {
		r.StorageMB, r.ZeroStorage = from.StorageMb, true
	}
	if from.Acknowledge != ledger.Request_UNSTATED && !from.ByPolicy {
		r.Acknowledge = cmp.Or(r.Acknowledge, acknowledgmentWords[from.Acknowledge])
	}
	if from.Urgent {
		r.Priority = cmp.Or(r.Priority, client.Urgent)
	}
	if r.NotBefore.IsZero() {
		r.NotBefore = moment(from.NotBefore)
	}
	if r.NotAfter.IsZero() {
		r.NotAfter = moment(from.NotAfter)
	}
	r.DurationS, r.MaxBorrowedS = cmp.Or(r.DurationS, from.DurationS), cmp.Or(r.MaxBorrowedS, from.MaxBorrowedS)
	r.Note, r.Label = cmp.Or(r.Note, from.Note), cmp.Or(r.Label, from.Label)
	image := viewImage(from.Image)
	r.Sensor, r.Prefer = cmp.Or(r.Sensor, image.Sensor), cmp.Or(r.Prefer, image.Prefer)
	r.MinSunDeg, r.MaxOffNadirDeg = cmp.Or(r.MinSunDeg, image.MinSunDeg), cmp.Or(r.MaxOffNadirDeg, image.MaxOffNadirDeg)
}
