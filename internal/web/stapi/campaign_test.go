package stapi_test

import (
	"testing"
	"time"

	"accord.example/boreal/client"
)

// orderArea previews a campaign and orders it, by the links of its product. It returns it as an order.
func (v *visitor) orderArea(t *testing.T, desk *client.Client, landing object, until time.Time) object {
	product := v.gather(t, linkOf(landing, "products"), "ProductsCollection", "products")[1]
	compile(t, v.follow(t, linkOf(product, "queryables"), 200, ""), "")
	parameters := compile(t, v.follow(t, linkOf(product, "order-parameters"), 200, ""), "")
	body := object{
		"datetime": "../" + until.Format(time.RFC3339), "order_parameters": object{"priority": 2},
		"geometry": client.Polygon([]client.Point{{179, 80}, {-179, 80}, {-179, 80.5}, {179, 80}}),
	}
	preview := v.gather(t, with(linkOf(product, "opportunities"), body), "OpportunityCollection", "features")[0]
	create := linkOf(preview, "create-order")
	check(t, parameters.Validate(at(create, "body", "order_parameters")))

	v.key = "sooner" // an order has that id too
	order := v.follow(t, create, 201, "Order")
	same(t, "Location", v.location, linkOf(order, "self")["href"])
	same(t, "a retry", v.follow(t, create, 201, "Order")["id"], "sooner~campaign")
	campaign, err := desk.Campaign(t.Context(), "sooner")
	check(t, err)
	same(t, "the same under /v1", []any{campaign.Priority, float64(campaign.Scenes)}, []any{2, at(preview, "properties", "scenes")})
	same(t, "its scenes", len(v.follow(t, linkOf(order, "scenes"), 200, "")["features"].([]any)), campaign.Scenes)
	same(t, "the product's orders", each(v.gather(t, linkOf(product, "orders"), "OrderCollection_OrderStatus_", "features"), "id"), []any{order["id"]})

	v.key, body["geometry"] = "", client.Polygon([]client.Point{{0, 0}, {1, 1}, {1, 0}, {0, 1}, {0, 0}})
	same(t, "a bow tie", at(v.follow(t, with(create, body), 422, "HTTPValidationError")["detail"].([]any)[0], "loc"), []any{"body", "geometry"})
	return order
}
