package web

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"accord.example/boreal/client"
)

// A breakingWriter resets its connection after some bytes.
type breakingWriter struct {
	http.ResponseWriter
	left int
}

func (w *breakingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *breakingWriter) Write(p []byte) (int, error) {
	n, _ := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	if w.left -= n; n < len(p) {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		return n, io.ErrClosedPipe
	}
	return n, nil
}

func TestABackupGoesOnFromWhereItBrokeWithTheStateOfItsStart(t *testing.T) {
	_, handler := startHandler(t)
	var whole bytes.Buffer
	var breaking atomic.Bool
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/backup" && breaking.Load() {
			w = &breakingWriter{w, whole.Len()/3 + 1}
			defer ask(t.Context(), handler, http.MethodPost, "/v1/tokens", fmt.Sprintf(`{"name":"later-%d","role":"read"}`, requests.Add(1)))
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: testToken})
	succeed(t, err)
	defer c.Close()
	_, err = c.Backup(t.Context(), &whole)
	succeed(t, err)

	breaking.Store(true)
	var resumed strings.Builder
	_, err = c.Backup(t.Context(), &resumed)
	if err != nil || requests.Load() < 3 || strings.Contains(resumed.String(), "later-") {
		t.Errorf("after %d requests it has %d bytes of about %d (%v)", requests.Load(), resumed.Len(), whole.Len(), err)
	}

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/backup", nil)
	succeed(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + testToken}, client.BackupHeader: {"another"}, client.BackupOffsetHeader: {"5"}}
	breaking.Store(false)
	response, err := server.Client().Do(request)
	succeed(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusNotFound {
		t.Errorf("the rest of a backup that was never begun gets %s", response.Status)
	}
}
