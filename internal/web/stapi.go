package web

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/web/console"
	"accord.example/boreal/internal/web/stapi"
	"accord.example/boreal/internal/world/orbit"
)

const (
	stapiPath = "/stapi"
	// A search weighs opportunities in rounds until its page is full. After the most rounds it settles for a short
	// page, but never for an empty one, which STAPI's clients take for the end.
	searchRound, maxSearchRounds = 100, 8
)

// A stapiCall is a request at STAPI's door.
type stapiCall struct {
	*http.Request
	site  stapi.Site
	reply http.Header
}

type stapiHandler func(stapiCall) (stapi.Document, error)

func fixed(document func() stapi.Document) stapiHandler {
	return func(stapiCall) (stapi.Document, error) { return document(), nil }
}

func (s *server) mountSTAPI(r *router) {
	mount := func(method, path string, to route, mediaType string, handle stapiHandler, known ...string) {
		if method == http.MethodGet {
			known = append(known, "limit", "next")
		}
		checked := func(c stapiCall) (document stapi.Document, err error) {
			if wrong := checkQuery(c.URL.RawQuery, known...); wrong != nil {
				return nil, queryFault{wrong}
			}
			if to.role == client.Task { // an order or a campaign waits by itself
				return handle(c)
			}
			if to.role == client.Read {
				if err := s.awaitCopy(c.Context()); err != nil {
					return nil, err
				}
			}
			err = s.node.Confirm(c.Context(), func() error { document, err = handle(c); return err })
			return document, err
		}
		r.routes[method+" "+path] = to
		r.mux.HandleFunc(method+" "+path, s.admit(to, answerSTAPI(cmp.Or(to.status, http.StatusOK), mediaType, checked)))
	}
	read, list := route{role: client.Read}, route{role: client.Read, gate: s.listGate}
	product := stapiPath + "/products/" + stapi.Product

	// Some clients look for these two at the root of the host, whatever URL they are given.
	landing := answerSTAPI(http.StatusOK, stapi.JSON, func(c stapiCall) (stapi.Document, error) {
		now, _ := s.node.GuessNow() // for an example
		return c.site.Landing(s.charter.Nations[s.nation].Name, moment(now)), nil
	})
	r.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Accept"), "text/html") {
			http.Redirect(w, r, console.Path, http.StatusFound)
			return
		}
		landing(w, r)
	})
	mount("GET", "/conformance", route{}, stapi.JSON, fixed(stapi.Conformance))

	r.mux.HandleFunc("GET "+stapiPath, landing)
	r.mux.HandleFunc("GET "+stapiPath+"/{$}", landing)
	mount("GET", stapiPath+"/conformance", route{}, stapi.JSON, fixed(stapi.Conformance))
	mount("GET", stapiPath+"/products", read, stapi.JSON, func(c stapiCall) (stapi.Document, error) { return c.site.Products(), nil })
	mount("GET", product, read, stapi.JSON, func(c stapiCall) (stapi.Document, error) { return c.site.Product(), nil })
	mount("GET", product+"/conformance", read, stapi.JSON, fixed(stapi.ProductConformance))
	mount("GET", product+"/queryables", read, stapi.JSON, fixed(stapi.Queryables))
	mount("GET", product+"/order-parameters", read, stapi.JSON, fixed(stapi.OrderParameters))
	mount("POST", product+"/opportunities", list, stapi.GeoJSON, s.searchSTAPI, "prefer") // for waiting or not; a search always waits
	mount("POST", product+"/orders", route{role: client.Task, gate: s.orderGate, status: http.StatusCreated, timed: true}, stapi.GeoJSON, s.submitSTAPI)
	mount("GET", product+"/orders", list, stapi.GeoJSON, s.listSTAPI)
	mount("GET", stapiPath+"/orders", list, stapi.GeoJSON, s.listSTAPI)
	mount("GET", stapiPath+"/orders/{id}", read, stapi.GeoJSON, s.orCampaign(stapiCall.showCampaign, func(c stapiCall) (stapi.Document, error) {
		order, err := s.findSTAPI(c)
		if err != nil {
			return nil, err
		}
		return c.site.Order(order, s.horizon()), nil
	}))
	statuses := s.orCampaign(stapiCall.showCampaignStatuses, func(c stapiCall) (stapi.Document, error) {
		page, wrong := c.page()
		order, err := s.findSTAPI(c)
		if err := cmp.Or(wrong, err); err != nil {
			return nil, err
		}
		return c.site.Statuses(order, page.Cursor, page.Limit)
	})
	mount("GET", stapiPath+"/orders/{id}/statuses", read, stapi.JSON, func(c stapiCall) (stapi.Document, error) {
		if id := c.URL.Query()["order_id"]; id != nil && id[0] != c.PathValue("id") {
			return nil, invalid.about("order_id", "give the id that the path has, or leave it out")
		}
		return statuses(c)
	}, "order_id")
	s.mountSTAPICampaigns(mount)
}

// A queryFault is a problem with the query of a request, which may have a body too.
type queryFault struct{ error }

func (f queryFault) Unwrap() error { return f.error }

// answerSTAPI gives a 422 the form that STAPI lays down. It is silent on other
// errors, so they are the same as under /v1.
func answerSTAPI(status int, mediaType string, handle stapiHandler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		scheme, in := "http://", "query"
		// A proxy may have taken the TLS off. Anyone may say so, since it changes only the links in their own answer.
		if overTLS(r) || strings.HasPrefix(strings.ToLower(r.Header.Get("X-Forwarded-Proto")), "https") {
			scheme = "https://"
		}
		document, err := handle(stapiCall{r, stapi.Site(scheme + r.Host + stapiPath), w.Header()})
		if err == nil {
			writeJSON(w, status, []string{mediaType}, document)
			return
		}
		if _, ofQuery := errors.AsType[queryFault](err); r.Method == http.MethodPost && !ofQuery {
			in = "body"
		}
		if wrong, ok := errors.AsType[*stapi.InvalidError](err); ok {
			err = invalid.about(wrong.Field, "%s", wrong.Why)
		}
		if p := explain(err); p.Status == http.StatusUnprocessableEntity {
			writeJSON(w, p.Status, jsonHeader, stapi.Invalid(in, p.Field, p.Detail))
		} else {
			writeProblem(w, p)
		}
	}
}

func (c stapiCall) body(mostBytes int) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(c.Body, int64(mostBytes)+1))
	switch {
	case err != nil:
		return nil, errBodyBroke
	case len(body) > mostBytes:
		return nil, tooLarge.say("the body may have at most %d bytes", mostBytes)
	}
	return body, nil
}

func (c stapiCall) page() (PageQuery, error) {
	query := c.URL.Query()
	asked, err := strconv.Atoi(cmp.Or(query.Get("limit"), "0"))
	if err != nil {
		asked = -1
	}
	limit, err := stapi.Limit(asked)
	return PageQuery{Limit: limit, Cursor: query.Get("next")}, err
}

func (s *server) horizon() time.Duration { return time.Duration(s.charter.HorizonS) * time.Second }

func (s *server) searchSTAPI(c stapiCall) (stapi.Document, error) {
	body, err := c.body(maxOrderBytes)
	if err != nil {
		return nil, err
	}
	search, err := stapi.ParseSearch(body)
	if err != nil {
		return nil, err
	}
	if err := s.catchUp(c.Context()); err != nil { // the fleet decides what is valid, and what the defaults are
		return nil, err
	}
	r := search.Request
	r.ID, r.NotBefore, r.NotAfter = "trial", time.Time{}, time.Time{}
	trial, wrong := checkRequest(s.node.Edition(), &r)
	if wrong != nil && r.Satellite != nil { // a filter may name one that can't take the order, and then finds nothing
		r.Satellite = nil
		trial, wrong = checkRequest(s.node.Edition(), &r)
	}
	if wrong != nil {
		return nil, wrong
	}
	search.Request.EnergyJ, search.Request.StorageMB = trial.EnergyJ, trial.StorageMb // links show what they would book
	sky := trial.Search(s.node.Fleet())
	search.ViewAt = func(satellite int, at time.Time) client.View {
		return viewOpportunity(sky, orbit.Opportunity{Satellite: satellite, Start: at.Unix(), End: at.Unix()}, node.Offer{}).View
	}
	during := SpanQuery{From: cmp.Or(search.Request.NotBefore, s.charter.Start), To: cmp.Or(search.Request.NotAfter, moment(endOfTime-1))}
	found := client.Page[client.Opportunity]{Next: search.Next}
	for rounds := 1; rounds <= maxSearchRounds || len(found.Items) == 0; rounds++ {
		round, cursors, err := s.findOpportunities(c.Context(), r, during, PageQuery{Limit: rounds * searchRound, Cursor: found.Next})
		if err != nil {
			return nil, err
		}
		for i, o := range round.Items {
			if o, err = s.weighLink(c.Context(), search, trial, o); err != nil {
				return nil, err
			} else if !search.Wants(o) {
				continue
			}
			if len(found.Items) == search.Limit {
				found.Next = cursors[i]
				return c.site.Opportunities(search, found), nil
			}
			found.Items = append(found.Items, o)
		}
		if found.Next = round.Next; found.Next == "" {
			break
		}
	}
	return c.site.Opportunities(search, found), nil
}

// weighLink gives an opportunity the availability of the seconds that its link would order.
func (s *server) weighLink(ctx context.Context, search stapi.Search, trial *ledger.Request, o client.Opportunity) (client.Opportunity, error) {
	if !search.Wants(o) {
		return o, nil
	}
	part := search.Narrow(o)
	if part == o {
		return o, nil
	}
	seconds := orbit.Opportunity{Satellite: o.Satellite, Start: part.Start.Unix(), End: part.End.Unix()}
	if o.Availability = "none"; seconds.End-seconds.Start < trial.DurationS {
		return o, nil
	}
	offers, err := s.node.Weigh(ctx, trial, []orbit.Opportunity{seconds})
	if err == nil {
		o.Availability = availabilityOf(offers[0])
	}
	return o, err
}

// submitSTAPI answers 201 for a refusal too: it is saved, and STAPI calls it rejected.
func (s *server) submitSTAPI(c stapiCall) (stapi.Document, error) {
	body, err := c.body(maxOrderBytes)
	if err != nil {
		return nil, err
	}
	in, err := stapi.ParseOrder(body, c.Header.Get("Idempotency-Key"))
	if err != nil {
		return nil, err
	}
	order, err := s.place(c.Context(), &in)
	if err != nil {
		return nil, err
	}
	view := s.shown(order, viewOrderWithHistory(order, s.nation, s.node.Now()))
	if err := checkKnown(view); err != nil {
		return nil, err
	}
	c.reply.Set("Location", c.site.OrderURL(in.ID))
	return c.site.Order(view, s.horizon()), nil
}

// checkKnown fails for an order that a restored nation can't speak for, since STAPI has no status that says so.
func checkKnown(orders ...client.Order) error {
	for _, o := range orders {
		if o.State == client.Unknown {
			return halted.say("this nation was restored from a backup, and can't know what has become of order %q", o.ID)
		}
	}
	return nil
}

func (s *server) findSTAPI(c stapiCall) (client.Order, error) {
	order, err := s.getOrder(c.Context(), &orderPath{ID: c.PathValue("id")})
	if err == nil && order.Target == nil {
		err = notFound.say("that order has no target, and STAPI knows only orders for a place; it is under /v1/orders")
	}
	return order, cmp.Or(err, checkKnown(order))
}

// listSTAPI lists the orders that have a target, newest first.
func (s *server) listSTAPI(c stapiCall) (stapi.Document, error) {
	query, err := c.page()
	if err != nil {
		return nil, err
	}
	search := ledger.Search{Backward: true, Index: &skipindex.Filter{Aimed: true}}
	if wrong := query.placeAmongOrders(&search); wrong != nil {
		return nil, wrong
	}
	var page client.Page[client.Order]
	page.Incomplete, err = s.markingIncomplete(c.Context(), s.browseOrders, func(archive ledger.Archive) error {
		search.Began = cmp.Or(search.Began, ledger.ReadTotals(archive.Reader).GetOrders())
		orders, next := withTargets(whileWanted(c.Context(), archive.Search(search)), search.Began, query.Limit)
		if err := c.Context().Err(); err != nil {
			return err
		}
		for _, o := range orders {
			page.Items = append(page.Items, s.shown(o, viewOrderWithHistory(o, s.nation, s.node.Now())))
		}
		page.Next = next
		return checkKnown(page.Items...)
	})
	return c.site.Orders(page, query.Limit, s.horizon()), err
}

// withTargets picks one page of orders. It may be short, but is empty only at the end.
func withTargets(all iter.Seq2[uint64, *ledger.Order], began uint64, limit int) (page []*ledger.Order, next string) {
	looks := 0
	for place, o := range all {
		aimed := o.GetRequest().GetTarget() != nil
		if looks++; looks > maxLooks && len(page) > 0 || aimed && len(page) == limit {
			return page, cursorAt(place, began)
		}
		if aimed {
			page = append(page, o)
		}
	}
	return page, ""
}
