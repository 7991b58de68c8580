package web

import (
	"context"
	"fmt"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
)

func TestASearchEndsWhenItsCallerHasGone(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	read := uint64(0)
	withTargets(whileWanted(ctx, func(yield func(uint64, *ledger.Order) bool) {
		for ; read < 1000 && yield(read, &ledger.Order{}); read++ {
			if read == 10 {
				leave()
			}
		}
	}), 0, 10)
	if read != 11 {
		t.Errorf("it read %d orders", read)
	}
}

func TestEachFilterFindsItsOrders(t *testing.T) {
	d := startDesk(t)
	d.order(t, `{"id":"a","satellite":1,"label":"ports","note":"Tromsø havn"}`)
	d.order(t, `{"id":"b","target":[179.5,80],"min_sun_deg":0,"acknowledge":"in_turn","not_before":`+d.after(50)+`}`)
	for query, want := range map[string]string{
		"label=ports": "[a]", "label=port": "[]", "note=SØ%20H": "[a]", "note=ø": "[a]", "desk=bootstrap&no_scenes=true": "[a b]", "desk=other": "[]", "satellite=0": "[b]",
		"box=179,79,-179,81": "[b]", "box=-180,-90,180,90": "[b]", "box=0,0,1,1": "[]", "state=held&newest=true": "[b]", "from=2027-01-03T00:00:00Z&desk=bootstrap": "[b]",
	} {
		page, status, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders?"+query, "")
		var ids []string
		for _, o := range page.Items {
			ids = append(ids, o.ID)
		}
		if status != 200 || fmt.Sprint(ids) != want {
			t.Errorf("%s got %s", query, text)
		}
	}
}
