package web

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// load does what the console does with a file, and returns the results of the rows that had to be sent.
func (d *loneNation) load(t *testing.T, file client.OrderFile) []client.Result {
	t.Helper()
	body, _ := json.Marshal(file)
	checked, _, text := answerTo[client.CheckedFile](t, d, "POST", "/v1/order-files", string(body))
	if len(checked.Orders) == 0 {
		t.Fatalf("%s got %s", file.Text, text)
	}
	same, batch := map[int]bool{}, client.Batch{}
	for _, saved := range checked.Saved {
		same[saved.Row] = saved.Same
	}
	for row, order := range checked.Orders {
		if !same[row] {
			batch.Orders = append(batch.Orders, order)
		}
	}
	body, _ = json.Marshal(batch)
	got, _, _ := answerTo[client.Results](t, d, "POST", "/v1/batches", string(body))
	return got.Results
}

func TestASheetThatHasGrownOrdersOnlyItsNewRows(t *testing.T) {
	d := startDesk(t)
	for _, step := range []struct{ rows, label, ordered string }{
		{"0,a\n1,b", "ports", "ab"}, {"0,a\n1,b", "ports", ""}, {"1,c\n0,a\n1,b", "ports", "c"},
		{"1,b\n0,a\n0,a\n1,c", "ports", "a"}, {"1,b", "again", "b"},
	} {
		var ordered strings.Builder
		for _, result := range d.load(t, client.OrderFile{Text: "satellite,note\n" + step.rows, Defaults: &client.Request{Label: step.label}}) {
			ordered.WriteString(result.Order.Note)
		}
		if ordered.String() != step.ordered {
			t.Errorf("%q ordered %q, want %q", step.rows, &ordered, step.ordered)
		}
	}
	if page, _, text := answerTo[client.Page[client.Order]](t, d, "GET", "/v1/orders", ""); len(page.Items) != 5 {
		t.Errorf("the orders are %s", text)
	}
}
