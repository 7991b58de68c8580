package web

import (
	"fmt"
	"net/http"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

// Nothing is saved of such an order, so its id may yet be granted.
func TestATokensFullRoomIsNoFinalAnswer(t *testing.T) {
	if p := explainID(fmt.Errorf("token desk: %w", ledger.ErrNoRoomForToken), "a"); p.Status != http.StatusTooManyRequests {
		t.Errorf("it gets %d: %s", p.Status, p.Detail)
	}
}
