package web

import (
	"strings"
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// The ledger knows only what its own nation holds. The rest may be idle, at a partner that is cut off.
func TestARefusalForQuotaDoesNotSayThatNobodyHasIt(t *testing.T) {
	for _, reason := range []msg.Reason{msg.Reason_NO_TIME, msg.Reason_NO_ENERGY, msg.Reason_NO_STORAGE} {
		advice := advise(&ledger.Order{State: msg.State_REFUSED, Reason: reason})
		if !strings.HasPrefix(advice, "The nation ") || !strings.Contains(advice, "cut off") {
			t.Errorf("%s is explained as %q", reason.Word(), advice)
		}
	}
}

func TestAnOrderThatAFullQueueRefusedIsNotToldToQueue(t *testing.T) {
	advice := advise(&ledger.Order{State: msg.State_REFUSED, Reason: msg.Reason_NO_ENERGY, Request: &ledger.Request{Queue: true}})
	if strings.Contains(advice, "set if_short") || !strings.Contains(advice, "queue is full") {
		t.Error(advice)
	}
}
