package web

import (
	"errors"
	"net/http"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node/logship"
)

func (s *server) mountVerification(r *router) {
	r.serveRaw(route{pattern: "GET /v1/keepers/verification", id: "verify-keepers", role: client.Administer, gate: s.backupGate, tag: "administration",
		summary: "Rebuild the ledger from a keeper, and compare it with this replica's",
		details: "It changes nothing. It takes as long as the keeper's base and log take to fetch and apply, and as much disk and memory as the ledger."},
		shape{answers: map[int]answer{http.StatusOK: {meaning: "The two are equal", body: client.Verification{}}}}, s.verifyKeepers)
}

func (s *server) verifyKeepers(w http.ResponseWriter, r *http.Request) {
	if !s.caughtUpOrSays(w, r) {
		return
	}
	began, connection := time.Now(), http.NewResponseController(w)
	_ = connection.SetWriteDeadline(time.Time{}) // if it is closed, the request's context says so
	done, err := s.node.VerifyKeepers(r.Context())
	_ = connection.SetWriteDeadline(time.Now().Add(writeWithin))
	switch {
	case errors.Is(err, logship.ErrNoneLevel):
		writeProblem(w, unavailable.say("%v", err))
	case err != nil:
		writeProblem(w, conflict.say("the ledger could not be rebuilt: %v", err))
	default:
		writeJSON(w, http.StatusOK, []string{"application/json"}, client.Verification{
			Station: int(done.Station), BaseBytes: done.BaseBytes, Entries: done.Entries, Records: done.Records, TookMs: time.Since(began).Milliseconds(),
		})
	}
}
