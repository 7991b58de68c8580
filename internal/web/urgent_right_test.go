package web

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/charter"
)

// as returns the nation as a desk with another token sees it.
func (d loneNation) as(secret string) *loneNation {
	handler := d.handler
	d.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", "Bearer "+secret)
		handler.ServeHTTP(w, r)
	})
	return &d
}

func startDesk(t *testing.T) *loneNation {
	t.Parallel()
	return startLoneNation(t, charter.Size{Nations: 1, Stations: 6, Satellites: 2}, 0, 0, 1, 2, 3, 4, 5)
}

func TestUrgentOrdersNeedARightAtEveryDoor(t *testing.T) {
	d := startDesk(t)
	plain, _, _ := answerTo[client.Token](t, d, "POST", "/v1/tokens", `{"name":"plain","role":"task"}`)
	chief, _, _ := answerTo[client.Token](t, d, "POST", "/v1/tokens", `{"name":"chief","role":"task","urgent":true}`)
	hash := sha256.Sum256([]byte("old")) // as the last release saved it
	_, err := d.node.Do(t.Context(), &ledger.Command{Does: &ledger.Command_AddToken{AddToken: &access.Token{Name: "old", Role: access.Token_TASK, Hash: hash[:]}}})
	succeed(t, err)
	const order, point = `{"id":"ID","satellite":0,"priority":"urgent"}`, `"geometry":{"type":"Point","coordinates":[20,70]}`
	for i, request := range [][2]string{
		{"/v1/orders", order}, {"/v1/batches", `{"orders":[` + order + `]}`}, {"/v1/batches", `{"all_or_nothing":true,"orders":[` + order + `]}`},
		{"/v1/dry-runs", `{"orders":[` + order + `]}`}, {"/v1/order-files", `{"text":"satellite,priority\n0,urgent"}`},
		{"/v1/campaigns", `{"id":"ID","priority":"urgent",` + point + `}`},
		{"/stapi/products/imaging/orders", `{"datetime":"../..","order_parameters":{"priority":"urgent"},` + point + `}`},
		{"/stapi/products/campaign/orders", `{"datetime":"../..","order_parameters":{"priority":"urgent"},` + point + `}`},
	} {
		for secret, may := range map[string]bool{plain.Secret: false, chief.Secret: true, "old": true, testToken: true} {
			_, status, text := answerTo[any](t, d.as(secret), "POST", request[0], strings.Replace(request[1], "ID", secret+string(rune('a'+i)), 1))
			if strings.Contains(text, "only routine orders") == may || may && status >= 300 {
				t.Errorf("%s by a token whose right is %t: %d %s", request[0], may, status, text)
			}
			if me, _, _ := answerTo[client.Token](t, d.as(secret), "GET", "/v1/whoami", ""); me.Urgent != may {
				t.Errorf("it is shown as %+v", me)
			}
		}
	}
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders?desk=plain", ""); len(page.Items) > 0 {
		t.Errorf("it saved %s", text)
	}
}
