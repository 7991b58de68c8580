package mirror_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/world/msg"
)

func TestOrdersThatHadEndedBeforeALongCutStayListed(t *testing.T) {
	if knownbug.Open(t, 634, `no longer has the order`) {
		return
	}
	r := newRig()
	logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: 1, Start: hourS, DurationS: 5, State: msg.State_EXECUTED}})
	err, had := r.catchUp(1), r.Counts(1)[msg.State_EXECUTED]
	for hour := range int64(9 * 24) {
		logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: uint64(hour + 2), Start: (hour + 2) * hourS, DurationS: 5, State: msg.State_HELD}})
		logOf(1).Retain(r.owners, hour*hourS, 7*24*hourS)
	}
	if err := errors.Join(err, r.catchUp(1)); err != nil || had != 1 {
		t.Fatal(had, err)
	}
	if r.Counts(1)[msg.State_EXECUTED] != 1 {
		t.Error("the mirror no longer has the order that ran")
	}
}
