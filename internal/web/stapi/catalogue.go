// Package stapi translates between Boreal's own API and the Sensor Tasking API,
// version 0.1.0. It keeps nothing and decides nothing: a STAPI order is an
// ordinary order with a target, or a campaign, and package web serves both APIs.
package stapi

import (
	"net/url"
	"strings"
	"time"
)

const (
	version = "0.1.0"
	classes = "https://stapi.example.com/v" + version + "/"

	// Product is the id of the product that is an image of a point.
	Product = "imaging"

	// The media types of documents.
	JSON    = "application/json"
	GeoJSON = "application/geo+json"
)

// A Document is a JSON object on its way out.
type Document map[string]any

// A Site is the URL of the landing page, without a final slash. STAPI's links
// are absolute, so every document needs it.
type Site string

// A Link leads from one document to another.
type Link struct {
	Rel    string `json:"rel"`
	Href   string `json:"href"`
	Type   string `json:"type"`
	Method string `json:"method,omitempty"`
	Body   any    `json:"body,omitempty"`
}

const productPath = "/products/" + Product

func (s Site) get(rel, path, mediaType string) Link {
	return Link{Rel: rel, Href: string(s) + path, Type: mediaType}
}

// inAPI leads to something in Boreal's own API that STAPI lacks.
func (s Site) inAPI(method, kind, id, rel string) Link {
	return Link{Rel: rel, Href: strings.TrimSuffix(string(s), "/stapi") + "/v1/" + kind + "/" + url.PathEscape(id) + "/" + rel, Type: JSON, Method: method}
}

func (s Site) post(rel, path string, body any) Link {
	return Link{Rel: rel, Href: string(s) + path, Type: JSON, Method: "POST", Body: body}
}

// Conformance lists the parts of STAPI that are served.
func Conformance() Document {
	return Document{"conformsTo": []string{classes + "core", classes + "order-statuses"}}
}

// ProductConformance lists what can be done with the product.
func ProductConformance() Document {
	return Document{"conformsTo": []string{classes + "opportunities", "https://geojson.org/schema/Point.json"}}
}

// Landing is the first page. It gives the mission time, which in a trial is not
// the client's own.
func (s Site) Landing(nation string, now time.Time) Document {
	return Document{
		"id": "boreal", "title": nation + " on Boreal", "conformsTo": Conformance()["conformsTo"], "mission_time": now,
		"description": "Tasking of the Accord's imagers, on this nation's quota. All times are mission time.",
		"links": []Link{
			s.get("self", "/", JSON), s.get("conformance", "/conformance", JSON),
			s.get("products", "/products", JSON), s.get("orders", "/orders", GeoJSON),
		},
	}
}

// Products lists both products.
func (s Site) Products() Document {
	return Document{"products": []Document{s.Product(), s.CampaignProduct()}, "links": []Link{s.get("self", "/products", JSON)}}
}

// Product describes the image of a point.
func (s Site) Product() Document {
	return s.product(Product, ProductConformance(), "An image of a point",
		"Some seconds on the first imager that sees a point, and on which the nation has or can borrow quota.")
}

func (s Site) product(id string, conformance Document, title, description string) Document {
	path := "/products/" + id
	return Document{
		"type": "Collection", "stapi_type": "Product", "stapi_version": version,
		"id": id, "title": title, "license": "proprietary", "keywords": []string{"imaging"},
		"description": description, "conformsTo": conformance["conformsTo"],
		"links": []Link{
			s.get("self", path, JSON), s.get("conformance", path+"/conformance", JSON),
			s.get("queryables", path+"/queryables", JSON), s.get("order-parameters", path+"/order-parameters", JSON),
			s.get("orders", path+"/orders", GeoJSON),
			s.post("opportunities", path+"/opportunities", nil), s.post("create-order", path+"/orders", nil),
		},
	}
}

// Queryables is the JSON Schema of what a search's filter may name.
func Queryables() Document {
	return schema("Queryables", Document{
		"satellite":    whole(0, "The imager's number"),
		"availability": choice("On the nation's own quota, or in need of borrowing", "own", "borrow"),
		"sensor":       choice("The imager's kind", "optical", "radar"),
		offNadir:       degrees(0, 45, "The angle from straight down, at an opportunity's best"),
		sunElevation:   degrees(-90, 90, "The sun's height over the target, at an opportunity's best"),
	})
}

// OrderParameters is the JSON Schema of an order's order_parameters.
func OrderParameters() Document {
	return schema("OrderParameters", Document{
		"duration_s":        whole(1, "Seconds of imaging. Left out: 4"),
		"energy_j":          whole(0, "Left out: 200 for each second"),
		"storage_mb":        whole(0, "Left out: 100 for each second"),
		"acknowledge":       choice("When it takes its place in the nation's lane. Left out: now, unless the nation's policy says in_turn", "now", "in_turn"),
		"priority":          choice("An urgent order may go ahead of others in the lane. Left out: routine", "routine", "urgent"),
		"if_short":          choice("What to do if quota can't be had. Left out: refuse", "refuse", "queue"),
		"attempt":           whole(0, "To try a retryable rejection again, send the same order and Idempotency-Key with a higher one. Left out: 0"),
		"sensor":            choice("The kind of imager. Left out: any", "optical", "radar"),
		"min_sun_deg":       degrees(0, 90, "The sun's least elevation for an optical image. Left out: 10"),
		"max_off_nadir_deg": degrees(1, 45, "The widest angle from straight down. Left out: 45"),
		"prefer":            choice("Which window to take. Left out: earliest", "earliest", "best_angle", "steepest"),
		"label":             Document{"type": "string", "description": "By which orders that belong together are found"},
		"note":              Document{"type": "string", "description": "Free text, which never leaves the nation"},
	})
}

func schema(title string, properties Document) Document {
	return Document{
		"$schema": "https://json-schema.org/draft/2020-12/schema", "title": title,
		"type": "object", "properties": properties, "additionalProperties": false,
	}
}

func whole(minimum int, description string) Document {
	return Document{"type": "integer", "minimum": minimum, "description": description}
}

func degrees(minimum, maximum int, description string) Document {
	return Document{"type": "number", "minimum": minimum, "maximum": maximum, "description": description}
}

func choice(description string, words ...string) Document {
	return Document{"type": "string", "enum": words, "description": description}
}
