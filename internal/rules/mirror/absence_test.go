package mirror_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

func TestOrdersThatHadEndedBeforeALongCutStayListed(t *testing.T) {
	r := newRig()
	logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: 1, Start: hourS, DurationS: 5, State: msg.State_EXECUTED}, {Start: hourS + 5, DurationS: 5, State: msg.State_SEALED}})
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
	if _, listed := r.Claim(1, 0); listed || r.Counts(1)[msg.State_SEALED] != 0 {
		t.Error("an order whose end was skipped is still listed as open")
	}
	wholeFrom, held := r.WholeFrom(1), r.Counts(1)[msg.State_HELD]
	for _, keepDays := range []int64{9, 8} {
		r.Retain(9*24*hourS, keepDays*24*hourS)
		if _, listed := r.Claim(1, 1); listed != (keepDays == 9) || r.WholeFrom(1) != wholeFrom || r.Counts(1)[msg.State_HELD] != held {
			t.Errorf("with a retention of %d days: listed is %t, the counts are %v, and all is whole from %d, not %d", keepDays, listed, r.Counts(1), r.WholeFrom(1), wholeFrom)
		}
	}
}
