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
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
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

// A restore sets aside the settings that its backup doesn't know to be safe, and drops them if the keepers lack them.
func TestABackupKnowsThatAllWhichWasConfirmedBeforeItIsSafe(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		k.expect(http.StatusOK, "PUT", "/v1/policy", `{"reserve_percent":1}`)
		var confirmed uint64
		k.must(k.node.Browse(k.Context(), func(a ledger.Archive) error {
			confirmed, _ = ledger.ChangeLog(0).End(a.Reader)
			return nil
		}))
		request := httptest.NewRequestWithContext(k.Context(), "GET", "http://localhost/v1/backup", nil)
		request.Header.Set("Authorization", "Bearer "+testToken)
		backup, saved := httptest.NewRecorder(), store.NewMemory()
		k.handler.ServeHTTP(endlessRecorder{backup}, request)
		k.must(replica.ReadBackup(backup.Body, func(key, value []byte) {
			saved.Set(bytes.Clone(key), bytes.Clone(value))
		}))
		if safe := (ledger.Archive{Reader: saved}).CopiedThrough(); safe < confirmed {
			k.Errorf("the backup knows %d changes to be safe, of %d that were confirmed", safe, confirmed)
		}
	})
}
