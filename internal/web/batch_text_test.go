package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"accord.example/boreal/client"
)

func TestABatchIsAnsweredAsTheLibraryWould(t *testing.T) {
	granted := client.Result{Status: http.StatusCreated, Order: &client.Order{ID: "a", Satellite: new(4), Window: &client.Window{Start: moment(10), End: moment(11)}}}
	refused := client.Result{Status: http.StatusConflict, Order: &client.Order{ID: "b", State: client.Refused}}
	all := []client.Result{granted, refused, invalid.about("id", "not \xff").result(), granted}
	for n := range len(all) + 1 {
		got, want := httptest.NewRecorder(), httptest.NewRecorder()
		writeResults(got, all[:n])
		if writeJSON(want, http.StatusOK, jsonHeader, client.Results{Results: all[:n]}); got.Body.String() != want.Body.String() {
			t.Errorf("got  %swant %s", got.Body, want.Body)
		}
	}
}
