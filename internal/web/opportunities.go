package web

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// maxOpportunities is more than a point has in 72 hours under 5,000 satellites.
const maxOpportunities = 100_000

type opportunityQuery struct {
	Lon float64 `query:"lon" required:"true" minimum:"-180" maximum:"180"`
	Lat float64 `query:"lat" required:"true" minimum:"-90" maximum:"90"`
	SpanQuery
	DurationS      int64         `query:"duration_s" default:"4"`
	EnergyJ        int64         `query:"energy_j" doc:"Left out: the least that each imager needs"`
	StorageMB      int64         `query:"storage_mb" doc:"Left out: the least that each imager needs"`
	Sensor         string        `query:"sensor" enum:"optical,radar"`
	MinSunDeg      optionalAngle `query:"min_sun_deg" doc:"For optical imagers. Left out: 10"`
	MaxOffNadirDeg optionalAngle `query:"max_off_nadir_deg" doc:"Left out: 45"`
	Prefer         string        `query:"prefer" enum:"earliest,best_angle" doc:"The order of the list. Left out: earliest"`
	PageQuery
}

// An optionalAngle is a parameter that may be left out.
type optionalAngle struct {
	deg   float64
	given bool
}

func (optionalAngle) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeNumber} }
func (a *optionalAngle) Receiver() reflect.Value        { return reflect.ValueOf(&a.deg).Elem() }
func (a *optionalAngle) OnParamSet(given bool, _ any)   { a.given = given }

func (a optionalAngle) pointer() *float64 {
	if !a.given {
		return nil
	}
	return &a.deg
}

func (s *server) listOpportunities(ctx context.Context, q *opportunityQuery) (client.Page[client.Opportunity], error) {
	return s.opportunities(ctx, q.SpanQuery, q.PageQuery, client.Request{
		Target: &client.Point{q.Lon, q.Lat}, DurationS: q.DurationS, EnergyJ: q.EnergyJ, StorageMB: q.StorageMB,
		Image: client.Image{
			Sensor: client.Sensor(q.Sensor), MinSunDeg: q.MinSunDeg.pointer(), MaxOffNadirDeg: q.MaxOffNadirDeg.pointer(), Prefer: client.Prefer(q.Prefer),
		},
	})
}

// A rankedOpportunity has its place in the list: by start or by angle, and then by satellite.
type rankedOpportunity struct {
	orbit.Opportunity
	rank uint64
}

func (a rankedOpportunity) compare(b rankedOpportunity) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), a.Satellite-b.Satellite)
}

// opportunities lists the chances, within a span, of an order that one might send.
func (s *server) opportunities(ctx context.Context, span SpanQuery, q PageQuery, in client.Request) (page client.Page[client.Opportunity], err error) {
	var rank, satellite uint64
	now := s.node.Now()
	in.ID, in.NotBefore, in.NotAfter = "trial", fromUnix(0), fromUnix(0)
	from, to, wrongSpan := span.span(now, 6*escrow.HourS)
	request, wrong := checkRequest(s.charter(), &in)
	if wrong := cmp.Or(wrongSpan, q.readCursor(&rank, &satellite), wrong); wrong != nil {
		return page, wrong
	}
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}

	// The search clips an opportunity to the start of its range. Searching from a second before
	// the cursor makes those that were already under way start before the cursor, so that they
	// are skipped below and not listed twice.
	byAngle := request.Image.GetBestAngle()
	if !byAngle {
		from = max(from, int64(rank)-1)
	}
	search, most := request.Search(s.charter(), s.node.Sky()), min(q.Limit, 1000)
	var seen []rankedOpportunity
	for o := range search.Sightings(max(from, now), min(to, now+s.charter().HorizonS)) {
		one := rankedOpportunity{o, uint64(o.Start)}
		if byAngle {
			_, deg := search.Sky.Nearest(o, search.LonDeg, search.LatDeg)
			one.rank = uint64(deg * 1e9)
		}
		if o.End-o.Start >= request.DurationS && one.compare(rankedOpportunity{orbit.Opportunity{Satellite: int(satellite)}, rank}) >= 0 {
			seen = append(seen, one)
		}
		if len(seen) == maxOpportunities || !byAngle && len(seen) > most {
			break
		}
	}
	slices.SortFunc(seen, rankedOpportunity.compare)
	if len(seen) > most {
		page.Next, seen = cursorAt(seen[most].rank, uint64(seen[most].Satellite)), seen[:most]
	}
	for _, o := range seen {
		best, deg := search.Sky.Nearest(o.Opportunity, search.LonDeg, search.LatDeg)
		view := client.Opportunity{
			Satellite: o.Satellite, Start: fromUnix(o.Start), End: fromUnix(o.End), Sensor: sensorWords[s.charter().Satellites[o.Satellite].Sensor],
			Best: fromUnix(best), View: viewAt(search.LonDeg, search.LatDeg, best, deg),
		}
		if err := s.peek(func(l *ledger.Ledger) { view.Availability, view.Reason = s.availabilityOf(l, request, o.Opportunity) }); err != nil {
			return page, err
		}
		page.Items = append(page.Items, view)
	}
	return page, nil
}

// availabilityOf says what an order would get if this were its only opportunity. That
// it could borrow is a forecast: the lenders have the last word.
func (s *server) availabilityOf(l *ledger.Ledger, request *ledger.Request, o orbit.Opportunity) (availability, reason string) {
	sightings := []*ledger.Sighting{{Satellite: int32(o.Satellite), Start: o.Start, End: o.End}}
	p := l.Place(request, sightings)
	switch {
	case p.Reason == msg.Reason_NO_REASON:
		return "own", ""
	case p.Short() && s.node.Lending(l).CouldCover(l.Chances(request, sightings)):
		return "borrow", p.Reason.Word()
	}
	return "none", p.Reason.Word()
}
