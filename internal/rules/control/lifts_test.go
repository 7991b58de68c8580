package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/world/msg"
)

// Bug 1485. Nation 0 is revoked, and gets no news of whether its partners have reinstated it.
func TestNoRunOfElectionsPutsOffARefusalThatWaitsForNews(t *testing.T) {
	a := newAccordOf(t, 3)
	a.tellRuling(&msg.Motion{Nation: 0, Mandate: 1}, 0, 1, 2)
	a.Partners[1].NewsAge, a.Partners[2].NewsAge = time.Hour, time.Hour
	for at := 800 * time.Millisecond; at < 12*time.Second; at += 800 * time.Millisecond {
		a.after(at, func() { a.leaders[0].elections++ })
	}
	if d := a.order(0, a.Request(5, 0)); !d.Order.Retryable() || d.waited < 5*time.Second || d.waited > 6*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}
