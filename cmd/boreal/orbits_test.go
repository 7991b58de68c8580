package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func TestOfACatalogueOnlyTheFleetsEntriesAreKept(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.MarshalWrite(w, client.Page[client.Orbit]{Items: []client.Orbit{{Name: "tern-1"}}})
	}))
	defer server.Close()
	d := &desk{timeout: time.Minute, patience: time.NewTimer(time.Minute)}
	if d.Client, err = client.New(client.Config{Endpoints: []string{server.URL}, Token: "any"}); err != nil {
		t.Fatal(err)
	}
	elements := c.Satellites[0].Orbit
	text, others, err := d.keepFleet(t.Context(), orbit.OMM([]orbit.Entry{{Name: "DEBRIS", Elements: elements}, {Name: "TERN-1", Elements: elements}}))
	kept, _ := orbit.Parse(text)
	if err != nil || others != 1 || len(kept) != 1 || kept[0].Name != "tern-1" || !kept[0].Elements.Equal(elements) {
		t.Errorf("it keeps %s, and passes over %d (%v)", text, others, err)
	}
}
