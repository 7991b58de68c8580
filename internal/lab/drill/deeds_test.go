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
	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// readRing reads three stand-in nations that never stop passing nation 0's
// whole share round: five times more for every list that is asked of them. So
// no two lists are of one moment, and every deed rests on the one before.
func readRing(t *testing.T, alter func(*client.Deed)) (*record.Record, audit.Finding) {
	const nations = 3
	c := signedCharter(t, nations)
	ring := func(i int) client.Deed {
		d := client.Deed{Giver: i % nations, Number: uint64(i/nations + 1), Receiver: (i + 1) % nations, Hour: c.Start, EnergyJ: c.Share(0, 0).EnergyJ}
		if i > 0 {
			d.FundedBy = []client.DeedID{{Giver: (i - 1) % nations, Number: uint64((i-1)/nations + 1)}}
		}
		alter(&d)
		return d
	}
	var made atomic.Int64
	serve := func(w http.ResponseWriter, r *http.Request) {
		var page client.Page[client.Deed]
		if query := r.URL.Query(); r.URL.Path == "/v1/deeds" {
			for i := range int(made.Add(5)) {
				if d := ring(i); query.Get("giver") == strconv.Itoa(d.Giver) || query.Get("receiver") == strconv.Itoa(d.Receiver) {
					page.Items = append(page.Items, d)
				}
			}
		}
		_ = json.MarshalWrite(w, page)
	}
	r := readStandIns(t, c, serve, serve, serve)
	return r, transfers(t, r)
}

func signedCharter(t *testing.T, nations int) *charter.Charter {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Replicas: 1, Stations: nations, Satellites: 1})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func readStandIns(t *testing.T, c *charter.Charter, nations ...http.HandlerFunc) *record.Record {
	d := drillOfStandIns(t, c, nations...)
	d.readQuota(t.Context(), d.desks)
	return d.record
}

func drillOfStandIns(t *testing.T, c *charter.Charter, nations ...http.HandlerFunc) *drill {
	var profile client.Profile
	for nation, serve := range nations {
		server := httptest.NewServer(serve)
		t.Cleanup(server.Close)
		profile.Nations = append(profile.Nations, client.Access{Nation: nation, Endpoints: []string{server.URL}})
	}
	d, err := newDrill(&workload.Workload{Header: workload.Header{Speed: 60}}, c, profile, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	d.begin(time.Now(), c.Start.Unix())
	return d
}

func transfers(t *testing.T, r *record.Record) audit.Finding {
	verdict, err := audit.Audit(r)
	if err != nil {
		t.Fatal(err)
	}
	return verdict.Findings[slices.IndexFunc(verdict.Findings, func(f audit.Finding) bool { return f.Check == "transfers_are_whole" })]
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

// A deed that was overdue when the reading began must not be saved by the
// reading's patience, whether it comes before its receiver's first list or after.
func TestADeedThatArrivesOnlyDuringTheReadingIsStillOverdue(t *testing.T) {
	for name, lacking := range map[string]struct {
		path  string
		looks int64
	}{"while the drill waits": {"/v1/status", 4}, "for a second look": {"/v1/deeds", 1}} {
		t.Run(name, func(t *testing.T) {
			c := signedCharter(t, 2)
			deed := client.Deed{Giver: 0, Number: 1, Receiver: 1, Hour: c.Start, EnergyJ: 1}
			var looks atomic.Int64
			giver := func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/status" {
					_ = json.MarshalWrite(w, client.Status{Ready: true, Feeds: client.Feeds{Deeds: 1}})
				} else {
					_ = json.MarshalWrite(w, client.Page[client.Deed]{Items: slices.Repeat([]client.Deed{deed}, len(r.URL.Query()["giver"]))})
				}
			}
			receiver := func(w http.ResponseWriter, r *http.Request) {
				arrived := 1
				if r.URL.Path == lacking.path && looks.Add(1) <= lacking.looks {
					arrived = 0
				}
				if r.URL.Path == "/v1/status" {
					_ = json.MarshalWrite(w, client.Status{Ready: true, Partners: []client.Partner{{Feeds: client.Feeds{Deeds: uint64(arrived)}}}})
				} else {
					_ = json.MarshalWrite(w, client.Page[client.Deed]{Items: slices.Repeat([]client.Deed{deed}, arrived*len(r.URL.Query()["receiver"]))})
				}
			}
			r := readStandIns(t, c, giver, receiver)
			r.Pulses = []record.Pulse{{Ready: true, Leader: true, LastDeed: 1, Claims: make([]uint64, 2)}}
			for read, want := range map[time.Duration]int{9 * time.Second: 0, 11 * time.Second: 1} {
				if r.Run.Read = read; transfers(t, r).Violations != want {
					t.Errorf("after %v in transit: %+v, want %d violations", read, transfers(t, r), want)
				}
			}
		})
	}
}
