package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/orderfile"
)

func TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot(t *testing.T) {
	const order = `{"id": "a", "satellite": 5}`
	d, path := &desk{timeout: time.Hour, patience: time.NewTimer(time.Hour)}, filepath.Join(t.TempDir(), "file")
	read := func() ([]orderfile.Row, error) {
		text, err := d.readText(path, maxOrderFileBytes)
		if err != nil {
			return nil, err
		}
		rows, err := orderfile.Read(client.OrderFile{Text: string(text)}, maxFileOrders)
		if err != nil {
			return nil, err
		}
		return rows, badRows(rows)
	}
	for text, want := range map[string]string{
		"\ufeff" + order + "\r\n\r\n":                                        "",
		"\xff\xfe" + strings.Join(strings.Split(order, ""), "\x00") + "\x00": "",
		`{"id": "a", "satellite": 5.0}`:                                      "",
		"{\"id\": \"a\", \"note\": \"Troms\xf8\"}":                           "save it as UTF-8",
		"\n":                               "holds no order",
		"[" + order + "]":                  "no list around them",
		order + "\n" + `{"energy_j": "8"}`: "line 2: energy_j: give a whole number",
		order + ",\n" + order:              "line 1 is not valid JSON",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		rows, err := read()
		if want == "" && (err != nil || len(rows) != 1 || rows[0].Order.ID != "a" || *rows[0].Order.Satellite != 5) || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %+v and %v, want %q", text, rows, err, want)
		}
	}
}

// A row may pass its file's check, and still be turned away in the batch.
func TestAnOrderThatIsTurnedAwayIsShownBesideTheRestOfItsFile(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"results":[{"status":201,"order":{"state":"accepted"}},{"status":422,"problem":{"status":422,"code":"id_reused","detail":"choose a new id"}}]}`)
	}))
	defer node.Close()
	var out strings.Builder
	d := &desk{out: &out, timeout: time.Hour, patience: time.NewTimer(time.Hour)}
	var err error
	if d.Client, err = client.New(client.Config{Endpoints: []string{node.URL}}); err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	err = d.submitAll(t.Context(), []client.Request{{ID: "polar"}, {ID: "lost"}}, nil, sending{})
	if !strings.Contains(fmt.Sprint(err), "1 of 2 orders") || !regexp.MustCompile(`polar +accepted.*\nlost +id_reused .*choose a new id`).MatchString(out.String()) {
		t.Errorf("it ended with %v, and printed:\n%s", err, &out)
	}
}
