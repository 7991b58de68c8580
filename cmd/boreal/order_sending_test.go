package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAFileWhoseBatchOutlastsTheTimeoutGoesOnWhileItsOrdersAreBeingDecided(t *testing.T) {
	const orders, each = 50, 100 * time.Millisecond
	sheet, began, mux := "id,satellite\n", sync.OnceValue(time.Now), http.NewServeMux()
	for id := range orders {
		sheet += fmt.Sprint(id, ",0\n")
	}
	path := filepath.Join(t.TempDir(), "sheet.csv")
	if err := os.WriteFile(path, []byte(sheet), 0o600); err != nil {
		t.Fatal(err)
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	mux.HandleFunc("GET /v1/orders/{id}", func(w http.ResponseWriter, r *http.Request) {
		if id, _ := strconv.Atoi(r.PathValue("id")); time.Since(began()) < time.Duration(id)*each {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, `{"status":404,"code":"not_found"}`)
			return
		}
		fmt.Fprint(w, "{}")
	})
	mux.HandleFunc("POST /v1/batches", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Until(began().Add(orders * each)))
		fmt.Fprintf(w, `{"results":[%s]}`, strings.Repeat(`,{"status":201,"order":{"state":"accepted"}}`, orders)[1:])
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "order", "submit", "--file", path, "--timeout", "3s")
	if !ok || strings.Count(output, "accepted") != orders {
		t.Errorf("it printed %s", output)
	}
}
