package web

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/skipindex"
)

// OrderFilterQuery narrows a list or an export of the nation's orders.
type OrderFilterQuery struct {
	Satellite pick   `query:"satellite"`
	Campaign  string `query:"campaign" maxLength:"128" doc:"Made by the campaign with this id"`
	NoScenes  bool   `query:"no_scenes" doc:"Made by no campaign"`
	Label     string `query:"label" maxLength:"128" doc:"With exactly this label"`
	Note      string `query:"note" maxLength:"512" doc:"With this somewhere in the note, in any case"`
	Desk      string `query:"desk" maxLength:"128" doc:"Sent with the token of this name"`
	Box       string `query:"box" maxLength:"128" doc:"With a target within west,south,east,north"`
	StateQuery
	SpanQuery
	Newest bool `query:"newest" doc:"Newest first"`
}

func (s *server) searchFor(q OrderFilterQuery) (ledger.Search, *problem) {
	search := ledger.Search{Backward: q.Newest, Satellite: q.Satellite.pointer(), States: q.states(), HorizonS: s.charter.HorizonS}
	from, to, wrong := q.span(0, endOfTime)
	if !q.From.IsZero() || !q.To.IsZero() {
		search.During = &escrow.Run{Start: from, End: to}
	}
	box, err := client.ParseBox(q.Box)
	if q.Box != "" && err != nil {
		wrong = invalid.about("box", "%v", err)
	}
	search.Index = &skipindex.Filter{Label: q.Label, Campaign: q.Campaign, Desk: q.Desk, Note: q.Note, NoCampaign: q.NoScenes}
	if q.Box != "" {
		search.Index.Box = new(skipindex.Box(box))
	}
	note := strings.ToLower(q.Note)
	search.Also = func(o *ledger.Order) bool {
		r := o.Request
		return (q.Campaign == "" || q.Campaign == campaign.Of(r.Id)) && (q.Label == "" || q.Label == r.Label) && (q.Desk == "" || q.Desk == o.Desk()) &&
			(!q.NoScenes || r.Scene == nil) && (note == "" || strings.Contains(strings.ToLower(r.Note), note)) &&
			(q.Box == "" || r.Target != nil && box.Contains(client.Point{r.Target.LonDeg, r.Target.LatDeg}))
	}
	return search, cmp.Or(wrong, q.Satellite.check("satellite", len(s.node.Edition().Satellites)))
}

// whileWanted ends a search once its caller has gone or its time is up. Whoever reads it must then check the context.
func whileWanted(ctx context.Context, search iter.Seq2[uint64, *ledger.Order]) iter.Seq2[uint64, *ledger.Order] {
	return func(yield func(uint64, *ledger.Order) bool) {
		for place, o := range search {
			if ctx.Err() != nil || !yield(place, o) {
				return
			}
		}
	}
}
