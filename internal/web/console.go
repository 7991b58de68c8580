package web

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/web/console"
)

const (
	// Four minutes are 15 degrees of an orbit. Between points that close, a
	// great circle is off by less than a pixel.
	trackStepS  = 240
	trackPoints = 26

	maxLoanDeeds = 20_000
)

// mountConsole adds the console's files, and two summaries that save it from reading long
// lists. Under `boreal up` it also adds the lab controls that the console offers.
func (s *server) mountConsole(r *router) {
	r.mux.HandleFunc("GET "+console.Path, console.Handler)
	serve(r, route{pattern: "GET /v1/tracks", id: "get-tracks", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "Give the fleet's ground tracks for the next 100 minutes"}, s.getTracks)
	serve(r, route{pattern: "GET /v1/loans", id: "get-loans", role: client.Read, gate: s.listGate, tag: "lending",
		summary: "Sum up who has lent what to whom, for this hour and later"}, s.getLoans)
	if s.labURL == "" {
		return
	}
	for control, method := range map[string]string{"status": "GET", "cut": "POST", "heal": "POST", "crisis": "POST"} {
		r.mux.HandleFunc(method+" /v1/lab/"+control, s.admit(route{role: client.Administer, gate: s.listGate}, s.askLab(control)))
	}
}

func (s *server) getTracks(ctx context.Context, _ *struct{}) (client.Tracks, error) {
	now, err := s.node.AwaitNow(ctx)
	if err := cmp.Or(err, s.catchUp(ctx)); err != nil {
		return client.Tracks{}, err
	}
	// Starting a step early serves a page whose clock is a little behind ours.
	from := now - trackStepS
	tracks := client.Tracks{From: moment(from), StepS: trackStepS, Satellites: make([][]client.Point, len(s.node.Edition().Satellites))}
	for satellite := range tracks.Satellites {
		for step := range int64(trackPoints + 1) {
			at, err := s.node.Sky().Position(satellite, from+step*trackStepS)
			if err != nil {
				break // its orbit has decayed
			}
			tracks.Satellites[satellite] = append(tracks.Satellites[satellite], client.Point{math.Round(at.LonDeg*100) / 100, math.Round(at.LatDeg*100) / 100})
		}
	}
	return tracks, nil
}

func (s *server) getLoans(ctx context.Context, _ *struct{}) (view client.Loans, err error) {
	now, err := s.node.AwaitNow(ctx)
	if err != nil {
		return view, err
	}
	page, err := s.listDeeds(ctx, &deedQuery{PageQuery: PageQuery{Limit: maxLoanDeeds, Cursor: cursorAt(uint64(now/escrow.HourS), 0, 0)}})
	loans := map[[2]int]client.Loan{}
	for _, d := range page.Items {
		loan := loans[[2]int{d.Giver, d.Receiver}]
		loan.Giver, loan.Receiver = d.Giver, d.Receiver
		loan.Deeds++
		addTo(&loan.Amounts, 1, client.Amounts{Seconds: d.Seconds, EnergyJ: d.EnergyJ, StorageMB: d.StorageMB})
		if d.InTransit {
			loan.InTransit++
		}
		loans[[2]int{d.Giver, d.Receiver}] = loan
	}
	view.Loans = slices.SortedFunc(maps.Values(loans), func(a, b client.Loan) int { return cmp.Or(a.Giver-b.Giver, a.Receiver-b.Receiver) })
	view.Partial, view.Incomplete = page.Next != "", page.Incomplete
	return view, err
}

// askLab passes a request on to the lab. Its URL can also kill processes, so
// the browser never learns it.
func (s *server) askLab(control string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Nothing here goes through the ledger, which is what stops a revoked token's other writes.
		if err := s.catchUp(r.Context()); err != nil {
			writeProblem(w, explain(err))
			return
		}
		request, err := http.NewRequestWithContext(r.Context(), r.Method, s.labURL+"/"+control, http.MaxBytesReader(w, r.Body, maxOrderBytes))
		var response *http.Response
		if err == nil {
			request.ContentLength = r.ContentLength
			response, err = http.DefaultClient.Do(request)
		}
		if err != nil {
			writeProblem(w, unavailable.say("the lab does not answer")) // err quotes the URL
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes)) // if it is cut short, it won't parse
		var answer map[string]any
		switch {
		case json.Unmarshal(body, &answer) != nil:
			writeProblem(w, unavailable.say("the lab's answer makes no sense"))
		case response.StatusCode != http.StatusOK:
			writeProblem(w, conflict.say("%v", answer["error"]))
		default:
			writeJSON(w, http.StatusOK, jsonHeader, answer)
		}
	}
}
