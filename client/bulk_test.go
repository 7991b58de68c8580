package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnExportThatMayLackOrdersIsWrittenAndSaysSo(t *testing.T) {
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(IncompleteHeader, "a new life")
		io.WriteString(w, "id\na\n\n")
	}))
	defer replica.Close()
	c, err := New(Config{Endpoints: []string{replica.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var out strings.Builder
	if err := c.Export(soon(t), OrderFilter{}, CSV, &out); !errors.Is(err, ErrIncomplete) || out.String() != "id\na\n\n" {
		t.Errorf("it wrote %q, and ended with %v", &out, err)
	}
}
