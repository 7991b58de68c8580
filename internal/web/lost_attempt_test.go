package web

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOldLedgerDoesNotSayThatARetryableRefusalNeverRan(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 1}, 0)
	request := fmt.Sprintf(`{"id": "x", "satellite": 0, "duration_s": 5, "energy_j": %d}`, d.node.Charter().Share(0, 0).EnergyJ+1)
	launchtest.Await(t, 30*time.Second, func(context.Context) error { // its partner does not answer
		if order, status, text := answerTo[client.Order](t, d, http.MethodPost, "/v1/orders", request); !order.Retryable || order.Ran != client.RanNo {
			return fmt.Errorf("it got %d %s", status, text)
		}
		return nil
	})

	newer := chain.SignHead(d.node.Charter().Fingerprint(), &msg.Head{Log: msg.Log_CHANGES, Position: 1 << 40, Hash: make([]byte, 32)}, d.keys.Nations[0])
	if _, err := d.node.Do(t.Context(), &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: newer}}); err != nil {
		t.Fatal(err)
	}
	if order, _, text := answerTo[client.Order](t, d, http.MethodGet, "/v1/orders/x", ""); order.Ran != client.RanUnknown || order.Reason != "no_record" || order.Retryable ||
		order.History[len(order.History)-1].State != client.Expired || strings.Contains(text, "new id") { // STAPI goes by the history
		t.Errorf("the halted ledger says %s", text)
	}
}
