package web

import (
	"iter"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/web/stapi"
)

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
	preview, err := s.previewCampaign(c.Context(), in)
	return c.site.Preview(in, preview), err
}

func (s *server) startSTAPI(c stapiCall) (stapi.Document, error) {
	in, err := c.campaign()
	if err != nil {
		return nil, err
	}
	campaign, err := s.startCampaign(c.Context(), in)
	if err != nil {
		return nil, toProblemForID(err, in.ID)
	}
	c.reply.Set("Location", c.site.CampaignURL(in.ID))
	return c.site.Campaign(campaign), nil
}

// listSTAPI lists, newest first, the orders that have a target, the campaigns, or both. Its cursor has the
// serials of the last order and the last campaign that it has gone past.
func (s *server) listSTAPI(path string, orders, campaigns bool) stapiHandler {
	return func(c stapiCall) (stapi.Document, error) {
		query, err := c.page()
		if err != nil {
			return nil, err
		}
		var pastOrder, pastCampaign uint64
		if wrong := query.readCursor(&pastOrder, &pastCampaign); wrong != nil {
			return nil, wrong
		}
		var page client.Page[stapi.Document]
		err = s.browse(c.Context(), func(archive ledger.Archive) error {
			nextOrder, stopOrders := pullExcept(archive.Orders(ledger.Listing{Backward: true, From: pastOrder}), pastOrder, orders)
			defer stopOrders()
			nextCampaign, stopCampaigns := pullExcept(archive.Campaigns(pastCampaign), pastCampaign, campaigns)
			defer stopCampaigns()
			for o, campaign, scanned, shown := nextOrder(), nextCampaign(), 0, 0; o != nil || campaign != nil; scanned++ {
				campaignFirst := campaign != nil && (o == nil || campaign.Created > o.History[0].At)
				switch shows := campaignFirst || o.Request.Target != nil; {
				case scanned == maxScanned || shows && len(page.Items) == query.Limit || shown == maxCampaignsPerPage:
					page.Next = cursorAt(pastOrder, pastCampaign)
					return nil
				case campaignFirst:
					page.Items = append(page.Items, c.site.Campaign(s.viewCampaign(campaign, archive.Area(campaign))))
					pastCampaign, campaign, shown = campaign.Serial, nextCampaign(), shown+1
					continue
				case shows:
					page.Items = append(page.Items, c.site.Order(viewOrderWithHistory(s.charter(), s.node.Sky(), o, s.nation, s.node.Now()), s.horizon()))
				}
				pastOrder, o = o.Serial, nextOrder()
			}
			return nil
		})
		return c.site.Orders(path, page, query.Limit), err
	}
}

// pullExcept returns a function that gives the next record other than that of one serial, and nil at the end or if none is wanted.
func pullExcept[R interface{ GetSerial() uint64 }](records iter.Seq[R], serial uint64, wanted bool) (next func() R, stop func()) {
	pull, stop := iter.Pull(records)
	return func() (record R) {
		for more := wanted; more; {
			if record, more = pull(); record.GetSerial() != serial {
				break
			}
		}
		return record
	}, stop
}
