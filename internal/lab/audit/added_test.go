package audit

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

func TestRevocationsReachAnAddedSatelliteOnlyOnceTheyCoverEveryFounder(t *testing.T) {
	founding, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	r := &record.Record{Charter: founding.WithFleet(founding.Satellites[:1], nil, 0)}
	for founder, want := range []bool{false, true} {
		r.Certificates = append(r.Certificates, record.Certificate{Motion: record.Motion{Revokes: true, Nation: 1, Mandate: 1, Satellites: []int{founder}}})
		if got := slices.ContainsFunc(withRevocationsOnAdded(r).Certificates, func(c record.Certificate) bool { return covers(c.Motion, 2) }); got != want {
			t.Errorf("after the revocation on founder %d, one covers the added satellite: %t", founder, got)
		}
	}
}
