package web

import (
	"context"
	"net/http"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/stapi"
)

func (s *server) mountSTAPICampaigns(mount func(method, path string, to route, mediaType string, handle stapiHandler, known ...string)) {
	read, product := route{role: client.Read}, stapiPath+"/products/"+stapi.CampaignProduct
	mount("GET", product, read, stapi.JSON, func(c stapiCall) (stapi.Document, error) { return c.site.CampaignProduct(), nil })
	mount("GET", product+"/conformance", read, stapi.JSON, fixed(stapi.CampaignConformance))
	mount("GET", product+"/queryables", read, stapi.JSON, fixed(stapi.CampaignQueryables))
	mount("GET", product+"/order-parameters", read, stapi.JSON, fixed(stapi.CampaignParameters))
	mount("POST", product+"/opportunities", route{role: client.Read, gate: s.areaGate}, stapi.GeoJSON, s.previewSTAPI, "prefer")
	mount("POST", product+"/orders", route{role: client.Task, gate: s.areaGate, status: http.StatusCreated}, stapi.GeoJSON, s.startSTAPI)
	mount("GET", product+"/orders", route{role: client.Read, gate: s.listGate}, stapi.GeoJSON, s.listSTAPICampaigns)
}

func (c stapiCall) campaign() (client.CampaignRequest, error) {
	body, err := c.body(maxCampaignBytes)
	if err != nil {
		return client.CampaignRequest{}, err
	}
	return stapi.ParseCampaign(body, c.Header.Get("Idempotency-Key"))
}

func (s *server) previewSTAPI(c stapiCall) (stapi.Document, error) {
	in, err := c.campaign()
	if err != nil {
		return nil, err
	}
	var preview client.Preview
	err = s.onCurrentFleet(c.Context(), func() (err error) {
		preview, err = s.previewCampaign(c.Context(), &in)
		return err
	})
	return c.site.Preview(in, preview), err
}

func (s *server) startSTAPI(c stapiCall) (stapi.Document, error) {
	in, err := c.campaign()
	if err != nil {
		return nil, err
	}
	var campaign client.Campaign
	err = s.run(c.Context(), route{pattern: c.Pattern}, &in, func(ctx context.Context) (err error) {
		campaign, err = s.startCampaign(ctx, &in)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.reply.Set("Location", c.site.CampaignURL(in.ID))
	return c.site.Campaign(campaign), nil
}

func (s *server) listSTAPICampaigns(c stapiCall) (stapi.Document, error) {
	query, err := c.page()
	if err != nil {
		return nil, err
	}
	page, err := s.listCampaigns(c.Context(), &campaignQuery{PageQuery: query})
	return c.site.Campaigns(page, query.Limit), err
}

// orCampaign serves a path that has the id of an order of either product.
func (s *server) orCampaign(show func(stapiCall, client.Campaign) (stapi.Document, error), otherwise stapiHandler) stapiHandler {
	return func(c stapiCall) (stapi.Document, error) {
		id, isCampaign := stapi.CampaignID(c.PathValue("id"))
		if !isCampaign {
			return otherwise(c)
		}
		campaign, err := s.getCampaign(c.Context(), &orderPath{ID: id})
		if err != nil {
			return nil, err
		}
		return show(c, campaign)
	}
}

func (c stapiCall) showCampaign(campaign client.Campaign) (stapi.Document, error) {
	return c.site.Campaign(campaign), nil
}

func (c stapiCall) showCampaignStatuses(campaign client.Campaign) (stapi.Document, error) {
	page, err := c.page()
	if err != nil {
		return nil, err
	}
	return c.site.CampaignStatuses(campaign, page.Cursor, page.Limit)
}
