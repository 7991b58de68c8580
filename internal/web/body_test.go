package web

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
)

func TestABatchOfEmptyOrdersTakesLittleMoreMemoryThanItsBody(t *testing.T) {
	body := `{"orders":[` + strings.Repeat("0,", maxBodyBytes/2-10) + `0]}`
	request, answer := httptest.NewRequest(http.MethodPost, "/v1/batches", strings.NewReader(body)), httptest.NewRecorder()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	new(server).submitBatch(answer, request)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; spent > 10*maxBodyBytes || answer.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("it took %d bytes, and was answered %d", spent, answer.Code)
	}
}

func TestABatchThatIsNotAListIsExplained(t *testing.T) {
	for body, want := range map[string]string{`{"orders":7}`: "give an array", `{"orders":[{},`: "not valid JSON", `{"orders":[}`: "not valid JSON"} {
		answer := httptest.NewRecorder()
		new(server).submitBatch(answer, httptest.NewRequest(http.MethodPost, "/v1/batches", strings.NewReader(body)))
		if !strings.Contains(answer.Body.String(), want) {
			t.Errorf("%s is answered %s", body, answer.Body)
		}
	}
}
