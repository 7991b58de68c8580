package drill

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// readRing reads three stand-in nations that never stop passing nation 0's
// whole share round: five times more for every list that is asked of them. So
// no two lists are of one moment, and every deed rests on the one before.
func readRing(t *testing.T, alter func(*client.Deed)) (*record.Record, audit.Finding) {
	const nations = 3
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Replicas: 1, Stations: nations, Satellites: 1})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	ring := func(i int) client.Deed {
		d := client.Deed{Giver: i % nations, Number: uint64(i/nations + 1), Receiver: (i + 1) % nations, Hour: c.Start, EnergyJ: c.Share(0, 0).EnergyJ}
		if i > 0 {
			d.FundedBy = []client.DeedID{{Giver: (i - 1) % nations, Number: uint64((i-1)/nations + 1)}}
		}
		alter(&d)
		return d
	}
	var made atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page client.Page[client.Deed]
		if query := r.URL.Query(); r.URL.Path == "/v1/deeds" {
			for i := range int(made.Add(5)) {
				if d := ring(i); query.Get("giver") == strconv.Itoa(d.Giver) || query.Get("receiver") == strconv.Itoa(d.Receiver) {
					page.Items = append(page.Items, d)
				}
			}
		}
		_ = json.MarshalWrite(w, page)
	}))
	defer server.Close()

	var profile client.Profile
	for nation := range nations {
		profile.Nations = append(profile.Nations, client.Access{Nation: nation, Endpoints: []string{server.URL}})
	}
	d, err := newDrill(&workload.Workload{Header: workload.Header{Speed: 60}}, c, profile, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	d.begin(time.Now(), c.Start.Unix())
	d.readQuota(t.Context(), d.desks)
	verdict, err := audit.Audit(d.record)
	if err != nil {
		t.Fatal(err)
	}
	return d.record, verdict.Findings[slices.IndexFunc(verdict.Findings, func(f audit.Finding) bool { return f.Check == "transfers_are_whole" })]
}

func TestTheReadingIsACutOfLendingThatNeverStops(t *testing.T) {
	r, finding := readRing(t, func(*client.Deed) {})
	if finding.Violations > 0 || finding.Judged < 25 || len(r.Deeds) != 2*finding.Judged {
		t.Errorf("%d listings, and %+v; want at least 25 deeds, each from both ends, and no violation", len(r.Deeds), finding)
	}
}

func TestAnOverdraftMadeDuringTheReadingIsCaught(t *testing.T) {
	_, finding := readRing(t, func(d *client.Deed) {
		if d.Giver == 0 && d.Number == 7 { // newer than any receiver's first list
			d.EnergyJ++
		}
	})
	if finding.Violations == 0 {
		t.Error("a deed of one joule more than its giver held went unnoticed")
	}
}
