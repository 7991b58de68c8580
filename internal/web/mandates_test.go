package web

import (
	"net/http"
	"slices"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

// In an Accord of one, each motion carries at once.
func TestAChangeOfKeyKeepsARevocationOnSomeSatellites(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 1, Satellites: 3}, 0)
	for _, step := range []struct {
		proposal       string
		lifts, revoked []int
	}{
		{`{"kind":"revoke","nation":0,"satellites":[0,1]}`, nil, []int{0, 1}},
		{`{"kind":"grant","nation":0}`, nil, []int{0, 1}},
		{`{"kind":"grant","nation":0,"satellites":[1]}`, []int{1}, []int{0}},
		{`{"kind":"grant","nation":0}`, nil, []int{0}},
		{`{"kind":"grant","nation":0,"reinstates":true}`, []int{0}, nil},
		{`{"kind":"revoke","nation":0}`, nil, []int{0, 1, 2}},
		{`{"kind":"grant","nation":0}`, []int{0, 1, 2}, nil},
	} {
		motion, status, text := answerTo[client.Motion](t, d, "POST", "/v1/motions", step.proposal)
		if status != http.StatusOK || !motion.Carried || !slices.Equal(motion.Lifts, step.lifts) {
			t.Fatalf("%s got %s, want it to lift %v", step.proposal, text, step.lifts)
		}
		mandates, _, _ := answerTo[client.Page[client.Mandate]](t, d, "GET", "/v1/mandates", "")
		var revoked []int
		for satellite := range 3 {
			if slices.ContainsFunc(mandates.Items, func(m client.Mandate) bool {
				return m.Revoked && (m.Satellites == nil || slices.Contains(m.Satellites, satellite))
			}) {
				revoked = append(revoked, satellite)
			}
		}
		if !slices.Equal(revoked, step.revoked) {
			t.Fatalf("after %s the nation is revoked on %v, want %v", step.proposal, revoked, step.revoked)
		}
	}
}
