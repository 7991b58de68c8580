package stapi

import (
	"fmt"
	"maps"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/strict"
)

const (
	// CampaignProduct is the id of the product whose orders are campaigns.
	CampaignProduct = "campaign"
	campaignPath    = "/products/" + CampaignProduct
	// STAPI has one set of ids for the orders of all products. No order's id ends like this.
	campaignSuffix = "~campaign"
)

// CampaignID returns the id of the campaign that a STAPI order is, if it is one.
func CampaignID(orderID string) (string, bool) { return strings.CutSuffix(orderID, campaignSuffix) }

// CampaignURL is where a campaign can be read.
func (s Site) CampaignURL(id string) string { return s.OrderURL(id + campaignSuffix) }

// CampaignConformance lists what can be done with the product.
func CampaignConformance() Document {
	const schemas = "https://geojson.org/schema/"
	return Document{"conformsTo": []string{classes + "opportunities", schemas + "Point.json", schemas + "MultiPoint.json", schemas + "Polygon.json", schemas + "MultiPolygon.json"}}
}

// CampaignProduct describes the product.
func (s Site) CampaignProduct() Document {
	return s.product(CampaignProduct, CampaignConformance(), "Images of an area, or of a place again and again",
		"Every scene of an area, once or in each of many periods. Each scene becomes an order of the product imaging.")
}

// CampaignQueryables is the JSON Schema of what a filter may name.
func CampaignQueryables() Document {
	queryables := Queryables()
	delete(queryables["properties"].(Document), "availability")
	return queryables
}

// CampaignParameters is the JSON Schema of a campaign's order_parameters.
func CampaignParameters() Document {
	parameters := OrderParameters()
	properties := parameters["properties"].(Document)
	delete(properties, "acknowledge")
	delete(properties, "if_short")
	delete(properties, "attempt")
	maps.Copy(properties, Document{
		"every_s":  whole(600, "Image every scene once in each such period. Left out: once only"),
		"scene_km": Document{"type": "number", "minimum": 1, "maximum": 200, "description": "The side of a scene. Left out: 40"},
	})
	return parameters
}

type campaignParameters struct {
	EveryS    int64           `json:"every_s,omitzero"`
	SceneKm   float64         `json:"scene_km,omitzero"`
	DurationS int64           `json:"duration_s,omitzero"`
	EnergyJ   int64           `json:"energy_j,omitzero"`
	StorageMB int64           `json:"storage_mb,omitzero"`
	Note      string          `json:"note,omitempty"`
	Label     string          `json:"label,omitempty"`
	Priority  client.Priority `json:"priority,omitempty"`
	client.Image
}

func parametersOfCampaign(r client.CampaignRequest) campaignParameters {
	return campaignParameters{r.EveryS, r.SceneKm, r.DurationS, r.EnergyJ, r.StorageMB, r.Note, r.Label, r.Priority, r.Image}
}

// ParseCampaign reads the body that previews or creates a campaign. The idempotency key decides its id, as for an order.
func ParseCampaign(body []byte, key string) (r client.CampaignRequest, err error) {
	var p struct {
		Datetime   any             `json:"datetime"`
		Geometry   client.Geometry `json:"geometry"`
		Filter     map[string]any  `json:"filter"`
		Parameters jsontext.Value  `json:"order_parameters"`
	}
	if err := json.Unmarshal(body, &p, json.MatchCaseInsensitiveNames(true)); err != nil {
		return r, explain(err, "must be a GeoJSON Point, MultiPoint, Polygon or MultiPolygon")
	}
	var given campaignParameters
	if len(p.Parameters) > 0 && strict.Unmarshal(p.Parameters, &given) != nil {
		return r, errParameters
	}
	limits := client.Request{Image: given.Image}
	if len(p.Filter) > 0 {
		if err := applyOrderFilter(&limits, p.Filter); err != nil {
			return r, err
		}
	}
	r = client.CampaignRequest{
		ID: idOf(key, maxCampaignID), Geometry: p.Geometry, EveryS: given.EveryS, SceneKm: given.SceneKm, Satellite: limits.Satellite,
		DurationS: given.DurationS, EnergyJ: given.EnergyJ, StorageMB: given.StorageMB, Note: given.Note, Label: given.Label, Priority: given.Priority, Image: limits.Image,
	}
	r.NotBefore, r.NotAfter, err = parseInterval(p.Datetime)
	return r, err
}

// Preview is a search's answer: the whole campaign, as its one opportunity.
func (s Site) Preview(r client.CampaignRequest, p client.Preview) Document {
	during := interval(p.NotBefore, p.NotAfter)
	order := Document{"datetime": during, "geometry": r.Geometry, "order_parameters": parametersOfCampaign(r)}
	if r.Satellite != nil {
		order["filter"] = satelliteIs(*r.Satellite)
	}
	return Document{"type": "FeatureCollection", "links": []Link{}, "features": []Document{{
		"type": "Feature", "stapi_type": "Opportunity", "stapi_version": version, "id": "preview", "geometry": r.Geometry, "bbox": boxAround(r.Geometry.Coordinates),
		"properties": Document{
			"product_id": CampaignProduct, "datetime": during, "area_km2": p.AreaKm2, "scene_km": p.SceneKm, "scenes": p.Scenes, "rounds": p.Rounds,
			"cost": p.Cost, "share_percent": p.SharePercent, "warnings": p.Warnings,
		},
		"links": []Link{s.post("create-order", campaignPath+"/orders", order)},
	}}}
}

// campaignStatuses returns a campaign's history, oldest first. One that ends with scenes missing has failed.
func campaignStatuses(c client.Campaign) []status {
	statuses := []status{{Timestamp: c.Created, Code: "received"}, {Timestamp: c.Created, Code: "accepted"}}
	ending := map[client.CampaignState]string{client.CampaignComplete: "completed", client.CampaignIncomplete: "failed", client.CampaignCancelled: "user_cancelled"}
	if c.Reason != "" {
		ending[client.CampaignCancelled] = "cancelled"
	}
	if c.State.Ended() {
		statuses = append(statuses, status{Timestamp: c.Ended, Code: ending[c.State]})
	}
	last := &statuses[len(statuses)-1]
	last.ReasonCode = string(c.State)
	last.ReasonText = fmt.Sprintf("%d of %d scenes are covered, and %d are missing.", c.Coverage.Covered, c.Scenes*c.Rounds, c.Coverage.Missing)
	return statuses
}

// CampaignStatuses is Statuses for a campaign.
func (s Site) CampaignStatuses(c client.Campaign, cursor string, limit int) (Document, error) {
	return s.statusPage(c.ID+campaignSuffix, campaignStatuses(c), cursor, limit)
}

// Campaign shows one as an order.
func (s Site) Campaign(c client.Campaign) Document {
	id, statuses, during := c.ID+campaignSuffix, campaignStatuses(c), interval(c.NotBefore, c.NotAfter)
	scenes, cancel := s.inAPI("", "campaigns", c.ID, "scenes"), s.inAPI("POST", "campaigns", c.ID, "cancel")
	return Document{
		"type": "Feature", "stapi_type": "Order", "stapi_version": version, "id": id, "geometry": c.Geometry, "bbox": boxAround(c.Geometry.Coordinates),
		"properties": Document{
			"product_id": CampaignProduct, "created": c.Created, "status": statuses[len(statuses)-1],
			"search_parameters": Document{"datetime": during, "geometry": c.Geometry},
			"opportunity_properties": Document{
				"product_id": CampaignProduct, "datetime": during, "scenes": c.Scenes, "rounds": c.Rounds, "coverage": c.Coverage, "cost": c.Cost,
			},
			"order_parameters": parametersOfCampaign(c.CampaignRequest),
		},
		"links": []Link{s.get("self", orderPath(id), GeoJSON), s.get("monitor", orderPath(id)+"/statuses", JSON), scenes, cancel},
	}
}

// Campaigns is one page of the product's orders.
func (s Site) Campaigns(page client.Page[client.Campaign], limit int) Document {
	var features []Document
	for _, c := range page.Items {
		features = append(features, s.Campaign(c))
	}
	return collection(features, s.pageLinks(campaignPath+"/orders", GeoJSON, page.Next, limit), page.Incomplete)
}

// boxAround returns the west, south, east and north of coordinates that were decoded from JSON.
func boxAround(coordinates any) (box [4]float64) {
	parts, _ := coordinates.([]any)
	for i, part := range parts {
		if lon, isPosition := part.(float64); isPosition && len(parts) > 1 {
			lat, _ := parts[1].(float64)
			return boxAt(client.Point{lon, lat})
		}
		inner := boxAround(part)
		if i == 0 {
			box = inner
		}
		box = [4]float64{min(box[0], inner[0]), min(box[1], inner[1]), max(box[2], inner[2]), max(box[3], inner[3])}
	}
	return box
}
