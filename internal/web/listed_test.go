package web

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
)

// watchWhile returns what a watch sends while something happens, and for two seconds after.
func (h *thinHost) watchWhile(t *testing.T, query string, happens func()) string {
	ctx, stop := context.WithCancel(t.Context())
	sent := make(chan string, 1)
	go func() {
		sent <- ask(ctx, withoutDeadlines(h.handler), http.MethodGet, "/v1/watch?"+query, "").Body.String()
	}()
	time.Sleep(time.Second)
	happens()
	time.Sleep(2 * time.Second)
	stop()
	return <-sent
}

func TestARefusalIsListedUnderTheSatelliteThatItNamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		leader, _ := startThree(t)
		shown := map[string]string{"a watch": leader.watchWhile(t, "satellite=0", func() {
			for _, fields := range []string{`"id":"named","satellite":0`, `"id":"anywhere"`} {
				body := fmt.Sprintf(`{%s,"target":[0,0],"not_before":"2027-01-01T12:00:00Z","not_after":"2027-01-01T12:00:10Z"}`, fields)
				if w := ask(t.Context(), leader.handler, http.MethodPost, "/v1/orders", body); !strings.Contains(w.Body.String(), "not_visible") {
					t.Errorf("%s got %s", body, w.Body)
				}
			}
		})}
		for _, filter := range []string{"", "&state=refused", "&from=2027-01-01T11:00:00Z"} {
			shown["a list"+filter] = ask(t.Context(), leader.handler, http.MethodGet, "/v1/orders?satellite=0"+filter, "").Body.String()
		}
		for where, text := range shown {
			if !strings.Contains(text, `"named"`) || strings.Contains(text, `"anywhere"`) {
				t.Errorf("%s has %s", where, text)
			}
		}
	})
}
