package controls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

func smallCharter(t testing.TB) *charter.Charter {
	c, err := charter.Draft(charter.Size{Nations: 2, Stations: 2, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestRequestsNameOneProcess(t *testing.T) {
	c := smallCharter(t)
	var refused launch.Target
	for body, want := range map[string]launch.Target{
		`{"nation": 1}`:                       launch.Leader(1),
		`{"nation": "brennia", "replica": 2}`: launch.Replica(1, 2),
		`{"nation": "0", "replica": "all"}`:   launch.AllReplicas(0),
		`{"station": 0}`:                      launch.Station(0),
		`{"satellite": "relay-5"}`:            launch.Satellite(5),
		``:                                    refused,
		`{"replica": 1}`:                      refused,
		`{"nation": 2}`:                       refused,
		`{"nation": 1.5}`:                     refused,
		`{"nation": 0, "replica": "best"}`:    refused,
		`{"nation": 0, "station": 0}`:         refused,
		`{"satelite": 0}`:                     refused,
	} {
		var got launch.Target
		request, err := parseRequest(strings.NewReader(body))
		if err == nil {
			got, err = request.target(c, "leader")
		}
		if (err != nil) != (want == refused) || err == nil && got != want {
			t.Errorf("%s: got %+v and %v", body, got, err)
		}
	}
}

func TestNothingWorksWithoutTheSecret(t *testing.T) {
	guarded := (&Panel{secret: "SECRET"}).guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
	for path, want := range map[string]int{
		"/SECRET/kill": http.StatusTeapot, "/kill": http.StatusForbidden, "//kill": http.StatusForbidden,
		"/SECRE/kill": http.StatusForbidden, "/x/SECRET/kill": http.StatusForbidden,
	} {
		answer := httptest.NewRecorder()
		guarded.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "http://lab"+path, nil))
		if answer.Code != want {
			t.Errorf("%s was answered %d, want %d", path, answer.Code, want)
		}
	}
}

func FuzzRequest(f *testing.F) {
	c := smallCharter(f)
	f.Add(`{"nations": [1, "Aldmark"], "one_way": true, "rtt_ms": 1e300}`)
	f.Add(`{"nation": 0, "replica": "leader"}`)
	f.Fuzz(func(t *testing.T, body string) {
		request, err := parseRequest(strings.NewReader(body))
		if err != nil {
			return
		}
		_, _ = request.target(c, "leader")
		nations, _ := request.nations(c)
		for _, nation := range nations {
			if nation < 0 || nation >= len(c.Nations) {
				t.Errorf("nation %d was let through", nation)
			}
		}
	})
}
