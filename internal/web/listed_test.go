package web

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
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

func TestAWatchOfOneOrderTellsWhatComesWithTimeAlone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		leader, _ := startThree(t)
		var order client.Order
		succeed(t, json.Unmarshal([]byte(leader.post(t, "/v1/orders", client.Request{ID: "a", Satellite: new(0), DurationS: 4})), &order))
		leader.clock.Set(clock.Setting{Mission: leader.node.Charter().Start, Wall: time.Now(), Speed: 600})
		start := order.Window.Start.Unix()
		expect := func(afterS int64, word string) {
			sent := leader.watchWhile(t, "id=a&data=true", func() { succeed(t, leader.clock.SleepUntil(t.Context(), start+afterS)) })
			if first, rest, _ := strings.Cut(sent, "\n\n"); strings.Contains(first, word) || strings.Count(rest, word) != 1 {
				t.Errorf("the watch should send %s once, as news, and sent %s", word, strings.ReplaceAll(sent, ": alive\n\n", ""))
			}
		}
		expect(overdueAfterS, `"overdue"`)

		receipt := &msg.Receipt{
			Order: order.Serial, Mandate: order.Mandate, State: msg.State_EXECUTED, At: start, Start: start, AheadS: start - leader.node.Charter().Start.Unix(),
			Data: &msg.Data{Fate: msg.Data_ABOARD},
		}
		report := &msg.Report{Boot: 1, Receipts: []*msg.Receipt{receipt}}
		_, err := leader.node.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report}}})
		succeed(t, err)
		expect(leader.node.Charter().Satellites[0].RetentionS, `"no_news"`)
	})
}
