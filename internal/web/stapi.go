package web

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/console"
	"accord.example/boreal/internal/web/stapi"
	"accord.example/boreal/internal/world/charter"
)

const (
	stapiPath = stapi.Path
	// A search weighs opportunities in rounds until its page is full.
	searchRound, maxSearchRounds = 100, 30
)

// A stapiCall is a request to one of STAPI's paths.
type stapiCall struct {
	*http.Request
	site  stapi.Site
	reply http.Header
}

type stapiHandler func(stapiCall) (stapi.Document, error)

func (s *server) mountSTAPI(r *router) {
	mount := func(method, path string, to route, mediaType string, handle stapiHandler) {
		r.mux.HandleFunc(method+" "+path, s.admit(to, answerSTAPI(cmp.Or(to.status, http.StatusOK), mediaType, handle)))
	}
	fixed := func(document func() stapi.Document) stapiHandler {
		return func(stapiCall) (stapi.Document, error) { return document(), nil }
	}
	read, list := route{role: client.Read}, route{role: client.Read, gate: s.listGate}
	product := stapiPath + "/products/" + stapi.Product

	// Some clients look for these two at the root of the host, whatever URL they are given.
	landing := answerSTAPI(http.StatusOK, stapi.JSON, func(c stapiCall) (stapi.Document, error) {
		return c.site.Landing(s.charter().Nations[s.nation].Name, fromUnix(s.node.Now())), nil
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
	mount("POST", product+"/opportunities", list, stapi.GeoJSON, s.searchSTAPI)
	mount("POST", product+"/orders", route{role: client.Task, gate: s.orderGate, status: http.StatusCreated}, stapi.GeoJSON, s.submitSTAPI)
	mount("GET", product+"/orders", list, stapi.GeoJSON, s.listSTAPI("/products/"+stapi.Product, true, false))

	campaign := stapiPath + "/products/" + stapi.CampaignProduct
	mount("GET", campaign, read, stapi.JSON, func(c stapiCall) (stapi.Document, error) { return c.site.CampaignProduct(), nil })
	mount("GET", campaign+"/conformance", read, stapi.JSON, fixed(stapi.CampaignConformance))
	mount("GET", campaign+"/queryables", read, stapi.JSON, fixed(stapi.CampaignQueryables))
	mount("GET", campaign+"/order-parameters", read, stapi.JSON, fixed(stapi.CampaignParameters))
	mount("POST", campaign+"/opportunities", route{role: client.Read, gate: s.areaGate}, stapi.GeoJSON, s.previewSTAPI)
	mount("POST", campaign+"/orders", route{role: client.Task, gate: s.areaGate, status: http.StatusCreated}, stapi.GeoJSON, s.startSTAPI)
	mount("GET", campaign+"/orders", list, stapi.GeoJSON, s.listSTAPI("/products/"+stapi.CampaignProduct, false, true))

	mount("GET", stapiPath+"/orders", list, stapi.GeoJSON, s.listSTAPI("", true, true))
	mount("GET", stapiPath+"/orders/{id}", read, stapi.GeoJSON, func(c stapiCall) (stapi.Document, error) {
		if id, ok := stapi.CampaignID(c.PathValue("id")); ok {
			campaign, err := s.getCampaign(c.Context(), &orderPath{ID: id})
			return c.site.Campaign(campaign), err
		}
		order, err := s.findSTAPI(c)
		if err != nil {
			return nil, err
		}
		return c.site.Order(order, s.horizon()), nil
	})
	mount("GET", stapiPath+"/orders/{id}/statuses", read, stapi.JSON, func(c stapiCall) (stapi.Document, error) {
		page, wrong := c.page()
		if id, ok := stapi.CampaignID(c.PathValue("id")); ok {
			campaign, err := s.getCampaign(c.Context(), &orderPath{ID: id})
			if err := cmp.Or(wrong, err); err != nil {
				return nil, err
			}
			return c.site.CampaignStatuses(campaign, page.Cursor, page.Limit)
		}
		order, err := s.findSTAPI(c)
		if err := cmp.Or(wrong, err); err != nil {
			return nil, err
		}
		return c.site.Statuses(order, page.Cursor, page.Limit)
	})
}

// answerSTAPI gives a 422 the form that STAPI lays down. It is silent on other
// errors, so they are the same as under /v1.
func answerSTAPI(status int, mediaType string, handle stapiHandler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		scheme, in := "http://", "query"
		if r.TLS != nil {
			scheme = "https://"
		}
		if r.Method == http.MethodPost {
			in = "body"
		}
		document, err := handle(stapiCall{r, stapi.Site(scheme + r.Host + stapiPath), w.Header()})
		if err == nil {
			writeJSON(w, status, []string{mediaType}, document)
			return
		}
		if wrong, ok := errors.AsType[*stapi.InvalidError](err); ok {
			err = invalid.about(wrong.Field, "%s", wrong.Why)
		}
		if p := toProblem(err); p.Status == http.StatusUnprocessableEntity {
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
		return nil, malformed.say("the body broke off: send it again")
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

func (s *server) horizon() time.Duration { return time.Duration(s.charter().HorizonS) * time.Second }

func (s *server) hasLeastCost() bool {
	return slices.ContainsFunc(s.charter().Satellites, func(model charter.Satellite) bool { return model.LeastRate != charter.Budget{} })
}

func (s *server) searchSTAPI(c stapiCall) (stapi.Document, error) {
	body, err := c.body(maxOrderBytes)
	if err != nil {
		return nil, err
	}
	search, err := stapi.ParseSearch(body, s.hasLeastCost())
	if err != nil {
		return nil, err
	}
	r := search.Request
	r.Prefer = client.Earliest // the pages go by time
	span := SpanQuery{From: cmp.Or(r.NotBefore, s.charter().Start), To: cmp.Or(r.NotAfter, fromUnix(endOfTime-1))}
	found := client.Page[client.Opportunity]{Next: search.Next}
	for range maxSearchRounds {
		round, err := s.opportunities(c.Context(), span, PageQuery{Limit: searchRound, Cursor: found.Next}, r)
		if err != nil {
			return nil, err
		}
		for _, o := range round.Items {
			if !search.Wants(o) || r.Satellite != nil && *r.Satellite != o.Satellite {
				continue
			}
			if len(found.Items) == search.Limit {
				found.Next = cursorAt(uint64(o.Start.Unix()), uint64(o.Satellite))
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

// submitSTAPI answers 201 for a refusal too: it is saved, and STAPI calls it rejected.
func (s *server) submitSTAPI(c stapiCall) (stapi.Document, error) {
	body, err := c.body(maxOrderBytes)
	if err != nil {
		return nil, err
	}
	in, err := stapi.ParseOrder(body, c.Header.Get("Idempotency-Key"), s.hasLeastCost())
	if err != nil {
		return nil, err
	}
	request, wrong := checkRequest(s.charter(), &in)
	if wrong != nil {
		return nil, wrong
	}
	order, err := s.node.Submit(c.Context(), request, callerOf(c.Context()).Name)
	if err != nil {
		return nil, toProblemForID(err, in.ID)
	}
	c.reply.Set("Location", c.site.OrderURL(in.ID))
	return c.site.Order(viewOrderWithHistory(s.charter(), s.node.Sky(), order, s.nation, s.node.Now()), s.horizon()), nil
}

func (s *server) findSTAPI(c stapiCall) (client.Order, error) {
	order, err := s.getOrder(c.Context(), &orderPath{ID: c.PathValue("id")})
	if err == nil && order.Target == nil {
		err = notFound.say("that order names a satellite, and STAPI knows only orders for a place; it is under /v1/orders")
	}
	return order, err
}
