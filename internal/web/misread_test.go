package web

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

const stapiOrders = "/stapi/products/imaging/orders"

// None of these can be undone, so each must be refused, and leave no trace.
func TestAFieldTakesItsDefaultOnlyByBeingLeftOut(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 3, Stations: 3, Satellites: 6}, 1)
	hour := d.start.Add(5 * time.Hour)
	gift := func(fields string) string {
		return fmt.Sprintf(`{"id":"g","hour":%q,"energy_j":1,%s}`, hour.Format(time.RFC3339), fields)
	}
	window := fmt.Sprintf(`{"start":%q,"end":%q}`, hour.Format(time.RFC3339), hour.Add(time.Second).Format(time.RFC3339))
	place := func(at, more string) string {
		return `{"datetime":"../..","geometry":{"type":"Point","coordinates":` + at + `}` + more + `}`
	}
	answerTo[client.Order](t, d, "POST", "/v1/orders", `{"id":"kept","satellite":0,"duration_s":4}`)
	motion, _, _ := answerTo[client.Motion](t, d, "POST", "/v1/motions", `{"kind":"revoke","nation":0,"satellites":[1]}`)
	_, _, trail := answerTo[any](t, d, "GET", "/v1/audit", "")

	for _, request := range [][3]string{
		{"POST", "/v1/deeds", gift(`"Receiver":2,"Satellite":5`)},
		{"POST", "/v1/deeds", gift(`"receiver":null,"satellite":5`)},
		{"POST", "/v1/deeds", gift(`"satellite":5`)},
		{"POST", "/v1/deeds", gift(`"receiver":2`)},
		{"POST", "/v1/deeds", gift(`"receiver":2,"receiver":0,"satellite":5`)},
		{"POST", "/v1/deeds", gift(`"receiver":2,"satellite":5,"seconds":null`)},
		{"POST", "/v1/deeds", gift(`"receiver":2,"satellite":5,"windows":[]`)},
		{"POST", "/v1/deeds", gift(`"receiver":2,"satellite":5,"seconds":1,"windows":[` + window + `]`)},
		{"POST", "/v1/motions", `{"Kind":"grant","nation":2}`},
		{"POST", "/v1/motions", `{"kind":"revoke","Nation":2}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":null}`},
		{"POST", "/v1/motions", `{"kind":"revoke"}`},
		{"POST", "/v1/motions", `{"nation":2}`},
		{"POST", "/v1/motions", `null`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"Satellites":[3]}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"satellites":[]}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"satellites":null}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"satellites":[null]}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"mandate":null}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":2,"debits_stand_to":3}`},
		{"POST", "/v1/motions", `{"kind":"grant","nation":2,"key":""}`},
		{"POST", "/v1/motions", `{"kind":"grant","nation":2,"key":null}`},
		{"POST", "/v1/motions/" + motion.ID + "/votes", `{"vote":"no"}`},
		{"PUT", "/v1/policy", `{"Reserve_Percent":40,"Barred_Partners":[2]}`},
		{"PUT", "/v1/policy", `{"reserve_percent":40,"barred_partners":null}`},
		{"PUT", "/v1/policy", `{"reserve_percent":40,"retention_s":0}`},
		{"POST", "/v1/tokens", `{"name":"desk","Role":"task"}`},
		{"POST", "/v1/orders", `{"id":"a","satellite":0,"duration_s":4,"not_before":null}`},
		{"POST", "/v1/orders", `{"id":"b","satellite":0,"duration_s":4,"energy_j":null}`},
		{"POST", "/v1/orders", `{"id":"c","satellite":null,"target":[18.9,69.6],"duration_s":4}`},
		{"POST", "/v1/orders", `{"id":"e","satellite":0,"duration_s":4,"acknowledge":""}`},
		{"POST", "/v1/orders", `{"id":"f","satellite":0,"duration_s":4,"if_short":""}`},
		{"POST", "/v1/orders", `{"id":"g","satellite":0,"duration_s":4,"not_before":"0001-01-01T00:00:00Z"}`},
		{"POST", "/v1/orders", `{"id":"h","satellite":0,"duration_s":4,"not_after":"0001-01-01T01:00:00+01:00"}`},
		{"POST", stapiOrders, place("[18.9,69.6]", `,"order_parameters":{"acknowledge":""}`)},
		{"POST", stapiOrders, `{"datetime":"../0001-01-01T00:00:00Z","geometry":{"type":"Point","coordinates":[18.9,69.6]}}`},
		{"POST", "/v1/orders/kept/cancel", `{"dry_run":true}`},
		{"POST", "/v1/batches", `{}`},
		{"POST", stapiOrders, place("[null,69.6]", "")},
		{"POST", stapiOrders, place("[18.9,null]", "")},
		{"POST", stapiOrders, place("[18.9,69.6]", `,"order_parameters":{"duration_s":null}`)},
		{"POST", stapiOrders, place("[18.9,69.6]", `,"Datetime":"../2027-01-01T09:00:00Z"`)},
		{"POST", stapiOrders, place("[18.9,69.6]", `,"Filter":{"op":"<>","args":[{"property":"satellite"},3]}`)},
	} {
		if _, status, text := answerTo[any](t, d, request[0], request[1], request[2]); status != 400 && status != 422 {
			t.Errorf("%v got %d %.200s", request, status, text)
		}
	}
	batch, _, text := answerTo[client.Results](t, d, "POST", "/v1/batches", `{"orders":[{"id":"d","satellite":0,"duration_s":4,"not_after":null}]}`)
	if len(batch.Results) != 1 || batch.Results[0].Status != 422 || batch.Results[0].Problem.Field != "not_after" {
		t.Errorf("a null in a batch got %s", text)
	}
	if _, _, after := answerTo[any](t, d, "GET", "/v1/audit", ""); after != trail {
		t.Errorf("the audit trail went from %s to %s", trail, after)
	}
}

func TestWhatIsPlainIsStillTaken(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 3, Stations: 3, Satellites: 6}, 1)
	if order, _, text := answerTo[client.Order](t, d, "POST", "/v1/orders", `{"id":"null","satellite":0,"duration_s":4,"note":"null"}`); order.Note != "null" {
		t.Errorf("an order called null got %s", text)
	}
	plain := `{"id":"null","satellite":0,"duration_s":4,"note":"","if_short":"queue","not_after":"2027-01-01T09:00:00Z"}`
	if request := new(client.Request); decode([]byte(plain), request) != nil || request.IfShort != client.Queue || request.NotAfter.Hour() != 9 {
		t.Errorf("an order with an empty note is read as %+v", request)
	}
	if _, status, text := answerTo[client.Order](t, d, "POST", "/v1/orders/null/cancel", `{}`); status != 200 {
		t.Errorf("the console's cancellation got %d %s", status, text)
	}
	answerTo[any](t, d, "POST", stapiOrders, `{"datetime":"../..","geometry":{"type":"Point","coordinates":[18.9,69.6]},"filter":null,"Order_Parameters":{"duration_s":7}}`)
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", ""); len(page.Items) != 2 || page.Items[1].DurationS != 7 {
		t.Errorf("after a STAPI order for 7 s, the orders are %s", text)
	}
}

func TestTheClientDoesNotTakeAnEmptyListForEverySatellite(t *testing.T) {
	c, err := client.New(client.Config{Endpoints: []string{startLoneNation(t, charter.Size{Nations: 3, Stations: 3, Satellites: 6}, 1).listen(t)}, Token: testToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, proposal := range []client.Proposal{{Kind: client.Revoke, Nation: 2, Satellites: []int{}}, {Kind: client.Grant, Nation: 2, Key: []byte{}}} {
		if motion, err := c.Propose(t.Context(), proposal); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%+v came to %+v, %v", proposal, motion, err)
		}
	}
}

func TestASTAPIOrderIsAcknowledgedNowUnlessThePolicySaysOtherwise(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0)
	const order = `{"datetime":"2027-01-01T12:00:00Z/..","geometry":{"type":"Point","coordinates":[18.9,69.6]}}`
	answerTo[any](t, d, "POST", stapiOrders, order)
	answerTo[any](t, d, "PUT", "/v1/policy", `{"reserve_percent":0,"acknowledge":"in_turn"}`)
	answerTo[any](t, d, "POST", stapiOrders, order)
	page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", "")
	if len(page.Items) != 2 || page.Items[0].LaneNumber == 0 || page.Items[1].State != client.Held {
		t.Errorf("the orders are %s", text)
	}
}
