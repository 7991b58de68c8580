package drill

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/record"
)

// tooLate fails a test for something that did not happen in time. If stalls explain that, the test has no verdict instead.
func tooLate(t *testing.T, stallsExplain bool, format string, args ...any) {
	t.Helper()
	if stallsExplain {
		hosttest.NoVerdict(t, format, args...)
	} else {
		t.Errorf(format, args...)
	}
}

// stallsLeft reports whether stalls left at most so much of the time between two moments.
func stallsLeft(run record.Run, from, to, limit time.Duration) bool {
	stalled := run.Stalled(from, to)
	return stalled > 0 && to-from-stalled <= limit
}

// stallsKeptFromRunning reports whether stalls took a tenth of a grant's time since the upgrade, and met its start or its last contact.
func stallsKeptFromRunning(r *record.Record, g record.Grant) bool {
	var last record.Contact
	for _, c := range r.Contacts {
		if c.Satellite == g.Satellite && last.End < c.End && c.End <= g.Start {
			last = c
		}
	}
	run, start := r.Run, r.Run.Wall(g.Start)
	return 10*run.Stalled(run.Upgraded, start) > start-run.Upgraded &&
		(run.Stalled(start, start+time.Second/2) > 0 || last.End > 0 && run.Stalled(run.Wall(last.Start)-arrival, run.Wall(last.End)) >= time.Second)
}

func TestStallsExplainNoMoreLatenessThanTheyLasted(t *testing.T) {
	const s = time.Second
	r := &record.Record{Run: record.Run{Speed: 1}, Contacts: []record.Contact{{Start: 70, End: 80}}}
	if r.Run.Stalls = []record.Stall{{To: 3 * s}}; stallsLeft(r.Run, 0, 20*s, 5*s) || !stallsLeft(r.Run, 0, 7*s, 5*s) {
		t.Error("a stall of 3 s must explain a wait of 7 s, and none of 20 s")
	}
	for stall, want := range map[record.Stall]bool{{To: 50 * s}: false, {From: 60 * s, To: 75 * s}: true, {From: 85 * s, To: 101 * s}: true} {
		if r.Run.Stalls = []record.Stall{stall}; stallsKeptFromRunning(r, record.Grant{Start: 100}) != want {
			t.Errorf("the stall %v must explain a lost grant: %v", stall, want)
		}
	}
}

// Each case asks stand-ins that lack something for their first two answers, and reports whether the record has it as late.
func TestOnlyAfterAStallDoesTheDrillLookAgain(t *testing.T) {
	c := signedCharter(t, 2)
	grant := record.Order{ID: "o", Serial: 1, State: record.Accepted, Grant: record.Grant{Start: c.Start.Unix() - 3600, DurationS: 1}}
	deed := client.Deed{Number: 1, Receiver: 1, Hour: c.Start}
	noted := func(d *drill) bool { return len(d.record.Mishaps) == 1 && d.record.Mishaps[0].Late }
	for name, look := range map[string]struct {
		answer any
		late   func(*testing.T, *drill) bool
	}{
		"a gap in a mirror": {client.Page[client.Claim]{Items: []client.Claim{{Serial: 1}}}, func(t *testing.T, d *drill) bool {
			d.record.Exchanges = []record.Exchange{{Order: &grant}}
			must(t, d.readMirror(t.Context(), record.Mirror{Observer: 1}))
			first, last := d.record.Mirrors[0], d.record.Mirrors[len(d.record.Mirrors)-1]
			if len(first.Claims) > 0 || last.ReadAgain {
				t.Errorf("the record lacks the first list or the last: %+v", d.record.Mirrors)
			}
			return first.ReadAgain && len(last.Claims) == 1
		}},
		"a deed": {client.Page[client.Deed]{Items: []client.Deed{deed}}, func(t *testing.T, d *drill) bool {
			given := recordedDeed(0, deed)
			r := &deedReading{drill: d, up: d.desks, given: map[deedKey]record.Deed{keyOf(given): given}, credited: map[deedKey]record.Deed{}}
			r.fetchCredits(t.Context(), 0)
			return r.credited[keyOf(given)].LackedAt > 0
		}},
		"an ending": {client.Order{State: client.Expired}, func(t *testing.T, d *drill) bool {
			orders := []record.Order{grant}
			d.awaitOutlived(t.Context(), d.desks[0], orders)
			return orders[0].MovedOn
		}},
		"a silent nation": {client.Status{Ready: true}, func(t *testing.T, d *drill) bool {
			d.desks[0].working.Store(int64(-time.Minute))
			return d.onlyStalled(t.Context(), d.desks[0]) && noted(d)
		}},
	} {
		for _, run := range []struct {
			name           string
			stalled, comes bool
		}{{"with no stall", false, true}, {"late", true, true}, {"lost", true, false}} {
			t.Run(name+", "+run.name, func(t *testing.T) {
				t.Parallel()
				var looks atomic.Int64
				serve := func(w http.ResponseWriter, _ *http.Request) {
					switch {
					case run.comes && looks.Add(1) > 2:
						_ = json.MarshalWrite(w, look.answer)
					case name == "an ending":
						_ = json.MarshalWrite(w, client.Order{State: client.Accepted})
					default:
						_, _ = w.Write([]byte("{}"))
					}
				}
				d := drillOfStandIns(t, c, slices.Repeat([]http.HandlerFunc{serve}, 2)...)
				if run.stalled {
					d.record.Run.AddStall(-2*time.Second, 0)
				}
				if !run.comes {
					d.patience = time.Second / 2
				}
				if got := look.late(t, d); got != (run.stalled && run.comes) {
					t.Errorf("it is recorded as late: %v", got)
				}
			})
		}
	}
}
