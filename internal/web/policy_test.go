package web

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

func TestAPolicyThatLeavesTheRetentionOutUndoesNoChangeToIt(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 2}, 0)
	for days := int64(2); days < 50; days++ {
		var both sync.WaitGroup
		for _, body := range []string{fmt.Sprintf(`{"reserve_percent":0,"retention_s":%d}`, days*86400), `{"reserve_percent":40}`} {
			both.Go(func() { ask(t.Context(), d.handler, "PUT", "/v1/policy", body) })
		}
		both.Wait()
		if policy, _, text := answerTo[client.Policy](t, d, "GET", "/v1/policy", ""); policy.RetentionS != days*86400 {
			t.Fatalf("after a retention of %d days was saved: %s", days, text)
		}
	}
}

func TestAPolicyReplacesOnlyTheRevisionThatItNames(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 2}, 0)
	read, _, _ := answerTo[client.Policy](t, d, "GET", "/v1/policy", "")
	for _, change := range []struct {
		fields string
		want   int
	}{{`"reserve_percent":0,"barred_partners":[1]`, http.StatusOK}, {`"reserve_percent":40`, http.StatusConflict}} {
		body := fmt.Sprintf(`{%s,"revision":%d}`, change.fields, read.Revision)
		if _, status, text := answerTo[client.Policy](t, d, "PUT", "/v1/policy", body); status != change.want {
			t.Errorf("%s: %d %s", body, status, text)
		}
	}
}

// No policy has revision 0, and the ledger would take it for one that was left out.
func TestRevisionZeroReplacesNoPolicy(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 2}, 0)
	if _, status, text := answerTo[client.Policy](t, d, "PUT", "/v1/policy", `{"reserve_percent":40,"revision":0}`); status != http.StatusUnprocessableEntity {
		t.Errorf("%d %s", status, text)
	}
}
