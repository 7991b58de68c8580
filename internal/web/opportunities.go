package web

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

type opportunityQuery struct {
	Lon float64 `query:"lon" required:"true" minimum:"-180" maximum:"180"`
	Lat float64 `query:"lat" required:"true" minimum:"-90" maximum:"90"`
	SpanQuery
	DurationS int64           `query:"duration_s" default:"4"`
	EnergyJ   pick            `query:"energy_j" doc:"Left out: as for an order"`
	StorageMB pick            `query:"storage_mb" doc:"Left out: as for an order"`
	Priority  client.Priority `query:"priority" enum:"routine,urgent" doc:"As for an order"`
	ImageQuery
	PageQuery
}

func (s *server) listOpportunities(ctx context.Context, q *opportunityQuery) (client.Page[client.Opportunity], error) {
	page, _, err := s.findOpportunities(ctx, client.Request{
		Target: &client.Point{q.Lon, q.Lat}, DurationS: q.DurationS, Image: q.image(), Priority: q.Priority,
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
	origin, rank, satellite := uint64(from), uint64(0), uint64(0)
	if wrong := cmp.Or(wrong, q.place(&origin, &rank, &satellite)); wrong != nil {
		return page, nil, wrong
	}
	wanted.ID = "trial"
	request, wrong := checkRequest(s.node.Edition(), &wanted)
	if wrong != nil {
		return page, nil, wrong
	}
	if err := s.catchUpOnQuota(ctx); err != nil {
		return page, nil, err
	}

	// No opportunity lasts an hour, so an old cursor costs little.
	search := request.Search(s.node.Fleet())
	within := escrow.Run{Start: max(int64(origin), from-escrow.HourS), End: min(to, now+s.charter.HorizonS)}
	ranked := byStart(search, within, rank)
	if request.Image.GetBestAngle() {
		ranked = byAngle(ctx, search, within)
	}
	var listed []orbit.Opportunity
	for at, o := range ranked {
		if hungUp(ctx) != nil {
			break
		}
		if o.End-max(o.Start, from) < request.DurationS || at < rank || at == rank && uint64(o.Satellite) < satellite {
			continue
		}
		cursor := cursorAt(origin, at, uint64(o.Satellite))
		if len(listed) == min(q.Limit, 1000) {
			page.Next = cursor
			break
		}
		o.Start = max(o.Start, from)
		listed, cursors = append(listed, o), append(cursors, cursor)
	}
	if err := hungUp(ctx); err != nil {
		return page, nil, err
	}
	offers, err := s.node.Weigh(ctx, request, listed)
	for i, offer := range offers {
		page.Items = append(page.Items, viewOpportunity(search, listed[i], offer))
	}
	return page, cursors, err
}

// byStart yields opportunities earliest first, each with its start as its rank. A search clips them to the start of its
// range. Searching from a second before a rank makes those that were under way then rank below it, so no page repeats them.
func byStart(search imaging.Search, within escrow.Run, fromRank uint64) iter.Seq2[uint64, orbit.Opportunity] {
	return func(yield func(uint64, orbit.Opportunity) bool) {
		for o := range search.Sightings(max(within.Start, int64(fromRank)-1), within.End) {
			if !yield(uint64(o.Start), o) {
				return
			}
		}
	}
}

// byAngle yields opportunities steepest first. A rank has the angle in hundredths of a degree, and then the start.
func byAngle(ctx context.Context, search imaging.Search, within escrow.Run) iter.Seq2[uint64, orbit.Opportunity] {
	type ranked struct {
		rank uint64
		orbit.Opportunity
	}
	return func(yield func(uint64, orbit.Opportunity) bool) {
		var all []ranked
		for o := range search.Sightings(within.Start, within.End) {
			if hungUp(ctx) != nil {
				return
			}
			_, deg := search.Sky.Nearest(o, search.LonDeg, search.LatDeg)
			all = append(all, ranked{uint64(math.Round(deg*100))<<34 + uint64(o.Start), o})
		}
		slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.Satellite-b.Satellite) })
		for _, one := range all {
			if !yield(one.rank, one.Opportunity) {
				return
			}
		}
	}
}

func viewOpportunity(search imaging.Search, o orbit.Opportunity, offer node.Offer) client.Opportunity {
	view := client.Opportunity{Satellite: o.Satellite, Start: moment(o.Start), End: moment(o.End), Availability: availabilityOf(offer), Reason: offer.Reason.Word(), Silent: offer.Silent}
	best, deg := search.Sky.Nearest(o, search.LonDeg, search.LatDeg)
	view.Best, view.View = moment(best), viewAt(client.Point{search.LonDeg, search.LatDeg}, best, deg)
	view.Sensor = client.Sensor(search.Charter.Satellites[o.Satellite].Sensor.Word())
	return view
}

func availabilityOf(offer node.Offer) string {
	switch {
	case offer.Reason == msg.Reason_NO_REASON:
		return "own"
	case offer.Lendable:
		return "borrow"
	}
	return "none"
}
