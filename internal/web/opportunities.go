package web

import (
	"cmp"
	"context"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// maxOpportunities is more than a point has in 72 hours under 5,000 satellites.
const maxOpportunities = 100_000

type opportunityQuery struct {
	Lon float64 `query:"lon" required:"true" minimum:"-180" maximum:"180"`
	Lat float64 `query:"lat" required:"true" minimum:"-90" maximum:"90"`
	SpanQuery
	DurationS int64 `query:"duration_s" default:"4"`
	EnergyJ   pick  `query:"energy_j" doc:"Left out: as for an order"`
	StorageMB pick  `query:"storage_mb" doc:"Left out: as for an order"`
	PageQuery
}

func (s *server) listOpportunities(ctx context.Context, q *opportunityQuery) (client.Page[client.Opportunity], error) {
	page, _, err := s.findOpportunities(ctx, client.Request{
		Target: &client.Point{q.Lon, q.Lat}, DurationS: q.DurationS,
		EnergyJ: int64(q.EnergyJ.index), ZeroEnergy: q.EnergyJ.given, StorageMB: int64(q.StorageMB.index), ZeroStorage: q.StorageMB.given,
	}, q.SpanQuery, q.PageQuery)
	return page, err
}

// findOpportunities says what an order would get in each of its sightings. It also returns, for each item, the cursor of a page that starts with it.
//
// An opportunity that is under way is shown as starting now. So that it keeps its place while the
// clock runs, every page sorts them as they were at the origin, which is where the first page began.
func (s *server) findOpportunities(ctx context.Context, wanted client.Request, during SpanQuery, q PageQuery) (page client.Page[client.Opportunity], cursors []string, err error) {
	now, err := s.node.AwaitNow(ctx)
	if err != nil {
		return page, nil, err
	}
	from, to, wrong := during.span(now, 6*escrow.HourS)
	from = max(from, now)
	origin, start, satellite := uint64(from), uint64(0), uint64(0)
	if wrong := cmp.Or(wrong, q.place(&origin, &start, &satellite)); wrong != nil {
		return page, nil, wrong
	}
	wanted.ID = "trial"
	request, wrong := checkRequest(s.charter, &wanted)
	if wrong != nil {
		return page, nil, wrong
	}
	if err := s.catchUpOnQuota(ctx); err != nil {
		return page, nil, err
	}

	// The search clips an opportunity to the start of its range. Searching from a second before
	// the cursor makes those that were already under way start before the cursor, so that they
	// are skipped below and not listed twice. No opportunity lasts an hour, so an old cursor costs little.
	seen := s.node.Opportunities(request, max(int64(origin), int64(start)-1, from-escrow.HourS), min(to, now+s.charter.HorizonS), maxOpportunities)
	order := func(a, b orbit.Opportunity) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), a.Satellite-b.Satellite)
	}
	slices.SortFunc(seen, order)
	var listed []orbit.Opportunity
	for _, o := range seen {
		if o.End-max(o.Start, from) < request.DurationS || order(o, orbit.Opportunity{Start: int64(start), Satellite: int(satellite)}) < 0 {
			continue
		}
		cursor := cursorAt(origin, uint64(o.Start), uint64(o.Satellite))
		if len(listed) == min(q.Limit, 1000) {
			page.Next = cursor
			break
		}
		o.Start = max(o.Start, from)
		listed, cursors = append(listed, o), append(cursors, cursor)
	}
	offers, err := s.node.Weigh(ctx, request, listed)
	for i, offer := range offers {
		page.Items = append(page.Items, viewOpportunity(listed[i], offer))
	}
	return page, cursors, err
}

func viewOpportunity(o orbit.Opportunity, offer node.Offer) client.Opportunity {
	view := client.Opportunity{Satellite: o.Satellite, Start: moment(o.Start), End: moment(o.End), Availability: "none", Reason: offer.Reason.Word(), Silent: offer.Silent}
	switch {
	case offer.Reason == msg.Reason_NO_REASON:
		view.Availability = "own"
	case offer.Lendable:
		view.Availability = "borrow"
	}
	return view
}
